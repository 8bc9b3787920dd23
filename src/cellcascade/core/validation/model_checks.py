"""Decides whether a published or a learned pair may be released. Each check raises InputError with the reason."""

import contextlib
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.config.learning import LearningSettings
from cellcascade.core.validation.cost_checks import PairedActions, select_cheapest_actions
from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import (
    LearningState,
    WeightedRows,
    decode_samples,
    decode_state,
    remove_outliers,
    weight_by_traffic,
    weight_equally,
)
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.core.validation.senders import count_rows_outside_largest_sender, exclude_extreme_sender
from cellcascade.errors import InputError
from cellcascade.model.format.rows import allocate_rows, check_rows, decode_rows, encode_rows, has_schema, select_rows
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.hardware import measure_precision_loss
from cellcascade.model.spec import DecisionType, Floats, LabelledRows, ModelPair
from cellcascade.model.training.action_costs import compare_costs, find_regression, replace_unconfirmed_weights
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS
from cellcascade.model.training.class_order import check_class_order, check_released_order
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.evaluation import PairAnswers, compare_losses
from cellcascade.model.training.operating_point import suggest_weight_option
from cellcascade.model.training.pair import check_model_pair, draw_probe_features
from cellcascade.model.training.precision import LIMITS_TEXT
from cellcascade.storage.blob_ref import compute_blob_ref

_MAX_IMPORT_ROWS = 8192
_MAX_LEARNED_ROWS = 256
_MAX_PRECISION_ROWS = 4096
_MAX_PRECISION_LIMIT_RATIO = 1.4
"""Allows for the sampling error of an estimate from 200 escalated rows."""
_MIN_SERVED_ROWS = 100
_MIN_TRUSTED_ROW_LIMIT = 4096
_PROBE_ROW_COUNT = 512

Mask = NDArray[np.bool_]


class ServedModelResult(NamedTuple):
    is_valid: bool
    """False while the rows are too few to decide."""
    suspicion: str | None = None
    """Why the rows of one tower would fail the model, if too few others have confirmed or refuted that."""
    is_disputed: bool | None = None
    """Whether the rows leave a failure plausible. None if they are too few; unlike `is_valid`, one tower's suffice."""


def validate_import(
    pair: ModelPair,
    current: ModelPair | None,
    state: bytes | None,
    settings: LearningSettings,
    trusted_rows: bytes | None = None,
    is_learned: bool = False,
    removed_types: Collection[DecisionType] = (),
) -> bool:
    """Check that `pair` can replace `current`, on the trusted and the recent rows. Return whether they suffice, or
    else a deferred validation must follow.

    The hub model of a learned pair may lag its tower model after drift; its gates then limit the hub's weight.
    """
    check_model_pair(pair)
    for head in current.tower.spec.heads if current else ():
        if head.decision_type not in [*removed_types, *(gate.decision_type for gate in pair.gates)]:
            raise InputError(f"the pair has no {head.decision_type.label} output, so those requests would fail")
    has_same_schema = current is None or current.schema.identity == pair.schema.identity
    comparisons: list[PairedActions] = []
    if trusted_rows is not None:
        trusted = weight_equally(check_trusted_rows(trusted_rows, pair))
        if current is not None and not has_same_schema:
            _check_trusted_layout(trusted_rows, pair, current)
        _check_on_rows(pair, trusted, "trusted", settings, is_learned)
        if current is not None:
            is_of_current = has_schema(trusted_rows, current.schema)
            comparisons.append(_compare_with_current(pair, current, trusted, is_of_current, "trusted", settings))
    learning_state, row_limit = decode_state(state), compute_import_row_limit(pair)
    recent = learning_state.get_rows(pair)[:row_limit]
    if has_recent_rows := len(recent) >= MIN_CALIBRATION_ROWS:
        _check_on_rows(pair, recent, "recent", settings, is_learned)
    if current is not None:
        current_rows = recent if has_same_schema else learning_state.get_rows(current)[:row_limit]
        if len(current_rows) >= MIN_CALIBRATION_ROWS:
            comparisons.append(_compare_with_current(pair, current, current_rows, True, "recent", settings))
            if not has_recent_rows:
                _check_on_rows(pair, comparisons[-1].rows, "recent", settings, is_learned)
        elif has_recent_rows:
            comparisons.append(_compare_with_current(pair, current, recent, False, "recent", settings))
    if not has_recent_rows and trusted_rows is None:
        rows = allocate_rows(_PROBE_ROW_COUNT, pair.hub.spec.feature_count)
        rows.features[:] = draw_probe_features(pair, len(rows))
        rows.features[: len(recent)] = recent.rows.features
        rows.decision_types[:] = np.resize([gate.decision_type for gate in pair.gates], len(rows))
        check_class_order(pair, rows, PairAnswers(pair, rows))
        if current is not None and not comparisons and current.schema.inputs == pair.schema.inputs:
            check_released_order(pair, current, rows.features)
    has_rows = has_recent_rows or (trusted_rows is not None and has_same_schema)
    return has_rows and not any(item.is_inconclusive() for item in comparisons)


