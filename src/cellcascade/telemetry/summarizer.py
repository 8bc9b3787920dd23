"""Computes the view of the fleet from the reports of the connected nodes. This module performs no I/O."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, reduce
from operator import iadd
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.config.fleet import Fleet, Hub
from cellcascade.config.labels import select_towers
from cellcascade.errors import InputError
from cellcascade.model.training.scores import Scores, merge_scores, summarize_scores
from cellcascade.telemetry.escalations import (
    Histograms,
    sum_histogram_increments,
    summarize_histograms,
)
from cellcascade.telemetry.messages import (
    COUNTER_NAMES,
    DRIFT_CONDITION,
    LINK_COUNTERS,
    REQUEST_COUNTERS,
    NodeReport,
    compute_increments,
    decode_report,
)
from cellcascade.telemetry.state_search import GENERATION_PREFIX, STATES, WORST_QUERY
from cellcascade.telemetry.summary import (
    MAX_LISTED_INPUT_COUNT,
    MAX_MATCHED_TOWERS,
    MAX_WORST_TOWER_COUNT,
    VOLATILE_WATERMARK_QUERY,
    ConditionSummary,
    FailingTower,
    FleetSummary,
    HubSummary,
    NodeCounts,
    NodeSummary,
    StandbyState,
    TowerGroup,
    TowerList,
    Traffic,
)

Rates = NDArray[np.float64]

_MAX_DEGRADED_SHARE = 0.05
"""Of a tower's escalations or requests. One interval has few escalations, so a single miss exceeds a hub's limit."""
_EXAMPLE_NODE_COUNT = 3
_STEP_TOWER_COUNT = 50


class NodeState(msgspec.Struct, frozen=True, gc=False):
    encoded_newest: bytes
    encoded_preceding: bytes
    """The report of the same boot before `newest`, of any generation; `newest` if there is none."""

    @property
    def newest(self) -> NodeReport:
        return decode_report(self.encoded_newest)


class _Totals(NamedTuple):
    """The figures of a group of nodes. Adding two groups field by field gives their union."""

    node_count: int
    measured_count: int
    """The nodes that have reported twice, so that their rates are known."""
    generation_counts: Counter[int]
    rates: Rates
    """The growth per second of each of COUNTER_NAMES."""
    histograms: Histograms
    transfer_received_bytes: int
    transfer_size_bytes: int
    outbox_deltas: int
    scores: list[tuple[int, Scores]]
    """Each with its generation."""
    hub_scores: Scores
    budget_ratios: list[float]
    round_trips_ms: list[int]
    losses_ppm: list[int]
    degraded_ids: list[str]
    standby_counts: Counter[StandbyState]
    failover_rates_mbps: list[tuple[str, float]]
    """The ID and the link's rate of each tower that runs on its standby."""
    worst_towers: list[FailingTower]


_Explanations = dict[str, dict[str, str]]
"""By the name of a condition or a drifted input, and by node ID."""


class HubResult(NamedTuple):
    """One hub's part of the fleet's summary."""

    summary: HubSummary
    totals: _Totals
    conditions: _Explanations
    drifted_inputs: _Explanations


