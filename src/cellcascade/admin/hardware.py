"""The hardware that a fleet needs for a pair of models, from their measured or estimated cost."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from cellcascade.admin.serving_path import predict_tower_cores, predict_worker_rows_per_s, sum_demand
from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import Fleet, Hub, Tower
from cellcascade.model.format.files import KeptModel
from cellcascade.model.hardware import (
    TOWER_UTILIZATION,
    Requirement,
    Selection,
    measure_model,
    select_hardware,
)
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.spec import Device, LabelledRows, ModelPair, Precision

AVALANCHE_ESCALATION_SHARE = 0.4
MAX_WORKER_UTILIZATION = 0.7
"""For the selection of a precision."""

_CPU_INT8_COST_PER_MB = ModelCost(28e-6, 1.9e-6)
"""Of a dense model, per MB of float32 weights, on a 2.8 GHz Xeon with VNNI."""
_THREADED_INT8_COST_PER_MB = ModelCost(40e-6, 1.0e-6)
"""The same for a wide model, which is read from memory, times its threads. Measured with 7 on a Xeon with AMX."""
# Computed for an H200 with a margin, and not measured.
_GPU_COSTS_PER_MB = {"float16": ModelCost(0.5e-6, 1.0e-9), "float32": ModelCost(1e-6, 10e-9)}
_SIZE_RATIOS = {"float32": 1.0, "float16": 0.5, "int8": 0.25}


class ModelProfile(msgspec.Struct, frozen=True):
    """A model on `thread_count` cores and, if `device` says so, one GPU."""

    device: Device
    precision: Precision
    cost: ModelCost
    weights_mb: float
    """The memory of one loaded generation on the device."""
    is_measured: bool
    thread_count: int = 1

    def __str__(self) -> str:
        source = "measured on this machine" if self.is_measured else "estimated, never measured"
        cores = f"{self.thread_count} CPU cores" if self.thread_count > 1 else "a CPU core"
        return (
            f"{self.precision} on {'a data-centre GPU' if self.device == 'gpu' else cores}: "
            f"{1e3 * self.cost.fixed_s:.3g} ms per call and {1e6 * self.cost.row_s:,.1f} µs per row ({source}), "
            f"and {self.weights_mb:,.1f} MB for each loaded generation"
        )


class WorkerSizing(NamedTuple):
    rows_per_s: float
    """What one worker answers 99.9% on time."""
    worker_count: int | None
    """Per machine. None if the model is too slow for every link."""


class PairHardware(NamedTuple):
    tower: Selection
    hub: Selection


class ServingReport(msgspec.Struct, frozen=True):
    precision: Precision
    device: Device
    call_ms: float
    """With `row_ms`, the cost on the cores of this machine that `hardware` names."""
    row_ms: float
    hardware: str
    notes: list[str]

    def __str__(self) -> str:
        return "\n  ".join([self.hardware, *self.notes])


def select_pair_hardware(
    fleet: Fleet,
    pair: ModelPair,
    rows: LabelledRows | None = None,
    tower_precision: Precision | None = None,
    hub_precision: Precision | None = None,
    hub_device: Device | None = None,
    kept_models: Mapping[str, KeptModel | None] | None = None,
    is_estimate: bool = False,
) -> PairHardware:
    """Select what is not given, for the busiest tower, and for an avalanche while a machine of a hub is down.

    `kept_models` are by role. What they answer keeps its precision and device, unless one is given.
    """
    worker_rows_per_s = max(
        _compute_machine_demand(fleet, hub) / min(machine.worker_count for machine in hub.machines)
        for hub in fleet.hubs
    )
    tower = Requirement(_get_peak_decisions_per_s(fleet) / TOWER_UTILIZATION, tower_precision)
    hub = Requirement(worker_rows_per_s, hub_precision, hub_device, count_worker_cores(fleet))

    def select_model(role: str, requirement: Requirement) -> Selection:
        for_hub, kept = role == "hub", (kept_models or {}).get(role)
        model = pair.hub if for_hub else pair.tower
        is_whole = kept and len(kept.decision_types) == len(model.spec.heads)
        if is_whole and not (requirement.precision or requirement.device):
            return measure_model(model, for_hub, requirement.core_count)
        return select_hardware(pair, for_hub, requirement._replace(kept=kept, is_estimate=is_estimate), rows)

    return PairHardware(select_model("tower", tower), select_model("hub", hub))


def describe_hardware(fleet: Fleet, hardware: PairHardware) -> dict[str, ServingReport]:
    def create_report(selection: Selection, demand: str) -> ServingReport:
        spec, (call_s, row_s), text = selection.model.spec, selection.cost, str(create_profile(selection))
        return ServingReport(spec.precision, spec.device, 1000 * call_s, 1000 * row_s, text, [demand, *selection.notes])

    share = fleet.learning.escalation_share
    cores = max((predict_tower_cores(tower, hardware.tower.cost, share) for tower in fleet.towers), default=0)
    sizings = [size_workers(fleet, hub, create_profile(hardware.hub)) for hub in fleet.hubs]
    rows_per_s, worker_count = max(sizings, key=lambda sizing: (sizing.worker_count or math.inf, sizing.rows_per_s))
    hub_text = "it needs faster cores, or a core_count that gives each worker several, to meet the deadline"
    if worker_count:
        hub_text = (
            f"a worker answers about {rows_per_s:,.0f} rows/s on time; "
            f"an avalanche or a failover with one machine down needs "
            f"{describe_workers(worker_count, hardware.hub.thread_count)}"
        )
    return {
        "tower": create_report(hardware.tower, f"the busiest tower needs {cores:.0%} of a core at its peak rate"),
        "hub": create_report(hardware.hub, hub_text),
    }


def create_profile(selection: Selection) -> ModelProfile:
    spec = selection.model.spec
    estimate = _estimate_profile(spec.device, spec.precision, spec.size_bytes / 1e6)
    if spec.device == "gpu":
        return estimate
    return msgspec.structs.replace(estimate, cost=selection.cost, is_measured=True, thread_count=selection.thread_count)


def describe_workers(worker_count: int, thread_count: int) -> str:
    return f"worker_count = {worker_count}" + (f", with over {thread_count} cores each" if thread_count > 1 else "")


def count_worker_cores(fleet: Fleet) -> float:
    return max(min(node.core_count / node.worker_count for hub in fleet.hubs for node in hub.machines), 1)


def estimate_profiles(capacity: CapacitySettings, worker_core_count: float) -> tuple[ModelProfile, ModelProfile]:
    """Return those of dense tower and hub models."""
    hub = _estimate_profile("cpu", "int8", capacity.hub_model_mb)
    thread_count = hub.cost.count_threads(worker_core_count)
    threaded_cost = _scale_cost(_THREADED_INT8_COST_PER_MB, capacity.hub_model_mb / thread_count)
    if thread_count > 1 and threaded_cost.is_much_faster(hub.cost):
        hub = msgspec.structs.replace(hub, cost=threaded_cost, thread_count=thread_count)
    if rate := capacity.escalations_per_hub_cpu_second:
        hub = ModelProfile("cpu", "float32", ModelCost(0, 1 / rate), capacity.hub_model_mb, is_measured=False)
    elif not hub.cost.compute_hub_rows_per_s():
        hub = _estimate_profile("gpu", "float16", capacity.hub_model_mb)
    return _estimate_profile("cpu", "int8", capacity.tower_model_mb), hub


def list_guest_groups(fleet: Fleet, hub: Hub) -> list[list[Tower]]:
    """Return the guests that the loss of each other hub sends to `hub`."""
    groups: dict[str, list[Tower]] = {}
    for tower in fleet.guests_by_hub_id[hub.id]:
        groups.setdefault(tower.hub, []).append(tower)
    return list(groups.values())


def size_workers(fleet: Fleet, hub: Hub, worker: ModelProfile) -> WorkerSizing:
    """Size `hub`, with one machine down, for an avalanche and for the normal load after the loss of any other hub."""
    towers, share = fleet.towers_by_hub_id[hub.id], fleet.learning.escalation_share
    sizings = [_size_workers_for_towers(hub, towers, AVALANCHE_ESCALATION_SHARE, worker)]
    sizings += (
        _size_workers_for_towers(hub, towers + guests, share, worker) for guests in list_guest_groups(fleet, hub)
    )
    return max(sizings, key=lambda sizing: (sizing.worker_count or math.inf, sizing.rows_per_s > 0))


def _size_workers_for_towers(hub: Hub, towers: Sequence[Tower], share: float, worker: ModelProfile) -> WorkerSizing:
    demand = sum_demand(towers, share, worker.cost, worker.thread_count)
    if not (rows_per_s := predict_worker_rows_per_s(demand, worker.cost, worker.thread_count)):
        return WorkerSizing(0, None if demand.rows_per_s else 1)
    return WorkerSizing(rows_per_s, math.ceil(demand.rows_per_s / rows_per_s / (len(hub.machines) - 1)))


def _estimate_profile(device: Device, precision: Precision, size_mb: float) -> ModelProfile:
    cost = _scale_cost(_GPU_COSTS_PER_MB[precision] if device == "gpu" else _CPU_INT8_COST_PER_MB, size_mb)
    return ModelProfile(device, precision, cost, size_mb * _SIZE_RATIOS[precision], is_measured=False)


def _scale_cost(cost_per_mb: ModelCost, size_mb: float) -> ModelCost:
    return ModelCost(cost_per_mb.fixed_s * size_mb, cost_per_mb.row_s * size_mb)


def _compute_machine_demand(fleet: Fleet, hub: Hub) -> float:
    """Return the rows per second for which one machine is sized: an avalanche while another machine is down."""
    decisions_per_s = sum(tower.peak_decisions_per_s for tower in fleet.towers_by_hub_id[hub.id])
    return decisions_per_s * AVALANCHE_ESCALATION_SHARE / MAX_WORKER_UTILIZATION / (len(hub.machines) - 1)


def _get_peak_decisions_per_s(fleet: Fleet) -> float:
    return max((tower.peak_decisions_per_s for tower in fleet.towers), default=0.0)