def validate_served_import(
    pair: ModelPair,
    generation: int,
    state: bytes | None,
    queued_samples: Sequence[bytes],
    settings: LearningSettings,
    tower_count: int,
    baseline: ModelPair | None = None,
) -> ServedModelResult:
    """Check the import `generation` against `baseline`, and its hub model against its tower model, on later samples.

    A hub model fails only if its actions also cost more, because drift and wrong labels raise the more confident
    model's loss most.
    If `tower_count` is above 1, the rows of one tower can neither fail nor pass it, so two that disagree need a third.
    """
    learning_state = decode_state(state)
    stored = LearningState(rounds=[item for item in learning_state.rounds if item.generation >= generation])
    # An import that the last rollback has restored may get no samples of a later generation, as during a pause.
    rollback = learning_state.rollback_generation or 0
    discarded = range(1, rollback + (generation > rollback))
    samples = [item for item in decode_samples(queued_samples, pair) if item.origin.first_generation not in discarded]
    queued = weight_by_traffic(remove_outliers(samples), pair)
    stored.add_round(generation, queued, pair, compute_import_row_limit(pair))
    if not (served := stored.get_rows(pair)):
        return ServedModelResult(False)
    rows, senders = served.rows, served.senders
    answers, weights = PairAnswers(pair, rows), np.ones(len(rows), np.float32)  # No busy tower may decide it.
    hub, tower = answers.choose_actions("hub"), answers.choose_actions("tower")
    hub_errors, tower_errors = ((item.indices != rows.labels).astype(np.float32) for item in (hub, tower))
    excess = hub_errors - tower_errors

    def is_hub_worse(mask: Mask) -> bool:
        costs = compare_costs(select_rows(rows, mask), hub.select_rows(mask), tower.select_rows(mask))
        is_costlier = find_regression(costs, settings.max_import_loss_increase) is not None
        return is_costlier and _is_hub_worse(answers.losses, mask, weights, settings)

    is_disputed, suspicion = False, None
    for gate in pair.gates:
        all_senders = rows.decision_types == gate.decision_type
        others = exclude_extreme_sender(senders, -excess, all_senders)
        is_refutable = exclude_extreme_sender(senders, excess, others).sum() >= _MIN_SERVED_ROWS
        for mask in filter(is_hub_worse, (all_senders, others)):
            is_disputed |= not is_refutable
            if mask.sum() < _MIN_SERVED_ROWS:
                continue
            reason = (
                f"the hub model is wrong on {hub_errors[mask].mean():.0%} of {mask.sum()} reported "
                f"{gate.decision_type.label} outcomes, and the tower model on {tower_errors[mask].mean():.0%}"
            )
            if tower_count <= 1 or is_hub_worse(exclude_extreme_sender(senders, excess, mask)):
                raise InputError(reason)
            if not is_refutable:
                suspicion = suspicion or reason
    if paired := baseline and _pair_with_baseline(pair, baseline, WeightedRows(rows, weights, senders)):
        if regression := paired.find_regression(0 if tower_count > 1 else len(rows)):
            raise InputError(regression.describe_costs("the generation before the import"))
        if regression := paired.find_regression(_MIN_SERVED_ROWS):
            is_disputed, suspicion = True, suspicion or regression.describe_costs("the generation before the import")
        is_disputed |= paired.is_inconclusive() and len(rows) < compute_import_row_limit(pair)
    has_enough_senders = tower_count <= 1 or count_rows_outside_largest_sender(senders) >= _MIN_SERVED_ROWS
    is_valid = len(rows) >= MIN_CALIBRATION_ROWS and has_enough_senders and not is_disputed
    return ServedModelResult(is_valid, suspicion, is_disputed if len(rows) >= _MIN_SERVED_ROWS else None)


