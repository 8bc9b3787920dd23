"""Computes the next generation's models from a round of batches, and validates published models. Performs no I/O."""

import functools
import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.codec import encode_update
from cellcascade.delta.fold import fold_sum
from cellcascade.delta.merge import BatchSum
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Receipt
from cellcascade.errors import InputError
from cellcascade.model.format.rows import (
    allocate_rows,
    check_rows,
    concatenate_rows,
    decode_rows,
    encode_rows,
    select_rows,
    split_rows,
)
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.model.serving.mlp import TABLE_PREFIX
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model, ModelPair, ModelSpec
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS, calibrate_gates
from cellcascade.model.training.evaluation import compute_model_losses, evaluate_pair
from cellcascade.model.training.pair import HUB_WEIGHT_DECAY, check_model_pair
from cellcascade.model.training.update import compute_update, run_to_completion, select_trainer

_STEPS = (1.0, 0.5, 0.25, 1 / 16, 1 / 256)
_MIN_VALIDATION_ROWS = 32
_MIN_HUB_VALIDATION_ROWS = 256
_MAX_VALIDATION_ROWS = 2048
_MAX_IMPORT_VALIDATION_ROWS = 8192
_CALIBRATION_ROWS = 1024
_HOLDOUT_INTERVAL = 4
_HUB_DRAWS_PER_NEW_ROW = 8
_HUB_STEP_LIMIT_RANGE = (16, 1024)
_MAX_HUB_STEPS_TIMES_WEIGHTS = 10**8  # About one second of training.


@dataclass(frozen=True)
class Candidate:
    pair: ModelPair
    tower_patch: bytes
    hub_patch: bytes | None
    """None if the hub model is unchanged."""
    receipt: Receipt
    state: bytes
    """The recent labelled rows, newest first. Losing them only delays calibration and the hub model's training."""
    hub_error: str | None
    """Why the training of the hub model failed, if it did."""


def build_candidate(
    parent: ModelPair, batch_sum: BatchSum, state: bytes | None, settings: LearningSettings, seed: int
) -> Candidate:
    """Fold `batch_sum` into the tower model, train the hub model on the samples, and recalibrate the gates.

    `state` is that of the previous candidate. No argument is modified.
    """
    new_rows = _decode_compatible_rows(batch_sum.sample_set.samples, parent.hub.spec)
    new_rows = select_rows(new_rows, np.random.default_rng(seed).permutation(len(new_rows)))
    recent_rows = concatenate_rows([new_rows, _decode_compatible_rows([state or b""], parent.hub.spec)])
    recent_rows = select_rows(recent_rows, slice(settings.recent_sample_rows))

    training_rows, held_out_rows = split_rows(recent_rows, _HOLDOUT_INTERVAL)
    with ThreadPoolExecutor(1) as executor:
        hub_update = executor.submit(
            _update_hub_model, parent, training_rows, held_out_rows, len(new_rows), settings, seed
        )
        tower, tower_patch, step = _update_tower_model(parent, batch_sum, new_rows)
    hub, hub_patch, hub_error = parent.hub, None, None
    try:
        hub, hub_patch = hub_update.result()
    except Exception as error:  # Divergence or a faulty trainer plug-in must not stop the folding of deltas.
        hub_error = repr(error)
    gates = _recalibrate_gates(ModelPair(tower, hub, parent.gates), held_out_rows, len(new_rows), settings)
    receipt = Receipt(list(batch_sum.entries), step)
    return Candidate(ModelPair(tower, hub, gates), tower_patch, hub_patch, receipt, encode_rows(recent_rows), hub_error)


def validate_import(
    pair: ModelPair, current: ModelPair | None, state: bytes | None, settings: LearningSettings
) -> None:
    """Raise InputError if `pair` cannot be served, or if it does badly on the recent rows that fit its inputs."""
    check_model_pair(pair)
    rows = _decode_compatible_rows([state or b""], pair.hub.spec)
    if len(rows) < MIN_CALIBRATION_ROWS:
        return
    rows = select_rows(rows, slice(_MAX_IMPORT_VALIDATION_ROWS))
    quality = evaluate_pair(pair, rows)
    if quality.escalation_share > settings.max_import_escalation_share:
        raise InputError(
            f"the pair escalates {quality.escalation_share:.1%} of {len(rows)} recent rows; "
            f"learning.max_import_escalation_share is {settings.max_import_escalation_share:.1%}"
        )
    if current is not None and _is_compatible(rows, current.hub.spec):
        current_loss = evaluate_pair(current, rows).cascade_log_loss
        if quality.cascade_log_loss > current_loss * (1 + settings.max_import_loss_increase):
            raise InputError(
                f"the pair has log loss {quality.cascade_log_loss:.3f} on {len(rows)} recent rows and the current "
                f"pair {current_loss:.3f}; learning.max_import_loss_increase is {settings.max_import_loss_increase:.0%}"
            )


class _Validator:
    """Compares successors of `parent` with it on the same rows."""

    def __init__(self, parent: Model, gates: tuple[Gate, ...], rows: LabelledRows, for_hub: bool) -> None:
        self._gates = gates
        self._rows = select_rows(rows, slice(_MAX_VALIDATION_ROWS))
        self._for_hub = for_hub
        self._parent = parent

    def compute_loss_increase(self, model: Model) -> tuple[float, float]:
        """Return how much the mean log loss of `model` exceeds the parent's, and how much of that noise can explain."""
        if len(self._rows) < _MIN_VALIDATION_ROWS:
            return 0.0, math.inf
        increases = compute_model_losses(model, self._gates, self._rows, self._for_hub) - self._parent_losses
        return float(increases.mean()), 2 * float(increases.std()) / math.sqrt(len(increases))

    @functools.cached_property
    def _parent_losses(self) -> Floats:
        return compute_model_losses(self._parent, self._gates, self._rows, self._for_hub)


