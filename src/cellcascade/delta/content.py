"""Builds and validates what a delta carries."""

from cellcascade.delta.codec import encode_update, parse_update
from cellcascade.delta.records import DeltaContent
from cellcascade.delta.sample import (
    MAX_SAMPLE_BYTES,
    UNKNOWN_ORIGIN,
    Sample,
    SampleOrigin,
    decode_sample,
    encode_sample,
)
from cellcascade.errors import InputError
from cellcascade.model.format.rows import check_rows
from cellcascade.model.schema import Schema
from cellcascade.model.spec import Floats, LabelledRows, ModelSpec


def build_delta_content(
    base_generation: int,
    lineage: int,
    update: Floats,
    row_count: int,
    sample_rows: LabelledRows,
    origin: SampleOrigin = UNKNOWN_ORIGIN,
    schema: Schema | None = None,
) -> DeltaContent:
    sample = encode_sample(Sample(origin, sample_rows), schema)
    return DeltaContent(base_generation, lineage, row_count, encode_update(update), sample)


def validate_delta(content: DeltaContent, spec: ModelSpec) -> None:
    """Raise InputError unless `content` can be merged into the tower model with `spec`."""
    if content.row_count < 1:
        raise InputError(f"row_count is {content.row_count}; expected at least 1")
    if len(content.sample) > MAX_SAMPLE_BYTES:
        raise InputError(f"sample has {len(content.sample)} bytes; the limit is {MAX_SAMPLE_BYTES}")
    parse_update(content.update, spec.parameter_count)
    check_rows(decode_sample(content.sample).rows, spec)
