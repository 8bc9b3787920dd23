import subprocess
import sys

import numpy as np
import onnx
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.model.format.files import read_model
from cellcascade.model.onnx.guards import guard_integer_division
from cellcascade.model.onnx.session import OnnxSession
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.row_filter import mark_trainable_rows, select_trainable_rows
from tests.model.onnx_files import write_graph

HEADER = '<ir_version: 8, opset_import: ["": 17, "local": 1, "com.microsoft": 1, "ai.onnx.ml": 1]>'
DIVISIONS = {
    "plain": "{y = Div(a, b)}",
    "constant_divisor": "{c = Constant<value = TYPE[3] {-1, -1, 2}>() y = Div(a, c)}",
    "subgraph": """{t = Constant<value = bool {1}>()
        y = If<then_branch = g1 () => (TYPE[N] p) {p = Div(a, b)}, else_branch = g2 () => (TYPE[N] q) {q = Neg(a)}>(t)}
    """,
    "function": '{y = local.Divide(a, b)} <domain: "local", opset_import: ["": 17]> Divide (p, q) => (r) {r=Div(p, q)}',
    "unknown_type": """{z = Constant<value = int32 {0}>() s = Constant<value = int64[1] {3}>()
        p = com.microsoft.ExpandDims(a, z) q = com.microsoft.ExpandDims(b, z) r = Div(p, q) y = Reshape(r, s)}""",
}


def check_divisions():
    for dtype in ("int32", "int64"):
        for body in DIVISIONS.values():
            text = f"{HEADER} test (TYPE[N] a, TYPE[N] b) => (TYPE[N] y) {body}".replace("TYPE", dtype)
            lowest, highest = np.iinfo(dtype).min, np.iinfo(dtype).max
            inputs = {"a": np.array([lowest, highest, -7], dtype), "b": np.array([-1, -1, 2], dtype)}
            (quotients,) = OnnxSession(onnx.parser.parse_model(text), {}).compute_outputs(inputs)
            assert quotients.tolist() == [lowest, -highest, -3], text


def test_lowest_integer_divided_by_minus_one_wraps_around():
    """In a child process, because a failure is SIGFPE."""
    subprocess.run([sys.executable, "-c", f"import {__name__} as module; module.check_divisions()"], check=True)


def test_float_division_gets_no_guard():
    proto = onnx.parser.parse_model(f"{HEADER} test (float[N] a) => (float[N] y) {{b = Abs(a) c = Div(a, b) y=Neg(c)}}")
    guard_integer_division(proto)
    assert [node.op_type for node in proto.graph.node] == ["Abs", "Div", "Neg"]


LOOKUPS = {
    "gather": "e = Gather(table, id)",
    "transposed_gather": "t = Transpose(id) g = Gather(table, t) e = Transpose<perm = [1, 0, 2]>(g)",
    "gather_nd": "e = GatherND(table, id)",
    "gather_elements": "e = GatherElements(table, id)",
    "division": "d = Sub(id, three) q = Div(id, d) e = Cast<to = 1>(q)",
    "modulo": "d = Sub(id, three) q = Mod(id, d) e = Cast<to = 1>(q)",
    "one_hot": "h = ai.onnx.ml.OneHotEncoder<cats_int64s = [0, 1, 2], zeros = 0>(id) e = MatMul(h, table)",
    "branch": """t = Constant<value = bool {1}>() e = If<then_branch = g1 () => (float[N, 1, 1] p) {
        p = Gather(table, id)}, else_branch = g2 () => (float[N, 1, 1] q) {q = Gather(table, id)}>(t)""",
}


def import_lookup(directory, name):
    """The model rejects the ID 3. Its Relu and Where would hide a NaN in the looked-up value."""
    path = directory / "model.onnx"
    text = f"""{HEADER} test (int64[N, 1] id) => (float[N, 2] handoff)
        <float[3, 1] table = {{1, 2, 3}}, int64 three = {{3}}, float[1, 2] w = {{1, -1}}, float zero = {{0}}> {{
        {LOOKUPS[name]} f = Flatten(e) n = IsNaN(f) v = Where(n, zero, f) handoff = MatMul(v, w)}}"""
    onnx.save(onnx.parser.parse_model(text), path)
    return read_model([str(path)]).model


