"""The compressed form of deltas and patches: 1.125 bits per parameter.

A vector is padded to blocks of 128 parameters. A fixed randomized Hadamard transform turns each block into 128
coefficients of similar size, of which the encoding keeps the signs and one magnitude. The magnitude preserves the
block's component along itself, so the error is orthogonal to the update and needs no error feedback. This is a
blockwise form of DRIVE (Vargaftik et al., 2021); journal/delta-codec.md compares the alternatives.

    u32 format version, u32 parameter count
    bfloat16 magnitude of each block
    one bit per coefficient, least significant first, set if negative

All values are little-endian. The transform is linear, so hubs and the core add coefficients without inverting it.
`encode_coefficients` and `SignUpdate.add_to` give the same bits on any CPU.
"""

import functools
import hashlib
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.spec import Floats

BLOCK_SIZE = 128
MAX_MAGNITUDE = 2.0**20

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<II")
_CHUNK_BLOCK_COUNT = 256  # The temporaries of one chunk fit in the L2 cache. The sign flips repeat with this period.


@dataclass(frozen=True)
class SignUpdate:
    """A validated view of an encoded update."""

    magnitudes: Floats
    packed_signs: NDArray[np.uint8]
    """One row per block."""

    def add_to(self, vector: Floats) -> None:
        """Add the decoded update to `vector` in place."""
        flips, hadamard = _build_transform()
        # The matrix is the Kronecker product of its leading 16 x 16 and 8 x 8 parts. A table applies the latter.
        byte_transforms = unpack_signs(np.arange(256, dtype=np.uint8)).reshape(-1, 8) @ hadamard[:8, :8]
        for blocks in iterate_chunks(len(self.magnitudes)):
            # Every partial sum is a small integer, so the product is exact in any order of additions.
            values = hadamard[:16, :16] @ byte_transforms.take(self.packed_signs[blocks], axis=0)
            values = values.reshape(-1, BLOCK_SIZE)
            values *= flips[: len(values)]
            values *= self.magnitudes[blocks, None]
            chunk = vector[blocks.start * BLOCK_SIZE : blocks.stop * BLOCK_SIZE]
            chunk += values.reshape(-1)[: len(chunk)]