def _update_tower_model(parent: ModelPair, batch_sum: BatchSum, rows: LabelledRows) -> tuple[Model, bytes, float]:
    """Return the new tower model, its patch, and the largest step that does not raise the loss on `rows`."""
    validator = _Validator(parent.tower, parent.gates, rows, for_hub=False)
    for step in _STEPS:  # The last step applies even if it fails, because an acknowledged delta is never dropped.
        patch = fold_sum(batch_sum.total, step)
        tower = apply_patch(parent.tower, patch)
        increase, tolerance = validator.compute_loss_increase(tower)
        if increase <= tolerance:
            break
    return tower, patch, step


def _update_hub_model(
    parent: ModelPair,
    training_rows: LabelledRows,
    held_out_rows: LabelledRows,
    new_row_count: int,
    settings: LearningSettings,
    seed: int,
) -> tuple[Model, bytes | None]:
    """Return the new hub model and its patch. Both sets of rows are ordered newest first.

    The work is proportional to `new_row_count`, which limits how often a row is reused. The ages of the drawn rows are
    log-uniform, so the model follows drift quickly and still sees old rows.
    """
    if new_row_count == 0 or len(training_rows) == 0 or parent.hub.spec.parameter_count == 0:
        return parent.hub, None
    validation_rows = select_rows(
        held_out_rows, slice(max(new_row_count // _HOLDOUT_INTERVAL, _MIN_HUB_VALIDATION_ROWS))
    )
    validator = _Validator(parent.hub, parent.gates, validation_rows, for_hub=True)
    step_count = math.ceil(_HUB_DRAWS_PER_NEW_ROW * new_row_count / settings.batch_rows)
    step_count = min(step_count, _compute_hub_step_limit(parent.hub))
    exponents = np.random.default_rng(seed).random((step_count, settings.batch_rows))
    ages = new_row_count * ((1 + (len(training_rows) - 0.5) / new_row_count) ** exponents - 1)
    batches = (select_rows(training_rows, indexes) for indexes in ages.astype(np.intp))
    trainer = select_trainer(parent.hub, settings.hub_trainer)
    update = run_to_completion(compute_update(parent.hub, trainer, batches, settings.learning_rate))
    if parent.hub.spec.kind == "mlp":
        update += math.expm1(-HUB_WEIGHT_DECAY * settings.learning_rate * step_count) * get_trainable_vector(parent.hub)
    update *= settings.clip_norm / max(float(np.linalg.norm(update)), settings.clip_norm)
    result: tuple[Model, bytes | None] = parent.hub, None
    lowest_increase = math.inf
    for step in _STEPS:  # The step shrinks for as long as that lowers the loss.
        patch = encode_update(update * np.float32(step))
        hub = apply_patch(parent.hub, patch)
        increase, tolerance = validator.compute_loss_increase(hub)
        if increase >= lowest_increase:
            break
        if increase <= tolerance:
            result, lowest_increase = (hub, patch), increase
    return result


def _compute_hub_step_limit(hub: Model) -> int:
    """Return fewer steps for a costlier model, so that its training does not delay the generation."""
    weight_count = sum(array.size for name, array in hub.tensors.items() if not name.startswith(TABLE_PREFIX))
    return int(np.clip(_MAX_HUB_STEPS_TIMES_WEIGHTS // max(weight_count, 1), *_HUB_STEP_LIMIT_RANGE))


def _recalibrate_gates(
    pair: ModelPair, held_out_rows: LabelledRows, new_row_count: int, settings: LearningSettings
) -> tuple[Gate, ...]:
    """Refit the gate of each decision type that has enough rows. Older rows would mislead it after drift."""
    row_limit = max(_CALIBRATION_ROWS, new_row_count // _HOLDOUT_INTERVAL // len(pair.gates))
    indexes = [np.flatnonzero(held_out_rows.decision_types == gate.decision_type)[:row_limit] for gate in pair.gates]
    if max(map(len, indexes)) < MIN_CALIBRATION_ROWS:
        return pair.gates
    rows = select_rows(held_out_rows, np.concatenate(indexes))
    gates = calibrate_gates(pair.tower, pair.hub, rows, settings.escalation_share)
    return tuple(
        new if len(type_indexes) >= MIN_CALIBRATION_ROWS else old
        for old, new, type_indexes in zip(pair.gates, gates, indexes, strict=True)
    )


def _decode_compatible_rows(samples: list[bytes], hub_spec: ModelSpec) -> LabelledRows:
    """Concatenate the samples that fit `hub_spec`. Those of another lineage may have other features or classes."""
    parts = [allocate_rows(0, hub_spec.feature_count)]
    for sample in samples:
        try:
            rows = decode_rows(sample)
        except InputError:
            continue
        if _is_compatible(rows, hub_spec):
            parts.append(rows)
    return concatenate_rows(parts)


def _is_compatible(rows: LabelledRows, hub_spec: ModelSpec) -> bool:
    try:
        check_rows(rows, hub_spec)
    except InputError:
        return False
    return bool(rows.features.shape[1] == hub_spec.feature_count)
