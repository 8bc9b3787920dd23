"""Selects the precision and the device of a pair's models from their measured cost and accuracy."""

import os
import time
from typing import NamedTuple

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.onnx.float16_emulation import emulate_float16
from cellcascade.model.onnx.quantization import find_quantizable_layers
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.cost import HUB_CALL_S, ModelCost, measure_cost, rotate_cpus
from cellcascade.model.serving.int8_runtime import select_int8_runtime
from cellcascade.model.serving.runtime import Runtime, RuntimeOptions, build_graph, load_runtime
from cellcascade.model.spec import Device, LabelledRows, Model, ModelPair, Precision
from cellcascade.model.training.pair import draw_probe_features
from cellcascade.model.training.precision import LIMITS_TEXT, PrecisionLoss, ReferenceAnswers

TOWER_CALL_S = 0.005
"""The longest call of a busy tower. A row waits for the call in progress and then for its own, within 20 ms."""
TOWER_UTILIZATION = 0.2
"""The share of one of this machine's cores above which a tower model is quantized. A 20 W tower is slower."""

_MIN_QUANTIZATION_SPEEDUP = 1.25
_SYNTHETIC_ROW_COUNT = 8192
_THREADED_TIMING_COUNT = 7
_EMULATED_GPU = RuntimeOptions(gpu_device="cpu")


class Requirement(NamedTuple):
    rows_per_s: float
    """The rate that one fully loaded tower or worker must reach."""
    precision: Precision | None = None
    device: Device | None = None
    core_count: float = 1
    """The cores among which a hub worker may divide a call."""


class Selection(NamedTuple):
    model: Model
    cost: ModelCost
    """On `thread_count` cores of this machine. For a GPU model, that of the fastest CPU precision that was tried."""
    notes: list[str]
    """Why float32 on a CPU did not suffice, and what the reduced precision changed."""
    thread_count: int = 1


def compute_core_rows_per_s(cost: ModelCost, for_hub: bool) -> float:
    """Return the rate of one fully loaded core in calls that meet the deadline."""
    return cost.compute_hub_rows_per_s() if for_hub else cost.count_rows(TOWER_CALL_S) / TOWER_CALL_S


def select_hardware(pair: ModelPair, for_hub: bool, requirement: Requirement, rows: LabelledRows | None) -> Selection:
    """Prefer float32 on a CPU, then int8 on a CPU, then, for a hub model that misses the deadline on both, a GPU."""
    role, call_s = ("hub", HUB_CALL_S) if for_hub else ("tower", TOWER_CALL_S)
    if requirement.precision == "float16" and requirement.device is None and for_hub:
        requirement = requirement._replace(device="gpu")
    if requirement.precision == ("int8" if requirement.device == "gpu" else "float16"):
        raise InputError(f"the {role} model cannot use {requirement.precision}: float16 is for GPU hubs, int8 for CPUs")
    selector = _Selector(pair, for_hub, requirement, rows)
    selection = selector.select_cpu()
    is_too_slow = compute_core_rows_per_s(selection.cost, for_hub) == 0
    is_forced = requirement.device == "cpu" or requirement.precision == "int8"
    if for_hub and (requirement.device == "gpu" or (is_too_slow and not is_forced)):
        return selector.select_gpu(selection)
    if is_too_slow and not for_hub and requirement.precision is None:
        raise InputError(
            f"the {role} model takes {1000 * selection.cost.predict_duration_s(1):.1f} ms for one row on this machine, "
            f"and its deadline allows {1000 * call_s:g} ms ({'; '.join(selection.notes)}). Use a smaller model, or set "
            "--tower-precision if the towers are faster"
        )
    return selection


def measure_model(model: Model, for_hub: bool, core_count: float = 1) -> Selection:
    """Measure the cost on an uncontended core, which is repeatable on a shared machine (journal/capacity-plan.md).

    If a worker with `core_count` cores would use several threads, return the cost with those.
    """
    feature_count = model.spec.feature_count
    cost = measure_cost(load_runtime(model, for_hub).compute_logits, feature_count, repetitions=rotate_cpus())
    thread_count = cost.count_threads(core_count)
    if thread_count == 1 or model.spec.device == "gpu":
        return Selection(model, cost, [])
    timed_count = min(thread_count, len(os.sched_getaffinity(0)))
    compute_logits = load_runtime(model, for_hub, RuntimeOptions(timed_count)).compute_logits
    costs = [measure_cost(compute_logits, feature_count, time.perf_counter) for _ in range(_THREADED_TIMING_COUNT)]
    threaded = ModelCost(*(np.median(costs, axis=0) * timed_count / thread_count).tolist())
    if not threaded.is_much_faster(cost):
        return Selection(model, cost, [])
    note = f"the cost on {thread_count} threads is extrapolated from this machine's {timed_count} CPUs"
    return Selection(model, threaded, [note] if timed_count < thread_count else [], thread_count)


