import pytest

from cellcascade.client import FallbackReason, Source
from cellcascade.lab.scenario.expectation import Expectation
from tests.lab.checker.synthetic_history import SyntheticHistory


def test_run_without_escalations_in_an_interval_fails_although_no_promise_is_violated(tmp_path):
    history = SyntheticHistory()
    while ((history.decisions["source"] == Source.ESCALATED) & (history.decisions["generation"] == 3)).any():
        history.edit_row(Source.ESCALATED, source=Source.LOCAL_FALLBACK, reason=FallbackReason.TIMEOUT)
    history.expectations = [
        Expectation("on_time_share", min=0.999, end_s=4),
        Expectation("on_time_share", min=0.999, start_s=5, end_s=6, towers=("rural",)),
    ]
    report = history.check(tmp_path)
    assert [(row.value, row.is_met) for row in report.expectations] == [(1, True), (0, False)]
    assert report.expectations[1].description == "on_time_share of rural from 5 s until 6 s at least 0.999"
    assert (report.violation_count, report.has_passed) == (0, False)


def test_figures_of_generations_follow_the_interval_and_fail_without_data(tmp_path):
    history = SyntheticHistory()
    history.expectations = [
        Expectation("release_count", min=2, start_s=3, end_s=7),
        Expectation("rollout_seconds", max=0.4),
        Expectation("rollback_seconds", max=1),
        Expectation("deltas_folded", min=6),
    ]
    results = [(row.value, row.is_met) for row in history.check(tmp_path).expectations]
    assert results == [(2, True), (pytest.approx(0.5), False), (None, False), (5, False)]


@pytest.mark.parametrize(
    ("restored", "is_activated", "expected"),
    [
        pytest.param([5], True, 1, id="withdraws a generation"),
        pytest.param([5], False, 0, id="no tower ran the generation"),
        pytest.param([6, 6], True, 0, id="withdraws a copy with the same content"),
        pytest.param([6, 5], False, 1, id="towers ran only the copy"),
    ],
)
def test_rollback_count_counts_withdrawals_from_towers(tmp_path, restored, is_activated, expected):
    history = SyntheticHistory()
    if not is_activated:
        history.events.remove(*history.find_events("generation_activated", generation=6))
    for number, source in enumerate(restored, 7):
        history.add_copy(number, source, number - 1, time_s=2 * number - 1)
    history.expectations = [Expectation("rollback_count", min=1)]
    assert history.check(tmp_path).expectations[0].value == expected
