import dataclasses
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from cellcascade.model.format.tensors import build_model, replace_spec
from cellcascade.model.serving.mlp import MlpRuntime, create_mlp
from cellcascade.model.serving.runtime import load_runtime
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair


def test_onnx_runtime_agrees_with_numpy():
    model, features = get_trained_pair().tower, draw_rows(300).features
    expected = load_runtime(model).compute_logits(features)
    np.testing.assert_allclose(load_runtime(model, for_hub=True).compute_logits(features), expected, atol=1e-5)


@pytest.mark.parametrize("widths", [(16,), (32, 256, 256), (48, 16, 80), (30, 100)])
def test_hub_runtime_agrees_with_numpy_at_each_batch_size(widths):
    model, generator = create_mlp(widths, HEADS, seed=0), np.random.default_rng(0)
    for tensor in model.tensors.values():
        tensor += 0.05 * generator.standard_normal(tensor.shape, np.float32)
    features = generator.standard_normal((300, widths[0]), np.float32)
    expected, runtime = MlpRuntime(model).compute_logits(features), load_runtime(model, for_hub=True)
    for row_count in (0, 1, 2, 7, 256, 300):
        np.testing.assert_allclose(runtime.compute_logits(features[:row_count]), expected[:row_count], atol=1e-4)


def test_hub_quantizes_a_small_int8_model_as_a_tower_does():
    model, features = create_mlp((32, 256, 256), HEADS, seed=0), np.random.default_rng(0).standard_normal((50, 32), "f")
    quantized = replace_spec(model, precision="int8")
    expected = load_runtime(quantized).compute_logits(features)
    assert np.abs(expected - load_runtime(model).compute_logits(features)).max() > 5e-3
    np.testing.assert_allclose(load_runtime(quantized, for_hub=True).compute_logits(features), expected, atol=1e-5)


def test_linear_model_computes_the_affine_function_of_its_leading_columns():
    model, features = create_mlp((3,), HEADS, seed=0), draw_rows(5).features
    expected = features[:, :3] @ model.tensors["layer0.weight"]
    np.testing.assert_allclose(load_runtime(model).compute_logits(features), expected, atol=1e-6)


@pytest.mark.parametrize("for_hub", [False, True])
def test_lookup_table_of_a_stored_built_in_model_keeps_its_meaning_and_is_read_in_place(for_hub):
    layers, features = create_mlp((8, 16), HEADS, seed=0), draw_rows(50).features
    table = np.random.default_rng(0).random((1000, layers.spec.logit_count), np.float32)
    model = build_model("mlp", 8, HEADS, layers.tensors | {"table0": table}, layers.tensors)
    runtime = load_runtime(model, for_hub)
    before = runtime.compute_logits(features)
    hashes = (features[:, :8] > 0) @ [pow(48271, index + 2, 2**31 - 1) for index in range(8)]
    np.testing.assert_allclose(before, MlpRuntime(layers).compute_logits(features) + table[hashes % 1000], atol=1e-5)
    model.tensors["table0"] += 1
    np.testing.assert_allclose(runtime.compute_logits(features), before + 1, atol=1e-5)


@pytest.mark.parametrize("fields", [{"precision": "int8"}, {"format_version": 1}])
def test_quantized_model_is_close_to_float32_and_independent_of_the_batch(fields):
    model, features = create_mlp((8, 768, 768, 768), HEADS, seed=0), draw_rows(300).features
    features[0] *= 1000
    features[1] = 0
    runtime = load_runtime(dataclasses.replace(model, spec=msgspec.structs.replace(model.spec, **fields)))
    logits = runtime.compute_logits(features)
    expected = MlpRuntime(model).compute_logits(features)
    assert 0.001 < np.linalg.norm((logits - expected)[1:]) / np.linalg.norm(expected[1:]) < 0.05
    single_row_logits = np.concatenate([runtime.compute_logits(row[None]) for row in features])
    np.testing.assert_allclose(single_row_logits, logits, rtol=1e-4, atol=1e-5)


def test_tower_imports_onnx_runtime_before_it_serves_because_the_import_holds_the_gil():
    program = "import sys, cellcascade.tower.daemon; assert 'onnxruntime' in sys.modules"
    subprocess.run([sys.executable, "-c", program], check=True)
