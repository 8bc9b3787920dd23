import itertools

import numpy as np
import onnx
import pytest

from cellcascade.model.onnx import quantization
from cellcascade.model.onnx.quantization import find_quantizable_layers, quantize_graph
from cellcascade.model.onnx.session import OnnxSession

GRAPH = """model (float[N, 8] x) => (float[N, 256] y) {
    first = Gemm(x, w0, bias)
    rectified = Relu(first)
    second = Gemm<transB=1>(rectified, w1, bias)
    signed = ACTIVATION
    y = MatMul(signed, w2)
}"""
ACTIVATIONS = ["Elu(second)", "Relu(second)", "LayerNormalization(second, gain)"]


def create_graph(opset_version=17, activation="Elu(second)"):
    random = np.random.default_rng(0)
    shapes = {"w0": (8, 320), "w1": (320, 320), "w2": (320, 256), "bias": (320,)}
    tensors = {name: random.standard_normal(shape, np.float32) / shape[0] ** 0.5 for name, shape in shapes.items()}
    tensors["gain"] = random.uniform(0.5, 1.5, 320).astype(np.float32)
    text = GRAPH.replace("ACTIVATION", activation)
    return onnx.parser.parse_model(f'<ir_version: 8, opset_import: ["": {opset_version}]> {text}'), tensors


def draw_inputs():
    random = np.random.default_rng(1)
    return (random.standard_normal((40, 8)) * 10 ** random.uniform(-2, 5, (40, 1))).astype(np.float32)


@pytest.mark.parametrize(
    ("opset_version", "activation"), [(13, ACTIVATIONS[0]), *itertools.product([17, 18, 21], ACTIVATIONS)]
)
def test_quantized_graph_is_accurate_and_independent_of_the_batch(opset_version, activation):
    graph, tensors = create_graph(opset_version, activation)
    assert list(find_quantizable_layers(graph.graph, tensors).values()) == ["w1", "w2"]
    graph, quantized_tensors = quantize_graph(graph, tensors)
    assert not {"w1", "w2"} & quantized_tensors.keys()
    session, rows = OnnxSession(graph, quantized_tensors), draw_inputs()
    reference = OnnxSession(*create_graph(activation=activation))
    (actual,), (expected,) = (item.compute_outputs({"x": rows}) for item in (session, reference))
    errors = np.linalg.norm(actual - expected, axis=1) / np.linalg.norm(expected, axis=1)
    assert errors.min() > 0 and errors.max() < 0.02
    for size in (1, 3, 13):
        parts = [session.compute_outputs({"x": rows[start : start + size]})[0] for start in range(0, len(rows), size)]
        np.testing.assert_array_equal(np.concatenate(parts), actual)


@pytest.mark.parametrize("activation", ACTIVATIONS)
def test_row_of_zeros_gives_zeros(activation):
    graph, tensors = create_graph(activation=activation)
    tensors["bias"][:] = 0
    (actual,) = OnnxSession(*quantize_graph(graph, tensors)).compute_outputs({"x": np.zeros((2, 8), np.float32)})
    np.testing.assert_array_equal(actual, 0)


@pytest.mark.parametrize("activation", ACTIVATIONS)
def test_unsigned_weights_give_the_same_results(monkeypatch, activation):
    expected = OnnxSession(*quantize_graph(*create_graph(activation=activation))).compute_outputs({"x": draw_inputs()})
    monkeypatch.setattr(quantization, "_has_saturating_kernel", lambda: True)
    actual = OnnxSession(*quantize_graph(*create_graph(activation=activation))).compute_outputs({"x": draw_inputs()})
    np.testing.assert_array_equal(actual, expected)
