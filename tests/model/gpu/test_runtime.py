"""Runs on the CPU device, and also on CUDA where there is a GPU."""

import numpy as np
import pytest
from onnx import TensorProto

from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model
from cellcascade.model.format.tensors import build_model, replace_spec
from cellcascade.model.gpu.device import open_gpu_device
from cellcascade.model.onnx.float16_emulation import emulate_float16
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.runtime import RuntimeOptions, build_graph, load_runtime
from cellcascade.model.spec import DecisionType, Head

torch = pytest.importorskip("torch")
nn = torch.nn

FEATURES = np.random.default_rng(0).standard_normal((150, 32), np.float32)


@pytest.fixture(params=["cpu", "cuda"])
def device(request):
    return open_gpu_device(request.param) or pytest.skip("this machine has no CUDA GPU")


def load_on_gpu(model, device, precision="float32"):
    return load_runtime(replace_spec(model, device="gpu", precision=precision), True, RuntimeOptions(gpu_device=device))


def finish_model(builder, logit_count=32):
    graph = builder.build_graph("test", 32, logit_count).SerializeToString()
    return build_model("onnx", 32, [Head(DecisionType.HANDOFF, logit_count)], builder.tensors, [], graph)


class Tokens(nn.Module):
    def forward(self, features):
        return features.reshape(-1, 4, 8)


class Flip(nn.Module):
    def forward(self, values):
        return values.flip(1, 2)


def create_layers(architecture):
    return {
        "dense": [
            nn.Linear(32, 128),
            nn.BatchNorm1d(128),
            nn.SiLU(),
            nn.LayerNorm(128),
            nn.Linear(128, 512),
            nn.GELU(),
        ],
        "transformer": [
            Tokens(),
            nn.Linear(8, 128),
            nn.TransformerEncoderLayer(128, 4, 256, batch_first=True),
        ],
        "same_padding": [
            Tokens(),
            nn.Conv1d(4, 8, 4, padding="same"),
            Flip(),
            nn.Conv1d(8, 16, 3, padding="same"),
            nn.Flatten(),
            nn.Linear(128, 512),
        ],
        "convolution": [
            Tokens(),
            nn.Conv1d(4, 32, 3, stride=2, padding=1),
            nn.LeakyReLU(),
            nn.Flatten(),
            nn.Linear(128, 512),
        ],
    }[architecture]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("architecture", "dynamo"),
    [
        ("dense", False),
        ("convolution", False),
        ("transformer", False),
        ("transformer", True),
        ("same_padding", False),
        ("same_padding", True),
    ],
)
def test_exported_network_gives_the_logits_of_pytorch(tmp_path, device, architecture, dynamo):
    torch.manual_seed(0)
    network = nn.Sequential(*create_layers(architecture), nn.Flatten(), nn.Linear(512, 3)).eval()
    path, rows = tmp_path / "model.onnx", torch.tensor(FEATURES)
    names = {"input_names": ["features"], "output_names": ["handoff"], "dynamic_axes": {"features": {0: "rows"}}}
    torch.onnx.export(network, (rows,), path, dynamo=dynamo, verbose=False, **names)
    model, expected = read_model([str(path)]).model, network(rows).detach().numpy()
    for precision, min_error, max_error in [("float32", 0, 1e-5), ("float16", 1e-5, 2e-3)]:
        runtime = load_on_gpu(model, device, precision)
        logits = np.concatenate([runtime.compute_logits(part) for part in np.split(FEATURES, [1, 8, 8])])
        assert min_error <= np.abs(logits - expected).max() < max_error


def test_float16_neither_overflows_nor_lets_one_row_affect_another(device):
    builder, generator = GraphBuilder(), np.random.default_rng(0)
    values = FEATURES_NAME
    for shape, scale in [((32, 128), 1), ((128, 128), 1e6), ((128, 32), 1e-6)]:
        values = builder.add_node("MatMul", values, scale * generator.standard_normal(shape, np.float32))
    model, features = finish_model(builder), FEATURES[:5] * np.float32([[1e9], [1e-9], [0], [1], [np.nan]])
    logits = load_on_gpu(model, device, "float16").compute_logits(features)
    expected = load_runtime(model).compute_logits(features[:4])
    assert (np.abs(logits[:4] - expected).max(axis=1) <= 1e-3 * np.abs(expected).max(axis=1)).all()


def test_unloading_runtimes_does_not_change_the_answers_of_the_others(device):
    runtimes = []
    for seed in range(40 if device == "cuda" else 4):  # More than PyTorch has streams.
        builder, values = GraphBuilder(), FEATURES_NAME
        for shape in [(32, 4096), (4096, 128), (128, 32)]:  # cuBLAS splits a long sum through its workspace.
            values = builder.add_node("MatMul", values, np.random.default_rng(seed).standard_normal(shape, np.float32))
        runtime = load_on_gpu(finish_model(builder), device, ("float32", "float16")[seed % 2])
        runtimes.append((runtime, runtime.compute_logits(FEATURES[:16])))
        del runtimes[1:-2]
        torch.cuda.empty_cache()
        sentinel = torch.ones(1 << 23, device=device)
        for runtime, expected in runtimes:
            np.testing.assert_array_equal(runtime.compute_logits(FEATURES[:16]), expected)
        assert (sentinel == 1).all()


