import asyncio
import json
from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from cellcascade.cli import status
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import UnreachableError
from cellcascade.telemetry.summarizer import FleetSummarizer, NodeState
from cellcascade.telemetry.summary import GET_FLEET_SUMMARY
from tests.telemetry.support import build_fleet, build_report


@pytest.fixture(autouse=True)
def core_without_leader(monkeypatch):
    """Every request of tower-0-0 fails, and hub-1 does not report."""
    reports = {
        "core-a": build_report(2, {}, conditions={"awaiting_core_nodes": "core-b\x1b[2J\nor witness"}),
        "hub-0-a": build_report(2, {}, generation=1),
        "tower-0-0": build_report(2, {"client_errors_total:non_finite": 9}, generation=1),
    }
    states = {key: NodeState(encode(report), encode(build_report(1, {}))) for key, report in reports.items()}
    summarizer = FleetSummarizer(build_fleet(), states, {})

    async def query_leader(method, request):
        return summarizer.summarize_fleet() if method is GET_FLEET_SUMMARY else summarizer.list_towers(request.id)

    async def get_status():
        await asyncio.sleep(0.05)
        raise UnreachableError("no core site served the call")

    client = SimpleNamespace(get_status=get_status, query_leader=query_leader)
    monkeypatch.setattr(status, "LEADER_TIMEOUT_S", 0.01)
    monkeypatch.setattr(status, "call_core", lambda fleet, credentials, operation: asyncio.run(operation(client)))


def test_status_without_a_leader_lists_the_problems_and_fails(capsys):
    with pytest.raises(UnreachableError):
        status.show_status()
    output = capsys.readouterr().out
    assert "CRITICAL: Hub outage: hub-1" in output
    assert "CRITICAL: Failed requests: hub-0 (100.0%, non_finite)" in output
    assert "WARNING: awaiting_core_nodes on core-a: core-b [2J or witness" in output


def test_disconnected_tower_has_unknown_values(capsys):
    with pytest.raises(UnreachableError):
        status.show_status("TOWER-1")
    assert set(capsys.readouterr().out.splitlines()[1].split()) == {"tower-1-0", "disconnected", "?"}


def test_query_is_answered_by_the_leader(monkeypatch, capsys):
    sites = [FleetSummarizer(build_fleet(), {}, {})]
    state = NodeState(*[encode(build_report(1, {}, generation=7))] * 2)

    async def get_status():
        sites.insert(0, FleetSummarizer(build_fleet(), {"tower-0-0": state}, {}))

    async def query_leader(method, request):
        return sites[0].list_towers(request.id)

    client = SimpleNamespace(get_status=get_status, query_leader=query_leader)
    monkeypatch.setattr(status, "call_core", lambda fleet, credentials, operation: asyncio.run(operation(client)))

    status.show_status("hub-0", as_json=True)

    towers = json.loads(capsys.readouterr().out)["towers"]
    assert [(tower["generation"], tower["outbox_deltas"]) for tower in towers] == [(7, 0), (None, None)]


def test_leader_that_answers_after_the_first_report_is_shown(monkeypatch, capsys):
    summarizer, has_reported = FleetSummarizer(build_fleet(), {}, {}), asyncio.Event()

    async def get_status():
        await has_reported.wait()
        return CoreStatus("core-a", None, False, 0)

    async def query_leader(method, request):
        has_reported.set()
        return summarizer.summarize_fleet()

    client = SimpleNamespace(get_status=get_status, query_leader=query_leader)
    monkeypatch.setattr(status, "call_core", lambda fleet, credentials, operation: asyncio.run(operation(client)))
    status.show_status()
    assert "core-a" in capsys.readouterr().out.rpartition("Leader")[2].splitlines()[0]
