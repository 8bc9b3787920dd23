import numpy as np
import pytest

from cellcascade.client import Source
from cellcascade.lab.history import REASON_FALLBACK_MODEL, SOURCE_OVERLOADED
from cellcascade.lab.scenario.expectation import Expectation
from cellcascade.model.serving.fallback import FallbackModel
from tests.lab.checker.synthetic_history import SyntheticHistory

SHED = slice(None, None, 3)


def shed_rows(history):
    """Give every third row the fallback model's answer."""
    pair, rows, decisions = history.pair, history.rows, history.decisions[SHED]
    model = FallbackModel(pair.tower.spec.heads, pair.gates, pair.schema)
    answers = model.answer_rows(rows.decision_types[SHED], rows.features[SHED])
    history.probabilities[SHED], decisions["tower_confidence"], decisions["action"] = answers
    decisions["source"], decisions["reason"] = Source.LOCAL_FALLBACK, REASON_FALLBACK_MODEL


@pytest.mark.parametrize("has_fallback", [True, False])
def test_shed_row_that_would_have_escalated_is_a_miss(tmp_path, has_fallback):
    history = SyntheticHistory()
    before, is_low = history.check(tmp_path / "before"), history.decisions["source"] == Source.ESCALATED
    if has_fallback:
        shed_rows(history)
    else:
        history.decisions["source"][SHED], history.decisions["generation"][SHED] = SOURCE_OVERLOADED, 0
    history.expectations = [Expectation("shed_share", max=0.1), Expectation("answered_share", min=0.9)]

    report = history.check(tmp_path / "after")

    tolerance = 0 if has_fallback else 1  # An error at an activation is attributed to the previous generation.
    assert report.low_confidence_count == pytest.approx(before.low_confidence_count, abs=tolerance)
    assert report.towers[0].low_confidence_count == report.low_confidence_count
    expected_share = 1 - is_low[SHED].sum() / is_low.sum()
    assert (
        report.on_time_escalation_share == pytest.approx(expected_share, abs=tolerance / 100) and expected_share < 0.8
    )
    assert report.shed_count == 400 and report.violation_count == (0 if has_fallback else 400)
    assert [row.value for row in report.expectations] == pytest.approx([1 / 3, 1 if has_fallback else 2 / 3])
    if has_fallback:
        assert report.fallback_counts["local_deadline"] == 400
        assert report.log_loss.tower_only == before.log_loss.tower_only
        assert report.log_loss.cascade != before.log_loss.cascade


@pytest.mark.parametrize(
    ("change", "promise"), [("answer", "generation_match"), ("flag", "generation_match"), ("source", "deadline")]
)
def test_wrong_fallback_answer_is_a_violation(tmp_path, change, promise):
    history = SyntheticHistory()
    shed_rows(history)
    row = 3 * int(np.abs(history.probabilities - history.local_probabilities)[SHED].max(axis=1).argmax())
    if change == "answer":
        history.probabilities[row] = history.local_probabilities[row]
    elif change == "flag":
        history.decisions["reason"][row] = 6
    else:
        history.decisions["source"][row] = Source.ESCALATED

    assert {name for name, count in history.check(tmp_path).violations.items() if count} == {promise}