@dataclass(frozen=True)
class FleetSummarizer:
    fleet: Fleet
    states: Mapping[str, NodeState]
    """The connected nodes."""
    hub_scores: Mapping[str, Scores]
    """By tower ID. Empty on a site that has not folded a round."""
    hub_scores_generation: int | None = None

    def summarize_fleet(self, results: Sequence[HubResult] = ()) -> FleetSummary:
        """`results` are those of all hubs, if they were computed in advance."""
        results = results or [self.summarize_hub(hub) for hub in self.fleet.hubs]
        totals = self._add_totals([result.totals for result in results])
        guest_rates_mbps = defaultdict(list)
        for tower_id, rate_mbps in totals.failover_rates_mbps:
            guest_rates_mbps[self.fleet.standby_hub_ids.get(tower_id)].append(rate_mbps)
        hubs = [self._add_guests(result.summary, guest_rates_mbps[result.summary.id]) for result in results]
        cores = [self._summarize_node(core.id) for core in self.fleet.cores]
        core_ids = [core.id for core in cores if core.id in self.states]
        core_conditions, _ = self._list_conditions(core_ids)
        conditions = _summarize_conditions([core_conditions, *(result.conditions for result in results)])
        inputs = _summarize_conditions([result.drifted_inputs for result in results])
        drifted = dict(sorted(inputs.items(), key=lambda item: -item[1].node_count)[:MAX_LISTED_INPUT_COUNT])
        has_outage = any(hub.is_unreachable and hub.towers.connected_count < hub.towers.tower_count for hub in hubs)
        node_counts = _add_node_counts([self._count_nodes(core_ids), *(hub.nodes for hub in hubs)])
        towers, worst = self._summarize_group(totals), heapq.nlargest(MAX_WORST_TOWER_COUNT, totals.worst_towers)
        return FleetSummary(
            towers, hubs, cores, node_counts, conditions, has_outage, drifted, worst, self.hub_scores_generation
        )

    def _add_totals(self, parts: Sequence[_Totals]) -> _Totals:
        return _Totals(*(reduce(iadd, column) for column in zip(self._compute_totals([]), *parts, strict=True)))

    def _add_guests(self, hub: HubSummary, rates_mbps: list[float]) -> HubSummary:
        ratio = hub.access_budget_ratio + sum(rates_mbps) / self.fleet.get_access_budget_mbps(hub.id)
        return msgspec.structs.replace(hub, access_budget_ratio=ratio, active_guest_count=len(rates_mbps))

    def _get_standby_state(self, node_id: str, report: NodeReport) -> StandbyState | None:
        """Return None for other roles, and for a tower without a generation, which cannot test its standby."""
        if node_id not in self.fleet.standby_hub_ids:
            return "none" if node_id in self.fleet.towers_by_id else None
        if report.is_escalating_to_standby or report.is_parent_standby:
            return "active"
        if report.is_standby_usable:
            return "ready"
        return "unusable" if report.generation else None

    def list_towers(self, query: str) -> TowerList:
        *_, result = self.describe_nodes(self.find_nodes(query))
        assert result is not None
        return result

    def describe_nodes(self, node_ids: list[str]) -> Iterator[TowerList | None]:
        """Yield None after each short step, and then the result."""
        fleet, parts, towers = self.fleet, [], list[NodeSummary]()
        tower_ids = [node_id for node_id in node_ids if node_id in fleet.towers_by_id]
        hub_ids = {None if node_id in fleet.cores_by_id else fleet.get_hub(node_id).id for node_id in node_ids}
        hub_id = hub_ids.pop() if len(hub_ids) == 1 else None
        listed_ids = tower_ids if hub_id else tower_ids[:MAX_MATCHED_TOWERS]
        for start in range(0, len(tower_ids), _STEP_TOWER_COUNT):
            parts.append(self._compute_totals(tower_ids[start : start + _STEP_TOWER_COUNT]))
            towers += map(self._summarize_node, listed_ids[start : start + _STEP_TOWER_COUNT])
            yield None
        group, qualities = self._summarize_group(totals := self._add_totals(parts)), {}
        for number in group.generation_counts:
            if quality := summarize_scores(merge_scores(scores for key, scores in totals.scores if key == number)):
                qualities[number] = quality
        yield TowerList(
            hub_id,
            towers,
            [self._summarize_node(node_id) for node_id in node_ids if node_id in fleet.machines_by_id],
            [self._summarize_node(node_id) for node_id in node_ids if node_id in fleet.cores_by_id],
            omitted_count=len(tower_ids) - len(listed_ids),
            quality=group.quality,
            hub_quality=group.hub_quality,
            group=group,
            qualities=qualities,
            hub_quality_generation=self.hub_scores_generation,
        )

    def find_nodes(self, text: str) -> list[str]:
        """Return a hub's nodes, one node, a selector's towers, or those with this ID, host, condition or version."""
        fleet, query = self.fleet, text.strip().lower()
        if "=" in query and not query.startswith(f"{DRIFT_CONDITION}:"):
            return [tower.id for tower in select_towers(fleet.towers, text)]
        if hub := fleet.hubs_by_id.get(query):
            return [node.id for node in (*hub.machines, *fleet.towers_by_hub_id[query])]
        hosts = {node.id: node.host for node in fleet.cores} | dict.fromkeys(fleet.towers_by_id, "")
        hosts |= {node.id: node.host for node in fleet.machines_by_id.values()}
        if query in hosts:
            return [query]
        node_ids = [
            key
            for key, host in hosts.items()
            if query in key or query in host.lower() or self._matches_report(key, query)
        ]
        if not node_ids:
            raise InputError(
                f"no hub, node, host, condition or version matches {text!r}; a query can also be a selector such as "
                f"region=west, {GENERATION_PREFIX}N, {WORST_QUERY}, or one of the states {', '.join(STATES)}"
            )
        return node_ids

    def _matches_report(self, node_id: str, query: str) -> bool:
        if node_id not in self.states:
            return False
        report = self.states[node_id].newest
        if query == VOLATILE_WATERMARK_QUERY:
            return not report.has_persistent_watermark
        if (state := self._get_standby_state(node_id, report)) and query == f"standby_{state}":
            return True
        if query in (f"{DRIFT_CONDITION}:{name.lower()}" for name in report.drifted_inputs):
            return True
        return query == report.software_version or any(query in name for name in report.conditions)

    def _count_nodes(self, connected_ids: Iterable[str]) -> NodeCounts:
        reports = [self.states[node_id].newest for node_id in connected_ids]
        return NodeCounts(
            dict(sorted(Counter([report.software_version for report in reports]).items())),
            dict(sorted(Counter([report.settings_version for report in reports]).items())),
            sum([not report.has_persistent_watermark for report in reports]),
        )

    def _list_conditions(self, connected_ids: Iterable[str]) -> tuple[_Explanations, _Explanations]:
        """Return the nodes' conditions, and their drifted inputs."""
        conditions: _Explanations = {}
        inputs: _Explanations = {}
        for node_id in connected_ids:
            report = self.states[node_id].newest
            for name, explanation in report.conditions.items():
                conditions.setdefault(name, {})[node_id] = explanation
            for name in report.drifted_inputs:
                inputs.setdefault(name, {})[node_id] = report.conditions.get(DRIFT_CONDITION, "")
        return conditions, inputs

    def summarize_hub(self, hub: Hub) -> HubResult:
        tower_ids = [tower.id for tower in self.fleet.towers_by_hub_id[hub.id]]
        totals = self._compute_totals(tower_ids)
        towers, degraded_ids = self._summarize_group(totals), set(totals.degraded_ids)
        failover_rates_mbps = dict(totals.failover_rates_mbps)
        home_rate_mbps = max(towers.traffic.link_mbps - sum(failover_rates_mbps.values()), 0.0)
        machines = [self._summarize_node(machine.id) for machine in hub.machines]
        node_ids = [key for key in (*tower_ids, *(machine.id for machine in hub.machines)) if key in self.states]
        reports = (self.states[node_id].newest for node_id in node_ids)
        expiry_times = filter(None, (report.certificate_expiry_timestamp_seconds for report in reports))
        conditions, drifted_inputs = self._list_conditions(node_ids)
        summary = HubSummary(
            id=hub.id,
            machines=machines,
            towers=towers,
            tower_generations=[self._get_generation(tower_id) for tower_id in tower_ids],
            access_budget_ratio=home_rate_mbps / self.fleet.get_access_budget_mbps(hub.id),
            core_budget_ratio=sum(machine.budget_ratio for machine in machines),
            certificate_expiry_timestamp_seconds=min(expiry_times, default=None),
            degraded_tower_indices=[index for index, key in enumerate(tower_ids) if key in degraded_ids],
            standby_tower_indices=[index for index, key in enumerate(tower_ids) if key in failover_rates_mbps],
            is_unreachable=all(machine.generation is None for machine in machines),
            nodes=self._count_nodes(node_ids),
            condition_counts={name: len(nodes) for name, nodes in sorted(conditions.items())},
            max_worker_utilization=max(
                (ratio for node in machines for ratio in node.worker_utilizations if ratio is not None), default=None
            ),
        )
        return HubResult(summary, totals, conditions, drifted_inputs)

    def _compute_totals(self, node_ids: list[str]) -> _Totals:
        connected_ids = [node_id for node_id in node_ids if node_id in self.states]
        reports = [self.states[node_id].newest for node_id in connected_ids]
        previous_reports = [decode_report(self.states[key].encoded_preceding) for key in connected_ids]
        pairs = list(zip(previous_reports, reports, strict=True))
        intervals_ms = np.array([later.uptime_ms - earlier.uptime_ms for earlier, later in pairs])
        rates = 1000 * compute_increments(pairs) / np.maximum(intervals_ms, 1)[:, None]
        budgets_mbps = [self._get_budget_mbps(node_id) for node_id in connected_ids]
        misses, errors = _compute_miss_rates(rates), _sum_counters(rates, "client_errors_total")
        escalations = misses + _sum_counters(rates, "escalated_total")
        generation_counts = Counter([report.generation for report in reports])
        is_failing = misses > _MAX_DEGRADED_SHARE * escalations
        is_failing |= errors > _MAX_DEGRADED_SHARE * (errors + _sum_counters(rates, "decisions_total"))
        is_degraded = is_failing | np.array([bool(report.conditions) for report in reports], bool)
        links_mbps = self._compute_link_mbps(rates)
        standby_states = list(map(self._get_standby_state, connected_ids, reports))
        return _Totals(
            node_count=len(node_ids),
            measured_count=int(np.count_nonzero(intervals_ms)),
            generation_counts=generation_counts,
            rates=rates.sum(axis=0),
            histograms=sum_histogram_increments((earlier.histograms, later.histograms) for earlier, later in pairs),
            transfer_received_bytes=sum([report.transfer_received_bytes for report in reports]),
            transfer_size_bytes=sum([report.transfer_size_bytes for report in reports]),
            outbox_deltas=sum([report.outbox_deltas for report in reports]),
            scores=[
                (number, merge_scores([report.scores for report in reports if report.generation == number]))
                for number in generation_counts
            ],
            hub_scores=merge_scores([self.hub_scores.get(node_id, ()) for node_id in connected_ids]),
            budget_ratios=(links_mbps / budgets_mbps).tolist(),
            round_trips_ms=[report.round_trip_ms for report in reports if report.round_trip_ms],
            losses_ppm=[report.loss_ppm for report in reports if report.loss_ppm is not None],
            degraded_ids=list(itertools.compress(connected_ids, is_degraded.tolist())),
            standby_counts=Counter(filter(None, standby_states)),
            failover_rates_mbps=[
                (node_id, rate_mbps)
                for node_id, rate_mbps, state in zip(connected_ids, links_mbps.tolist(), standby_states, strict=True)
                if state == "active"
            ],
            worst_towers=_list_worst_towers(connected_ids, misses, errors, escalations),
        )

    def _summarize_group(self, totals: _Totals) -> TowerGroup:
        return TowerGroup(
            tower_count=totals.node_count,
            connected_count=totals.generation_counts.total(),
            generation_counts=dict(sorted(totals.generation_counts.items())),
            traffic=self._summarize_traffic(totals),
            max_budget_ratio=max(totals.budget_ratios, default=0.0),
            transfer_share=_compute_share(totals.transfer_received_bytes, totals.transfer_size_bytes),
            outbox_deltas=totals.outbox_deltas,
            quality=summarize_scores(merge_scores(scores for _, scores in totals.scores)),
            hub_quality=summarize_scores(merge_scores([totals.hub_scores])),
            max_round_trip_ms=max(totals.round_trips_ms, default=None),
            max_loss_ratio=_compute_share(max(totals.losses_ppm, default=None), 1e6),
            standby_counts=dict(sorted(totals.standby_counts.items())),
        )

    def _summarize_node(self, node_id: str) -> NodeSummary:
        group = self._summarize_group(totals := self._compute_totals([node_id]))
        standby_id, tower = self.fleet.standby_hub_ids.get(node_id), self.fleet.towers_by_id.get(node_id)
        labels = tower.labels if tower else {}
        if node_id not in self.states:
            return NodeSummary(node_id, None, group.traffic, 0.0, None, 0, standby_hub=standby_id, labels=labels)
        report = self.states[node_id].newest
        return NodeSummary(
            id=node_id,
            generation=report.generation,
            traffic=group.traffic,
            budget_ratio=group.max_budget_ratio,
            transfer_share=group.transfer_share,
            outbox_deltas=group.outbox_deltas,
            quality=group.quality,
            hub_quality=group.hub_quality,
            conditions=report.conditions,
            is_degraded=bool(totals.degraded_ids),
            software_version=report.software_version,
            settings_version=report.settings_version,
            has_persistent_watermark=report.has_persistent_watermark,
            round_trip_ms=group.max_round_trip_ms,
            loss_ratio=group.max_loss_ratio,
            mtu_bytes=report.mtu_bytes or None,
            worker_utilizations=[_compute_share(percent, 100) for percent in report.worker_utilization_percents],
            standby_hub=standby_id,
            standby_state=self._get_standby_state(node_id, report),
            standby_round_trip_ms=report.standby_round_trip_ms or None,
            labels=labels,
        )

    def _get_budget_mbps(self, node_id: str) -> float:
        if node_id in self.fleet.towers_by_id:
            return self.fleet.get_tower_budget_mbps(node_id)
        if node_id in self.fleet.machines_by_id:
            return self.fleet.get_core_budget_mbps(self.fleet.get_hub(node_id).id)
        return math.inf

    def _get_generation(self, node_id: str) -> int | None:
        return self.states[node_id].newest.generation if node_id in self.states else None

    def _summarize_traffic(self, totals: _Totals) -> Traffic:
        rates: dict[str, float] = dict(zip(COUNTER_NAMES, totals.rates.tolist(), strict=True))

        def select_rates(prefix: str) -> dict[str, float]:
            return {name.removeprefix(prefix): rate for name, rate in rates.items() if rate and name.startswith(prefix)}

        answers_per_s = rates["escalated_total"]
        return Traffic(
            decisions_per_s=rates["decisions_total"] if totals.measured_count or not totals.node_count else None,
            low_confidence_share=_compute_share(rates["low_confidence_total"], rates["decisions_total"]),
            on_time_share=_compute_share(answers_per_s, answers_per_s + float(_compute_miss_rates(totals.rates))),
            fallbacks_per_s=select_rates("fallbacks_total:"),
            link_mbps=float(self._compute_link_mbps(totals.rates)),
            errors_per_s=select_rates("client_errors_total:"),
            misses_per_s=select_rates("escalation_misses_total:"),
            stage_times=summarize_histograms(totals.histograms),
            shed_share=_compute_share(rates["shed_rows_total"], sum(rates[name] for name in REQUEST_COUNTERS)) or 0.0,
        )

    def _compute_link_mbps(self, rates: Rates) -> Rates:
        combine = np.maximum if self.fleet.links.budget_per_direction else np.add
        bytes_per_s: Rates = combine(*(_sum_counters(rates, name) for name in LINK_COUNTERS))
        return bytes_per_s * 8 / 1e6