def validate_learned_pair(pair: ModelPair, parent: ModelPair, recent: WeightedRows) -> None:
    """Check that `pair` answers probe rows and every recent row that `parent` answers, also in reduced precision."""
    check_model_pair(pair)
    rows = recent[:_MAX_LEARNED_ROWS].rows
    for name, probabilities in PairAnswers(pair, rows).probabilities.items():
        if (is_nan := np.isnan(probabilities).any(axis=1)).any():
            is_nan &= np.isfinite(PairAnswers(parent, rows).probabilities[name]).all(axis=1)
            if name != "cascade" and is_nan.any():
                raise InputError(f"the {name} model has NaN outputs for {is_nan.sum()} of {len(rows)} recent rows")
    rows = recent[:_MAX_PRECISION_ROWS].rows
    for role, model in (("tower", pair.tower), ("hub", pair.hub)):
        if model.spec.precision != "float32" and len(rows) >= MIN_CALIBRATION_ROWS:
            loss = measure_precision_loss(pair, role == "hub", rows)
            if loss.limit_ratio > _MAX_PRECISION_LIMIT_RATIO and (
                loss.limit_ratio > measure_precision_loss(parent, role == "hub", rows).limit_ratio
            ):
                raise InputError(f"{model.spec.precision} in the {role} model {loss}; {LIMITS_TEXT}")


def validate_on_trusted_rows(
    pair: ModelPair, parent: ModelPair, trusted_rows: bytes, state: LearningState, settings: LearningSettings
) -> None:
    """Compare the learned `pair` with its best ancestor, so that small steps cannot add up. Update `state`."""

    def record_losses(version: ModelPair, lowest_losses: dict[str, float]) -> None:
        answers = PairAnswers(version, rows)
        losses = {name: float(answers.losses[name].mean()) for name in ("tower", "hub")}
        for name, lowest_loss in lowest_losses.items():
            if losses[name] > lowest_loss * (1 + max_increase):
                raise InputError(
                    f"the {name} log loss on {len(rows)} trusted rows rose from {lowest_loss:.3f} to "
                    f"{losses[name]:.3f}; learning.max_trusted_loss_increase is {max_increase:.0%}"
                )
            losses[name] = min(losses[name], lowest_loss)
        state.cheapest_trusted_actions = select_cheapest_actions(rows, answers.choose_actions(), state)
        state.lowest_trusted_losses, state.trusted_losses_key = losses, compute_key(version)

    def compute_key(version: ModelPair) -> str:
        refs = compute_blob_ref(trusted_rows), compute_spec_ref(version.tower.spec), compute_spec_ref(version.hub.spec)
        return "".join(ref.sha256 for ref in refs)

    rows, max_increase = check_trusted_rows(trusted_rows, pair), settings.max_trusted_loss_increase
    if state.trusted_losses_key != compute_key(parent) or not state.cheapest_trusted_actions:
        state.cheapest_trusted_actions = b""
        record_losses(parent, {})
    record_losses(pair, state.lowest_trusted_losses)


