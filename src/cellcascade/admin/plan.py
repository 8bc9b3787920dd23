"""Capacity planning: what each hub and the core need for a fleet file and its [capacity] table."""

import math
from collections.abc import Iterator, Sequence

import msgspec

from cellcascade.admin.hardware import (
    AVALANCHE_ESCALATION_SHARE,
    ModelProfile,
    count_worker_cores,
    describe_workers,
    estimate_profiles,
    list_guest_groups,
    size_workers,
)
from cellcascade.admin.serving_path import can_escalate, predict_hub_cores, predict_tower_cores, sum_demand
from cellcascade.admin.systemd import CORE_CPU_COUNT
from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import Fleet, Hub, Tower
from cellcascade.delta.codec import compute_update_bytes
from cellcascade.generation.transfer_time import MAX_RECOVERY_S, HubLinks
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.budget.tower_budget import ESCALATION_SHARE, plan_access_link
from cellcascade.model.format.rows import compute_encoded_rows_bytes
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS

PATCH_APPLICATION_MB_PER_S = 10
"""Rate at which a tower patches, writes and loads its model, paced so that decisions continue."""
HUB_PROCESS_MB = 100
"""Resident size of a hub's control process, or of one worker, without models."""
LOADING_COPY_COUNT = 2.25
"""Further float32 copies of the hub model while a worker loads it."""
TOWER_PROCESS_MB = 150
"""Resident size of a tower and its background process, without models."""
TOWER_MODEL_COPY_COUNT = 5
"""float32 copies while a tower trains, or patches and loads the next generation."""
CORE_BASE_MEMORY_MB = 400
CORE_MEMORY_MB_PER_HUB = 5
CORE_MODEL_COPY_COUNT = 8
"""Copies of the trainable weights while the core sums batches, trains, patches and validates."""
CORE_BASE_DISK_MB = 250
"""etcd's log, the labelled rows, the ledger and the manifests."""
RECEIPT_ENTRY_BYTES = 200
TRIAL_GENERATION_COUNT = 5
"""A hub stores the baseline of a trial, and two unvalidated imports with theirs."""
MERGE_MEMORY_FACTOR = 4
"""A merge holds a 64-bit sum and two copies of its 32-bit encoding; the tower model has 32 bits per parameter."""


class HubPlan(msgspec.Struct, frozen=True):
    """A ratio is mean demand divided by budget. Memory and disk are upper bounds for one machine."""

    id: str
    tower_count: int
    guest_count: int
    """The most towers that the loss of one other hub adds."""
    escalations_per_s: float
    tower_link_ratio: float
    """Of the fullest tower link."""
    access_link_ratio: float
    core_link_ratio: float
    avalanche_link_ratio: float
    """Escalation demand in an avalanche, on the fullest of the tower links and the access link."""
    failover_link_ratio: float
    """After the loss of the hub whose towers add the most load: of the access link, or of the guests' part of it."""
    rollout_s: float
    recovery_s: float
    cpu_cores: float
    """At the normal escalation share, on all machines together."""
    worker_rows_per_s: float
    required_worker_count: int | None
    """Per machine, for an avalanche or a failover while one machine is down. None if no number meets the deadline."""
    memory_mb: float
    disk_mb: float


class RolePlan(msgspec.Struct, frozen=True):
    """What the largest node of a role needs in an avalanche, and the sums over its nodes."""

    role: str
    node_count: int
    cores: float
    memory_mb: float
    total_cores: float
    total_memory_mb: float


class FleetPlan(msgspec.Struct, frozen=True):
    capacity: CapacitySettings
    tower: ModelProfile
    worker: ModelProfile
    hubs: list[HubPlan]
    roles: list[RolePlan]
    tower_cpu_cores: float
    """At the normal escalation share, on all towers together."""
    core_memory_mb: float
    core_disk_mb: float
    warnings: list[str]
    errors: list[str]
    """Causes for which the daemons reject the fleet file."""


