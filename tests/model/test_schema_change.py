"""What `publish` accepts as compatible serves the clients of the released schema with the same meaning."""

import numpy as np
import pytest

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.format.schema_file import read_schema_file
from cellcascade.model.publication import ensure_compatible_schema, inherit_schema
from cellcascade.model.schema import InputSpec, OutputSpec, Schema, create_output
from cellcascade.model.schema_change import list_breaking_changes
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Head, ModelPair
from tests.model.test_schema import CELL_ID, HANDOFF, HISTORY, RADIO, read_pair

COSTS = ((0, 1), (5, 0))
FEATURES = InputSpec("features", "float32", (4,))
LOAD = InputSpec("load", "float32", (), (0,))


@pytest.mark.parametrize(
    ("current_inputs", "inputs", "expected_change"),
    [
        ((FEATURES,), (InputSpec("features", "float32", (3,)),), "a row has 4 values; expected 3"),
        ((HISTORY,), (InputSpec("history", "float32", (1, 2)),), "has shape [1, 2, 2]; expected [N, 1, 2]"),
        ((RADIO, HISTORY), (HISTORY, RADIO), "'radio' takes other columns"),
        ((RADIO, HISTORY), (RADIO, LOAD, HISTORY), "'history' has shape [1, 3]"),
        ((RADIO,), (InputSpec("radio", "float32", (3,), (0,)),), "its 3 values need names"),
        ((InputSpec("features", "float32", (4,), (1, 2)),), (FEATURES,), "2 new values without defaults"),
        ((RADIO, HISTORY), (RADIO, InputSpec("cell_id", "int64", (), (0,)), HISTORY, LOAD), ""),
        ((RADIO, CELL_ID), (RADIO, LOAD, CELL_ID), ""),
    ],
)
def test_input_change_is_breaking_if_a_request_fails_or_moves(current_inputs, inputs, expected_change):
    changes = list_breaking_changes(Schema(inputs, (HANDOFF,)), Schema(current_inputs, (HANDOFF,)))
    assert [expected_change in change for change in changes] == [True] * bool(expected_change), changes


def test_accepted_longer_history_serves_the_shaped_input_of_an_old_client():
    schema = Schema((InputSpec("history", "float32", (3, 2), (8, 9)),), (HANDOFF,))
    assert not list_breaking_changes(schema, Schema((HISTORY,), (HANDOFF,)))
    rows = ClientSchema().assemble_rows(schema, {"history": np.float32([[[1, 2], [3, 4]]])})
    assert rows.tolist() == [[1, 2, 3, 4, 8, 9]]


@pytest.mark.parametrize(
    ("current", "output", "expected_change"),
    [
        (HANDOFF, create_output("handoff", 3), "classes change"),
        (create_output("handoff", 2), OutputSpec("handoff", ("1", "2")), "classes change"),
        (OutputSpec("handoff", ("stay", "move"), COSTS), OutputSpec("handoff", ("stay", "move", "x")), "action_costs"),
        (create_output("handoff", 2), HANDOFF, ""),
        (create_output("handoff", 2), create_output("handoff", 3), ""),
    ],
)
def test_class_change_is_breaking_if_it_drops_names_or_costs(current, output, expected_change):
    changes = list_breaking_changes(Schema((FEATURES,), (output,)), Schema((FEATURES,), (current,)))
    assert [expected_change in change for change in changes] == [True] * bool(expected_change), changes


@pytest.mark.parametrize(("declarations", "expected"), [("", (-3, 4)), ("inputs.features.defaults = [9]", (-3, 9))])
def test_added_feature_keeps_the_existing_defaults(tmp_path, declarations, expected):
    current, rows = read_pair(tmp_path, 3, "inputs.features.defaults = [-3]").schema, allocate_rows(1, 4)
    rows.features[0] = [1, 2, 3, 4]
    pair = inherit_schema(read_pair(tmp_path, 4, declarations), current, read_schema_file(tmp_path / "schema.toml"))
    assert ensure_compatible_schema(pair, current, None if declarations else rows).schema.inputs[0].defaults == expected


def test_schema_that_does_not_fit_a_frame_is_refused(tmp_path):
    costs = (np.arange(255 * 255).reshape(255, 255) / 7).tolist()
    (tmp_path / "schema.toml").write_text(f"outputs.handoff.action_costs = {costs}")
    model = create_mlp((4, 4), (Head(DecisionType.HANDOFF, 255),), seed=0)
    pair = ModelPair(model, model, ())
    with pytest.raises(InputError, match="Round action_costs"):
        inherit_schema(pair, pair.schema, read_schema_file(tmp_path / "schema.toml"))


def test_first_class_names_keep_the_action_costs(tmp_path):
    current = read_pair(tmp_path, 3, "outputs.handoff.action_costs = [[0, 1], [5, 0]]").schema
    pair = read_pair(tmp_path, 3, 'outputs.handoff.classes = ["stay", "move"]')
    pair = inherit_schema(pair, current, read_schema_file(tmp_path / "schema.toml"))
    assert pair.schema.outputs == (OutputSpec("handoff", ("stay", "move"), COSTS),)
