import contextlib
import dataclasses

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.errors import InputError
from cellcascade.model.format.rows import decode_rows, encode_rows
from cellcascade.model.format.rows_csv import read_rows_csv
from cellcascade.model.format.tensors import (
    assemble_model,
    collect_blobs,
    compute_spec_ref,
    decode_spec,
    encode_spec,
    get_trainable_vector,
    replace_trainable_vector,
)
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.training.pair import check_model_pair
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair


def test_model_is_reassembled_from_its_blobs():
    model = get_trained_pair().hub
    blobs = {ref: bytes(data) for ref, data in collect_blobs(model).items()}
    assert all(compute_blob_ref(data) == ref for ref, data in blobs.items())
    restored = assemble_model(decode_spec(blobs[compute_spec_ref(model.spec)]), blobs)
    np.testing.assert_equal(restored.tensors, model.tensors)


@given(st.integers(0, 10_000), st.integers(0, 255))
def test_damaged_spec_is_refused_or_consistent(index, value):
    data = bytearray(encode_spec(get_trained_pair().tower.spec))
    data[index % len(data)] = value
    with contextlib.suppress(InputError):
        for tensor in decode_spec(bytes(data)).tensors:
            assert np.empty(tensor.shape, tensor.dtype).nbytes == tensor.blob.size_bytes


@pytest.mark.parametrize("row_count", [0, 1, 7])
def test_rows_survive_encoding(row_count):
    rows = draw_rows(row_count)
    np.testing.assert_equal(vars(decode_rows(encode_rows(rows))), vars(rows))


def test_pair_check_names_the_mismatch():
    pair = get_trained_pair()
    check_model_pair(pair)
    changes = {
        "interference": {"hub": create_mlp((8,), HEADS[:1], seed=0)},
        "reads 9 features": {"tower": create_mlp((9,), HEADS, seed=0)},
        "one gate": {"gates": pair.gates[:1]},
        "temperatures": {"gates": (pair.gates[0], msgspec.structs.replace(pair.gates[1], hub_temperature=0.0))},
        "NaN": {"tower": replace_trainable_vector(pair.tower, get_trainable_vector(pair.tower) * np.nan)},
    }
    for message, change in changes.items():
        with pytest.raises(InputError, match=message):
            check_model_pair(dataclasses.replace(pair, **change))


@pytest.mark.parametrize(
    "content",
    [
        b'\xef\xbb\xbfdecision_type,label,a,b\r\nhandoff,2,1.5,"-2"\r\n\r\ninterference, 0, 3, 4e1\r\n',
        b";a;b;Decision Type;label\n0;1.5;-2;HANDOFF;2.0\n1;3;40;interference ;0.0\n;;;;\n",
    ],
)
def test_csv_rows_accept_spreadsheet_and_pandas_conventions(tmp_path, content):
    path = tmp_path / "rows.csv"
    path.write_bytes(content)
    expected = {"decision_types": [0, 1], "features": [[1.5, -2], [3, 40]], "labels": [2, 0]}
    np.testing.assert_equal(vars(read_rows_csv(path)), expected)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "lacks the columns decision_type, label"),
        (b"\xff\xfe", "not UTF-8"),
        (b"decision_type,label\nhandoff,1\n", "feature columns, found 0"),
        (b"decision_type,label,a\n", "no rows"),
        (b"decision_type,label,a\nhandoff,1\n", "line 2: expected 3 fields"),
        (b"decision_type,label,a\nhandover,1,0\n", "'handover'"),
        (b"decision_type,label,a\nhandoff,-1,0\n", "label is '-1'"),
        (b"decision_type,label,a\nhandoff,1,0\nhandoff,1,nan\n", "line 3: column 'a' is 'nan'"),
    ],
)
def test_invalid_csv_is_refused_with_its_line(tmp_path, content, message):
    (tmp_path / "rows.csv").write_bytes(content)
    with pytest.raises(InputError, match=message):
        read_rows_csv(tmp_path / "rows.csv")
