import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnx
import pytest

from cellcascade.errors import InputError
from cellcascade.lab.workload.dense_model import create_dense_model
from cellcascade.model.format.files import read_model_pair
from cellcascade.model.format.tensors import build_model, replace_spec, replace_tensors
from cellcascade.model.litert import conversion, marker
from cellcascade.model.litert.conversion import convert_graph
from cellcascade.model.litert.file import Operator
from cellcascade.model.litert.marker import set_litert_marker
from cellcascade.model.litert.runtime import LiteRtRuntime
from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME, rename_values
from cellcascade.model.onnx.quantization import quantize_weight
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.int8_runtime import select_int8_runtime
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import RuntimeOptions, build_graph, load_runtime, quantize_model
from cellcascade.model.spec import DecisionType, Head

HEADS = (Head(DecisionType.HANDOFF, 6),)
ROWS = 3 * np.random.default_rng(1).standard_normal((300, 6), np.float32)
CONSTANTS = """
    half = Constant<value=float{0.5}>() one = Constant<value_float=1.0>() root = Constant<value=float{1.4142135}>()
    inverse_root = Constant<value=float{0.70710677}>() zero = Constant<value=float{0}>()
    i0 = Constant<value=int64[1]{0}>() i1 = Constant<value=int64[1]{1}>() i2 = Constant<value=int64[1]{2}>()
    back = Constant<value=int64[1]{-4}>() end = Constant<value=int64[1]{9223372036854775807}>()
"""
WIDE_LAYERS = "a = Gemm(x, first) b = Relu(a) c = Gemm(b, wide) d = Relu(c) y = Gemm(d, last)"


def create_model(nodes):
    random = np.random.default_rng(0)
    shapes = {"w": (6, 6), "v": (6,), "u": (1, 6), "first": (6, 260), "wide": (260, 260), "last": (260, 6)}
    tensors = {name: random.standard_normal(shape, np.float32) / shape[0] ** 0.5 for name, shape in shapes.items()}
    tensors |= {"positive": random.uniform(0.5, 2, 6).astype(np.float32), "column": np.ones((300, 1), np.float32)}
    tensors["mask"] = np.array([0, 0, 0, 0, 0, -np.inf], np.float32)
    graph = onnx.parser.parse_model(
        f'<ir_version: 9, opset_import: ["": 20]> test (float[N, 6] x) => (float[N, 6] y) {{{CONSTANTS} {nodes}}}'
    )
    used_names = {name for node in graph.graph.node for name in node.input}
    tensors = {name: array for name, array in tensors.items() if name in used_names}
    rename_values(graph.graph, lambda name: {"x": FEATURES_NAME, "y": LOGITS_NAME}.get(name, name))
    return build_model("onnx", 6, HEADS, tensors, (), graph.SerializeToString())


@pytest.fixture(scope="module")
def dense_model():
    model = create_dense_model(create_mlp((6, 8), HEADS, 0), 260, ROWS, 0)
    model, note = select_int8_runtime(model, ROWS)
    assert note == "LiteRT serves it"
    return model