def _list_worst_towers(tower_ids: list[str], misses: Rates, errors: Rates, escalations: Rates) -> list[FailingTower]:
    """Rank by rate. The on-time share would put first each quiet tower that has missed its only escalation."""
    failures, towers = misses + errors, []
    for index in np.argsort(-failures)[: min(int(np.count_nonzero(failures)), MAX_WORST_TOWER_COUNT)]:
        share = _compute_share(float(escalations[index] - misses[index]), float(escalations[index]))
        towers.append(FailingTower(float(failures[index]), tower_ids[index], share))
    return towers


def _summarize_conditions(parts: list[_Explanations]) -> dict[str, ConditionSummary]:
    summaries = {}
    for name in sorted({name for part in parts for name in part}):
        explanations = {key: text for part in parts for key, text in part.get(name, {}).items()}
        first_ids = heapq.nsmallest(_EXAMPLE_NODE_COUNT, explanations)
        summaries[name] = ConditionSummary(len(explanations), first_ids, explanations[first_ids[0]])
    return summaries


def _add_node_counts(parts: list[NodeCounts]) -> NodeCounts:
    return NodeCounts(
        dict(sorted(reduce(iadd, (Counter(part.software_versions) for part in parts)).items())),
        dict(sorted(reduce(iadd, (Counter(part.settings_versions) for part in parts)).items())),
        sum(part.volatile_watermark_count for part in parts),
    )