def test_index_out_of_range_fails_only_its_row(device):
    builder = GraphBuilder()
    indices = builder.add_node("Cast", FEATURES_NAME, to=TensorProto.INT64)
    builder.add_node("Gather", np.arange(10, dtype=np.float32), indices)
    model, features = finish_model(builder), FEATURES[:3] + np.float32([[0], [100], [-100]])
    expected = load_runtime(model).compute_logits(features)
    assert np.isnan(expected).all(axis=1).tolist() == [False, True, True]
    np.testing.assert_array_equal(load_on_gpu(model, device).compute_logits(features), expected)


@pytest.mark.parametrize(
    ("operator", "inputs", "attributes"),
    [
        *[(name, [], {}) for name in ("Ceil", "Erf", "LogSoftmax", "Reciprocal", "Shrink", "Sign", "Softplus")],
        *[(name, [FEATURES[0]], {}) for name in ("Div", "Max", "Min", "Sub", "Sum")],
        ("Elu", [], {"alpha": 0.5}),
        ("Mod", [FEATURES[0]], {"fmod": 1}),
        ("Pow", [np.array([3])], {}),
        ("Slice", list(np.array([[-1], [-33], [1], [-1]])), {}),
        ("Expand", [np.array([1, 1])], {}),
        ("Reshape", [np.array([0, -1])], {}),
        ("Einsum", [FEATURES[:32]], {"equation": "ij,kj->ik"}),
        ("Gemm", [FEATURES[:32], FEATURES[0]], {"alpha": 0.5, "beta": 2.0, "transB": 1}),
    ],
)
def test_operator_agrees_with_onnx_runtime(device, operator, inputs, attributes):
    builder = GraphBuilder()
    builder.add_node(operator, FEATURES_NAME, *inputs, **attributes)
    model = finish_model(builder)
    logits = load_on_gpu(model, device).compute_logits(FEATURES)
    np.testing.assert_allclose(logits, load_runtime(model).compute_logits(FEATURES), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize(
    ("operator", "inputs", "message"),
    [
        ("Hardmax", [], "do not support these operators: Hardmax"),
        ("Slice", [FEATURES_NAME, np.array([1])], "cannot compute the Slice node"),
    ],
)
def test_unsupported_operator_is_refused_by_name(operator, inputs, message):
    builder = GraphBuilder()
    builder.add_node(operator, FEATURES_NAME, *inputs)
    with pytest.raises(InputError, match=message):
        load_on_gpu(finish_model(builder), "cpu")


def test_float16_emulation_has_the_rounding_of_the_gpu_runtime(device):
    builder, random = GraphBuilder(), np.random.default_rng(0)
    scales = np.diag(np.float32(10 ** random.uniform(-7, 0, 128)))  # Some operands are subnormal in float16.
    hidden = builder.add_node("MatMul", FEATURES_NAME, np.tile(np.eye(32, dtype=np.float32), 4) @ scales)
    builder.add_node("Gemm", hidden, np.float32(random.normal(size=(128, 128)) / scales.diagonal()), transB=1)
    model = finish_model(builder, 128)
    actual = load_on_gpu(model, device, "float16").compute_logits(FEATURES)
    emulated = OnnxRuntime(model.spec, *emulate_float16(*build_graph(model))).compute_logits(FEATURES)
    assert (
        np.abs(emulated - actual).mean() < 0.01 * np.abs(load_runtime(model).compute_logits(FEATURES) - actual).mean()
    )


def test_lowest_integer_divided_by_minus_one_wraps_around(device):
    from cellcascade.model.gpu.operators import OPERATORS

    dividends, divisors = (torch.tensor(values, device=device) for values in ([-(2**63), 5, -7], [-1, -1, 2]))
    assert OPERATORS["Div"](dividends, divisors).tolist() == [-(2**63), -5, -3]


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("operator", ["Div", "Mod"])
def test_integer_divisor_of_zero_fails_only_its_row(device, operator, is_transposed):
    builder, permutation = GraphBuilder(), [1, 0] if is_transposed else [0, 1]
    shifted = builder.add_node(
        "Transpose", builder.add_node("Add", FEATURES_NAME, np.ones(1, np.float32)), perm=permutation
    )
    result = builder.add_node(operator, np.array([100]), builder.add_node("Cast", shifted, to=7))
    builder.add_node("Cast", builder.add_node("Transpose", result, perm=permutation), to=1)
    model, features = finish_model(builder), np.full((3, 32), 6, np.float32)
    features[1, 5] = -1
    expected = load_runtime(model).compute_logits(features)
    assert np.isnan(expected).all(axis=1).tolist() == [False, True, False]
    np.testing.assert_array_equal(load_on_gpu(model, device).compute_logits(features), expected)
