import numpy as np
import pytest

from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model
from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.onnx.training import check_trainable_tensors, list_dense_tensors, train_graph
from cellcascade.model.spec import LabelledRows
from tests.model.gradient_check import assert_step_follows_gradient
from tests.model.onnx_files import write_graph
from tests.model.synthetic import HEADS, draw_rows


def draw_weight(*shape):
    return np.random.default_rng(sum(shape)).standard_normal(shape, np.float32) / 3


def add_residual_block(add, values):
    normalized = add("LayerNormalization", values, 1 + draw_weight(12), draw_weight(12))
    hidden = add("Add", add("MatMul", normalized, draw_weight(12, 12)), draw_weight(12))
    return add("Add", values, add("Mul", hidden, add("Erf", hidden)))


def add_attention(add, values):
    tokens = add("MatMul", add("Reshape", values, np.array([-1, 3, 4])), draw_weight(4, 4))
    weights = add("Softmax", add("MatMul", tokens, add("Transpose", tokens, perm=[0, 2, 1])))
    return add("Reshape", add("MatMul", weights, tokens), add("Shape", values))


def add_expanded_normalization(add, values):
    centered = add("Sub", values, add("ReduceMean", values, axes=[1]))
    return add("Div", centered, add("Sqrt", add("ReduceMean", add("Mul", centered, centered), axes=[1])))


def add_embedding(add, values):
    embedding = add("Gather", draw_weight(8, 4), add("ArgMax", FEATURES_NAME, axis=1, keepdims=0))
    return add("Concat", add("Slice", values, np.array([2]), np.array([10]), np.array([1])), embedding, axis=1)


def add_batch_normalization(add, values):
    return add("Relu", add("BatchNormalization", values, *(2 + draw_weight(4, 12))))


def create_model(add_block, width=12, extra_names=()):
    builder = GraphBuilder()
    values = builder.add_node("Gemm", FEATURES_NAME, draw_weight(width, 8), draw_weight(width), transB=1)
    builder.add_node("Gemm", add_block(builder.add_node, values), draw_weight(width, 5))
    proto = builder.build_graph("test", 8, 5)
    names = {*list_dense_tensors(proto.graph, builder.tensors), *extra_names}
    return build_model("onnx", 8, HEADS, builder.tensors, names, proto.SerializeToString())


@pytest.mark.parametrize(
    ("add_block", "parameter_count"),
    [
        (add_residual_block, 180),
        (add_attention, 16),
        (add_expanded_normalization, 0),
        (add_embedding, 32),
        (add_batch_normalization, 0),
    ],
)
def test_all_layers_follow_the_numerical_gradient(add_block, parameter_count):
    model = create_model(add_block, extra_names=["Gather2.input0"])
    assert model.spec.parameter_count == 12 * 9 + 12 * 5 + parameter_count
    check_trainable_tensors(model)
    assert_step_follows_gradient(model, train_graph, draw_rows(64))


def test_operator_without_a_rule_is_differentiated_only_after_a_narrow_layer():
    def add_sine(add, values):
        return add("Sin", values)

    assert create_model(add_sine).spec.parameter_count == 12 * 5
    assert_step_follows_gradient(create_model(add_sine, extra_names=["Gemm0.input1"]), train_graph, draw_rows(64))
    with pytest.raises(InputError, match="no gradient for input 0 of Sin"):
        check_trainable_tensors(create_model(add_sine, 300, ["Gemm0.input1"]))


def test_tokens_without_a_gradient_do_not_lower_the_learning_rate(tmp_path):
    text = """(float[N,256] x) => (float[N,2] handoff)
        <float[1,2] w = {0.1, -0.1}, int64[3] shape = {-1, 256, 1}, int64 last = {255}> {
        tokens = Reshape(x, shape) scores = MatMul(tokens, w) handoff = Gather<axis = 1>(scores, last)}"""
    features = np.random.default_rng(0).standard_normal((64, 256), np.float32)
    rows = LabelledRows(np.zeros(64, np.uint8), features, np.uint8(features[:, -1] > 0))
    assert_step_follows_gradient(read_model(write_graph(tmp_path, text), ["w"]).model, train_graph, rows)
