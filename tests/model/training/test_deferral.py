import dataclasses
import functools

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model import publication
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.spec import DecisionType, DeferralRule, Gate, Head, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import check_model_pair
from cellcascade.model.training.savings import summarize_savings
from tests.model import synthetic
from tests.model.synthetic import draw_rows, get_trained_pair

COSTS = ((0.0, 1.0), (5.0, 0.0))
RULE = DeferralRule(margin_costs=((0.0, 5.0), (1.0, 0.0)), action_scorer=b"", plain_threshold=0.1)
HEADS = (Head(DecisionType.HANDOFF, 2),)


def attach_costs(pair, handoff_costs=None, interference_costs=COSTS):
    costs = handoff_costs, interference_costs
    outputs = tuple(replace(output, action_costs=item) for output, item in zip(pair.schema.outputs, costs, strict=True))
    schema = replace(pair.schema, outputs=outputs)
    return ModelPair(attach_schema(pair.tower, schema), attach_schema(pair.hub, schema), pair.gates)


def calibrate_pair(pair):
    return dataclasses.replace(pair, gates=calibrate_gates(pair.tower, pair.hub, draw_rows(8000, seed=1), 0.05))


@functools.cache
def get_cost_pair():
    return calibrate_pair(attach_costs(get_trained_pair()))


def answer_binary_rows(gate, probabilities, feature=0.0):
    logits = np.log(np.float32([[1 - value, value] for value in probabilities]))
    features = np.full((len(logits), 1), feature, np.float32)
    return ConfidenceGate(HEADS, [gate]).answer_rows(logits, [0] * len(logits), features)


def test_confidence_is_lowest_where_the_expected_costs_tie():
    gate = Gate(DecisionType.HANDOFF, 0.1, 1.0, 1.0, deferral=RULE)
    _, confidence, _, is_low = zip(*answer_binary_rows(gate, [1 / 6, 1 / 2, 1 / 16]), strict=True)
    assert confidence == pytest.approx([0, 2 / 3, 1 / 2], abs=1e-6)
    assert is_low == (True, False, False)


def test_score_of_the_cheapest_action_applies_without_a_jump_at_a_tie():
    rule = replace(RULE, action_scorer=np.float32([[np.log(0.5), 0], [0, 0]]).tobytes())
    gate = Gate(DecisionType.HANDOFF, 0.1, 1.0, 1.0, scorer=bytes(8), deferral=rule)
    answers = answer_binary_rows(gate, [1 / 16, 1 / 2, 1 / 6 - 1e-6, 1 / 6 + 1e-6], feature=1.0)
    assert [answer[1] for answer in answers] == pytest.approx([3 / 4, 2 / 3, 0, 0], abs=1e-4)


def test_gate_saves_more_than_the_margin_of_the_probabilities():
    pair, rows = get_cost_pair(), draw_rows(20000, seed=2)
    plain_pair = dataclasses.replace(pair, gates=tuple(gate.remove_deferral() for gate in pair.gates))
    savings = []
    for answers in (PairAnswers(pair, rows), PairAnswers(plain_pair, rows)):
        assert answers.is_escalated.mean() == pytest.approx(0.05, rel=0.2)
        savings.append(summarize_savings(answers.compare_escalation(answers.is_escalated)))
    assert all(savings[0][label].per_row > 2 * savings[1][label].per_row for label in ("handoff", "interference"))


def test_other_costs_change_the_actions_but_not_the_escalated_rows():
    pair, rows = get_cost_pair(), draw_rows(2000, seed=2)
    changed = attach_costs(pair, interference_costs=((0.0, 9.0), (1.0, 0.0)))
    before, after = PairAnswers(pair, rows), PairAnswers(changed, rows)
    np.testing.assert_array_equal(after.confidence, before.confidence)
    gate, logits = ConfidenceGate(pair.tower.spec.heads, changed.gates, changed.schema), np.zeros((1, 5), np.float32)
    assert gate.answer_rows(logits, [1], rows.features[:1])[0][2] == 0


@pytest.mark.parametrize(
    "handoff_costs",
    [
        ((0, 1, 1), (5, 0, 0), (5, 0, 0)),  # Two actions are interchangeable.
        ((-3, -2, -2), (4, -1, 0), (7, 3, 2)),  # Rewards, and a cost for the right action.
        ((0, 0, 1), (1, 0, 1), (1, 1, 0)),
    ],
)
def test_unusual_costs_escalate_the_requested_share(handoff_costs):
    pair = calibrate_pair(attach_costs(get_trained_pair(), handoff_costs))
    check_model_pair(pair)
    answers = PairAnswers(pair, rows := draw_rows(8000, seed=2))
    assert answers.is_escalated[rows.decision_types == 0].mean() == pytest.approx(0.05, rel=0.25)
    assert ((answers.confidence >= 0) & (answers.confidence <= 1)).all()


def test_few_rows_keep_the_scorers_of_the_import():
    pair, kept_count = get_cost_pair(), 0
    assert all(gate.deferral.action_scorer for gate in pair.gates)
    for seed in range(2, 12):
        gates = calibrate_gates(pair.tower, pair.hub, draw_rows(1000, seed), 0.05, previous_gates=pair.gates)
        kept_count += sum(new.scorer == old.scorer for new, old in zip(gates, pair.gates, strict=True))
    assert kept_count >= 18


@pytest.mark.parametrize(
    "changes",
    [
        {"action_scorer": bytes(4)},
        {"action_scorer": np.full(18, np.nan, np.float32).tobytes()},
        {"margin_costs": ((0.0, 5.0), (1.0,))},
        {"margin_costs": ((0.0, 5.0), (-1.0, 0.0))},
        {"margin_costs": ((0.0, 5.0), (np.nan, 0.0))},
        {"margin_costs": ((0.0, 5.0),), "action_scorer": b""},
        {"plain_threshold": np.nan},
    ],
)
def test_invalid_rule_is_refused(changes):
    handoff, interference = (pair := get_cost_pair()).gates
    gates = handoff, replace(interference, deferral=replace(interference.deferral, **changes))
    with pytest.raises(InputError, match="the interference gate's"):
        check_model_pair(dataclasses.replace(pair, gates=gates))


def test_content_hash_covers_the_rule_and_is_unchanged_without_one():
    gate = Gate(DecisionType.HANDOFF, 0.1, 1.0, 2.0)
    assert gate.list_hashed_fields() == [DecisionType.HANDOFF, 0.1, 1.0, 2.0]
    assert replace(gate, deferral=RULE).list_hashed_fields()[-1] == RULE


@pytest.mark.parametrize(("share", "keeps_threshold"), [(0.05, True), (0.2, False)])
def test_calibration_on_few_rows_keeps_a_fitted_selection_unless_its_share_is_wrong(share, keeps_threshold):
    pair = synthetic.get_trained_pair()

    rows, settings = synthetic.draw_rows(1000, seed=3), LearningSettings(escalation_share=share)
    gate = publication.calibrate_pair(pair, rows, settings).gates[0]

    assert gate.scorer and gate.scorer == pair.gates[0].scorer
    assert (gate.threshold == pair.gates[0].threshold) == keeps_threshold
