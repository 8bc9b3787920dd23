"""hub-0 is lost, and its towers report through hub-1."""

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from cellcascade.cli.status import _format_nodes, _format_status
from cellcascade.core.dashboard.fleet_metrics import list_hub_samples
from cellcascade.telemetry.node_reports import HubTotals
from cellcascade.telemetry.problems import list_problems
from cellcascade.telemetry.summarizer import FleetSummarizer, NodeState
from tests.telemetry.support import build_fleet, build_report

COUNTERS = {"decisions_total": 100, "escalated_total": 5, "link_bytes_total:up": 125_000}
TOWER_FIELDS = {
    "tower-0-0": {"is_escalating_to_standby": True, "is_parent_standby": True, "is_standby_usable": True},
    "tower-0-1": {"is_parent_standby": True},
    "tower-1-0": {"is_standby_usable": True},
    "tower-1-1": {"standby_round_trip_ms": 71},
    "tower-1-2": {"generation": 0},
    "tower-1-3": {},
}


def create_summarizer(absent_ids=()):
    fleet = build_fleet([2, 4])
    fleet = replace(fleet, towers=(*fleet.towers[:-1], replace(fleet.towers[-1], standby_hub=False)))
    reports = {key: build_report(2, COUNTERS, **{"generation": 1} | fields) for key, fields in TOWER_FIELDS.items()}
    reports |= {f"hub-1-{name}": build_report(2, {}, generation=1) for name in "abc"}
    states = {
        key: NodeState(encode(report), encode(build_report(1, {})))
        for key, report in reports.items()
        if key not in absent_ids
    }
    return FleetSummarizer(fleet, states, {})


@pytest.mark.parametrize(
    ("query", "expected_ids"),
    [
        ("standby_active", ["tower-0-0", "tower-0-1"]),
        ("standby_ready", ["tower-1-0"]),
        ("standby_unusable", ["tower-1-1"]),
        ("standby_none", ["tower-1-3"]),
    ],
)
def test_a_query_lists_the_towers_of_a_standby_state(query, expected_ids):
    nodes = create_summarizer().list_towers(query)
    assert [node.id for node in (*nodes.towers, *nodes.machines)] == expected_ids


def test_problems_name_the_query_that_lists_their_towers():
    problems = {problem.text: problem.query for problem in list_problems(None, create_summarizer().summarize_fleet())}
    assert problems["Hub outage: hub-0 (no machine reports)"] == "hub-0"
    assert problems["Towers on their standby: hub-0 (2 of 2)"] == "standby_active"
    assert problems["Towers whose standby is too far or down: hub-1 (1 of 4)"] == "standby_unusable"


def test_the_traffic_of_a_lost_hub_is_known_while_all_its_towers_report():
    summary = create_summarizer().summarize_fleet()
    row = next(line for line in _format_status(None, summary).splitlines() if line.startswith("hub-0"))
    assert row.split()[:4] == ["hub-0", "2/2", "200", "100.00%"] and "2 active" in row
    assert not summary.has_outage and create_summarizer(["tower-0-1"]).summarize_fleet().has_outage


def test_guests_count_against_the_access_link_of_their_standby():
    summarizer = create_summarizer()
    budget_mbps = summarizer.fleet.links.hub_access_budget_mbps
    hubs = summarizer.summarize_fleet().hubs
    assert [(hub.active_guest_count, hub.access_budget_ratio * budget_mbps) for hub in hubs] == [
        (0, 0),
        (2, pytest.approx(6)),
    ]


def test_metrics_have_a_series_for_every_state():
    samples = list_hub_samples(create_summarizer().summarize_fleet().hubs[1], HubTotals(), 1)
    counts = {sample.labels["state"]: sample.value for sample in samples if sample.key == "fleet_standby_towers"}
    assert counts == {"active": 0, "ready": 1, "unusable": 1, "none": 1}


def test_a_tower_row_shows_the_standby_and_its_round_trip():
    assert "hub-0 unusable  71 ms" in _format_nodes(create_summarizer().list_towers("tower-1-1"))
