"""Turns the model files that an operator publishes into a checked, calibrated pair."""

import dataclasses
import timeit

import msgspec
import numpy as np

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import LoadedModel
from cellcascade.model.format.rows import check_rows
from cellcascade.model.onnx.training import check_trainable_tensors
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import DecisionType, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS, calibrate_gates
from cellcascade.model.training.pair import check_model_pair

MAX_TOWER_GRAPH_BYTES = 2 << 20
"""Parsing a graph holds the GIL for about 5 ms per MiB, at every generation. Trees are part of the graph."""
PEAK_BATCH_ROWS = 10
PEAK_BATCH_INTERVAL_MS = 5.0
"""A tower at 2,000 decisions/s computes PEAK_BATCH_ROWS rows at this interval."""

_DEFAULT_THRESHOLD = 0.05


def prepare_model_pair(
    tower: LoadedModel, hub: LoadedModel, calibration_rows: LabelledRows | None, settings: LearningSettings
) -> ModelPair:
    """Return the pair, with gates from `calibration_rows`, else from the files, else with _DEFAULT_THRESHOLD."""
    gates = tuple(
        msgspec.structs.replace(
            _get_gate(tower, head.decision_type), hub_temperature=_get_gate(hub, head.decision_type).hub_temperature
        )
        for head in tower.model.spec.heads
    )
    if (graph_bytes := len(tower.model.graph or b"")) > MAX_TOWER_GRAPH_BYTES:
        raise InputError(
            f"the graph of the tower model ({tower.description}) has {graph_bytes:,} bytes without its weight tensors; "
            f"loading more than {MAX_TOWER_GRAPH_BYTES:,} would stall decisions. Use fewer or shallower trees"
        )
    pair = ModelPair(tower.model, hub.model, gates)
    try:
        check_model_pair(pair)
    except InputError as error:
        raise InputError(f"{error} (tower: {tower.description}; hub: {hub.description})") from error
    for model, plugin_name in ((pair.tower, settings.tower_trainer), (pair.hub, settings.hub_trainer)):
        if model.spec.kind == "onnx" and plugin_name is None:
            check_trainable_tensors(model)
    if calibration_rows is None:
        return pair
    _check_calibration_rows(calibration_rows, pair)
    return dataclasses.replace(
        pair, gates=calibrate_gates(pair.tower, pair.hub, calibration_rows, settings.escalation_share)
    )


def measure_peak_batch_ms(tower: Model) -> float:
    """Return the time that this machine needs to compute PEAK_BATCH_ROWS rows."""
    runtime = load_runtime(tower)
    rows = np.random.default_rng(0).standard_normal((PEAK_BATCH_ROWS, tower.spec.feature_count), np.float32)
    return 1000 * min(timeit.repeat(lambda: runtime.compute_logits(rows), number=1, repeat=10))


def _get_gate(loaded: LoadedModel, decision_type: DecisionType) -> Gate:
    default = Gate(decision_type, _DEFAULT_THRESHOLD, tower_temperature=1.0, hub_temperature=1.0)
    return next((gate for gate in loaded.gates if gate.decision_type == decision_type), default)


def _check_calibration_rows(rows: LabelledRows, pair: ModelPair) -> None:
    spec = pair.hub.spec
    if rows.features.shape[1] != spec.feature_count:
        raise InputError(f"the calibration rows have {rows.features.shape[1]} features; expected {spec.feature_count}")
    check_rows(rows, spec)
    for head in spec.heads:
        if (row_count := (rows.decision_types == head.decision_type).sum()) < MIN_CALIBRATION_ROWS:
            raise InputError(
                f"calibration needs {MIN_CALIBRATION_ROWS} {head.decision_type.label} rows; got {row_count}"
            )
