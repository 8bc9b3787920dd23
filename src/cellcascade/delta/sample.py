"""The labelled rows that a delta carries, and where they came from."""

from typing import Annotated, Literal, NamedTuple

import msgspec

from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.model.format.rows import compute_encoded_rows_bytes, decode_rows, encode_rows, select_rows
from cellcascade.model.schema import Schema
from cellcascade.model.spec import LabelledRows

MAX_SAMPLE_BYTES = 256 << 10

_MAX_ORIGIN_BYTES = 256
_VERSION_1_PREFIX = b"\x01\x00"
"""A version 1 sample is only its encoded rows, which start with their format version."""

_Unsigned = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class SampleOrigin(msgspec.Struct, frozen=True, array_like=True):
    """A default stands for an unknown value."""

    tower_id: str = ""
    outcome_count: _Unsigned = 0
    """The number of outcomes that the sample was drawn from."""
    first_generation: _Unsigned = 0
    """The generation that was active when the first of them was reported."""
    excess_loss: Annotated[float, msgspec.Meta(ge=-100, le=100)] | None = None
    """A lower confidence bound on how much their log loss exceeded the loss that the tower model predicted."""
    end_unix_s: Annotated[float, msgspec.Meta(ge=-(2**53), le=2**53)] | None = None
    """When the tower stopped collecting them, on its wall clock."""
    requests: bytes = b""
    """Encoded rows without labels, of the decision types that lack outcomes. The core anchors its models on them."""


UNKNOWN_ORIGIN = SampleOrigin()


class Sample(NamedTuple):
    origin: SampleOrigin
    rows: LabelledRows


def encode_sample(sample: Sample, schema: Schema | None) -> bytes:
    """Encode the leading rows of `sample` that fit in MAX_SAMPLE_BYTES."""
    free_bytes = MAX_SAMPLE_BYTES - _MAX_ORIGIN_BYTES - len(sample.origin.requests)
    max_rows = free_bytes // compute_encoded_rows_bytes(1, sample.rows.features.shape[1])
    return msgspec.msgpack.encode((2, sample.origin, encode_rows(select_rows(sample.rows, slice(max_rows)), schema)))


def decode_sample(data: bytes, schema: Schema | None = None) -> Sample:
    """Raise InputError if `data` is malformed, or if `schema` is given and the rows have another."""
    if data.startswith(_VERSION_1_PREFIX):
        return Sample(UNKNOWN_ORIGIN, decode_rows(data, schema))
    try:
        _, origin, rows = msgspec.msgpack.decode(data, type=tuple[Literal[2], SampleOrigin, bytes])
    except DECODE_ERRORS as error:
        raise InputError(f"malformed sample: {error}") from error
    return Sample(origin, decode_rows(rows, schema))
