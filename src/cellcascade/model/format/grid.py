"""The values to which a runtime rounds a weight matrix, and the conversions between weights and their codes."""

import hashlib
from collections.abc import Iterator, Mapping
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.tensors import replace_tensors
from cellcascade.model.spec import Floats, Model

SLICE_VALUE_COUNT = 1 << 18
"""It is part of the format of packages, because each slice has its own dither."""
_MAX_CODE = 127


class Grid(msgspec.Struct, frozen=True, array_like=True):
    """A served weight is its code times a scale. `restore_weights` gives weights with the same codes and scales."""

    code_dtype: Literal["int8", "float16"]
    scales: bytes
    """Little-endian float32 values."""
    scale_shape: tuple[int, int]
    is_dithered: bool = False
    """On the grid itself, no learned update below half a step would change a served weight."""

    def compute_codes(self, weights: Floats, rows: slice) -> NDArray[Any]:
        """`weights` are the `rows` of a matrix."""
        with np.errstate(all="ignore"):  # The base of a difference may be outside the grid's range.
            quotients = weights / self._get_scales(rows)
            if self.code_dtype == "int8":
                np.rint(quotients.clip(-_MAX_CODE, _MAX_CODE, out=quotients), out=quotients)
            return quotients.astype(self.code_dtype)

    def restore_weights(self, codes: NDArray[Any], rows: slice) -> Floats:
        """Zeros stay zeros, and the largest weights, which define the scales, get no dither either."""
        values = codes.astype(np.float32)
        if self.is_dithered:
            noise = hashlib.shake_128(rows.start.to_bytes(8) + self.scales).digest(codes.size)
            offsets = (np.frombuffer(noise, np.uint8).reshape(codes.shape) - np.float32(127.5)) / np.float32(256)
            values += offsets * ((codes != 0) & (np.abs(codes) != _MAX_CODE))
        values *= self._get_scales(rows)
        return values

    def _get_scales(self, rows: slice) -> Floats:
        scales = np.frombuffer(self.scales, np.float32).reshape(self.scale_shape)
        return scales[rows] if len(scales) > 1 else scales


def round_model(model: Model, grids: Mapping[str, Grid]) -> Model:
    """Return `model` with the weights that the codes of the tensors in `grids` stand for. This is idempotent."""
    rounded = {name: np.empty_like(model.tensors[name]) for name in grids}
    for name, grid in grids.items():
        for rows in iterate_row_slices(rounded[name]):
            rounded[name][rows] = grid.restore_weights(grid.compute_codes(model.tensors[name][rows], rows), rows)
    return replace_tensors(model, rounded)


def iterate_row_slices(matrix: NDArray[Any]) -> Iterator[slice]:
    row_count = max(1, SLICE_VALUE_COUNT // matrix.shape[1])
    return (slice(start, start + row_count) for start in range(0, len(matrix), row_count))
