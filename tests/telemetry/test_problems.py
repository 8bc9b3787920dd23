from msgspec.msgpack import encode

from cellcascade.telemetry.problems import list_problems
from cellcascade.telemetry.summarizer import FleetSummarizer, NodeState
from tests.telemetry.support import build_fleet, build_report


def test_protocol_errors_of_clients_count_as_failed_requests():
    reports = {"hub-0-a": build_report(2, {}), "tower-0-0": build_report(2, {"client_errors_total:protocol": 9})}
    states = {key: NodeState(encode(report), encode(build_report(1, {}))) for key, report in reports.items()}

    problems = list_problems(None, FleetSummarizer(build_fleet(), states, {}).summarize_fleet())

    assert "Failed requests: hub-0 (100.0%, protocol)" in [problem.text for problem in problems]
