import msgspec
import numpy as np
import pytest

from cellcascade.errors import InputError
from cellcascade.model.schema import InputSpec, OutputSpec, Schema
from cellcascade.model.spec import DecisionType, Gate, LabelledRows
from cellcascade.model.training.action_costs import (
    Actions,
    CostComparison,
    check_action_costs,
    compare_costs,
    find_confirmed_regression,
    find_regression,
    merge_comparisons,
)
from cellcascade.model.training.scores import HeadScore, merge_scores, score_answers, summarize_scores

MISS_COSTS = ((0, 1), (19, 0))


def build_schema(costs=None, class_names=("stay", "move")):
    outputs = (OutputSpec("handoff", class_names, costs), OutputSpec("interference", ("no", "yes")))
    return Schema((InputSpec("features", "float32", (1,)),), outputs)


def build_actions(indices, costs=None, class_names=("stay", "move"), weights=(), is_confirmed=True):
    handoff_gate = Gate(DecisionType.HANDOFF, 0, 1, 1, tower_class_weights=weights, has_confirmed_weights=is_confirmed)
    gates = handoff_gate, Gate(DecisionType.INTERFERENCE, 0, 1, 1)
    return Actions(np.array(indices, np.uint8), build_schema(costs, class_names), gates)


def build_rows(labels, decision_types=0):
    labels = np.array(labels, np.uint8)
    return LabelledRows(np.resize(np.uint8(decision_types), len(labels)), np.zeros((len(labels), 1)), labels)


@pytest.mark.parametrize(
    ("costs", "expected"),
    [
        (((1, 0), (0, 1)), "for the outcome 'stay', the action 'move' costs 0 and the right one 1"),
        (((0, 1), (-5, 0)), "for the outcome 'move', the action 'stay' costs -5 and the right one 0"),
        (((0, 0), (0, 0)), "'stay' is the cheapest for every outcome"),
        (((0, 0), (5, 0)), "'move' is the cheapest for every outcome"),
    ],
)
def test_invalid_costs_are_refused(costs, expected):
    with pytest.raises(InputError, match=expected):
        check_action_costs(build_schema(costs))


def test_rewards_and_equivalent_classes_are_valid_and_cost_only_their_excess():
    rewards = ((-1, 0), (2, -3))
    check_action_costs(build_schema(rewards))
    check_action_costs(build_schema(((0, 0, 1), (0, 0, 1), (1, 1, 0)), ("a", "b", "c")))
    (item,) = compare_costs(build_rows([0, 1]), build_actions([1, 0], rewards), build_actions([0, 1], rewards))
    assert (item.cost_sum, item.reference_sum) == (6, 0)


def test_gain_on_one_decision_type_hides_no_loss_on_the_other():
    rows = build_rows([0] * 1100, [0] * 1000 + [1] * 100)
    comparisons = compare_costs(rows, build_actions([0] * 1000 + [1] * 100), build_actions([1] * 1000 + [0] * 100))
    assert find_regression(comparisons).decision_type == DecisionType.INTERFERENCE


@pytest.mark.parametrize(
    ("reference_error_count", "added_error_count", "is_worse"), [(0, 8, False), (0, 10, True), (900, 40, False)]
)
def test_increase_must_exceed_the_sampling_error_and_the_tolerance(reference_error_count, added_error_count, is_worse):
    indices = np.arange(2000)
    actions = build_actions(indices < reference_error_count + added_error_count)
    comparisons = compare_costs(build_rows(indices * 0), actions, build_actions(indices < reference_error_count))
    assert bool(find_regression(comparisons)) == is_worse


@pytest.mark.parametrize("changed_options", [{"costs": MISS_COSTS}, {"weights": (0.5, 9.5)}])
@pytest.mark.parametrize(("found_count", "is_worse"), [(50, False), (0, True)])
def test_changed_costs_may_lose_under_the_old_ones_but_not_under_both(changed_options, found_count, is_worse):
    indices = np.arange(1000)
    actions = build_actions((indices < found_count) | (indices >= 700), **changed_options)
    new, old = comparisons = compare_costs(build_rows(indices < 50), actions, build_actions(indices * 0))
    assert find_regression((old,)) and bool(find_regression((new,))) == bool(find_regression(comparisons)) == is_worse


@pytest.mark.parametrize(("reference_weights", "expected_sums"), [((), (1, 2)), ((2, 1), (2, 2))])
def test_unconfirmed_class_weights_are_replaced_by_those_of_the_reference(reference_weights, expected_sums):
    actions = build_actions([1, 1, 1], class_names=("split", "move", "stay"), weights=(1, 9, 1), is_confirmed=False)
    reference = build_actions([0, 0, 0], weights=reference_weights)
    (item,) = compare_costs(build_rows([2, 1, 1]), actions, reference)
    assert (item.cost_sum, item.reference_sum) == expected_sums


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("row_count", [12, 40, 400])
def test_equally_good_actions_are_rarely_called_worse_although_the_costly_label_is_rare(row_count, is_reversed):
    generator = np.random.default_rng(0)
    pair = [build_actions([action] * row_count, MISS_COSTS) for action in ((0, 1) if is_reversed else (1, 0))]
    samples = (build_rows(generator.random(row_count) < 0.05) for _ in range(1000))
    assert sum(bool(find_regression(compare_costs(rows, *pair))) for rows in samples) <= 3


def test_classes_are_matched_by_name_and_an_added_action_is_no_error():
    actions = build_actions([2, 1, 0, 1], class_names=("split", "move", "stay"))
    (item,) = compare_costs(build_rows([2, 1, 2, 2]), actions, build_actions([0, 1, 0, 0]))
    assert (item.row_count, item.cost_sum, item.reference_sum) == (3, 1, 0)


def test_comparisons_of_parts_add_up_to_that_of_the_whole():
    labels, actions, reference = np.random.default_rng(0).integers(2, size=(3, 300))

    def compare_part(part):
        return compare_costs(
            build_rows(labels[part], [0, 1]), build_actions(actions[part], MISS_COSTS), build_actions(reference[part])
        )

    assert merge_comparisons(map(compare_part, (slice(100), slice(100, None)))) == compare_part(slice(None))


@pytest.mark.parametrize(
    ("increases", "is_worse"),
    [((500, 0, 0), False), ((500, 0), False), ((5, 5, 5, 5), True), ((50, 50, -5000), True), ((500, 0, -5000), False)],
)
def test_one_tower_can_neither_cause_nor_hide_a_regression(increases, is_worse):
    by_tower = [(CostComparison(DecisionType.HANDOFF, False, 200, 20 + item, 20, abs(item)),) for item in increases]
    assert bool(find_confirmed_regression(by_tower, DecisionType.HANDOFF)) == is_worse


def test_scores_state_the_mean_cost_and_accept_those_of_an_older_tower():
    rows, actions = build_rows([1, 0, 0, 0]), build_actions([0, 1, 0, 0], MISS_COSTS)
    older = msgspec.msgpack.decode(msgspec.msgpack.encode([0, 1.0, [90, 10], [90, 0]]), type=HeadScore)
    quality = summarize_scores(merge_scores([score_answers(rows, np.ones(4), actions), (older,)]))
    cost = quality.cost["handoff"]
    assert (quality.row_count, cost.mean, cost.standard_error) == (104, 5, pytest.approx(np.std([19, 1, 0, 0]) / 2))
