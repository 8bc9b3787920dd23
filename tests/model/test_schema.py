import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair, write_model_pair
from cellcascade.model.format.rows import allocate_rows, decode_rows, encode_rows
from cellcascade.model.format.rows_csv import read_rows_csv
from cellcascade.model.format.schema_file import SchemaFile, read_schema_file
from cellcascade.model.publication import ensure_compatible_schema, inherit_schema, prepare_model_pair
from cellcascade.model.schema import InputSpec, OutputSpec, Schema, create_implicit_schema
from cellcascade.model.schema_change import list_breaking_changes
from tests.model.onnx_files import write_graph

RADIO = InputSpec("radio", "float32", (2,), value_names=("RSRP", "RSRQ"))
CELL_ID = InputSpec("cell_id", "int64", ())
HISTORY = InputSpec("history", "float32", (2, 2))
HANDOFF = OutputSpec("handoff", ("stay", "move"))
SCHEMA = Schema((RADIO, CELL_ID, HISTORY), (HANDOFF,))
DECLARATIONS = """
inputs.features = {names = ["a", "b", "c"], defaults = [7]}
outputs.handoff = {classes = ["stay", "move"], action_costs = [[0, 1], [5, 0]]}
"""


def read_pair(directory, feature_count, declarations=""):
    graph = f"(float[N,{feature_count}] x) => (float[N,1] handoff) {{ handoff = ReduceMax<axes=[1]>(x) }}"
    sources = write_graph(directory, graph)
    (directory / "schema.toml").write_text(declarations)
    models = read_model_pair(sources, sources, schema_file=read_schema_file(directory / "schema.toml"))
    return prepare_model_pair(*models, LearningSettings())


def test_rows_of_another_schema_are_refused():
    implicit, rows = create_implicit_schema(9, {"handoff": 2}), allocate_rows(3, 9)
    version_1_rows = b"\1" + encode_rows(rows, implicit)[1:-8]
    assert len(decode_rows(encode_rows(rows, SCHEMA), SCHEMA)) == len(decode_rows(version_1_rows, implicit)) == 3
    for data, schema in [
        (version_1_rows, SCHEMA),
        (version_1_rows, create_implicit_schema(8, {"handoff": 2})),
        (encode_rows(rows, SCHEMA), implicit),
        (encode_rows(rows, implicit), create_implicit_schema(9, {"handoff": 3})),
    ]:
        with pytest.raises(InputError, match="have schema"):
            decode_rows(data, schema)


def test_rows_file_supplies_named_values_by_name_and_the_others_in_order(tmp_path):
    path, header = tmp_path / "rows.csv", "h0;Cell ID;rsrq;h1;h2;label;rsrp;h3;decision_type\n"
    path.write_text(header + f"1;{2**60 + 1};-10,5;2;3;move;-90;4;handoff")
    rows = read_rows_csv(path, SCHEMA)
    assert (rows.features.tolist(), rows.labels.tolist()) == ([[-90, -10.5, 1, 0, 2**12, 1, 2, 3, 4]], [1])
    path.write_text(header + "1;1,1E+7;-10;2;3;move;-90;4;handoff")
    with pytest.raises(InputError, match=r"line 2: column 'cell_id' is '1\.1E\+7'; expected all digits"):
        read_rows_csv(path, SCHEMA)
    path.write_text(header.replace("rsrq", "snr") + "1;1;-10;2;3;move;-90;4;handoff")
    with pytest.raises(InputError, match="'radio' lacks the columns rsrq"):
        read_rows_csv(path, SCHEMA)


@pytest.mark.parametrize("file_format", ["onnx", "safetensors"])
def test_declarations_survive_export_and_a_publish_that_omits_them(tmp_path, file_format):
    pair = read_pair(tmp_path, 3, DECLARATIONS)
    np.testing.assert_array_equal(pair.schema.default_row, [np.nan, np.nan, 7])
    assert pair.schema.outputs == (OutputSpec("handoff", ("stay", "move"), ((0, 1), (5, 0))),)
    tower, hub = read_model_pair(*([str(path)] for path in write_model_pair(pair, tmp_path, file_format)))
    assert tower.model.schema == hub.model.schema == pair.schema
    assert inherit_schema(read_pair(tmp_path, 3), pair.schema, SchemaFile()).tower.schema == pair.schema


@pytest.mark.parametrize(
    ("declarations", "message"),
    [
        ("inputs.x.defaults = 0", r"\[inputs.x\], but the models' inputs are \['features'\]"),
        ("inputs.features.default = 0", "unknown field `default`"),
        ("inputs.features.defaults = nan", "default of input 'features' is NaN"),
        ("inputs.features.defaults = [1, 2, 3, 4]", "3 values, but 4 defaults"),
        ('inputs.features.names = ["a", "b", "a"]', "repeat 'a'"),
        ('outputs.handoff.classes = ["a", "b", "c"]', "3 names; the models have 2 classes"),
        ("outputs.handoff.action_costs = [[0, 1], [5]]", "2 rows of 2 numbers"),
    ],
)
def test_invalid_declaration_is_refused(tmp_path, declarations, message):
    with pytest.raises(InputError, match=message):
        read_pair(tmp_path, 3, declarations)


def test_removed_class_breaks_the_outcomes_of_clients():
    new, current = (create_implicit_schema(4, {"handoff": class_count}) for class_count in (2, 3))
    assert list_breaking_changes(new, current) == ["handoff has 2 classes instead of 3"]


def test_new_features_need_defaults_from_a_declaration_or_from_rows(tmp_path):
    current, rows = read_pair(tmp_path, 3).schema, allocate_rows(2, 5)
    rows.features[0] = [2, 4, 6, 8, 10]
    with pytest.raises(InputError, match="2 new values without defaults"):
        ensure_compatible_schema(read_pair(tmp_path, 5), current, None)
    pair = ensure_compatible_schema(read_pair(tmp_path, 5, "inputs.features.defaults = [-1]"), current, rows)
    assert pair.tower.schema.inputs[0].defaults == (4, -1)


@pytest.mark.parametrize(
    ("inputs", "output", "expected_change"),
    [
        ((*SCHEMA.inputs, InputSpec("load", "float32", (), (0,))), OutputSpec("handoff", ("stay", "move", "x")), ""),
        ((RADIO, CELL_ID), HANDOFF, "unknown input 'history'"),
        ((*SCHEMA.inputs, InputSpec("load", "float32", ())), HANDOFF, "without defaults"),
        ((InputSpec("radio", "float32", (2,), value_names=("RSRQ", "RSRP")),), HANDOFF, "changes from"),
        ((RADIO, CELL_ID, InputSpec("history", "float32", (2, 3), (0, 0))), HANDOFF, "changes from"),
        ((RADIO, HISTORY), HANDOFF, "unknown input 'cell_id'"),
        (SCHEMA.inputs, OutputSpec("handoff", ("move", "stay")), "classes change"),
        (SCHEMA.inputs, OutputSpec("interference", ("0", "1")), "handoff is removed"),
    ],
)
def test_change_that_breaks_clients_is_detected(inputs, output, expected_change):
    changes = list_breaking_changes(Schema(inputs, (output,)), SCHEMA)
    assert [expected_change in change for change in changes] == [True] * bool(expected_change)