def plan_fleet(fleet: Fleet, profiles: tuple[ModelProfile, ModelProfile] | None = None) -> FleetPlan:
    """Without the `profiles` of the tower model and the hub model, both are assumed to be dense."""
    capacity = fleet.capacity or CapacitySettings()
    tower, worker = profiles or estimate_profiles(capacity, count_worker_cores(fleet))
    hubs = [_plan_hub(fleet, hub, capacity, worker) for hub in fleet.hubs]
    errors = [
        f"{hub.id}: recovery takes {hub.recovery_s / 60:.1f} minutes; the limit is {MAX_RECOVERY_S // 60}"
        for hub in hubs
        if hub.recovery_s > MAX_RECOVERY_S
    ]
    warnings = [
        *_list_round_trip_warnings(fleet, worker),
        *(text for hub in hubs for text in _list_hub_warnings(fleet, hub, worker)),
    ]
    models_mb = _compute_storage_mb(capacity, CORE_MODEL_COPY_COUNT)
    memory_mb = CORE_BASE_MEMORY_MB + len(hubs) * CORE_MEMORY_MB_PER_HUB + models_mb
    tower_mb = TOWER_PROCESS_MB + TOWER_MODEL_COPY_COUNT * capacity.tower_model_mb
    serving_cores = [predict_tower_cores(node, tower.cost, AVALANCHE_ESCALATION_SHARE) for node in fleet.towers]
    if saturated_count := sum(cores >= 1 for cores in serving_cores):
        warnings.append(f"{saturated_count} towers need a faster core for the tower model at their peak rate")
    machines = [
        (1 + worker.thread_count * (plan.required_worker_count or machine.worker_count), plan.memory_mb)
        for plan in hubs
        for machine in fleet.hubs_by_id[plan.id].machines
    ]
    return FleetPlan(
        capacity=capacity,
        tower=tower,
        worker=worker,
        hubs=hubs,
        roles=[
            _plan_role("tower", [(cores + fleet.learning.training_cpu_share, tower_mb) for cores in serving_cores]),
            _plan_role("hub machine", machines),
            _plan_role("core site", [(CORE_CPU_COUNT, memory_mb)] * len(fleet.site_ids)),
        ],
        tower_cpu_cores=sum(
            predict_tower_cores(node, tower.cost, fleet.learning.escalation_share) for node in fleet.towers
        ),
        core_memory_mb=memory_mb,
        core_disk_mb=_compute_core_disk_mb(fleet, capacity),
        warnings=warnings,
        errors=errors,
    )


def _plan_role(role: str, nodes: Sequence[tuple[float, float]]) -> RolePlan:
    cores, memories_mb = zip((0, 0), *nodes, strict=True)
    return RolePlan(role, len(nodes), max(cores), max(memories_mb), sum(cores), sum(memories_mb))


def _compute_core_disk_mb(fleet: Fleet, capacity: CapacitySettings) -> float:
    """Besides those retained, a site holds the released one, its rollback target and a candidate."""
    generation_count = fleet.release.retained_generations + fleet.release.retained_branches + 3
    delta_count = len(fleet.towers) * fleet.release.generation_period_s / fleet.learning.delta_period_s
    patch_bytes = _compute_patch_bytes(capacity.tower_model_mb + capacity.trainable_hub_mb)
    records_mb = generation_count * (patch_bytes + delta_count * RECEIPT_ENTRY_BYTES) / 1e6
    batches_mb = len(fleet.hubs) * capacity.tower_model_mb
    models_mb = _compute_storage_mb(capacity, generation_count, fleet.release.retained_branches)
    return CORE_BASE_DISK_MB + models_mb + records_mb + batches_mb


