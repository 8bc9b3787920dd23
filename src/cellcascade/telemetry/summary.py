"""The view of the fleet that the dashboard, the core's metrics and `cellcascade status` show."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import itemgetter
from typing import TypeVar

import msgspec

from cellcascade.config.fleet import Fleet, Hub, Role
from cellcascade.errors import InputError
from cellcascade.link.rpc import Empty, Method
from cellcascade.model.training.scores import Quality, Scores, merge_scores, summarize_scores
from cellcascade.telemetry.escalations import MISS_CAUSES, StageTime, sum_histogram_increments, summarize_histograms
from cellcascade.telemetry.messages import CLIENT_ERRORS, COUNTER_NAMES, FALLBACK_REASONS, LINK_COUNTERS, NodeReport

NumberT = TypeVar("NumberT", int, float)

MAX_MATCHED_TOWERS = 500
MAX_QUERY_LENGTH = 253
VOLATILE_WATERMARK_QUERY = "volatile_watermark"
_MAX_DEGRADED_SHARE = 0.05
"""Of a tower's escalations or requests. One interval has few escalations, so a single miss exceeds a hub's limit."""
_EXAMPLE_NODE_COUNT = 3
_get_failure_rates = itemgetter(
    *(index for index, name in enumerate(COUNTER_NAMES) if name.startswith(("fallbacks_", "client_errors_")))
)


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
    errors_per_s: dict[str, float]
    misses_per_s: dict[str, float] = {}
    """By cause."""
    stage_times: dict[str, StageTime] = {}
    """Of the answered escalations."""

    @property
    def error_share(self) -> float:
        errors_per_s = sum(self.errors_per_s.values())
        return errors_per_s and errors_per_s / (errors_per_s + self.decisions_per_s)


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
    quality: Quality | None = None
    """Of the tower model, on the outcomes that were reported since the tower activated `generation`."""
    hub_quality: Quality | None = None
    """Of the hub model, on the tower's sample in the last round."""
    conditions: dict[str, str] = {}
    is_degraded: bool = False
    software_version: str | None = None
    settings_version: int | None = None
    has_persistent_watermark: bool | None = None
    round_trip_ms: int | None = None
    loss_ratio: float | None = None
    mtu_bytes: int | None = None
    worker_utilizations: list[float | None] = []


class NodeCounts(msgspec.Struct, frozen=True):
    """Numbers of connected nodes."""

    software_versions: dict[str, int]
    settings_versions: dict[int, int]
    volatile_watermark_count: int


class ConditionSummary(msgspec.Struct, frozen=True):
    node_count: int
    node_ids: list[str]
    """The first few."""
    explanation: str
    """Of the first node."""


class TowerGroup(msgspec.Struct, frozen=True):
    tower_count: int
    connected_count: int
    generation_counts: dict[int, int]
    traffic: Traffic
    max_budget_ratio: float
    transfer_share: float | None
    outbox_deltas: int
    quality: Quality | None
    hub_quality: Quality | None
    max_round_trip_ms: int | None = None
    max_loss_ratio: float | None = None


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
    degraded_tower_indices: list[int]
    is_unreachable: bool
    """No machine reports, so the figures of the towers are unknown rather than 0."""
    nodes: NodeCounts
    condition_counts: dict[str, int]
    max_worker_utilization: float | None = None


class FleetSummary(msgspec.Struct, frozen=True):
    towers: TowerGroup
    hubs: list[HubSummary]
    cores: list[NodeSummary]
    nodes: NodeCounts
    conditions: dict[str, ConditionSummary]
    has_outage: bool
    """A hub is unreachable. Its towers probably fall back, which the figures of the connected towers do not show."""


class TowerQuery(msgspec.Struct, frozen=True):
    id: str
    """The argument of `FleetSummarizer.list_towers`."""

    def __post_init__(self) -> None:
        if len(self.id) > MAX_QUERY_LENGTH or not self.id.isprintable():
            raise InputError(f"the query must have at most {MAX_QUERY_LENGTH} printable characters")


class TowerList(msgspec.Struct, frozen=True):
    hub_id: str | None
    """The hub of all listed nodes, if they have one in common."""
    towers: list[NodeSummary]
    machines: list[NodeSummary]
    cores: list[NodeSummary]
    omitted_count: int
    """Matching towers beyond MAX_MATCHED_TOWERS."""
    quality: Quality | None
    hub_quality: Quality | None


