import numpy as np
import psutil
import pytest
from onnx import helper

from cellcascade.model.format.tensors import TENSOR_DTYPES
from cellcascade.model.onnx.session import OnnxRuntimeError, OnnxSession


def create_session(constant, operator="Concat"):
    element_type = helper.np_dtype_to_tensor_dtype(constant.dtype)
    rows, output = (helper.make_tensor_value_info(name, element_type, [None, None]) for name in ("rows", "output"))
    node = helper.make_node(operator, ["rows", "constant"], ["output"], axis=0)
    graph = helper.make_graph([node], "test", [rows], [output])
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
    return OnnxSession(model, {"constant": constant})


@pytest.mark.parametrize("dtype", TENSOR_DTYPES)
@pytest.mark.parametrize("row_count", [0, 3])
def test_strided_tensors_keep_their_values_and_type(dtype, row_count):
    constant = np.random.default_rng(0).integers(100, size=(2000, 8)).astype(dtype)[:, ::2]
    rows = constant[:row_count]
    (output,) = create_session(constant).compute_outputs({"rows": rows})
    np.testing.assert_array_equal(output, np.concatenate([rows, constant]), strict=True)


def test_errors_carry_the_message_of_onnx_runtime():
    constant = np.ones((2, 2), np.float32)
    with pytest.raises(OnnxRuntimeError, match="MissingOperator"):
        create_session(constant, "MissingOperator")
    with pytest.raises(OnnxRuntimeError, match="data type"):
        create_session(constant).compute_outputs({"rows": constant.astype(np.int32)})


def test_sessions_and_outputs_are_released():
    constant = np.ones((1024, 1024), np.float32)
    resident_bytes = []
    for _ in range(30):
        session = create_session(constant)
        for _ in range(3):
            session.compute_outputs({"rows": constant})
        resident_bytes.append(psutil.Process().memory_info().rss)
    assert resident_bytes[-1] - resident_bytes[5] < 15 * constant.nbytes
