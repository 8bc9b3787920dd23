"""The view of the fleet that the dashboard, the core's metrics and `cellcascade status` show."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import msgspec

from cellcascade.config.fleet import Fleet, Hub, NodeId, Role
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import Empty, Method
from cellcascade.telemetry.messages import COUNTER_NAMES, FALLBACK_REASONS, LINK_COUNTERS, NodeReport


class NodeState(msgspec.Struct, frozen=True, dict=True):
    report: NodeReport
    previous_report: NodeReport
    """Equal to `report` if that is the first of its boot."""

    @cached_property
    def rates(self) -> list[float]:
        """The growth per second of each of COUNTER_NAMES since the previous report."""
        interval_s = max(self.report.uptime_ms - self.previous_report.uptime_ms, 1) / 1000
        return [increment / interval_s for increment in self.report.compute_increments(self.previous_report)]


class Traffic(msgspec.Struct, frozen=True):
    decisions_per_s: float
    low_confidence_share: float | None
    on_time_share: float | None
    """Share of the low-confidence decisions that the hub answered in time."""
    fallbacks_per_s: dict[str, float]
    link_mbps: float
    """The rate that counts against the budget: both directions, or the busier one with `budget_per_direction`."""


class NodeSummary(msgspec.Struct, frozen=True):
    id: str
    generation: int | None
    """None if the node is disconnected; 0 if it has no generation yet."""
    traffic: Traffic
    budget_ratio: float
    """Use of a tower's link, or a hub machine's use of its hub's link to the core."""
    transfer_share: float | None
    """Progress of the generation that the node is fetching."""
    outbox_deltas: int


class TowerGroup(msgspec.Struct, frozen=True):
    tower_count: int
    connected_count: int
    generation_counts: dict[int, int]
    traffic: Traffic
    max_budget_ratio: float
    transfer_share: float | None
    outbox_deltas: int


class HubSummary(msgspec.Struct, frozen=True):
    id: str
    machines: list[NodeSummary]
    towers: TowerGroup
    tower_generations: list[int | None]
    """`NodeSummary.generation` of each tower, in the order of the fleet file."""
    access_budget_ratio: float
    core_budget_ratio: float
    certificate_expiry_timestamp_seconds: int | None
    """The earliest among the connected towers and machines."""


class FleetSummary(msgspec.Struct, frozen=True):
    towers: TowerGroup
    hubs: list[HubSummary]


class TowerQuery(msgspec.Struct, frozen=True):
    id: NodeId
    """A hub, for all of its towers, or one tower."""


class TowerList(msgspec.Struct, frozen=True):
    hub_id: str
    towers: list[NodeSummary]


GET_FLEET_SUMMARY = Method("operator.fleet.v1", Empty, FleetSummary, (Role.OPERATOR,))
LIST_TOWERS = Method("operator.towers.v1", TowerQuery, TowerList, (Role.OPERATOR,))


