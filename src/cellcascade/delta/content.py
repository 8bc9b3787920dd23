"""Builds and validates what a delta carries."""

from cellcascade.delta.codec import encode_update, parse_update
from cellcascade.delta.records import DeltaContent
from cellcascade.errors import InputError
from cellcascade.model.format.rows import check_rows, compute_encoded_rows_bytes, decode_rows, encode_rows, select_rows
from cellcascade.model.spec import Floats, LabelledRows, ModelSpec

MAX_SAMPLE_BYTES = 256 << 10


def build_delta_content(
    base_generation: int, lineage: int, update: Floats, row_count: int, sample: LabelledRows
) -> DeltaContent:
    """Compress `update`, and attach the leading rows of `sample` that fit in MAX_SAMPLE_BYTES."""
    max_rows = MAX_SAMPLE_BYTES // compute_encoded_rows_bytes(1, sample.features.shape[1])
    encoded_sample = encode_rows(select_rows(sample, slice(max_rows)))
    return DeltaContent(base_generation, lineage, row_count, encode_update(update), encoded_sample)


def validate_delta(content: DeltaContent, spec: ModelSpec) -> None:
    """Raise InputError unless `content` can be merged into the tower model with `spec`."""
    if content.row_count < 1:
        raise InputError(f"row_count is {content.row_count}; expected at least 1")
    if len(content.sample) > MAX_SAMPLE_BYTES:
        raise InputError(f"sample has {len(content.sample)} bytes; the limit is {MAX_SAMPLE_BYTES}")
    parse_update(content.update, spec.parameter_count)
    check_rows(decode_rows(content.sample), spec)
