import contextlib

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.delta.codec import encode_update, parse_update
from cellcascade.delta.content import build_delta_content, validate_delta
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.sample import MAX_SAMPLE_BYTES, UNKNOWN_ORIGIN, Sample, encode_sample
from cellcascade.errors import InputError
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.model.spec import LabelledRows
from tests.model.synthetic import draw_rows, get_trained_pair


def decode_update(data, parameter_count):
    vector = np.zeros(parameter_count, np.float32)
    parse_update(data, parameter_count).add_to(vector)
    return vector


@pytest.mark.parametrize("parameter_count", [1, 127, 128, 1000, 70_001])
@pytest.mark.parametrize("exponent", [1, 7])
def test_error_is_orthogonal_to_the_update_and_smaller_even_with_heavy_tails(parameter_count, exponent):
    vector = np.random.default_rng(0).standard_normal(parameter_count, np.float32) ** exponent
    error = decode_update(encode_update(vector), parameter_count) - vector
    assert abs(error @ vector) < 0.005 * (vector @ vector)
    assert error @ error < 0.7 * (vector @ vector)


def test_update_is_28_times_smaller_than_float32():
    vector = np.ones(100_000, np.float32)
    assert vector.nbytes / len(encode_update(vector)) > 28


@pytest.mark.parametrize("parameter_count", [0, 300])
def test_zero_update_changes_nothing(parameter_count):
    assert not decode_update(encode_update(np.zeros(parameter_count, np.float32)), parameter_count).any()


@pytest.mark.parametrize("value", [np.nan, 1e30])
def test_diverged_update_is_not_encoded(value):
    with pytest.raises(InputError, match="NaN"):
        encode_update(np.array([0, value], np.float32))


@given(st.integers(0, 61), st.binary(min_size=1, max_size=3), st.booleans())
def test_damaged_update_is_refused_or_finite(index, replacement, is_truncated):
    data = bytearray(encode_update(np.ones(300, np.float32)))
    data[index : None if is_truncated else index + len(replacement)] = replacement
    with contextlib.suppress(InputError):
        assert np.isfinite(decode_update(bytes(data), 300)).all()


def test_patch_changes_only_the_trainable_tensors_of_a_copy():
    model = add_lookup_table(get_trained_pair().hub, 8000, is_trainable=False, seed=0)
    before = get_trainable_vector(model)
    patch = encode_update(before * 0.1)
    patched = apply_patch(model, patch)
    np.testing.assert_equal(get_trainable_vector(patched), before + decode_update(patch, len(before)))
    np.testing.assert_equal(get_trainable_vector(model), before)
    assert patched.tensors["table0"] is model.tensors["table0"]
    for old, new in zip(model.spec.tensors, patched.spec.tensors, strict=True):
        assert (old.blob != new.blob) == old.trainable


def encode_sample_rows(rows):
    return encode_sample(Sample(UNKNOWN_ORIGIN, rows), None)


def test_invalid_delta_is_refused_with_the_cause():
    spec, rows = get_trained_pair().tower.spec, draw_rows(4)
    content = build_delta_content(1, 1, np.ones(spec.parameter_count, np.float32), 10, draw_rows(9000))
    validate_delta(content, spec)
    changes = {
        "row_count is 0": {"row_count": 0},
        "update has 26 bytes": {"update": encode_update(np.ones(3, np.float32))},
        "parameters; expected": {"update": encode_update(np.ones(spec.parameter_count - 1, np.float32))},
        "format version 2": {"update": b"\x02" + content.update[1:]},
        "magnitude is NaN": {"update": content.update[:8] + b"\xc0\x7f" + content.update[10:]},
        "the limit is": {"sample": bytes(MAX_SAMPLE_BYTES + 1)},
        "malformed sample": {"sample": b""},
        "truncated": {"sample": content.sample[:-1]},
        "feature is NaN": {
            "sample": encode_sample_rows(LabelledRows(rows.decision_types, rows.features * np.nan, rows.labels))
        },
        "2 features": {
            "sample": encode_sample_rows(LabelledRows(rows.decision_types, rows.features[:, :2], rows.labels))
        },
        "has label": {"sample": encode_sample_rows(LabelledRows(rows.decision_types, rows.features, rows.labels + 3))},
    }
    for message, change in changes.items():
        with pytest.raises(InputError, match=message):
            validate_delta(msgspec.structs.replace(content, **change), spec)
