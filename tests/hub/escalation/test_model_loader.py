import sys
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from onnx import TensorProto

from cellcascade.errors import InputError
from cellcascade.generation.model_store import save_model
from cellcascade.hub.escalation import model_loader
from cellcascade.hub.escalation.model_loader import ModelLoader
from cellcascade.model.format.tensors import build_model, replace_spec
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.serving import cost
from cellcascade.model.serving.runtime import RuntimeOptions, load_runtime
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.file_disk import FileDisk
from tests.cascade import FEATURE_COUNT, HEADS, create_manifest, create_pair, draw_features


def save_generation(directory, model):
    save_model(BlobStore(FileDisk(directory)), model)
    return create_manifest(1, replace(create_pair(1), hub=model))


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_file_changes_no_answer_and_is_not_loaded_again(tmp_path, is_truncated):
    builder, features = GraphBuilder(), 1000 * draw_features(20)
    table = np.random.default_rng(0).standard_normal((100_000, 5), np.float32)
    first_column = builder.add_node("Gather", FEATURES_NAME, np.array([0]), axis=1)
    indices = builder.add_node("Cast", first_column, to=TensorProto.INT64)
    builder.add_node("Flatten", builder.add_node("Gather", table, indices))
    graph = builder.build_graph("embedding", FEATURE_COUNT, 5).SerializeToString()
    manifest = save_generation(tmp_path, build_model("onnx", FEATURE_COUNT, HEADS, builder.tensors, [], graph))
    model = ModelLoader(tmp_path, 1, 1, None).load_model(manifest).model

    with max((tmp_path / "blobs").iterdir(), key=lambda path: path.stat().st_size).open("r+b") as file:
        file.truncate() if is_truncated else file.write(bytes(table.nbytes))
    np.testing.assert_array_equal(model.compute_logits(features), table[features[:, 0].astype(int)])
    with pytest.raises(MissingBlobError):
        ModelLoader(tmp_path, 1, 1, None).load_model(manifest)


def test_pytorch_that_cannot_be_imported_is_an_input_error(tmp_path, monkeypatch):
    (tmp_path / "torch.py").write_text("raise OSError('libcudnn.so.9 is missing')")
    monkeypatch.syspath_prepend(tmp_path)
    for name in [name for name in sys.modules if name == "torch" or name.startswith("cellcascade.model.gpu.")]:
        monkeypatch.delitem(sys.modules, name)
    with pytest.raises(InputError, match=r"PyTorch, which cannot be imported: .*libcudnn"):
        load_runtime(replace_spec(create_pair(1).hub, device="gpu"), True, RuntimeOptions(gpu_device="cpu"))


def test_model_for_a_gpu_is_refused_without_one(tmp_path):
    manifest = save_generation(tmp_path, replace_spec(create_pair(1).hub, device="gpu"))
    with pytest.raises(InputError, match="needs a CUDA GPU"):
        ModelLoader(tmp_path, 1, 1, None).load_model(manifest)


@pytest.mark.parametrize(("available_bytes", "expected_count"), [(0, 1), (1 << 30, 2)])
def test_second_runtime_is_loaded_only_if_it_fits_in_memory(tmp_path, monkeypatch, available_bytes, expected_count):
    monkeypatch.setattr(cost, "_CALL_S_PER_THREAD", 1e-9)
    monkeypatch.setattr(model_loader, "measure_available_bytes", lambda: available_bytes)
    monkeypatch.setattr(model_loader, "load_runtime", load_runtime := Mock(wraps=model_loader.load_runtime))
    ModelLoader(tmp_path, 1, 2, None).load_model(save_generation(tmp_path, create_pair(1).hub))
    assert load_runtime.call_count == expected_count


@pytest.mark.parametrize("fixed_s", [0.01, 0.02])
def test_threaded_structure_is_timed_only_once_and_leaves_a_core_free(tmp_path, monkeypatch, fixed_s):
    costs = [cost.ModelCost(0.05, 2e-3), cost.ModelCost(fixed_s, 3e-4)]
    monkeypatch.setattr(model_loader, "measure_cost", Mock(side_effect=costs))
    monkeypatch.setattr(model_loader, "load_runtime", load_runtime := Mock(wraps=model_loader.load_runtime))
    loader = ModelLoader(tmp_path, 1, 8, None)
    loaded = [loader.load_model(save_generation(tmp_path, create_pair(seed).hub)) for seed in (1, 2)]
    assert [call.args[2].thread_count for call in load_runtime.call_args_list] == [1, 7, 7]
    assert [item.cost for item in loaded] == [costs[1]] * 2