@dataclass(frozen=True)
class FleetSummarizer:
    fleet: Fleet
    states: Mapping[str, NodeState]
    """The connected towers and hub machines."""

    def summarize_fleet(self) -> FleetSummary:
        towers = self._summarize_group([tower.id for tower in self.fleet.towers])
        return FleetSummary(towers, [self._summarize_hub(hub) for hub in self.fleet.hubs])

    def list_towers(self, hub_or_tower_id: str) -> TowerList:
        if hub_or_tower_id in self.fleet.hubs_by_id:
            hub_id, towers = hub_or_tower_id, self.fleet.towers_by_hub_id[hub_or_tower_id]
        elif tower := self.fleet.towers_by_id.get(hub_or_tower_id):
            hub_id, towers = tower.hub, [tower]
        else:
            raise InputError(f"{hub_or_tower_id!r} is neither a hub nor a tower in the fleet file")
        return TowerList(
            hub_id, [self._summarize_node(tower.id, self.fleet.get_tower_budget_mbps(tower.id)) for tower in towers]
        )

    def _summarize_hub(self, hub: Hub) -> HubSummary:
        tower_ids = [tower.id for tower in self.fleet.towers_by_hub_id[hub.id]]
        towers = self._summarize_group(tower_ids)
        core_budget_mbps = self.fleet.get_core_budget_mbps(hub.id)
        machines = [self._summarize_node(machine.id, core_budget_mbps) for machine in hub.machines]
        node_ids = [*tower_ids, *(machine.id for machine in hub.machines)]
        reports = (self.states[node_id].report for node_id in node_ids if node_id in self.states)
        expiry_times = filter(None, (report.certificate_expiry_timestamp_seconds for report in reports))
        return HubSummary(
            id=hub.id,
            machines=machines,
            towers=towers,
            tower_generations=[self._get_generation(tower_id) for tower_id in tower_ids],
            access_budget_ratio=towers.traffic.link_mbps / self.fleet.get_access_budget_mbps(hub.id),
            core_budget_ratio=sum(machine.budget_ratio for machine in machines),
            certificate_expiry_timestamp_seconds=min(expiry_times, default=None),
        )

    def _summarize_group(self, tower_ids: list[str]) -> TowerGroup:
        connected_ids = [tower_id for tower_id in tower_ids if tower_id in self.states]
        states = [self.states[tower_id] for tower_id in connected_ids]
        budget_ratios = (
            self._compute_link_mbps(self.states[tower_id].rates) / self.fleet.get_tower_budget_mbps(tower_id)
            for tower_id in connected_ids
        )
        return TowerGroup(
            tower_count=len(tower_ids),
            connected_count=len(states),
            generation_counts=dict(sorted(Counter(state.report.generation for state in states).items())),
            traffic=self._sum_traffic(states),
            max_budget_ratio=max(budget_ratios, default=0.0),
            transfer_share=_compute_transfer_share(states),
            outbox_deltas=sum(state.report.outbox_deltas for state in states),
        )

    def _summarize_node(self, node_id: str, budget_mbps: float) -> NodeSummary:
        states = [self.states[node_id]] if node_id in self.states else []
        traffic = self._sum_traffic(states)
        return NodeSummary(
            id=node_id,
            generation=self._get_generation(node_id),
            traffic=traffic,
            budget_ratio=traffic.link_mbps / budget_mbps,
            transfer_share=_compute_transfer_share(states),
            outbox_deltas=sum(state.report.outbox_deltas for state in states),
        )

    def _get_generation(self, node_id: str) -> int | None:
        return self.states[node_id].report.generation if node_id in self.states else None

    def _sum_traffic(self, states: list[NodeState]) -> Traffic:
        sums = [
            sum(column) for column in zip([0.0] * len(COUNTER_NAMES), *(state.rates for state in states), strict=True)
        ]
        rates = dict(zip(COUNTER_NAMES, sums, strict=True))
        fallbacks_per_s = {reason: rate for reason in FALLBACK_REASONS if (rate := rates[f"fallbacks_total:{reason}"])}
        return Traffic(
            decisions_per_s=rates["decisions_total"],
            low_confidence_share=_compute_share(rates["low_confidence_total"], rates["decisions_total"]),
            on_time_share=_compute_on_time_share(rates, sum(fallbacks_per_s.values())),
            fallbacks_per_s=fallbacks_per_s,
            link_mbps=self._compute_link_mbps(sums),
        )

    def _compute_link_mbps(self, rates: Sequence[float]) -> float:
        bytes_per_s = rates[: len(LINK_COUNTERS)]
        return (max(bytes_per_s) if self.fleet.links.budget_per_direction else sum(bytes_per_s)) * 8 / 1e6


def build_status_document(core: CoreStatus | None, fleet: FleetSummary) -> dict[str, object]:
    """Return the public JSON form of the status. A Release would otherwise be encoded as an array."""
    release = msgspec.structs.asdict(core.release) if core and core.release else None
    return {"core": msgspec.structs.asdict(core) | {"release": release} if core else None, "fleet": fleet}


def _compute_on_time_share(rates: Mapping[str, float], fallbacks_per_s: float) -> float | None:
    """Rows in flight at a report skew `low_confidence_total` against `escalated_total`, so fallbacks bound the misses.

    Every fallback is a miss, except that `local_deadline` also marks late answers to confident rows.
    """
    least_misses = fallbacks_per_s - rates["fallbacks_total:local_deadline"]
    misses = min(max(rates["low_confidence_total"] - rates["escalated_total"], least_misses), fallbacks_per_s)
    return _compute_share(rates["escalated_total"], rates["escalated_total"] + misses)


def _compute_transfer_share(states: list[NodeState]) -> float | None:
    received_bytes = sum(state.report.transfer_received_bytes for state in states)
    return _compute_share(received_bytes, sum(state.report.transfer_size_bytes for state in states))


def _compute_share(part: float, total: float) -> float | None:
    return part / total if total else None