GET_FLEET_SUMMARY = Method("operator.fleet.v2", Empty, FleetSummary, (Role.OPERATOR,))
LIST_TOWERS = Method("operator.towers.v2", TowerQuery, TowerList, (Role.OPERATOR,))


@dataclass(frozen=True)
class FleetSummarizer:
    fleet: Fleet
    states: Mapping[str, NodeState]
    """The connected nodes."""
    hub_scores: Mapping[str, Scores]
    """By tower ID. Empty on a site that has not folded a round."""

    def summarize_fleet(self) -> FleetSummary:
        towers = self._summarize_group([tower.id for tower in self.fleet.towers])
        hubs = [self._summarize_hub(hub) for hub in self.fleet.hubs]
        cores = [self._summarize_node(core.id) for core in self.fleet.cores]
        conditions = {
            name: ConditionSummary(len(ids), ids[:_EXAMPLE_NODE_COUNT], self.states[ids[0]].report.conditions[name])
            for name, ids in self._group_by_condition(self.states).items()
        }
        has_outage = any(hub.is_unreachable and hub.towers.tower_count for hub in hubs)
        return FleetSummary(towers, hubs, cores, self._count_nodes(self.states), conditions, has_outage)

    def list_towers(self, query: str) -> TowerList:
        """Return a hub's nodes, one node, or else the nodes whose ID, host, condition or version contains `query`."""
        fleet, node_ids = self.fleet, self._find_nodes(query.strip().lower())
        if not node_ids:
            raise InputError(f"no hub, node, host, condition or version matches {query!r}")
        tower_ids = [node_id for node_id in node_ids if node_id in fleet.towers_by_id]
        hub_ids = {None if node_id in fleet.cores_by_id else fleet.get_hub(node_id).id for node_id in node_ids}
        hub_id = hub_ids.pop() if len(hub_ids) == 1 else None
        listed_ids = tower_ids if hub_id else tower_ids[:MAX_MATCHED_TOWERS]
        group = self._summarize_group(listed_ids)
        return TowerList(
            hub_id,
            [self._summarize_node(node_id) for node_id in listed_ids],
            [self._summarize_node(node_id) for node_id in node_ids if node_id in fleet.machines_by_id],
            [self._summarize_node(node_id) for node_id in node_ids if node_id in fleet.cores_by_id],
            omitted_count=len(tower_ids) - len(listed_ids),
            quality=group.quality,
            hub_quality=group.hub_quality,
        )

    def _find_nodes(self, query: str) -> list[str]:
        fleet = self.fleet
        if hub := fleet.hubs_by_id.get(query):
            return [node.id for node in (*hub.machines, *fleet.towers_by_hub_id[query])]
        hosts = {node.id: node.host for node in fleet.cores} | dict.fromkeys(fleet.towers_by_id, "")
        hosts |= {node.id: node.host for node in fleet.machines_by_id.values()}
        if query in hosts:
            return [query]
        return [
            key
            for key, host in hosts.items()
            if query in key or query in host.lower() or self._matches_report(key, query)
        ]

    def _matches_report(self, node_id: str, query: str) -> bool:
        if node_id not in self.states:
            return False
        report = self.states[node_id].report
        if query == VOLATILE_WATERMARK_QUERY:
            return not report.has_persistent_watermark
        return query == report.software_version or any(query in name for name in report.conditions)

    def _count_nodes(self, connected_ids: Iterable[str]) -> NodeCounts:
        reports = [self.states[node_id].report for node_id in connected_ids]
        return NodeCounts(
            dict(sorted(Counter([report.software_version for report in reports]).items())),
            dict(sorted(Counter([report.settings_version for report in reports]).items())),
            sum([not report.has_persistent_watermark for report in reports]),
        )

    def _group_by_condition(self, connected_ids: Iterable[str]) -> dict[str, list[str]]:
        groups: dict[str, list[str]] = {}
        for name, node_id in sorted(
            (name, key) for key in connected_ids for name in self.states[key].report.conditions
        ):
            groups.setdefault(name, []).append(node_id)
        return groups

    def _is_degraded(self, node_id: str) -> bool:
        if (state := self.states.get(node_id)) is None:
            return False
        if state.report.conditions or not any(_get_failure_rates(state.rates)):
            return bool(state.report.conditions)
        traffic = self._sum_traffic([state])
        miss_share = 0.0 if traffic.on_time_share is None else 1 - traffic.on_time_share
        return max(miss_share, traffic.error_share) > _MAX_DEGRADED_SHARE

    def _summarize_hub(self, hub: Hub) -> HubSummary:
        tower_ids = [tower.id for tower in self.fleet.towers_by_hub_id[hub.id]]
        towers = self._summarize_group(tower_ids)
        machines = [self._summarize_node(machine.id) for machine in hub.machines]
        node_ids = [key for key in (*tower_ids, *(machine.id for machine in hub.machines)) if key in self.states]
        reports = (self.states[node_id].report for node_id in node_ids)
        expiry_times = filter(None, (report.certificate_expiry_timestamp_seconds for report in reports))
        return HubSummary(
            id=hub.id,
            machines=machines,
            towers=towers,
            tower_generations=[self._get_generation(tower_id) for tower_id in tower_ids],
            access_budget_ratio=towers.traffic.link_mbps / self.fleet.get_access_budget_mbps(hub.id),
            core_budget_ratio=sum(machine.budget_ratio for machine in machines),
            certificate_expiry_timestamp_seconds=min(expiry_times, default=None),
            degraded_tower_indices=[index for index, key in enumerate(tower_ids) if self._is_degraded(key)],
            is_unreachable=all(machine.generation is None for machine in machines),
            nodes=self._count_nodes(node_ids),
            condition_counts={name: len(ids) for name, ids in self._group_by_condition(node_ids).items()},
            max_worker_utilization=_find_maximum(ratio for node in machines for ratio in node.worker_utilizations),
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
            quality=summarize_scores(merge_scores(state.report.scores for state in states)),
            hub_quality=summarize_scores(merge_scores(self.hub_scores.get(key, ()) for key in connected_ids)),
            max_round_trip_ms=_find_maximum(state.report.round_trip_ms for state in states) or None,
            max_loss_ratio=_compute_share(_find_maximum(state.report.loss_ppm for state in states), 1e6),
        )

    def _summarize_node(self, node_id: str) -> NodeSummary:
        if (state := self.states.get(node_id)) is None:
            return NodeSummary(node_id, None, self._sum_traffic([]), 0.0, None, 0)
        report, traffic = state.report, self._sum_traffic([state])
        return NodeSummary(
            id=node_id,
            generation=report.generation,
            traffic=traffic,
            budget_ratio=traffic.link_mbps / self._get_budget_mbps(node_id),
            transfer_share=_compute_transfer_share([state]),
            outbox_deltas=report.outbox_deltas,
            quality=summarize_scores(report.scores),
            hub_quality=summarize_scores(self.hub_scores.get(node_id, ())),
            conditions=report.conditions,
            is_degraded=self._is_degraded(node_id),
            software_version=report.software_version,
            settings_version=report.settings_version,
            has_persistent_watermark=report.has_persistent_watermark,
            round_trip_ms=report.round_trip_ms or None,
            loss_ratio=_compute_share(report.loss_ppm, 1e6),
            mtu_bytes=report.mtu_bytes or None,
            worker_utilizations=[_compute_share(percent, 100) for percent in report.worker_utilization_percents],
        )

    def _get_budget_mbps(self, node_id: str) -> float:
        if node_id in self.fleet.towers_by_id:
            return self.fleet.get_tower_budget_mbps(node_id)
        if node_id in self.fleet.machines_by_id:
            return self.fleet.get_core_budget_mbps(self.fleet.get_hub(node_id).id)
        return math.inf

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
            errors_per_s={code: rate for code in CLIENT_ERRORS if (rate := rates[f"client_errors_total:{code}"])},
            misses_per_s={name: rate for name in MISS_CAUSES if (rate := rates[f"escalation_misses_total:{name}"])},
            stage_times=summarize_histograms(
                sum_histogram_increments((item.previous_report.histograms, item.report.histograms) for item in states)
            ),
        )

    def _compute_link_mbps(self, rates: Sequence[float]) -> float:
        bytes_per_s = rates[: len(LINK_COUNTERS)]
        return (max(bytes_per_s) if self.fleet.links.budget_per_direction else sum(bytes_per_s)) * 8 / 1e6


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


def _compute_share(part: float | None, total: float) -> float | None:
    return part / total if total and part is not None else None


def _find_maximum(values: Iterable[NumberT | None]) -> NumberT | None:
    return max([value for value in values if value is not None], default=None)
