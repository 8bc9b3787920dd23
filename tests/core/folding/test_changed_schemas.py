"""An import with other classes or inputs is compared with the current pair on what both support, or refused."""

import dataclasses

import numpy as np
import pytest

from cellcascade.core.validation.model_checks import validate_import
from cellcascade.core.validation.recent_rows import weight_equally
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.schema import InputSpec, OutputSpec, Schema, create_implicit_schema
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.model.training.pair import train_model_pair
from tests.core.folding.test_candidate import SETTINGS
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair

ROWS = encode_rows(draw_rows(2000, seed=1), create_implicit_schema(8, {"handoff": 3, "interference": 2}))


def train_pair(rows, heads=HEADS):
    return train_model_pair(rows, heads, 6, hub_widths=(48, 48), step_count=400)


def declare_inputs(pair, *inputs):
    schema = Schema(inputs, pair.schema.outputs)
    return dataclasses.replace(pair, tower=attach_schema(pair.tower, schema), hub=attach_schema(pair.hub, schema))


def shuffle_features(rows):
    """Both models then learn only the class frequencies, so that neither is worse than the other."""
    return dataclasses.replace(rows, features=np.random.default_rng(5).permutation(rows.features))


def add_feature(rows):
    column = np.random.default_rng(0).standard_normal((len(rows), 1), np.float32)
    return dataclasses.replace(rows, features=np.hstack([rows.features, column]))


@pytest.mark.parametrize(("state", "trusted_rows"), [(ROWS, None), (None, ROWS)], ids=["recent", "trusted"])
def test_pair_with_an_added_class_is_compared_with_the_current_pair(state, trusted_rows):
    heads, rows = (Head(DecisionType.HANDOFF, 4), HEADS[1]), draw_rows(10000)
    is_complete = validate_import(train_pair(rows, heads), get_trained_pair(), state, SETTINGS, trusted_rows)
    assert not is_complete  # No row has the new class, so the deferred validation follows.
    with pytest.raises(InputError, match="and the current pair"):
        validate_import(train_pair(shuffle_features(rows), heads), get_trained_pair(), state, SETTINGS, trusted_rows)


def test_pair_with_an_added_feature_is_compared_with_its_default_and_refused_without_one():
    rows, features = add_feature(draw_rows(10000)), InputSpec("features", "float32", (9,), defaults=(0.0,))
    correct, wrong = train_pair(rows), train_pair(shuffle_features(rows))
    validate_import(declare_inputs(correct, features), get_trained_pair(), ROWS, SETTINGS)
    with pytest.raises(InputError, match="and the current pair"):
        validate_import(declare_inputs(wrong, features), get_trained_pair(), ROWS, SETTINGS)
    with pytest.raises(InputError, match=r"cannot be compared.*no default.*--skip-validation"):
        validate_import(correct, get_trained_pair(), ROWS, SETTINGS)


def test_trusted_rows_of_reordered_inputs_are_named_as_the_cause():
    inputs = InputSpec("levels", "float32", (4,)), InputSpec("loads", "float32", (4,))
    current, reordered = (declare_inputs(train_pair(draw_rows(2000)), *order) for order in (inputs, inputs[::-1]))
    with pytest.raises(InputError, match="other inputs or classes than the pair; clear or replace"):
        validate_import(reordered, current, None, SETTINGS, encode_rows(draw_rows(1000), current.schema))


def test_conversion_follows_the_names_of_values_and_classes():
    source = Schema(
        (InputSpec("levels", "float32", (2,), value_names=("a", "b")),), (OutputSpec("handoff", ("x", "y", "z")),)
    )
    target = Schema(
        (InputSpec("cell", "int32", (), defaults=(5,)), InputSpec("levels", "float32", (2,), value_names=("b", "a"))),
        (OutputSpec("handoff", ("z", "x")),),
    )
    rows = LabelledRows(np.zeros(3, np.uint8), np.float32([[1, 2], [3, 4], [5, 6]]), np.uint8([0, 1, 2]))

    kept, converted = convert_rows(weight_equally(rows), source, target)

    assert (kept.rows.labels.tolist(), converted.rows.labels.tolist()) == ([0, 2], [1, 0])
    assert converted.rows.features.tolist() == [[5, 0, 2, 1], [5, 0, 6, 5]]