UNGUARDED = pytest.mark.xfail(reason="a subgraph has no value checks", raises=AssertionError, strict=True)


@pytest.mark.parametrize("name", LOOKUPS)
def test_rejected_rows_change_no_other_row(tmp_path, name):
    model, ids = import_lookup(tmp_path, name), np.arange(200) % 4
    runtime, rows = load_runtime(model), model.schema.inputs[0].pack_values(ids)
    expected = np.full((len(ids), 2), np.nan, np.float32)
    expected[ids != 3] = runtime.compute_logits(rows[ids != 3])
    assert np.isnan(runtime.compute_logits(rows[3:4])).all() and np.isfinite(expected[ids != 3]).all()
    np.testing.assert_array_equal(runtime.compute_logits(rows), expected)


@pytest.mark.parametrize("name", [pytest.param(name, marks=[UNGUARDED] * (name == "branch")) for name in LOOKUPS])
def test_rejected_rows_cost_no_further_call(tmp_path, monkeypatch, name):
    model = import_lookup(tmp_path, name)
    runtime, rows = load_runtime(model), model.schema.inputs[0].pack_values(np.arange(200) % 4)
    runtime.compute_logits(rows[3:4])  # The first rejected row shows which axis of each check has the rows.
    calls, compute_outputs = [], OnnxSession.compute_outputs
    monkeypatch.setattr(OnnxSession, "compute_outputs", lambda *items: calls.append(1) or compute_outputs(*items))
    runtime.compute_logits(rows)
    assert len(calls) == 1


def test_negative_indices_stay_valid_within_the_table(tmp_path):
    model = import_lookup(tmp_path, "gather")
    rows = model.schema.inputs[0].pack_values([-3, -1, -4, -(2**63), 2**63 - 1])
    np.testing.assert_array_equal(load_runtime(model).compute_logits(rows)[:, 0], [1, 3, np.nan, np.nan, np.nan])


def test_filter_removes_only_the_rows_without_an_answer(tmp_path):
    model, ids = import_lookup(tmp_path, "gather"), np.arange(21) % 4
    rows = LabelledRows(np.zeros(21, np.uint8), model.schema.inputs[0].pack_values(ids), np.uint8(ids % 2))
    np.testing.assert_array_equal(mark_trainable_rows(model, rows), ids != 3)
    selected = run_to_completion(select_trainable_rows(load_runtime(model).compute_logits, model.spec.heads, rows, 8))
    np.testing.assert_array_equal(selected.features, rows.features[ids != 3])


def test_filter_keeps_rows_with_a_masked_class(tmp_path):
    text = "(float[N, 2] x) => (float[N, 2] handoff) {handoff = Log(x)}"
    model, features = read_model(write_graph(tmp_path, text)).model, np.float32([[1, 2], [0, 1], [0, 0], [-1, 1]])
    rows = LabelledRows(np.zeros(4, np.uint8), features, np.ones(4, np.uint8))
    assert mark_trainable_rows(model, rows).tolist() == [True, True, False, False]


def test_row_that_fails_only_in_the_head_of_another_decision_type_is_removed_only_for_a_plugin(tmp_path):
    text = "(float[N, 2] x) => (float[N, 2] handoff, float[N, 2] interference) {handoff = Neg(x) interference = Log(x)}"
    (source,) = write_graph(tmp_path, text)
    rows = LabelledRows(np.zeros(2, np.uint8), np.float32([[1, 2], [-1, 2]]), np.ones(2, np.uint8))
    model = read_model([source.rpartition("=")[2]]).model
    assert mark_trainable_rows(model, rows).all()
    assert mark_trainable_rows(model, rows, for_plugin=True).tolist() == [True, False]
