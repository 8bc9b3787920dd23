import math

import msgspec
from msgspec.msgpack import encode

from cellcascade.core.dashboard.fleet_metrics import list_hub_samples
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.telemetry.node_reports import HubTotals
from cellcascade.telemetry.problems import build_status_document, list_problems
from cellcascade.telemetry.summarizer import FleetSummarizer, NodeState
from tests.telemetry.support import build_fleet, build_report


def test_protocol_errors_of_clients_count_as_failed_requests():
    reports = {"hub-0-a": build_report(2, {}), "tower-0-0": build_report(2, {"client_errors_total:protocol": 9})}
    states = {key: NodeState(encode(report), encode(build_report(1, {}))) for key, report in reports.items()}

    problems = list_problems(None, FleetSummarizer(build_fleet(), states, {}).summarize_fleet())

    assert "Failed requests: hub-0 (100.0%, protocol)" in [problem.text for problem in problems]


def test_shed_rows_are_a_problem_and_refused_ones_count_as_misses():
    counters = {"decisions_total": 1000, "low_confidence_total": 50, "escalated_total": 50}
    counters |= {"client_errors_total:overloaded": 250, "shed_rows_total": 250}
    reports = {"hub-0-a": build_report(2, {}), "tower-0-0": build_report(2, counters)}
    states = {key: NodeState(encode(report), encode(build_report(1, {}))) for key, report in reports.items()}

    summary = FleetSummarizer(build_fleet(), states, {}).summarize_fleet()

    assert "Overloaded towers: hub-0 (20.0% of rows shed)" in [problem.text for problem in list_problems(None, summary)]
    assert math.isclose(summary.towers.traffic.on_time_share, 0.8)


def test_figures_of_a_hub_in_an_outage_and_of_unread_state_are_unknown():
    summary = FleetSummarizer(build_fleet(), {}, {}).summarize_fleet()

    document = msgspec.to_builtins(build_status_document(CoreStatus("core-a", None, False, 0, "recovering"), summary))

    hub, towers = document["fleet"]["hubs"][0], document["fleet"]["hubs"][0]["towers"]
    figures = {hub["access_budget_ratio"], hub["core_budget_ratio"], document["core"]["queued_delta_count"]}
    assert figures | {towers["max_budget_ratio"], towers["outbox_deltas"], towers["traffic"]["link_mbps"]} == {None}
    samples = [item for item in list_hub_samples(summary.hubs[0], HubTotals(), 1) if "budget_ratio" in item.key]
    assert len(samples) == 3 and all(math.isnan(item.value) for item in samples)
