"""Selects the precision and the device of a pair's models from their measured cost and accuracy."""

import math
import os
import time
from typing import NamedTuple

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.format.files import KeptModel
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.input_profile import LEVELS, MEDIAN, read_calibration_profile
from cellcascade.model.litert.marker import is_served_by_litert
from cellcascade.model.onnx.float16_emulation import emulate_float16
from cellcascade.model.onnx.graph import LOGITS_NAME
from cellcascade.model.onnx.head_values import map_dependent_types
from cellcascade.model.onnx.quantization import find_quantizable_layers
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.cost import HUB_CALL_S, ModelCost, measure_cost, rotate_cpus
from cellcascade.model.serving.int8_runtime import select_int8_runtime
from cellcascade.model.serving.mlp import INPUT_SCALE_NAME
from cellcascade.model.serving.runtime import Runtime, RuntimeOptions, build_graph, load_runtime
from cellcascade.model.spec import DecisionType, Device, Gate, LabelledRows, Model, ModelPair, Precision
from cellcascade.model.training.pair import draw_probe_features
from cellcascade.model.training.precision import LIMITS_TEXT, PrecisionLoss, ReferenceAnswers

TOWER_CALL_S = 0.005
"""The longest call of a busy tower. A row waits for the call in progress and then for its own, within 20 ms."""
TOWER_UTILIZATION = 0.2
"""The share of one of this machine's cores above which a tower model is quantized. A 20 W tower is slower."""

_MIN_QUANTIZATION_SPEEDUP = 1.25
_SYNTHETIC_ROW_COUNT = 4096
_MIN_REAL_ROW_COUNT = 100
_THREADED_TIMING_COUNT = 7
_EMULATED_GPU = RuntimeOptions(gpu_device="cpu")


