"""Measures how much of uncompressed federated averaging's gain each codec retains.

A dense MLP is trained once. Towers then adapt it to drift (simulator) or to unseen recording days (traces). Every
codec gets the same rows in the same batches, and compresses both the deltas and the patch.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.admin.training_data.traces import TraceWorkload
from cellcascade.admin.training_data.workload import Workload
from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.fold import fold_sum
from cellcascade.delta.merge import BatchBuilder, BatchSum
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.lab.bench.reference_codecs import Codec, compress_low_rank, compress_signs, compress_top_k
from cellcascade.model.format.rows import allocate_rows, concatenate_rows, select_rows
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.model.serving.heads import HeadSoftmax, compute_row_losses
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.evaluation import mark_held_out_rows
from cellcascade.model.training.fitting import fit_mlp
from cellcascade.model.training.mlp import train_mlp
from cellcascade.model.training.update import compute_update, draw_batches

REPORTED_GENERATIONS = (1, 4, 12)

_HIDDEN_WIDTHS = (256, 256)
_ROWS_PER_DELTA = 1024
_TEST_ROW_INTERVAL = 8
_SETTINGS = LearningSettings()


@dataclass(frozen=True)
class _Round:
    model: Model
    delta_bytes: int
    patch_bytes: int


_Aggregator = Callable[[Model, Sequence[Floats]], _Round]


@dataclass(frozen=True)
class _Task:
    model: Model
    tower_rows: list[LabelledRows]
    test_rows: LabelledRows


def run_sync_benchmark(
    traces_directory: Path | None, tower_count: int, seed_count: int, report_progress: Callable[[str], None]
) -> dict[str, Any]:
    """Return the production codec's figures on the simulator, and every codec's figures on each workload."""
    workloads: dict[str, tuple[Workload, float]] = {"simulator": (RadioSimulator(), 1.0)}
    if traces_directory is not None:
        workloads["traces"] = (TraceWorkload(traces_directory), 0.0)
    results = {}
    for name, (workload, drift) in workloads.items():
        trials = []
        for seed in range(seed_count):
            report_progress(f"{name}: seed {seed + 1} of {seed_count}")
            task = _create_task(workload, drift, tower_count, seed)
            trials.append({codec: _run_trial(task, aggregator) for codec, aggregator in _create_aggregators().items()})
        results[name] = {codec: _summarize_trials(trials, codec) for codec in trials[0]}
    return results["simulator"]["rotated_signs"] | {"tower_count": tower_count, "seed_count": seed_count} | results


def _create_aggregators() -> dict[str, _Aggregator]:
    return {
        "uncompressed": _create_feedback_aggregator(lambda vector, _: (vector, vector.nbytes)),
        "rotated_signs": _aggregate_as_in_production,
        "signs": _create_feedback_aggregator(compress_signs),
        "top_k": _create_feedback_aggregator(compress_top_k),
        "low_rank": _create_feedback_aggregator(compress_low_rank),
    }


def _aggregate_as_in_production(model: Model, updates: Sequence[Floats]) -> _Round:
    """The size of a delta includes its ID and its labelled sample."""
    builder, batch_sum = BatchBuilder(1, "hub", _SETTINGS), BatchSum(model.spec, 1)
    sample = allocate_rows(_SETTINGS.sample_rows, model.spec.feature_count)
    for sequence, update in enumerate(updates):
        content = build_delta_content(1, 1, update, _ROWS_PER_DELTA, sample)
        encoded_delta = msgspec.msgpack.encode(Delta(DeltaId("tower", "0" * 16, sequence), content))
        builder.add_delta(encoded_delta, machine_ids=(), staleness=0)
    batch_sum.add_batch(builder.build_batch())
    patch = fold_sum(batch_sum.total, step=1.0)
    return _Round(apply_patch(model, patch), len(encoded_delta), len(patch))


def _create_feedback_aggregator(codec: Codec) -> _Aggregator:
    """Return federated averaging through `codec`, with error feedback on each tower and on the core."""
    remainders: dict[int | str, Floats] = {}

    def transmit_update(sender: int | str, update: Floats, model: Model) -> tuple[Floats, int]:
        corrected = update + remainders[sender] if sender in remainders else update
        decoded, size_bytes = codec(corrected, model.spec)
        remainders[sender] = corrected - decoded
        return decoded, size_bytes

    def aggregate_updates(model: Model, updates: Sequence[Floats]) -> _Round:
        deltas = [transmit_update(index, update, model) for index, update in enumerate(updates)]
        patch, patch_bytes = transmit_update("core", np.mean([decoded for decoded, _ in deltas], axis=0), model)
        return _Round(replace_trainable_vector(model, get_trainable_vector(model) + patch), deltas[0][1], patch_bytes)

    return aggregate_updates


def _create_task(workload: Workload, drift: float, tower_count: int, seed: int) -> _Task:
    model = create_mlp((workload.hub_feature_count, *_HIDDEN_WIDTHS), workload.heads, seed)
    model = fit_mlp(model, workload.draw_training_rows(100_000, seed), step_count=2000, seed=seed)
    tower_rows, test_rows = [], []
    for tower_index in range(tower_count):
        rows = workload.draw_evaluation_rows(_ROWS_PER_DELTA * (REPORTED_GENERATIONS[-1] + 3), seed, tower_index, drift)
        is_held_out = mark_held_out_rows(rows, _TEST_ROW_INTERVAL)
        tower_rows.append(select_rows(rows, ~is_held_out))
        test_rows.append(select_rows(rows, is_held_out))
    return _Task(model, tower_rows, concatenate_rows(test_rows))


def _run_trial(task: _Task, aggregator: _Aggregator) -> dict[str, float]:
    model, figures = task.model, _score_model(task.model, task.test_rows, generation=0)
    step_count = _SETTINGS.epoch_count * _ROWS_PER_DELTA // _SETTINGS.batch_rows
    for generation in range(1, REPORTED_GENERATIONS[-1] + 1):
        period = slice((generation - 1) * _ROWS_PER_DELTA, generation * _ROWS_PER_DELTA)
        updates = []
        for rows in task.tower_rows:
            batches = draw_batches(select_rows(rows, period), _SETTINGS.batch_rows, step_count, seed=generation)
            updates.append(run_to_completion(compute_update(model, train_mlp, batches, _SETTINGS.learning_rate)))
        result = aggregator(model, updates)
        model = result.model
        if generation in REPORTED_GENERATIONS:
            figures |= _score_model(model, task.test_rows, generation)
    weight_bytes = 4 * model.spec.parameter_count
    return {
        "patch_ratio": weight_bytes / result.patch_bytes,
        "delta_ratio": weight_bytes / result.delta_bytes,
    } | figures


def _score_model(model: Model, rows: LabelledRows, generation: int) -> dict[str, float]:
    logits = compute_all_logits(model, rows.features)
    probabilities = HeadSoftmax(model.spec.heads).compute_probabilities(logits, rows.decision_types)
    return {
        f"accuracy_{generation}": float((probabilities.argmax(axis=1) == rows.labels).mean()),
        f"log_loss_{generation}": float(compute_row_losses(probabilities, rows.labels).mean()),
    }


def _summarize_trials(trials: list[dict[str, dict[str, float]]], codec: str) -> dict[str, float | None]:
    """Return the means over the seeds, and the shares of the uncompressed gains (None where there is no gain)."""

    def compute_mean(name: str, key: str) -> float:
        return float(np.mean([trial[name][key] for trial in trials]))

    summary: dict[str, float | None] = {key: round(compute_mean(codec, key), 4) for key in trials[0][codec]}
    for metric, prefix in (("accuracy", ""), ("log_loss", "log_loss_")):
        for generation in REPORTED_GENERATIONS:
            gain, full_gain = (
                compute_mean(name, f"{metric}_{generation}") - compute_mean(name, f"{metric}_0")
                for name in (codec, "uncompressed")
            )
            summary[f"{prefix}gain_retained_{generation}"] = round(gain / full_gain, 4) if full_gain else None
    return summary
