"""The lossless encoding of a model's blobs as one package (journal/import-packages.md).

A package is a sequence of records, each of which is its size and then one blob. A blob becomes unsigned words: the
codes on its grid or else its bits, less those of a base tensor. Each byte position of the words has its own frame.
"""

import io
import struct
from collections.abc import Callable, Collection, Mapping
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.model.format.grid import Grid, iterate_row_slices
from cellcascade.model.format.tensors import collect_blobs
from cellcascade.model.spec import Model
from cellcascade.storage.blob_ref import BlobRef

RECORD_SIZE = struct.Struct("<Q")

_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(1, min_match=7)
"""Short matches in weights are accidental, and cost more than the Huffman codes of their bytes."""


class _Record(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    blob: BlobRef
    item_bytes: Literal[1, 2, 4, 8]
    column_count: Annotated[int, msgspec.Meta(ge=1)]
    grid: Grid | None
    base: BlobRef | None
    slices: list[list[bytes]]
    """For each slice of rows, the Zstandard frame of each byte position."""


def encode_package(model: Model, grids: Mapping[str, Grid], base: Model | None = None) -> bytes:
    """Encode the blobs of `model` that `base` lacks. The tensors that `grids` names must be rounded to their grids."""
    contents, package = collect_blobs(model), io.BytesIO()
    tensors = {tensor.blob: tensor for tensor in model.spec.tensors}
    base_contents = collect_blobs(base) if base else {}
    base_refs = {(item.name, item.dtype, item.shape): item.blob for item in base.spec.tensors} if base else {}
    compress = zstandard.ZstdCompressor(compression_params=_PARAMETERS).compress
    for ref in (ref for ref in dict.fromkeys(model.spec.list_blobs()) if ref not in base_contents):
        record = _Record(1, ref, 1, 1, None, None, [])
        if tensor := tensors.get(ref):
            grid, base_ref = grids.get(tensor.name), base_refs.get((tensor.name, tensor.dtype, tensor.shape))
            item_bytes: Any = np.dtype(tensor.dtype).itemsize
            record = _Record(1, ref, item_bytes, tensor.shape[1] if grid else 1, grid, base_ref, [])
        matrix = _view_matrix(record, contents[ref])
        for rows in iterate_row_slices(matrix):
            words = _compute_words(record, contents[ref], rows)
            if record.base:
                words = _interleave_signs(words - _compute_words(record, base_contents[record.base], rows))
            elif not record.grid:
                words = _rotate_left(words, 1)  # The exponent of a float32 value then fills one byte.
            record.slices.append([compress(plane.tobytes()) for plane in words.reshape(-1, 1).view(np.uint8).T])
        data = msgspec.msgpack.encode(record)
        package.writelines((RECORD_SIZE.pack(len(data)), data))
    return package.getvalue()


def decode_record(
    data: bytes, required_refs: Collection[BlobRef], read_blob: Callable[[BlobRef], memoryview]
) -> tuple[BlobRef, memoryview] | None:
    """Return the record's blob and its unverified content, or None if it is not required. Raise InputError."""
    try:
        record = msgspec.msgpack.decode(data, type=_Record)
        if record.blob not in required_refs:
            return None
        content, base = np.zeros(record.blob.size_bytes, np.uint8).data, record.base and read_blob(record.base)
        matrix, decompressor, grid = _view_matrix(record, content), zstandard.ZstdDecompressor(), record.grid
        for rows, frames in zip(iterate_row_slices(matrix), record.slices, strict=True):
            planes = [np.frombuffer(decompressor.stream_reader(item).read(matrix[rows].size), "u1") for item in frames]
            word_bytes = np.dtype(grid.code_dtype).itemsize if grid else record.item_bytes
            words = np.stack(planes, axis=1).view(f"u{word_bytes}").reshape(matrix[rows].shape)
            if base:
                words = _separate_signs(words) + _compute_words(record, base, rows)
            elif not grid:
                words = _rotate_left(words, 8 * word_bytes - 1)
            matrix[rows] = grid.restore_weights(words.view(grid.code_dtype), rows).view("u4") if grid else words
    except (*DECODE_ERRORS, ValueError, zstandard.ZstdError) as error:
        raise InputError(f"invalid package record: {error}") from error
    return record.blob, content


def _view_matrix(record: _Record, content: memoryview) -> NDArray[Any]:
    return np.frombuffer(content, f"u{record.item_bytes}").reshape(-1, record.column_count)


def _compute_words(record: _Record, content: memoryview, rows: slice) -> NDArray[Any]:
    values = _view_matrix(record, content)[rows]
    codes = record.grid.compute_codes(values.view(np.float32), rows) if record.grid else values
    return codes.view(f"u{codes.itemsize}")


def _rotate_left(words: NDArray[Any], bit_count: int) -> Any:
    return words << bit_count | words >> (8 * words.itemsize - bit_count)


def _interleave_signs(differences: NDArray[Any]) -> Any:
    """Zigzag encoding: a small difference of either sign gets high bytes of zero."""
    return differences << 1 ^ -(differences >> (8 * differences.itemsize - 1))


def _separate_signs(words: NDArray[Any]) -> Any:
    return words >> 1 ^ -(words & 1)