def check_trusted_rows(data: bytes, pair: ModelPair) -> LabelledRows:
    """Return the trusted rows, or a fixed subset for a costly hub model, if they are enough and fit `pair`."""
    try:
        rows = decode_rows(data)
        if rows.features.shape[1] != pair.hub.spec.feature_count:
            raise InputError(f"they have {rows.features.shape[1]} features; expected {pair.hub.spec.feature_count}")
        check_rows(rows, pair.hub.spec)
    except InputError as error:
        raise InputError(f"the trusted validation rows do not fit the pair: {error}; clear or replace them") from error
    if len(rows) < MIN_CALIBRATION_ROWS:
        raise InputError(f"a trusted validation set needs {MIN_CALIBRATION_ROWS} rows; got {len(rows)}")
    row_limit = max(compute_row_limit(pair.hub), _MIN_TRUSTED_ROW_LIMIT)
    return select_rows(rows, np.random.default_rng(0).permutation(len(rows))[:row_limit])


def compute_import_row_limit(pair: ModelPair) -> int:
    return min(max(compute_row_limit(pair.tower, pair.hub), MIN_CALIBRATION_ROWS), _MAX_IMPORT_ROWS)


def _pair_with_baseline(pair: ModelPair, baseline: ModelPair, served: WeightedRows) -> PairedActions | None:
    """Return None if `baseline` cannot answer rows of `pair`."""
    with contextlib.suppress(InputError):
        served, converted = convert_rows(served, pair.schema, baseline.schema)
        if served:
            actions = PairAnswers(pair, served.rows).choose_actions()
            return PairedActions(served, actions, PairAnswers(baseline, converted.rows).choose_actions())
    return None


def _is_hub_worse(losses: dict[str, Floats], mask: Mask, weights: Floats, settings: LearningSettings) -> bool:
    limits = losses["tower"][mask] * (1 + settings.max_import_loss_increase)
    return compare_losses(losses["hub"][mask], limits, weights[mask]).is_significant


def _check_trusted_layout(trusted_rows: bytes, pair: ModelPair, current: ModelPair) -> None:
    """`pair` is checked on the unconverted trusted rows, so their columns and labels must mean the same."""
    if has_schema(trusted_rows, pair.schema):
        return
    rows = weight_equally(decode_rows(trusted_rows))
    with contextlib.suppress(InputError):
        _, converted = convert_rows(rows, current.schema, pair.schema)
        if encode_rows(converted.rows) == encode_rows(rows.rows):
            return
    raise InputError("the trusted validation rows have other inputs or classes than the pair; clear or replace them")


def _discount_extreme_sender(validation: WeightedRows, excess: Floats, mask: Mask) -> Mask:
    """Return `mask` without the tower that adds most to `excess`, unless too few rows would remain."""
    others = exclude_extreme_sender(validation.senders, excess * validation.weights, mask)
    return others if others.sum() >= _MIN_SERVED_ROWS else mask


def _has_excess(validation: WeightedRows, excess: Floats) -> bool:
    """Return whether the weighted mean of `excess` is positive. One tower can neither cause nor hide that."""
    senders, values, mask = validation.senders, excess * validation.weights, np.ones(len(validation), bool)
    if all(values[part].sum() > 0 for part in (mask, _discount_extreme_sender(validation, excess, mask))):
        return True
    inner = exclude_extreme_sender(senders, values, exclude_extreme_sender(senders, -values, mask))
    return bool(inner.sum() >= _MIN_SERVED_ROWS and values[inner].sum() > 0)