@pytest.mark.parametrize(
    "nodes",
    [
        *(f"y = {operator}(x)" for operator in ("Abs", "Relu", "Sigmoid", "Tanh", "Gelu", "Softmax", "Asinh")),
        'y = Gelu<approximate="tanh">(x)',
        "y = LeakyRelu(x)",
        "y = LeakyRelu<alpha=0.3>(x)",
        "y = Gemm(x, w, u)",
        "y = Gemm<transB=1>(x, w, half)",
        "a = MatMul(x, w) b = Identity(v) c = Add(b, a) d = Cast<to=1>(c) y = Identity(d)",
        "a = Sub(v, x) b = Mul(a, x) c = Sub(b, u) y = Div(c, positive)",
        "a = Flatten(x) shape = Constant<value_ints=[-1, 6]>() b = Reshape(a, shape) y = Relu(b)",
        "i = Constant<value_ints=[2, 3, 4]>() a = Gather<axis=1>(x, i) y = Concat<axis=1>(a, a)",
        "y = LayerNormalization(x, v)",
        "y = LayerNormalization<epsilon=0.5, axis=1>(x, v, positive)",
        "y = BatchNormalization<epsilon=0.5>(x, v, v, positive, positive)",
        "a = Slice(x, back, end, i1) b = Slice(x, i0, i2, i1, i1) c = Concat<axis=1>(b) y = Concat<axis=-1>(a, c)",
        "a = Slice(x, i1, i2, i1) b = Mul(a, v) y = Add(b, a)",
        "a = Relu(x) b = Add(a, half) y = Log(b)",
        "a = Div(x, root) b = Erf(a) c = Add(b, one) d = Mul(x, c) y = Mul(d, half)",
        "a = Mul(inverse_root, x) b = Erf(a) c = Add(one, b) d = Mul(half, c) y = Mul(x, d)",
        "a = Div(x, root) b = Erf(a) c = Add(b, one) d = Mul(x, half) y = Mul(d, c)",
    ],
)
def test_operator_matches_onnx_runtime(nodes):
    model = create_model(nodes)
    runtime = LiteRtRuntime(model.spec, convert_graph(model.spec, *build_graph(model)).data)
    rows = np.vstack([ROWS, np.zeros_like(ROWS[:1]), 1e9 * np.sign(ROWS[:4]) * [1, 0, 0, 0, 0, 0]], dtype=np.float32)
    np.testing.assert_allclose(runtime.compute_logits(rows), load_runtime(model).compute_logits(rows), 1e-5, 1e-5)


@pytest.mark.parametrize(
    ("nodes", "operator"),
    [
        ("y = Log(x)", "Log"),
        ("a = Relu(x) b = Add(a, zero) y = Log(b)", "Log"),
        ("y = Sqrt(x)", "Sqrt"),
        ("i = Constant<value_ints=[0, 2, 1, 3, 4, 5]>() y = Gather<axis=1>(x, i)", "Gather"),
        ("y = Div(v, x)", "Div"),
        ("y = Div(x, zero)", "Div"),
        ("y = Add(x, mask)", "Add"),
        ("y = Add(x, column)", "Add"),
        ("y = Softmax<axis=0>(x)", "Softmax"),
        ("y = Gemm<alpha=2.0>(x, w)", "Gemm"),
        ("y = Gemm(x, w, x)", "Gemm"),
        ("y = LayerNormalization<epsilon=0.0>(x, v)", "LayerNormalization"),
        ("y = Slice(x, i0, end)", "Slice"),
        ("a = Slice(x, i0, end, i1, i2) y = Concat<axis=1>(a, a)", "Slice"),
        ("a = Cast<to=7>(x) y = Cast<to=1>(a)", "Cast"),
        ("a = Div(x, half) b = Erf(a) c = Add(b, one) d = Mul(x, c) y = Mul(d, half)", "Erf"),
        ("a = Div(x, root) b = Erf(a) c = Add(b, one) d = Mul(x, c) y = Mul(d, root)", "Erf"),
    ],
)
def test_unsupported_node_stays_in_onnx_runtime(nodes, operator):
    model, note = select_int8_runtime(create_model(nodes), ROWS)
    assert isinstance(load_runtime(model), OnnxRuntime) and f"cannot compute the {operator} node" in note


def test_model_that_overflows_stays_in_onnx_runtime():
    squares = "p = Mul(x, x) q = Mul(p, p) r = Mul(q, q) "
    model, note = select_int8_runtime(create_model(squares + WIDE_LAYERS.replace("(x,", "(r,")), ROWS)
    assert "overflows" in note
    assert not np.isfinite(load_runtime(model).compute_logits(np.full((1, 6), 1e9, np.float32))).any()


def test_wrong_translation_is_not_published(monkeypatch):
    model, _ = select_int8_runtime(create_model(WIDE_LAYERS), ROWS)
    assert isinstance(load_runtime(model), LiteRtRuntime)
    monkeypatch.setitem(conversion._ACTIVATIONS, "Relu", Operator.GELU)
    model, note = select_int8_runtime(model, ROWS)
    assert isinstance(load_runtime(model), OnnxRuntime) and "differ from float32" in note