def count_blocks(parameter_count: int) -> int:
    return -(-parameter_count // BLOCK_SIZE)


def compute_update_bytes(parameter_count: int) -> int:
    return _HEADER.size + count_blocks(parameter_count) * (2 + BLOCK_SIZE // 8)


def iterate_chunks(block_count: int) -> Iterator[slice]:
    """Yield the block range of each chunk."""
    for start in range(0, block_count, _CHUNK_BLOCK_COUNT):
        yield slice(start, min(start + _CHUNK_BLOCK_COUNT, block_count))


def unpack_signs(packed_signs: NDArray[np.uint8]) -> NDArray[np.int8]:
    """Return 1 or -1 for each bit, one row per block."""
    signs = np.unpackbits(packed_signs, bitorder="little").view(np.int8)
    np.negative(signs, out=signs)
    signs |= 1
    return signs.reshape(-1, BLOCK_SIZE)


def encode_update(vector: Floats) -> bytes:
    """Compress `vector`. Raise InputError if it holds NaN or excessive values."""
    return encode_coefficients(len(vector), _transform_vector(vector))


def encode_coefficients(parameter_count: int, chunks: Iterable[Floats]) -> bytes:
    """Compress a transformed vector. Each of `chunks` has one row per block."""
    magnitudes, signs = [], []
    for coefficients in chunks:
        signs.append(np.packbits(coefficients < 0, bitorder="little").tobytes())
        columns = np.abs(coefficients.T, order="C")
        if not columns.max() <= MAX_MAGNITUDE:
            raise InputError(f"an update coefficient is NaN or its magnitude exceeds {MAX_MAGNITUDE:g}")
        divisors = np.maximum(_sum_columns(columns), np.finfo(np.float32).tiny)
        magnitudes.append(_round_to_bfloat16(np.divide(_sum_columns(columns * columns), divisors)).tobytes())
    return b"".join([_HEADER.pack(_FORMAT_VERSION, parameter_count), *magnitudes, *signs])


def scale_update(data: bytes, factor: float) -> bytes:
    """Return the encoded update `data` times the positive `factor`."""
    count = read_parameter_count(data)
    magnitudes = _round_to_bfloat16(parse_update(data, count).magnitudes * np.float32(factor)).tobytes()
    return b"".join([data[: _HEADER.size], magnitudes, memoryview(data)[_HEADER.size + len(magnitudes) :]])


def read_parameter_count(data: bytes) -> int:
    """Return the parameter count of an update that `parse_update` has accepted."""
    return int(_HEADER.unpack_from(data)[1])


def parse_update(data: bytes | memoryview, parameter_count: int) -> SignUpdate:
    """Validate `data` as an update of `parameter_count` parameters."""
    expected_bytes = compute_update_bytes(parameter_count)
    if len(data) != expected_bytes:
        raise InputError(f"update has {len(data)} bytes; expected {expected_bytes} for {parameter_count} parameters")
    version, actual_count = _HEADER.unpack_from(data)
    if version != _FORMAT_VERSION:
        raise InputError(f"update has format version {version}; expected {_FORMAT_VERSION}")
    if actual_count != parameter_count:
        raise InputError(f"update has {actual_count} parameters; expected {parameter_count}")
    encoded_magnitudes = np.frombuffer(data, np.uint16, count_blocks(parameter_count), _HEADER.size)
    # As unsigned integers, negative values and NaN are all greater than the limit.
    if (encoded_magnitudes > _round_to_bfloat16(np.array([MAX_MAGNITUDE], np.float32))).any():
        raise InputError(f"an update magnitude is NaN, negative or above {MAX_MAGNITUDE:g}")
    signs = np.frombuffer(data, np.uint8, offset=_HEADER.size + encoded_magnitudes.nbytes)
    return SignUpdate((encoded_magnitudes.astype(np.uint32) << 16).view(np.float32), signs.reshape(-1, BLOCK_SIZE // 8))


def _transform_vector(vector: Floats) -> Iterator[Floats]:
    flips, hadamard = _build_transform()
    outer, inner = hadamard[:8, :8] / np.float32(BLOCK_SIZE), hadamard[:16, :16].copy()  # Kronecker factors.
    for blocks in iterate_chunks(count_blocks(len(vector))):
        chunk = vector[blocks.start * BLOCK_SIZE : blocks.stop * BLOCK_SIZE]
        padded = np.zeros((blocks.stop - blocks.start, BLOCK_SIZE), np.float32)
        np.multiply(chunk, flips.reshape(-1)[: len(chunk)], out=padded.reshape(-1)[: len(chunk)])
        yield (outer @ (padded.reshape(-1, 16) @ inner).reshape(-1, 8, 16)).reshape(-1, BLOCK_SIZE)


@functools.cache
def _build_transform() -> tuple[Floats, Floats]:
    """Return the sign flips of a chunk and the Hadamard matrix. Unlike a NumPy generator, SHAKE never changes."""
    random_bytes = hashlib.shake_128(b"cellcascade update 1").digest(_CHUNK_BLOCK_COUNT * BLOCK_SIZE // 8)
    indices = np.arange(BLOCK_SIZE)
    hadamard = np.where(np.bitwise_count(indices[:, None] & indices) & 1, -1, 1)
    return unpack_signs(np.frombuffer(random_bytes, np.uint8)).astype(np.float32), hadamard.astype(np.float32)


def _sum_columns(values: Floats) -> Floats:
    """Sum each column by repeated halving. The order of additions in `np.sum` is unspecified."""
    while (half := len(values) // 2) > 0:
        values = values[:half] + values[half:]
    return values.reshape(-1)


def _round_to_bfloat16(values: Floats) -> NDArray[np.uint16]:
    return ((values.view(np.uint32) + 0x8000) >> 16).astype(np.uint16)