def _plan_hub(fleet: Fleet, hub: Hub, capacity: CapacitySettings, worker: ModelProfile) -> HubPlan:
    links, towers = HubLinks(fleet, hub, capacity), fleet.towers_by_hub_id[hub.id]
    period_s = fleet.release.generation_period_s
    tower_patch_bytes = _compute_patch_bytes(capacity.tower_model_mb)
    hub_patch_bytes = _compute_patch_bytes(capacity.trainable_hub_mb)
    delta_bytes = tower_patch_bytes + compute_encoded_rows_bytes(fleet.learning.sample_rows, capacity.feature_count)
    sync_bytes_per_s = links.compute_wire_bytes(
        delta_bytes / fleet.learning.delta_period_s + tower_patch_bytes / period_s
    )
    core_bytes = fleet.deltas.batches_per_period * capacity.tower_model_mb * 1e6 + tower_patch_bytes + hub_patch_bytes

    def compute_link_ratios(
        towers: Sequence[Tower], escalation_share: float, extra_bytes_per_s: float, is_compact: bool = False
    ) -> tuple[float, float]:
        loads_mbps = {
            tower.id: (links.compute_load_bytes_per_s(tower, escalation_share, is_compact) + extra_bytes_per_s)
            / BYTES_PER_S_PER_MBPS
            for tower in towers
        }
        tower_ratios = (load / fleet.get_tower_budget_mbps(tower_id) for tower_id, load in loads_mbps.items())
        return max(tower_ratios, default=0), sum(loads_mbps.values()) / fleet.get_access_budget_mbps(hub.id)

    tower_link_ratio, access_link_ratio = compute_link_ratios(towers, fleet.learning.escalation_share, sync_bytes_per_s)
    guest_groups = list_guest_groups(fleet, hub)
    guest_ratio = max(
        (compute_link_ratios(guests, fleet.learning.escalation_share, sync_bytes_per_s)[1] for guests in guest_groups),
        default=0,
    )
    access = plan_access_link(fleet, hub)
    access_rate = sum(access.guaranteed_rates.values()) + access.pool_rate
    guest_pool_ratio = guest_ratio * (access_rate / access.guest_pool_rate) if access.guest_pool_rate else 0
    demand = sum_demand(towers, fleet.learning.escalation_share, worker.cost, worker.thread_count)
    sizing = size_workers(fleet, hub, worker)
    generation_count = fleet.distribution.resident_generation_limit + 1  # Eviction follows the next generation's load.
    models_mb = _compute_storage_mb(capacity, generation_count)
    worker_mb = HUB_PROCESS_MB + generation_count * worker.weights_mb * (worker.device == "cpu")
    worker_count = max(sizing.worker_count or 1, *(machine.worker_count for machine in hub.machines))
    unserved_count = fleet.release.retained_branches + TRIAL_GENERATION_COUNT
    stored_mb = _compute_storage_mb(capacity, generation_count + unserved_count, unserved_count)
    worker_mb += LOADING_COPY_COUNT * capacity.hub_model_mb
    control_mb = HUB_PROCESS_MB + MERGE_MEMORY_FACTOR * capacity.tower_model_mb + capacity.trainable_hub_mb
    patches_bytes = fleet.distribution.retained_patch_count * tower_patch_bytes + generation_count * hub_patch_bytes
    backlog_bytes = len(towers) * fleet.deltas.max_unfolded_per_tower * delta_bytes
    patching_s = capacity.tower_model_mb / PATCH_APPLICATION_MB_PER_S
    return HubPlan(
        id=hub.id,
        tower_count=len(towers),
        guest_count=max(map(len, guest_groups), default=0),
        escalations_per_s=demand.rows_per_s,
        tower_link_ratio=tower_link_ratio,
        access_link_ratio=access_link_ratio,
        core_link_ratio=links.compute_core_transfer_s(core_bytes) / period_s,
        avalanche_link_ratio=max(compute_link_ratios(towers, AVALANCHE_ESCALATION_SHARE, 0, is_compact=True)),
        failover_link_ratio=max(access_link_ratio + guest_ratio, guest_pool_ratio),
        rollout_s=links.compute_rollout_s(tower_patch_bytes, hub_patch_bytes) + patching_s,
        recovery_s=links.compute_recovery_s(),
        cpu_cores=predict_hub_cores(
            demand, worker.cost, [node.worker_count for node in hub.machines], worker.thread_count
        ),
        worker_rows_per_s=sizing.rows_per_s,
        required_worker_count=sizing.worker_count,
        memory_mb=models_mb + control_mb + worker_mb * worker_count,
        disk_mb=stored_mb + (backlog_bytes + patches_bytes) / 1e6,
    )


def _compute_patch_bytes(trainable_mb: float) -> int:
    return compute_update_bytes(math.ceil(trainable_mb * 1e6 / 4))


def _compute_storage_mb(capacity: CapacitySettings, generation_count: int, import_count: int = 0) -> float:
    """`import_count` of the generations may descend from other imports, and so share no frozen tensors."""
    frozen_mb = capacity.hub_model_mb - capacity.trainable_hub_mb
    return (1 + import_count) * frozen_mb + generation_count * (capacity.trainable_hub_mb + capacity.tower_model_mb)


def _list_round_trip_warnings(fleet: Fleet, worker: ModelProfile) -> Iterator[str]:
    for tower in fleet.towers:
        if not can_escalate(tower, worker.cost, worker.thread_count):
            yield (
                f"{tower.id}: escalations will miss the {ESCALATED_DEADLINE_NS / 1e6:g} ms deadline; round_trip_ms is "
                f"{tower.round_trip_ms:g}, which leaves too little time for the hub model"
            )


def _list_hub_warnings(fleet: Fleet, plan: HubPlan, worker: ModelProfile) -> Iterator[str]:
    if (ratio := max(plan.tower_link_ratio, plan.access_link_ratio, plan.core_link_ratio)) > ESCALATION_SHARE:
        yield f"{plan.id}: normal load needs {ratio:.0%} of a link's budget"
    elif plan.avalanche_link_ratio > ESCALATION_SHARE:
        yield f"{plan.id}: an avalanche needs {plan.avalanche_link_ratio:.0%} of a link's budget, so towers will shed"
    if plan.access_link_ratio <= ESCALATION_SHARE < plan.failover_link_ratio:
        yield f"{plan.id}: a failover needs {plan.failover_link_ratio:.0%} of the usable budget, so guests will shed"
    worker_count = min(machine.worker_count for machine in fleet.hubs_by_id[plan.id].machines)
    if plan.required_worker_count is None:
        yield f"{plan.id}: the hub model is too slow for every link; it needs faster cores or a GPU"
    elif worker_count < plan.required_worker_count:
        load = "an avalanche or a failover" if plan.guest_count else "an avalanche"
        workers = describe_workers(plan.required_worker_count, worker.thread_count)
        yield f"{plan.id}: {load} with one machine down needs {workers}"
    if plan.rollout_s > fleet.release.generation_period_s:
        yield f"{plan.id}: a rollout takes {plan.rollout_s:.0f} s, which is longer than generation_period_s"