def _compute_miss_rates(rates: Rates) -> Rates:
    """Rows in flight at a report skew `low_confidence_total` against `escalated_total`, so fallbacks bound the misses.

    Every fallback is a miss, except that `local_deadline` also marks late answers to confident rows.
    The rows that got an `overloaded` error would have escalated as often as the others.
    """
    fallbacks = _sum_counters(rates, "fallbacks_total")
    least_misses = fallbacks - _sum_counters(rates, "fallbacks_total:local_deadline")
    low_confidence = _sum_counters(rates, "low_confidence_total")
    unanswered = low_confidence - _sum_counters(rates, "escalated_total")
    refused = _sum_counters(rates, "client_errors_total:overloaded") * low_confidence
    refused /= np.maximum(_sum_counters(rates, "decisions_total"), 1e-9)
    return np.asarray(np.minimum(np.maximum(unanswered, least_misses), fallbacks) + refused)


def _sum_counters(rates: Rates, prefix: str) -> Rates:
    return rates @ _build_counter_mask(prefix)


@cache
def _build_counter_mask(prefix: str) -> Rates:
    return np.array([name.startswith(prefix) for name in COUNTER_NAMES], np.float64)


def _compute_share(part: float | None, total: float) -> float | None:
    return part / total if total and part is not None else None
