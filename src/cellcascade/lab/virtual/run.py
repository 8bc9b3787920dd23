"""Runs a whole scenario in virtual time, and reports its figures."""

import itertools
import math
import os

import msgspec
import numpy as np

from cellcascade.lab.checker.decisions import Counts, add_counts
from cellcascade.lab.checker.figures import DecisionFigures, compute_ratio
from cellcascade.lab.checker.links import LinkChecker
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.report.fields import ExpectationRow, IntervalRow
from cellcascade.lab.scenario.expectation import ALL_TOWERS
from cellcascade.lab.scenario.file import Scenario, override_section
from cellcascade.lab.scenario.plan import select_nodes
from cellcascade.lab.virtual.fleet import VirtualFleet
from cellcascade.lab.virtual.shards import run_shards

_FIGURES = ("on_time_share", "low_confidence_share", "on_time_rows_per_s", "escalated_p999_ms")
"""The expectations that virtual time can check."""


class VirtualReport(msgspec.Struct, kw_only=True):
    on_time_escalation_share: float | None
    wrong_answer_count: int
    """Rows with two decisions, or with a hub answer that the hub model does not give."""
    unanswered_count: int
    max_link_budget_ratio: float
    tower_cpu_cores: float
    """Without training and patching."""
    hub_cpu_cores: dict[str, float]
    escalations_per_hub_cpu_second: float | None
    synced_mb_per_tower: float
    expectations: list[ExpectationRow]
    intervals: list[IntervalRow]

    @property
    def has_passed(self) -> bool:
        is_correct = not self.wrong_answer_count and self.max_link_budget_ratio <= 1
        return is_correct and all(row.is_met for row in self.expectations)


def run_virtual(scenario: Scenario, interval_s: int | None = None) -> VirtualReport:
    """Report intervals of `interval_s`, or by default those between the phases, faults and actions."""
    scenario = msgspec.structs.replace(scenario, network=override_section(scenario.network, {"mode": "virtual"}))
    fleet, group_names = VirtualFleet(scenario), (ALL_TOWERS, *scenario.groups)
    selectors = {name: (name,) for name in group_names} | {
        item.selection: item.towers for item in scenario.expectations
    }
    selections = {name: select_nodes(towers, list(fleet.towers), fleet.groups) for name, towers in selectors.items()}
    selections |= {node_id: (node_id,) for node_id in fleet.machines}
    results = run_shards(fleet, selections, len(os.sched_getaffinity(0)))
    counts = {name: Counts() for name in selections}
    for result, name in itertools.product(results, selections):
        add_counts(counts[name], result.counts[name])
    figures = {name: DecisionFigures(counts[name]) for name in selectors}
    hub_cpu_s = {node_id: float(counts[node_id]["cpu_us"].sum() / 1e6) for node_id in fleet.machines}
    links = LinkChecker(fleet.network.links.fleet, Violations())
    for name in {name for result in results for name in result.traffic}:
        links.check_link(name, np.concatenate([result.traffic[name] for result in results if name in result.traffic]))
    total, end_s = figures[ALL_TOWERS], math.ceil(scenario.duration_s)
    edges_s = [*range(0, end_s, interval_s), end_s] if interval_s else scenario.list_interval_edges_s()
    return VirtualReport(
        on_time_escalation_share=total.compute_share("on_time", "low_confidence"),
        wrong_answer_count=total.get_total("wrong"),
        unanswered_count=total.get_total("unavailable"),
        max_link_budget_ratio=max(map(max, links.ratios.values())),
        tower_cpu_cores=total.get_total("cpu_us") / 1e6 / scenario.duration_s,
        hub_cpu_cores={node_id: cpu_s / scenario.duration_s for node_id, cpu_s in hub_cpu_s.items()},
        escalations_per_hub_cpu_second=compute_ratio(total.get_total("on_time"), sum(hub_cpu_s.values())),
        synced_mb_per_tower=total.get_total("synced_bytes") / 1e6 / sum(scenario.topology.towers_per_hub),
        expectations=[
            figures[item.selection].check_expectation(item) for item in scenario.expectations if item.figure in _FIGURES
        ],
        intervals=[row for name in group_names for row in figures[name].list_intervals(name, edges_s)],
    )