class Requirement(NamedTuple):
    rows_per_s: float
    """The rate that one fully loaded tower or worker must reach."""
    precision: Precision | None = None
    device: Device | None = None
    core_count: float = 1
    """The cores among which a hub worker may divide a call."""
    kept: KeptModel | None = None
    """The released model, if it still answers a decision type."""
    is_estimate: bool = False
    """Whether any synthetic rows suffice, because nothing is published."""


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
    if (
        (kept := requirement.kept)
        and kept.model.spec.device == "gpu"
        and not (requirement.precision or requirement.device)
    ):
        requirement = requirement._replace(device="gpu")
    if requirement.precision == "float16" and requirement.device is None and for_hub:
        requirement = requirement._replace(device="gpu")
    if requirement.precision == ("int8" if requirement.device == "gpu" else "float16"):
        raise InputError(f"the {role} model cannot use {requirement.precision}: float16 is for GPU hubs, int8 for CPUs")
    selector = _Selector(pair, for_hub, requirement, rows)
    selection = selector.select_cpu()
    is_too_slow = compute_core_rows_per_s(selection.cost, for_hub) == 0
    is_forced = requirement.device == "cpu" or requirement.precision == "int8"
    if for_hub and (requirement.device == "gpu" or (is_too_slow and not is_forced and not selector.lacks_rows)):
        return selector.select_gpu(selection)
    if is_too_slow and (not for_hub or selector.lacks_rows) and requirement.precision is None:
        raise InputError(
            f"the {role} model takes {1000 * selection.cost.predict_duration_s(1):.1f} ms for one row on this machine, "
            f"and its deadline allows {1000 * call_s:g} ms ({'; '.join(selection.notes)}). Use a smaller model, or set "
            f"--{role}-precision if the {role}s are faster"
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
    """A reduced precision is chosen only if each decision type whose answers it changes has passed a test."""

    def __init__(self, pair: ModelPair, for_hub: bool, requirement: Requirement, rows: LabelledRows | None) -> None:
        self.lacks_rows = False
        """Whether a reduced precision was left out because it could not be tested."""
        self._pair = pair
        self._for_hub = for_hub
        self._requirement = requirement
        self._rows = rows
        self._model = _reset_hardware(pair.hub if for_hub else pair.tower)
        self._kept_types = set(requirement.kept.decision_types if requirement.kept else ())

    def select_cpu(self) -> Selection:
        rows_per_s, precision, device, core_count, kept, _ = self._requirement
        exact = measure_model(self._model, self._for_hub, core_count)
        if device == "gpu" or precision == "float32":
            return exact
        graph, tensors = build_graph(self._model)
        weight_names = set(find_quantizable_layers(graph.graph, tensors).values())
        dependent_types = map_dependent_types(graph.graph, [LOGITS_NAME])
        changed_types = {item for name in weight_names for item in dependent_types.get(name, ())}
        kept_precision = self._find_kept_precision(changed_types)
        is_required = "int8" in (precision, kept_precision)
        if not is_required:
            if (exact_rows_per_s := compute_core_rows_per_s(exact.cost, self._for_hub)) > rows_per_s:
                return exact
            exact.notes.append(
                f"float32 computes {exact_rows_per_s:,.0f} rows/s in time; the fleet needs {rows_per_s:,.0f}"
            )
            if kept_precision:
                exact.notes.append("not used: int8 would change the answers of the kept decision type")
                return exact
        if not weight_names:
            if precision == "int8":
                raise InputError(
                    "int8 applies only to large Gemm and MatMul layers after the first; the model has none"
                )
            return exact
        keeps_onnx_runtime = bool(
            kept and kept_precision == "int8" and not is_served_by_litert(build_graph(kept.model)[0])
        )
        features = concatenate_rows([self._select_rows(gate)[0] for gate in self._pair.gates]).features
        model, runtime_note = select_int8_runtime(self._model, features, keeps_onnx_runtime)
        quantized = measure_model(model, self._for_hub, core_count)
        if not is_required and exact.cost.row_s < _MIN_QUANTIZATION_SPEEDUP * quantized.cost.row_s:
            return exact
        weight_count = sum(tensors[name].size for name in weight_names)
        description = f"int8 in {len(weight_names)} layers with {weight_count:,} weights"
        is_accurate = self._check_accuracy(quantized.model, changed_types, description, exact.notes)
        return (
            quantized._replace(notes=list(dict.fromkeys([*exact.notes, *quantized.notes, runtime_note])))
            if is_accurate
            else exact
        )

    def select_gpu(self, cpu: Selection) -> Selection:
        exact = replace_spec(self._model, device="gpu")
        reduced, notes = replace_spec(exact, precision="float16"), cpu.notes
        load_runtime(exact, self._for_hub, _EMULATED_GPU)  # Refuses unsupported operators.
        if (self._requirement.precision or self._find_kept_precision(set(DecisionType))) in ("float32", "int8"):
            return Selection(exact, cpu.cost, notes)
        is_accurate = self._check_accuracy(reduced, set(DecisionType), "float16", notes)
        return Selection(reduced if is_accurate else exact, cpu.cost, notes)

    def _find_kept_precision(self, changed_types: set[DecisionType]) -> Precision | None:
        """Return the released precision if a kept decision type is in `changed_types`. A model has one precision."""
        kept = self._requirement.kept
        return kept.model.spec.precision if kept and self._kept_types & changed_types else None

    def _check_accuracy(
        self, model: Model, changed_types: set[DecisionType], description: str, notes: list[str]
    ) -> bool:
        role, is_chosen = "hub" if self._for_hub else "tower", self._requirement.precision is not None
        is_kept = self._find_kept_precision(changed_types) == model.spec.precision
        tested_types = changed_types - self._kept_types if is_kept else changed_types
        models = (self._pair.tower, model) if self._for_hub else (model, self._pair.hub)
        results = []
        for gate in (gate for gate in self._pair.gates if gate.decision_type in tested_types):
            rows, source = self._select_rows(gate)
            if source is None and not (is_chosen or self._requirement.is_estimate):
                self.lacks_rows, label = True, gate.decision_type.label
                results.append((math.inf, f"{description} cannot be tested without {label} rows in --calibration-rows"))
                continue
            loss = measure_precision_loss(ModelPair(*models, self._pair.gates), self._for_hub, rows)
            note = f"{description} {loss}, on {source or 'synthetic'} {gate.decision_type.label} rows"
            limit_ratio = math.inf if math.isnan(loss.limit_ratio) else loss.limit_ratio
            results.append((limit_ratio, note if limit_ratio <= 1 else f"{note}; {LIMITS_TEXT}"))
        limit_ratio, note = max(results, default=(0, f"{description}, as released"))
        if limit_ratio > 1 and (is_chosen or is_kept):
            hint = f". The kept decision type has that precision; --{role}-precision float32 changes both"
            raise InputError(note + hint * (not is_chosen))
        notes.append(note if limit_ratio <= 1 else f"not used: {note}")
        return limit_ratio <= 1

    def _select_rows(self, gate: Gate) -> tuple[LabelledRows, str | None]:
        """Return test rows of one decision type, and their source. It is None if real rows may have any other scale."""
        if self._rows and (mask := self._rows.decision_types == gate.decision_type).sum() >= _MIN_REAL_ROW_COUNT:
            return select_rows(self._rows, mask), "the calibration"
        schema, features = self._pair.schema, draw_probe_features(self._pair, _SYNTHETIC_ROW_COUNT)
        profile = read_calibration_profile(gate, schema)
        levels = np.where(schema.is_integer_column, LEVELS[MEDIAN], np.random.default_rng(0).random(features.shape))
        for column in np.flatnonzero(is_known := np.isfinite(profile).all(axis=0)):
            features[:, column] = np.interp(levels[:, column], LEVELS, profile[:, column])
        decision_types = np.full(len(features), gate.decision_type, np.uint8)
        has_scale = is_known.all() or INPUT_SCALE_NAME in self._pair.hub.tensors
        return LabelledRows(decision_types, features, np.zeros_like(decision_types)), "synthetic" if has_scale else None


def _reset_hardware(model: Model) -> Model:
    return replace_spec(model, precision="float32", device="cpu")
