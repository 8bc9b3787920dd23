"""`compare` on generations whose schemas, action costs or class weights differ."""

import dataclasses

import msgspec
import numpy as np
import pytest

from cellcascade.core.validation.comparison import compare_pairs
from cellcascade.core.validation.recent_rows import weight_equally
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import declare_schema
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair
from tests.core.support import build_rows

ROWS = build_rows(4000, 7)
ROWS.labels[::10] ^= 1


def convert_rows(value_names="abcd", class_names=("stay", "move")):
    features = ROWS.features[:, ["abcd".index(name) for name in value_names]].copy()
    labels = np.array([class_names.index(name) for name in ("stay", "move")], np.uint8)[ROWS.labels]
    return LabelledRows(ROWS.decision_types, features, labels)


def train_pair(value_names="abcd", class_names=("stay", "move"), **output):
    heads, rows = [Head(DecisionType.HANDOFF, len(class_names))], convert_rows(value_names, class_names)
    pair = train_model_pair(rows, heads, tower_widths=(8,), hub_widths=(8,), step_count=100)
    inputs = {"features": {"names": list(value_names)}}
    schema = {"inputs": inputs, "outputs": {"handoff": {"classes": list(class_names), **output}}}
    return declare_schema(pair, msgspec.convert(schema, SchemaFile)), rows


def compare_both_ways(first, second):
    """Each is a pair with its rows. The rows of `first` are used, and the two results must mirror each other."""
    rows, schema = weight_equally(first[1]), first[0].schema
    return [compare_pairs(new[0], old[0], rows, schema)[0] for new, old in ((second, first), (first, second))]


def compute_error_share(pair, rows):
    return float((PairAnswers(pair, rows).choose_actions().indices != rows.labels).mean())


@pytest.mark.parametrize(
    "options", [{"value_names": "dcba"}, {"value_names": "ba"}, {"class_names": ("move", "stay")}], ids=str
)
def test_each_generation_is_scored_on_the_rows_in_its_own_schema(options):
    first, second = train_pair(), train_pair(**options)
    forward, backward = compare_both_ways(first, second)

    expected = pytest.approx([compute_error_share(*first), compute_error_share(*second)])
    assert [forward.figures[0].reference.mean, forward.figures[0].candidate.mean] == expected
    assert forward.has_equal_costs and forward.changed_share == backward.changed_share < 0.1
    mirrored = {figure.name: (figure.candidate.mean, figure.reference.mean) for figure in backward.figures}
    for figure in forward.figures:
        assert (figure.reference.mean, figure.candidate.mean) == pytest.approx(mirrored[figure.name])


def test_action_costs_of_the_candidate_apply_to_both_generations():
    first, second = train_pair(), train_pair(action_costs=[[0, 1], [5, 0]])
    forward, backward = compare_both_ways(first, second)

    actions = [PairAnswers(*item).choose_actions().indices for item in (first, second)]
    costs = [np.array([[0, 1], [5, 0]])[ROWS.labels, item].mean() for item in actions]
    assert [forward.figures[0].reference.mean, forward.figures[0].candidate.mean] == pytest.approx(costs)
    assert backward.figures[0].reference.mean == pytest.approx(compute_error_share(*second))
    assert not forward.has_equal_costs and forward.figures[1].difference.mean == 0


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_only_confirmed_class_weights_change_the_costs(is_confirmed):
    pair, rows = first = train_pair()
    weights = {"tower_class_weights": (0.5, 1.5), "hub_class_weights": (0.5, 1.5)}
    gate = msgspec.structs.replace(pair.gates[0], has_confirmed_weights=is_confirmed, **weights)
    forward, _ = compare_both_ways(first, (dataclasses.replace(pair, gates=(gate,)), rows))

    is_wrong = PairAnswers(*first).choose_actions().indices != rows.labels
    assert forward.figures[0].reference.mean == pytest.approx((is_wrong * (1 + 2 * is_confirmed * rows.labels)).mean())
    assert forward.has_equal_costs != is_confirmed
