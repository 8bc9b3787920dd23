import hashlib
import json
import shutil

import numpy as np
import pytest
from sklearn.metrics import average_precision_score

from cellcascade.client import FallbackReason, Source
from cellcascade.errors import InputError
from cellcascade.lab.checker.events import read_json_lines
from cellcascade.lab.checker.observer import Observation, Observer
from cellcascade.lab.checker.outputs import compute_pr_auc
from cellcascade.lab.checker.run import check_run
from cellcascade.lab.report.html_page import render_report
from cellcascade.telemetry.escalations import STAGES, StageTime
from tests.core.dashboard.browser import open_page, requires_chromium
from tests.lab.checker.synthetic_history import SyntheticHistory


def test_fallback_counts_as_a_miss(tmp_path):
    history = SyntheticHistory()
    low_confidence_count = int((history.decisions["source"] == Source.ESCALATED).sum())
    history.edit_row(Source.ESCALATED, source=Source.LOCAL_FALLBACK, reason=FallbackReason.LINK_BUDGET)
    assert history.check(tmp_path).has_passed
    report = json.loads((tmp_path / "report.json").read_text())
    expected = {
        "decision_count": 1200,
        "low_confidence_count": low_confidence_count,
        "on_time_escalation_share": 1 - 1 / low_confidence_count,
        "escalations_per_hub_cpu_second": (low_confidence_count - 1) / 2,
        "local_p999_ms": 2,
        "escalated_p999_ms": 25,
        "max_link_budget_ratio": 0.8,
        "generation_count": 6,
        "recomputed_generation_count": 5,
        "max_rollout_seconds": 0.5,
        "deltas_acknowledged": 5,
        "deltas_folded": 5,
    }
    assert {name: report[name] for name in expected} == pytest.approx(expected)
    assert report["fallback_counts"]["link_budget"] == 1


def test_local_latency_includes_deadline_fallbacks(tmp_path):
    history = SyntheticHistory()
    for _ in range(2):
        history.edit_row(
            Source.LOCAL, latency_ms=40, source=Source.LOCAL_FALLBACK, reason=FallbackReason.LOCAL_DEADLINE
        )
    assert history.check(tmp_path).local_p999_ms == 40


def test_summary_gives_the_same_report_as_the_raw_history(tmp_path):
    history = SyntheticHistory()
    history.edit_row(Source.LOCAL, latency_ms=30)
    expected = history.check(tmp_path)
    for name in ("logs", "requests", "decisions", "samples", "links"):
        shutil.rmtree(tmp_path / "history/hosts/0" / name)
    assert expected.violations["deadline"] == 1
    assert check_run(tmp_path) == expected


def test_history_without_the_log_of_a_node_is_refused(tmp_path):
    history = SyntheticHistory()
    history.events = [event for event in history.events if event["node"] != "m2"]
    with pytest.raises(InputError, match="no host has the log of m2"):
        history.check(tmp_path)


def test_pr_auc_equals_scikit_learn_with_ties():
    generator = np.random.default_rng(0)
    scores = generator.random(500).round(1)
    is_positive = generator.random(500) < scores
    assert compute_pr_auc(scores, is_positive) == pytest.approx(average_precision_score(is_positive, scores))


def test_observer_hashes_stored_deltas(tmp_path):
    (tmp_path / "m0/deltas").mkdir(parents=True)
    (tmp_path / "m0/deltas/intact").write_bytes(b"delta")
    (tmp_path / "m0/deltas/different").write_bytes(b"other")
    event = {"event": "delta_stored", "node": "m0", "sha256": hashlib.sha256(b"delta").hexdigest(), "monotonic_ns": 0}
    expected = ["intact", "different", "missing"]
    observer = Observer(tmp_path, tmp_path)
    for delta_id in expected:
        observer.handle_event({**event, "delta_id": delta_id})
    observer.close()
    assert [item.state for item in read_json_lines(tmp_path / "observations.jsonl", Observation)] == expected


def test_miss_cause_is_reported_in_the_interval_of_its_miss(tmp_path):
    history = SyntheticHistory()
    second = history.find_row(Source.ESCALATED) // 100
    history.edit_row(Source.ESCALATED, source=Source.LOCAL_FALLBACK, reason=FallbackReason.TIMEOUT)
    times = {"link": [0] * 7 + [50] + [0] * 4 + [900]}
    gauges = {"link_round_trip_seconds": 0.03, "link_loss_ratio": 0.0, "hub_utilization_ratio": 0.4}
    history.add_event(13, "tower", "escalation_account", misses={"link_loss": 1}, times=times, **gauges)
    report = history.check(tmp_path, groups={"rural": ["tower"]}, interval_edges_s=[0, second, second + 1])
    causes = {(row.start_s, row.end_s): row.miss_causes for row in report.intervals if row.group == "rural"}
    assert causes == {(0, 12): {"link_loss": 1}, (0, second): {}, (second, second + 1): {"link_loss": 1}}
    assert report.hosts[0].miss_causes == {"link_loss": 1}
    link_time = report.intervals[0].stage_times["link"]
    assert (link_time.mean_ms, link_time.p99_ms) == (18, 20)
    assert {(row.round_trip_s, row.loss_ratio, row.worker_utilization) for row in report.intervals} == {(0.03, 0, 0.4)}


def test_failed_page_starts_with_the_failure_and_the_overrides(tmp_path):
    history = SyntheticHistory()
    history.edit_row(Source.ESCALATED, latency_ms=70)
    history.check(tmp_path, overrides=("network.tower.loss=0.5",))
    start = (tmp_path / "report.html").read_text().partition("<h2>Summary")[0]
    assert start.index("violations of deadline") < start.index("--set network.tower.loss=0.5")


def test_page_has_the_last_verdict_of_each_generation_and_the_share_of_the_worst_towers(tmp_path):
    history = SyntheticHistory()
    history.edit_row(Source.ESCALATED, source=Source.LOCAL_FALLBACK, reason=FallbackReason.TIMEOUT)
    for time_s, verdict in ((5, "healthy"), (6, "rolled_back")):
        history.add_event(time_s, "core", "verdict_changed", generation=1, verdict=verdict, reason="<why>")

    report = history.check(tmp_path)

    assert [row.verdict for row in report.generations[:2]] == ["rolled_back", "in_trial"]
    page = (tmp_path / "report.html").read_text()
    assert ">rolled_back<" in page and ">&lt;why&gt;<" in page
    assert f">{report.on_time_escalation_share:.3%}<" in page.partition("lowest on-time share")[2].partition("<h2>")[0]


@requires_chromium
async def test_every_table_fits_the_page(tmp_path):
    report = SyntheticHistory().check(tmp_path, groups={"rural-microwave": ["tower"]})
    for row in report.intervals:
        row.fallback_counts = dict.fromkeys(("timeout", "hub_overloaded", "generation_unavailable"), 12_345)
        row.miss_causes = dict.fromkeys(("tower_stall", "link_capacity", "generation_unavailable"), 12_345)
        row.stage_times = {stage: StageTime(12.5, 20, [1]) for stage in STAGES}
        row.steal_share = row.round_trip_s = row.loss_ratio = row.worker_utilization = 0.1
    (tmp_path / "report.html").write_text(render_report(report, {}))

    async with open_page((tmp_path / "report.html").as_uri()) as page:
        overflows = await page.locator("section").evaluate_all("items => items.map(e => e.scrollWidth - e.clientWidth)")
    assert set(overflows) == {0}
