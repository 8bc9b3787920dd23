"""The hardware that a fleet needs for a pair of models, from their measured or estimated cost."""

import math
from typing import NamedTuple

import msgspec

from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import Fleet, Hub
from cellcascade.model.hardware import (
    TOWER_UTILIZATION,
    Requirement,
    Selection,
    compute_core_rows_per_s,
    select_hardware,
)
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.spec import Device, LabelledRows, ModelPair, Precision

AVALANCHE_ESCALATION_SHARE = 0.4
MAX_WORKER_UTILIZATION = 0.7
WORKER_OVERHEAD_S_PER_ROW = 4e-6
"""Receiving, decrypting and answering a row."""

# The cost of a dense model per MB of float32 weights (journal/serving-precision.md).
_CPU_INT8_COST_PER_MB = ModelCost(13e-6, 1.3e-6)
# Computed for an H200 with a margin, and not measured.
_GPU_COSTS_PER_MB = {"float16": ModelCost(0.5e-6, 1.0e-9), "float32": ModelCost(1e-6, 10e-9)}
_SIZE_RATIOS = {"float32": 1.0, "float16": 0.5, "int8": 0.25}


class WorkerProfile(msgspec.Struct, frozen=True):
    """One hub worker, which has one core and, if `device` says so, one GPU."""

    device: Device
    precision: Precision
    rows_per_s: float
    weights_mb: float
    """The memory of one loaded generation on the device."""

    def __str__(self) -> str:
        device = "a data-centre GPU" if self.device == "gpu" else "a CPU core"
        return (
            f"{self.precision} on {device} for each worker, at about {self.rows_per_s:,.0f} rows/s, "
            f"with {self.weights_mb:,.1f} MB for each loaded generation"
        )


class PairHardware(NamedTuple):
    tower: Selection
    hub: Selection


class ServingReport(msgspec.Struct, frozen=True):
    precision: Precision
    device: Device
    call_ms: float
    """With `row_ms`, the cost on one core of this machine."""
    row_ms: float
    hardware: str
    notes: list[str]

    def __str__(self) -> str:
        cost = f"one core of this machine takes {self.call_ms:.3g} ms per call and {1000 * self.row_ms:,.1f} µs per row"
        return "\n  ".join([self.hardware, cost, *self.notes])


def select_pair_hardware(
    fleet: Fleet,
    pair: ModelPair,
    rows: LabelledRows | None = None,
    tower_precision: Precision | None = None,
    hub_precision: Precision | None = None,
    hub_device: Device | None = None,
) -> PairHardware:
    """Select what is not given, for the busiest tower, and for an avalanche while a machine of a hub is down."""
    worker_rows_per_s = max(
        _compute_machine_demand(fleet, hub) / min(machine.worker_count for machine in hub.machines)
        for hub in fleet.hubs
    )
    tower = Requirement(_get_peak_decisions_per_s(fleet) / TOWER_UTILIZATION, tower_precision)
    hub = Requirement(worker_rows_per_s, hub_precision, hub_device)
    return PairHardware(select_hardware(pair, False, tower, rows), select_hardware(pair, True, hub, rows))


def describe_hardware(fleet: Fleet, hardware: PairHardware) -> dict[str, ServingReport]:
    def create_report(selection: Selection, text: str) -> ServingReport:
        spec, cost = selection.model.spec, selection.cost
        return ServingReport(spec.precision, spec.device, 1000 * cost.fixed_s, 1000 * cost.row_s, text, selection.notes)

    peak, core_rows_per_s = _get_peak_decisions_per_s(fleet), compute_core_rows_per_s(hardware.tower.cost, False)
    load = f"{peak / core_rows_per_s:.1%} of a core at {peak:,.0f} decisions/s" if core_rows_per_s else "a faster core"
    worker = create_worker_profile(hardware.hub)
    worker_count = max(count_required_workers(fleet, hub, worker.rows_per_s) for hub in fleet.hubs)
    hub_text = f"{worker}; an avalanche with one machine down needs worker_count = {worker_count}"
    if worker.device == "cpu" and not hardware.hub.cost.compute_hub_rows_per_s():
        hub_text = f"{worker.precision}, and needs faster cores or several per worker to meet the deadline"
    return {
        "tower": create_report(hardware.tower, f"{hardware.tower.model.spec.precision}, and needs {load}"),
        "hub": create_report(hardware.hub, hub_text),
    }


def create_worker_profile(hub: Selection) -> WorkerProfile:
    spec = hub.model.spec
    return _create_profile(spec.device, spec.precision, hub.cost, spec.size_bytes / 1e6)


def estimate_worker_profile(capacity: CapacitySettings) -> WorkerProfile:
    size_mb = capacity.hub_model_mb
    if capacity.escalations_per_hub_cpu_second:
        return WorkerProfile("cpu", "float32", capacity.escalations_per_hub_cpu_second, size_mb)
    cost = _scale_cost(_CPU_INT8_COST_PER_MB, size_mb)
    if cost.compute_hub_rows_per_s():
        return _create_profile("cpu", "int8", cost, size_mb)
    return _create_profile("gpu", "float16", cost, size_mb)


def count_required_workers(fleet: Fleet, hub: Hub, worker_rows_per_s: float) -> int:
    return max(1, math.ceil(_compute_machine_demand(fleet, hub) / worker_rows_per_s))


def _create_profile(device: Device, precision: Precision, cpu_cost: ModelCost, size_mb: float) -> WorkerProfile:
    cost = _scale_cost(_GPU_COSTS_PER_MB[precision], size_mb) if device == "gpu" else cpu_cost
    row_s = 1 / rate if (rate := cost.compute_hub_rows_per_s()) else cost.predict_duration_s(1)
    return WorkerProfile(device, precision, 1 / (row_s + WORKER_OVERHEAD_S_PER_ROW), size_mb * _SIZE_RATIOS[precision])


def _scale_cost(cost_per_mb: ModelCost, size_mb: float) -> ModelCost:
    return ModelCost(cost_per_mb.fixed_s * size_mb, cost_per_mb.row_s * size_mb)


def _compute_machine_demand(fleet: Fleet, hub: Hub) -> float:
    """Return the rows per second for which one machine is sized: an avalanche while another machine is down."""
    decisions_per_s = sum(tower.peak_decisions_per_s for tower in fleet.towers_by_hub_id[hub.id])
    return decisions_per_s * AVALANCHE_ESCALATION_SHARE / MAX_WORKER_UTILIZATION / (len(hub.machines) - 1)


def _get_peak_decisions_per_s(fleet: Fleet) -> float:
    return max((tower.peak_decisions_per_s for tower in fleet.towers), default=0.0)
