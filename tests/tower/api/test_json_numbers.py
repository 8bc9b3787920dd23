"""Numbers in a JSON tensor that are slow to decode."""

import pytest

from cellcascade.tower.api.inference_tensors import decode_request


def decode_features(number):
    tensor = f'"name": "features", "datatype": "FP64", "shape": [32, 32], "data": [{",".join([number] * 1024)}]'
    return decode_request({}, b'{"id": "e308", "inputs": [{%b}]}' % tensor.encode())[1]["features"]


@pytest.mark.parametrize(("number", "expected"), [("1.7976931348623157e308", 1e99), ("-1.797693134E+308", -1e99)])
def test_numbers_near_the_largest_float64_are_clamped_before_they_are_decoded(number, expected):
    assert (decode_features(number) == expected).all()


@pytest.mark.parametrize("number", ["1.5e+002", "1e-300", "1E9", "0.0e300", f"0.{'0' * 99}15e101"], ids=range(5))
def test_other_numbers_keep_their_value(number):
    assert (decode_features(number) == float(number)).all()