@pytest.mark.parametrize("thread_count", [1, 2])
def test_answers_are_independent_of_batches_threads_and_callers(dense_model, thread_count):
    expected = load_runtime(quantize_model(dense_model)).compute_logits(ROWS)
    runtime = load_runtime(dense_model, True, RuntimeOptions(thread_count))
    parts = np.split(np.hstack([ROWS, ROWS]), [0, 1, 3, 4, 9, 25, 42, 43, 50])
    with ThreadPoolExecutor(3) as executor:
        np.testing.assert_array_equal(np.concatenate(list(executor.map(runtime.compute_logits, parts))), expected)


def test_weights_on_the_int8_grid_give_the_same_answers(dense_model):
    codes, scales = quantize_weight(dense_model.tensors["block3.weight"], is_transposed=False)
    rounded = replace_tensors(dense_model, {"block3.weight": np.ascontiguousarray(codes.T * scales)})
    np.testing.assert_allclose(
        *(load_runtime(model).compute_logits(ROWS[:8]) for model in (rounded, dense_model)), 1e-5
    )


def test_padding_for_amx_changes_no_answer(dense_model, monkeypatch):
    logits = []
    for block_size in (1, 64):
        monkeypatch.setattr(conversion, "_find_input_block_size", lambda size=block_size: size)
        logits.append(load_runtime(dense_model).compute_logits(ROWS))
    np.testing.assert_array_equal(*logits)


def test_row_that_is_not_finite_has_no_answer(dense_model):
    runtime, rows = load_runtime(dense_model), ROWS[:5].copy()
    expected = runtime.compute_logits(rows)
    rows[1, 0], rows[3, 5], expected[[1, 3]] = np.nan, np.inf, np.nan
    np.testing.assert_array_equal(runtime.compute_logits(rows), expected)


def test_learned_weight_of_nan_is_refused(dense_model):
    weight = dense_model.tensors["block3.weight"].copy()
    weight[5, 7] = np.nan
    with pytest.raises(InputError, match="NaN or infinite"), np.errstate(invalid="ignore"):
        load_runtime(replace_tensors(dense_model, {"block3.weight": weight}))


def test_only_a_marked_int8_model_uses_litert(dense_model, monkeypatch):
    stored = set_litert_marker(dense_model, is_set=False)
    assert stored.spec.graph != dense_model.spec.graph and set_litert_marker(stored, True).spec == dense_model.spec
    for model in (stored, quantize_model(stored), replace_spec(dense_model, precision="float32")):
        assert isinstance(load_runtime(model), OnnxRuntime)
    monkeypatch.setattr(marker, "load_library", lambda: None)
    np.testing.assert_array_equal(*(load_runtime(model).compute_logits(ROWS) for model in (stored, dense_model)))


def test_loading_writes_nothing_to_the_log(tmp_path):
    model = create_model("y = Relu(x)")
    convert_graph(model.spec, *build_graph(model)).data.tofile(tmp_path / "model")
    script = f"""
import numpy, types
from cellcascade.model.litert.runtime import LiteRtRuntime
spec, data = types.SimpleNamespace(feature_count=6, logit_count=6), numpy.fromfile({str(tmp_path / "model")!r}, "u1")
print(LiteRtRuntime(spec, data).compute_logits(numpy.ones((2, 6), "f4")).sum())
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (result.returncode, result.stdout, result.stderr) == (0, "12.0\n", "")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("opset_version", [17, 20])
def test_pytorch_export_is_served_by_litert_with_its_adapter(tmp_path, opset_version):
    torch = pytest.importorskip("torch")
    torch.manual_seed(0)
    nn, path = torch.nn, tmp_path / "model.onnx"
    layers = [nn.Linear(6, 260), nn.BatchNorm1d(260), nn.SiLU(), nn.Dropout(), nn.LayerNorm(260), nn.Linear(260, 260)]
    network = nn.Sequential(*layers, nn.GELU(), nn.Linear(260, 6), nn.Softmax(1)).eval()
    names = {"input_names": ["x"], "output_names": ["handoff"], "dynamic_axes": {"x": [0]}}
    torch.onnx.export(network, (torch.zeros(2, 6),), path, opset_version=opset_version, dynamo=False, **names)
    for loaded in read_model_pair([str(path)], [str(path)]):
        assert select_int8_runtime(loaded.model, ROWS)[1] == "LiteRT serves it"
