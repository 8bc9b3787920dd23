"""Selection, validation and encoding of labelled rows."""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE as MAX_FEATURE_MAGNITUDE
from cellcascade.model.schema import Schema
from cellcascade.model.spec import Floats, LabelledRows, ModelSpec

_MAX_SQUARED_NORM = MAX_FEATURE_MAGNITUDE**2
_MAX_SCANNED_BYTES, _FLOAT32 = 4096, np.dtype("<f4")
_BOUNDED_HIGH_BYTES = bytes(value for value in range(256) if 2.0 ** (2 * (value & 127) - 125) <= MAX_FEATURE_MAGNITUDE)
"""Every float32 value with one of these as its most significant byte is within MAX_FEATURE_MAGNITUDE."""
_FORMAT_VERSION = 2
_HEADER = struct.Struct("<HHI")  # Format version, feature count, row count.
_TRAILER = struct.Struct("<Q")  # Schema identity. Version 1 lacks it, and its rows have an implicit schema.


def select_rows(rows: LabelledRows, index: slice | NDArray[Any]) -> LabelledRows:
    return LabelledRows(rows.decision_types[index], rows.features[index], rows.labels[index])


def concatenate_rows(parts: Sequence[LabelledRows]) -> LabelledRows:
    return LabelledRows(
        np.concatenate([part.decision_types for part in parts]),
        np.concatenate([part.features for part in parts]),
        np.concatenate([part.labels for part in parts]),
    )


def allocate_rows(row_count: int, feature_count: int) -> LabelledRows:
    """Return `row_count` rows of zeros."""
    features = np.zeros((row_count, feature_count), np.float32)
    return LabelledRows(np.zeros(row_count, np.uint8), features, np.zeros(row_count, np.uint8))


def has_bounded_norm(features: Floats) -> bool:
    """A sufficient condition for all `features` to be within MAX_FEATURE_MAGNITUDE.

    With cold CPU caches, a BLAS call costs more than a scan of the exponents of a few rows.
    """
    if features.nbytes <= _MAX_SCANNED_BYTES and features.dtype is _FLOAT32:
        return not features.tobytes()[3::4].translate(None, _BOUNDED_HIGH_BYTES)
    return float(np.vdot(features, features)) < _MAX_SQUARED_NORM


def check_rows(rows: LabelledRows, spec: ModelSpec) -> None:
    """Raise InputError unless a model with `spec` can be trained on `rows`."""
    if rows.features.shape[1] < spec.feature_count:
        raise InputError(f"rows have {rows.features.shape[1]} features; the model reads {spec.feature_count}")
    if not (has_bounded_norm(rows.features) or np.abs(rows.features).max() <= MAX_FEATURE_MAGNITUDE):
        raise InputError(f"a feature is NaN or its magnitude exceeds {MAX_FEATURE_MAGNITUDE:g}")
    class_counts = bytearray(256)
    for head in spec.heads:
        class_counts[head.decision_type] = head.class_count
    if (is_invalid := rows.labels >= np.frombuffer(class_counts, np.uint8).take(rows.decision_types)).any():
        decision_type = rows.decision_types[index := is_invalid.argmax()]
        raise InputError(
            f"row {index} has label {rows.labels[index]}; "
            f"decision type {decision_type} has {class_counts[decision_type]} classes"
        )


def compute_encoded_rows_bytes(row_count: int, feature_count: int) -> int:
    return _HEADER.size + row_count * (4 * feature_count + 2) + _TRAILER.size


def encode_rows(rows: LabelledRows, schema: Schema | None = None) -> bytes:
    header = _HEADER.pack(_FORMAT_VERSION, rows.features.shape[1], len(rows))
    columns = (rows.features.astype("<f4"), rows.decision_types.astype(np.uint8), rows.labels.astype(np.uint8))
    return header + b"".join(column.tobytes() for column in columns) + _TRAILER.pack(schema.identity if schema else 0)


def has_schema(encoded_rows: bytes, schema: Schema) -> bool:
    try:
        decode_rows(encoded_rows, schema)
    except InputError:
        return False
    return True


def decode_rows(data: bytes, schema: Schema | None = None) -> LabelledRows:
    """Return read-only views of `data`. If `schema` is given, raise InputError for rows of another schema."""
    if len(data) < _HEADER.size:
        raise InputError(f"encoded rows have {len(data)} bytes; the header alone has {_HEADER.size}")
    version, feature_count, row_count = _HEADER.unpack_from(data)
    if version == 1:
        data += _TRAILER.pack(0)
    elif version != _FORMAT_VERSION:
        raise InputError(f"encoded rows have format version {version}; expected {_FORMAT_VERSION}")
    expected_bytes = compute_encoded_rows_bytes(row_count, feature_count)
    if len(data) != expected_bytes:
        raise InputError(f"encoded rows have {len(data)} bytes; expected {expected_bytes}")
    (identity,) = _TRAILER.unpack_from(data, -_TRAILER.size)
    if schema is not None and not (
        feature_count == schema.column_count and (identity == schema.identity if identity else schema.is_implicit)
    ):
        raise InputError(f"encoded rows have schema {identity:016x}; expected {schema.identity:016x}")
    features = np.frombuffer(data, np.float32, row_count * feature_count, _HEADER.size)
    offset = _HEADER.size + features.nbytes
    decision_types, labels = np.frombuffer(data, np.uint8, 2 * row_count, offset).reshape(2, row_count)
    return LabelledRows(decision_types, features.reshape(row_count, feature_count), labels)