def measure_precision_loss(pair: ModelPair, for_hub: bool, rows: LabelledRows) -> PrecisionLoss:
    """Compare one model of `pair`, in its serving precision, with float32. A GPU's rounding is emulated."""
    model = pair.hub if for_hub else pair.tower
    reference = ReferenceAnswers(pair, rows, load_runtime(_reset_hardware(model), for_hub), for_hub)
    runtime: Runtime
    if model.spec.precision == "float16":
        runtime = OnnxRuntime(model.spec, *emulate_float16(*build_graph(model)))
    else:
        runtime = load_runtime(model, for_hub)
    return reference.compare_logits(runtime.compute_logits(reference.rows.features))


class _Selector:
    def __init__(self, pair: ModelPair, for_hub: bool, requirement: Requirement, rows: LabelledRows | None) -> None:
        self._pair = pair
        self._for_hub = for_hub
        self._requirement = requirement
        self._rows = rows
        self._model = _reset_hardware(pair.hub if for_hub else pair.tower)

    def select_cpu(self) -> Selection:
        rows_per_s, precision, device, core_count = self._requirement
        exact = measure_model(self._model, self._for_hub, core_count)
        exact_rows_per_s = compute_core_rows_per_s(exact.cost, self._for_hub)
        if device == "gpu" or precision == "float32" or (precision is None and exact_rows_per_s > rows_per_s):
            return exact
        if precision is None:
            exact.notes.append(
                f"float32 computes {exact_rows_per_s:,.0f} rows/s in time; the fleet needs {rows_per_s:,.0f}"
            )
        model = self._model
        graph, tensors = build_graph(model)
        weight_names = set(find_quantizable_layers(graph.graph, tensors).values())
        if not weight_names:
            if precision == "int8":
                raise InputError(
                    "int8 applies only to large Gemm and MatMul layers after the first; the model has none"
                )
            return exact
        features = self._rows.features if self._rows else draw_probe_features(self._pair, _SYNTHETIC_ROW_COUNT)
        model, runtime_note = select_int8_runtime(model, features)
        quantized = measure_model(model, self._for_hub, core_count)
        if precision is None and exact.cost.row_s < _MIN_QUANTIZATION_SPEEDUP * quantized.cost.row_s:
            return exact
        weight_count = sum(tensors[name].size for name in weight_names)
        description = f"int8 in {len(weight_names)} layers with {weight_count:,} weights"
        is_accurate = self._check_accuracy(quantized.model, description, exact.notes)
        return (
            quantized._replace(notes=list(dict.fromkeys([*exact.notes, *quantized.notes, runtime_note])))
            if is_accurate
            else exact
        )

    def select_gpu(self, cpu: Selection) -> Selection:
        exact = replace_spec(self._model, device="gpu")
        reduced, notes = replace_spec(exact, precision="float16"), cpu.notes
        load_runtime(exact, self._for_hub, _EMULATED_GPU)  # Refuses unsupported operators.
        if self._requirement.precision == "float32":
            return Selection(exact, cpu.cost, notes)
        return Selection(reduced if self._check_accuracy(reduced, "float16", notes) else exact, cpu.cost, notes)

    def _check_accuracy(self, model: Model, description: str, notes: list[str]) -> bool:
        models = (self._pair.tower, model) if self._for_hub else (model, self._pair.hub)
        pair = ModelPair(*models, self._pair.gates)
        loss = measure_precision_loss(pair, self._for_hub, self._rows or _draw_synthetic_rows(pair))
        note = f"{description} {loss}, on {'the calibration' if self._rows else 'synthetic'} rows"
        if loss.limit_ratio <= 1:
            notes.append(note)
        elif self._requirement.precision is None:
            notes.append(f"not used: {note}; {LIMITS_TEXT}")
        else:
            raise InputError(f"{note}; {LIMITS_TEXT}")
        return loss.limit_ratio <= 1


def _draw_synthetic_rows(pair: ModelPair) -> LabelledRows:
    decision_types = np.resize(np.array([gate.decision_type for gate in pair.gates], np.uint8), _SYNTHETIC_ROW_COUNT)
    return LabelledRows(decision_types, draw_probe_features(pair, _SYNTHETIC_ROW_COUNT), np.zeros_like(decision_types))


def _reset_hardware(model: Model) -> Model:
    return replace_spec(model, precision="float32", device="cpu")
