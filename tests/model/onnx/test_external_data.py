import dataclasses

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper, numpy_helper

from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model, write_model_pair
from cellcascade.model.onnx import exporter
from cellcascade.model.serving.runtime import compute_all_logits, load_runtime
from tests.model.synthetic import draw_rows, get_trained_pair

OPSETS = [helper.make_opsetid("", 17), helper.make_opsetid("local", 1)]


def build_model(container, location):
    """Return a model that adds a bias, whose values are in the file `location`."""
    values = TensorProto(name="values", data_type=TensorProto.FLOAT, dims=[2], data_location=TensorProto.EXTERNAL)
    values.external_data.add(key="location", value=location)
    sparse = helper.make_sparse_tensor(values, numpy_helper.from_array(np.arange(2), "indices"), [2])
    nodes = [
        helper.make_node("Constant", [], ["sparse"], sparse_value=sparse),
        helper.make_node("Abs", ["sparse"], ["b"]),
    ]
    functions = []
    if container == "dense":
        nodes = [helper.make_node("Constant", [], ["b"], value=values)]
    elif container == "function":
        functions = [helper.make_function("local", "Bias", [], ["b"], nodes, OPSETS[:1])]
        nodes = [helper.make_node("Bias", [], ["b"], domain="local")]
    elif container == "subgraph":
        nodes[-1].output[0] = "inner"
        branch = helper.make_graph(
            nodes, "branch", [], [helper.make_tensor_value_info("inner", TensorProto.FLOAT, [2])]
        )
        nodes = [
            helper.make_node("Constant", [], ["true"], value=numpy_helper.from_array(np.array(True))),
            helper.make_node("If", ["true"], ["b"], then_branch=branch, else_branch=branch),
        ]
    x, handoff = (helper.make_tensor_value_info(name, TensorProto.FLOAT, ["N", 2]) for name in ("x", "handoff"))
    graph = helper.make_graph([*nodes, helper.make_node("Add", ["x", "b"], ["handoff"])], "test", [x], [handoff])
    return helper.make_model(graph, opset_imports=OPSETS, ir_version=9, functions=functions)


@pytest.mark.parametrize("container", ["dense", "sparse", "subgraph", "function"])
def test_external_data_comes_from_beside_the_file_and_is_embedded(tmp_path, monkeypatch, container):
    monkeypatch.chdir(tmp_path)
    np.float32([9, 9]).tofile("bias.bin")
    (path := tmp_path / "vendor" / "m.onnx").parent.mkdir()
    for location in ("../bias.bin", str(tmp_path / "bias.bin"), "bias.bin"):
        path.write_bytes(build_model(container, location).SerializeToString())
        with pytest.raises(InputError, match=r"bias\.bin"):
            read_model([str(path)])
    np.float32([1, 2]).tofile(path.with_name("bias.bin"))
    model = read_model([str(path)]).model
    path.with_name("bias.bin").unlink()
    assert compute_all_logits(model, np.zeros((1, 2), np.float32)).tolist() == [[1, 2]]
    with pytest.raises(InputError, match="refers to external data"):
        load_runtime(dataclasses.replace(model, graph=path.read_bytes()))


def test_large_export_ignores_the_working_directory_and_keeps_an_existing_data_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(exporter, "_MAX_EMBEDDED_BYTES", 0)
    (tmp_path / "hub.onnx.data").write_text("original")
    pair, features = get_trained_pair(), draw_rows(9).features
    _, path = write_model_pair(pair, tmp_path / "exported", "onnx")
    assert path.with_name("hub.onnx.data").stat().st_size > 4 * 48 * 48
    onnx.checker.check_model(path)
    logits = compute_all_logits(read_model([str(path)]).model, features)
    np.testing.assert_allclose(logits, compute_all_logits(pair.hub, features), atol=1e-4)
    with pytest.raises(InputError, match=r"hub\.onnx\.data already exists"):
        write_model_pair(pair, tmp_path, "onnx")
    assert (tmp_path / "hub.onnx.data").read_text() == "original"