def _find_disputed_rows(validation: WeightedRows, excess: Floats) -> Mask | None:
    """Return the rows of one of two towers if they have a significant `excess`. No third tower can outvote either."""
    senders, values = validation.senders, excess * validation.weights
    others = exclude_extreme_sender(senders, -values, np.ones(len(validation), bool))
    if not exclude_extreme_sender(senders, values, others).sum() < _MIN_SERVED_ROWS <= others.sum():
        return None
    comparison = compare_losses(excess[others], np.zeros_like(excess[others]), validation.weights[others])
    return others if comparison.is_significant else None


def _check_on_rows(
    pair: ModelPair, validation: WeightedRows, source: str, settings: LearningSettings, is_learned: bool
) -> None:
    rows, weights, description = validation.rows, validation.weights, f"{len(validation)} {source} rows"
    answers = PairAnswers(pair, rows)
    check_class_order(pair, rows, answers)
    if _has_excess(validation, answers.is_escalated.astype(np.float32) - settings.max_import_escalation_share):
        raise InputError(
            f"the pair escalates {np.average(answers.is_escalated, weights=weights):.1%} of {description}; "
            f"learning.max_import_escalation_share is {settings.max_import_escalation_share:.1%}"
        )
    for gate in () if is_learned else pair.gates:
        mask = rows.decision_types == gate.decision_type
        masks = mask, _discount_extreme_sender(validation, answers.losses["hub"] - answers.losses["tower"], mask)
        if all(_is_hub_worse(answers.losses, part, weights, settings) for part in masks):
            hub_loss, tower_loss = (answers.losses[name][mask].mean() for name in ("hub", "tower"))
            raise InputError(
                f"the hub model has {gate.decision_type.label} log loss {hub_loss:.3f} on {description}, "
                f"and the tower model {tower_loss:.3f}, so escalation would make decisions worse"
            )


def _compare_with_current(
    pair: ModelPair,
    current: ModelPair,
    validation: WeightedRows,
    is_of_current: bool,
    source: str,
    settings: LearningSettings,
) -> PairedActions:
    """Check the log loss and the cost. `validation` has the schema of `pair`, unless `is_of_current`."""
    try:
        if is_of_current:
            current_rows, pair_rows = convert_rows(validation, current.schema, pair.schema)
        else:
            pair_rows, current_rows = convert_rows(validation, pair.schema, current.schema)
        if len(pair_rows) < _MIN_SERVED_ROWS:
            raise InputError(f"only {len(pair_rows)} rows have a class of both; expected {_MIN_SERVED_ROWS}")
    except InputError as error:
        raise InputError(
            f"the pair cannot be compared with the current pair on the {source} rows: {error}. "
            "Publish it with --skip-validation if that is intended"
        ) from error
    setting_name = "max_trusted_loss_increase" if source == "trusted" else "max_import_loss_increase"
    answers, current_answers = PairAnswers(pair, pair_rows.rows), PairAnswers(current, current_rows.rows)
    paired = PairedActions(pair_rows, answers.choose_actions(), current_answers.choose_actions())
    gates, hint = replace_unconfirmed_weights(paired.actions, paired.reference), suggest_weight_option(pair)
    losses = compute_losses(answers.probabilities["cascade"], pair_rows.rows, gates)
    current_losses = current_answers.losses["cascade"]
    excess, mask = losses - current_losses * (1 + getattr(settings, setting_name)), np.ones(len(pair_rows), bool)
    if not _has_excess(pair_rows, excess):
        if (disputed := _find_disputed_rows(pair_rows, excess)) is None:
            if regression := paired.find_regression(_MIN_SERVED_ROWS):
                raise InputError(f"on the {source} rows, {regression.describe_costs('the current pair')}{hint}")
            return paired
        mask = disputed
    loss, current_loss = (np.average(item[mask], weights=pair_rows.weights[mask]) for item in (losses, current_losses))
    description = f"{mask.sum()} {source} rows" + ("" if mask.all() else " of one of two towers")
    raise InputError(
        f"the pair has log loss {loss:.3f} on {description} and the current pair "
        f"{current_loss:.3f}; learning.{setting_name} is {getattr(settings, setting_name):.0%}{hint}"
    )
