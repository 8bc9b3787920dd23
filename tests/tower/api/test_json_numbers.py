"""Numbers in a JSON tensor that are slow to decode."""

import json

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.errors import InputError
from cellcascade.tower.api import inference_tensors
from cellcascade.tower.api.inference_tensors import decode_request


def decode_features(number):
    tensor = f'"name": "features", "datatype": "FP64", "shape": [32, 32], "data": [{",".join([number] * 1024)}]'
    return run_to_completion(decode_request({}, b'{"id": "e308", "inputs": [{%b}]}' % tensor.encode()))[1]["features"]


@pytest.mark.parametrize(("number", "expected"), [("1.7976931348623157e308", 1e99), ("-1.797693134E+308", -1e99)])
def test_numbers_near_the_largest_float64_are_clamped_before_they_are_decoded(number, expected):
    assert (decode_features(number) == expected).all()


@pytest.mark.parametrize("number", ["1.5e+002", "1e-300", "1E9", "0.0e300", f"0.{'0' * 99}15e101"], ids=range(5))
def test_other_numbers_keep_their_value(number):
    assert (decode_features(number) == float(number)).all()


def encode_body(data, shape, **options):
    return json.dumps({"inputs": [{"name": "x", "datatype": "FP32", "shape": shape, "data": data}]}, **options).encode()


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize("data_shape", [(-1,), (100, 4, 8)])
def test_large_tensor_is_decoded_in_steps(monkeypatch, data_shape, indent):
    monkeypatch.setattr(inference_tensors, "_MAX_STEP_S", -1)
    values = np.random.default_rng(0).standard_normal((100, 4, 8), np.float32)
    body = encode_body(values.reshape(data_shape).tolist(), values.shape, indent=indent)
    assert len(list(decode_request({}, body))) >= 4
    assert np.array_equal(run_to_completion(decode_request({}, body))[1]["x"], values)


@pytest.mark.parametrize(
    "last_rows", [[[0.5], [0.5] * 3], [[0.5] * 2], [[0.5, None]] * 2, [[0.5, "1"]] * 2, [[0.5, True]] * 2, [0.5] * 4]
)
def test_large_tensor_with_another_shape_or_type_is_refused(last_rows):
    with pytest.raises(InputError, match=r"not a FP32 tensor of shape \[1002, 2\]"):
        run_to_completion(decode_request({}, encode_body([[0.123456789, 0.25]] * 1000 + last_rows, [1002, 2])))


@pytest.mark.parametrize(
    "data", [[[1 / 3]] * 1000 + [[]], [1 / 3] * 1000, [1 / 3] * 1000 + ["1,2"], f"{'1,' * 900:0<20000}1"], ids=range(4)
)
def test_large_tensor_without_a_number_for_each_element_is_refused(data):
    with pytest.raises(InputError, match="input 'x'"):
        run_to_completion(decode_request({}, encode_body(data, [1001, 1])))
