"""Encodes the rows of an escalation request, exactly or on a generation's fixed-point grids.

    exact body:    0 u8         | rows of (decision_type u8, features f32[])
    compact body:  row_count u8 | rows of (decision_type u8, signed codes, packed) | escaped values f32[]
    coarse body:   255 u8 | level u8 | a compact body on the grids of that level

A value outside its column's grid has the lowest code, and follows as float32. Floats are little-endian, and codes
start with their highest bit. A coarse body is shorter than 255 compact rows, so release 0.4 finds no row in it.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, compress, groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.format.answer_encoding import decode_answers, encode_answers
from cellcascade.model.spec import CoarseEncoding, Floats, Gate, RowEncoding

MAX_BODY_ROWS = 255
PRIORITY_PER_BIT, EXACT_PRIORITY = 8, 255
"""The unit of `CoarseEncoding.priorities`, and the priority of a column that keeps its grid at every level."""

_GRID_DTYPE = np.dtype([("exponent", "i1"), ("center", "<i2")])
"""Code k stands for (center + k) * 2 ** (exponent / _EXPONENTS_PER_OCTAVE)."""
_EXPONENTS_PER_OCTAVE = 4
_MAX_CENTER = np.iinfo(np.int16).max
_RANGE_QUANTILES = (0.001, 0.999)
_DISTANCE_QUANTILE, _USUAL_DISTANCE_RATIO = 0.6, 12
"""A usual value is within that multiple of that quantile of the distances from the median: 10 standard deviations."""
_MIN_RANGE_REDUCTION = 4
_EXACT_HEADER, _COARSE_MARKER = b"\0", b"\xff"


class RowCodec:
    """The codec of one generation at one `level`: 0 for exact and compact rows, and from 1 on for coarse rows."""

    def __init__(self, gates: Sequence[Gate], feature_count: int, level: int = 0) -> None:
        encodings = {gate.decision_type: gate.row_encoding for gate in gates if gate.row_encoding}
        self.has_compact_encoding = bool(encodings)
        self.bit_count = max((encoding.bit_count for encoding in encodings.values()), default=8)
        coarse_encoding = get_coarse_encoding(gates)
        bit_counts = np.full(feature_count, self.bit_count, np.int32)
        if coarse_encoding and level:
            if len(coarse_encoding.priorities) != feature_count:
                raise InputError(f"the coarse row encoding does not have {feature_count} columns")
            priorities = np.frombuffer(coarse_encoding.priorities, np.uint8)
            bit_counts = compute_bit_counts(priorities, coarse_encoding.thresholds[level - 1], self.bit_count)
        self.level = level
        self.exact_row_bytes = 1 + 4 * feature_count
        self.compact_row_bytes = 1 + -(-int(bit_counts.sum()) // 8)
        """Each escaped value adds 4 bytes."""
        self._prefix = _COARSE_MARKER + bytes([level]) if level else b""
        self.header_bytes = len(self._prefix) + 1
        self.max_coarse_body_bytes = MAX_BODY_ROWS * (1 + self.bit_count * feature_count // 8)
        self._feature_count = feature_count
        self._is_byte_aligned = self.bit_count == 8 and not level
        self._bit_counts, self._bit_offsets = bit_counts, (bit_counts.cumsum() - bit_counts).astype(np.int32)
        self._bit_indices = np.flatnonzero(np.arange(16, 0, -1) <= bit_counts[:, np.newaxis])
        """The bits that travel, of a row of 16-bit codes."""
        self._escape_codes = (-(1 << bit_counts - 1)).astype(np.int8 if self._is_byte_aligned else np.int16)
        self._code_limits = -self._escape_codes.astype(np.float32)
        self._steps = np.full((max(encodings, default=0) + 2, feature_count), np.nan, np.float32)
        """Indexed by decision type. NaN escapes every value; the last row is for all higher types."""
        self._centers = np.zeros_like(self._steps)
        for decision_type, encoding in encodings.items():
            if len(encoding.grids) != feature_count * _GRID_DTYPE.itemsize:
                raise InputError(f"the row encoding of {decision_type.label} does not have {feature_count} columns")
            grids = np.frombuffer(encoding.grids, _GRID_DTYPE)
            self._steps[decision_type] = _compute_steps(grids["exponent"])
            self._centers[decision_type] = grids["center"]
        step_ratios = (((1 << self.bit_count) - 1) / ((1 << bit_counts) - 1)).astype(np.float32)
        self._steps *= step_ratios
        self._centers /= step_ratios
        level_count = len(coarse_encoding.thresholds) if coarse_encoding and not level else 0
        self.levels = [self, *(RowCodec(gates, feature_count, index + 1) for index in range(level_count))]
        """At level 0, the codecs of all levels."""

    def round_answers(self, probabilities: Floats, class_counts: NDArray[np.intp]) -> Floats:
        """Return what a tower decodes from the hub's `probabilities`. `class_counts` has that of each row."""
        data = encode_answers(probabilities, self.level)
        return decode_answers(data, class_counts, probabilities.shape[1], self.level)

    def get_body_codec(self, body: bytes) -> "RowCodec | None":
        """Return the codec of the level of `body`, or None for an exact body."""
        if body < b"\1":
            return None
        is_coarse = body > _COARSE_MARKER and 0 < body[1] < len(self.levels) and len(body) <= self.max_coarse_body_bytes
        return self.levels[body[1]] if is_coarse else self

    def encode_exact_rows(self, decision_types: Iterable[int], features: Iterable[bytes] | Floats) -> list[bytes]:
        return [b"%c%b" % row for row in zip(decision_types, features, strict=True)]

    def encode_compact_rows(self, decision_types: NDArray[np.uint8], features: Floats) -> list[bytes]:
        """The length of each result is what the row adds to a body."""
        codes = self._compute_codes(decision_types, features)
        is_on_grid = np.abs(codes) < self._code_limits
        if b"\0" not in is_on_grid.tobytes():
            return _split_table(decision_types, self._pack_codes(codes))
        indices = (~is_on_grid).ravel().nonzero()[0]
        codes = np.where(is_on_grid, codes, self._escape_codes)
        rows, values = _split_table(decision_types, self._pack_codes(codes)), features.take(indices)
        for index, value in zip(indices.tolist(), values.view("V4").tolist(), strict=True):
            rows[index // self._feature_count] += value
        return rows

    def join_rows(self, rows: Sequence[bytes], is_compact: bool) -> bytes:
        """Return the body for at most MAX_BODY_ROWS encoded `rows`, which are all compact or all exact."""
        if not is_compact:
            return _EXACT_HEADER + b"".join(rows)
        size, header = self.compact_row_bytes, b"%b%c" % (self._prefix, len(rows))
        return b"".join([header, *[row[:size] for row in rows], *[row[size:] for row in rows]])

    def decode_bodies(self, bodies: Sequence[bytes]) -> tuple[list[int], NDArray[np.uint8], Floats]:
        """Return the row count of each body, and the decision types and features of all rows, in order.

        A body of the wrong size has no rows. Escaped values that a body does not supply are NaN.
        Each run of bodies with one encoding takes several NumPy calls.
        """
        runs = [
            (codec._decode_compact_bodies if codec else self._decode_exact_bodies)(list(run))
            for codec, run in groupby(bodies, self.get_body_codec)
        ] or [self._decode_exact_bodies([])]
        if len(runs) == 1:
            return runs[0]
        row_counts, decision_types, features = zip(*runs, strict=True)
        return list(chain(*row_counts)), np.concatenate(decision_types), np.concatenate(features)

    def round_features(self, decision_types: NDArray[np.uint8], features: Floats) -> Floats:
        """Return what a hub decodes from the compact rows of `features`, bit for bit."""
        codes = self._compute_codes(decision_types, features)
        return np.where(np.abs(codes) < self._code_limits, self._compute_values(decision_types, codes), features)

    def _compute_codes(self, decision_types: NDArray[np.uint8], features: Floats) -> Floats:
        codes: Floats = self._steps.take(decision_types, 0, mode="clip")
        np.divide(features, codes, codes)
        centers = self._centers.take(decision_types, 0, mode="clip")
        if self.level:  # The center of a coarse grid is not a whole number of steps.
            return np.rint(np.subtract(codes, centers, codes), codes)
        return np.subtract(np.rint(codes, codes), centers, codes)

    def _compute_values(self, decision_types: NDArray[np.uint8], codes: NDArray[Any]) -> Floats:
        values: Floats = self._centers.take(decision_types, 0, mode="clip")
        values += codes
        values *= self._steps.take(decision_types, 0, mode="clip")
        return values

    def _decode_exact_bodies(self, bodies: Sequence[bytes]) -> tuple[list[int], NDArray[np.uint8], Floats]:
        size = self.exact_row_bytes
        row_counts = [len(body) // size if len(body) % size == 1 else 0 for body in bodies]
        table = np.frombuffer(b"".join([body[1:] for body in compress(bodies, row_counts)]), np.uint8).reshape(-1, size)
        return row_counts, table[:, 0], table[:, 1:].copy().view(np.float32)

    def _decode_compact_bodies(self, bodies: Sequence[bytes]) -> tuple[list[int], NDArray[np.uint8], Floats]:
        size = self.compact_row_bytes
        row_counts, tables, tails = [], [], []
        for body in [body[len(self._prefix) :] or _EXACT_HEADER for body in bodies] if self.level else bodies:
            stop = 1 + body[0] * size
            if len(body) < stop or (len(body) - stop) % 4:
                body = _EXACT_HEADER
            row_counts.append(body[0])
            tables.append(body[1:stop])
            tails.append(body[stop:])
        table = np.frombuffer(b"".join(tables), np.uint8).reshape(-1, size)
        codes = self._unpack_codes(table[:, 1:])
        features = self._compute_values(table[:, 0], codes)
        indices = (codes == self._escape_codes).ravel().nonzero()[0]
        if len(indices):
            body_indices = np.arange(len(bodies)).repeat(row_counts).take(indices // self._feature_count)
            tail_sizes = (4 * np.bincount(body_indices, minlength=len(bodies))).tolist()
            if tail_sizes != list(map(len, tails)):  # Four 0xFF bytes are a NaN.
                pairs = zip(tails, tail_sizes, strict=True)
                tails = [tail if len(tail) == tail_size else b"\xff" * tail_size for tail, tail_size in pairs]
            features.put(indices, np.frombuffer(b"".join(tails), np.float32))
        return row_counts, table[:, 0], features

    def _pack_codes(self, codes: Floats) -> NDArray[np.uint8]:
        if self._is_byte_aligned:
            return codes.astype(np.int8).view(np.uint8)
        bits = np.unpackbits(codes.astype(">i2", order="C").view(np.uint8), axis=1)
        return np.packbits(bits.take(self._bit_indices, axis=1), axis=1)

    def _unpack_codes(self, packed: NDArray[np.uint8]) -> NDArray[Any]:
        if self._is_byte_aligned:
            return packed.view(np.int8)
        # Each code lies within the 32-bit word that starts at its first byte.
        padded = np.zeros((len(packed) + 1, packed.shape[1] + 3), np.uint8)
        padded[:-1, :-3] = packed
        words: NDArray[np.int32] = np.ndarray(packed.shape, ">i4", padded, strides=(padded.shape[1], 1))
        offsets = self._bit_offsets
        codes: NDArray[np.int32] = words.take(offsets >> 3, axis=1) << (offsets & 7) >> (32 - self._bit_counts)
        return codes.astype(np.int16)


def get_coarse_encoding(gates: Sequence[Gate]) -> CoarseEncoding | None:
    """Return the levels of a generation, which apply only if all its `gates` have the same ones."""
    encodings = {gate.coarse_encoding if gate.row_encoding else None for gate in gates}
    return encodings.pop() if len(encodings) == 1 else None


def compute_bit_counts(priorities: NDArray[np.uint8], threshold: int, max_bit_count: int) -> NDArray[np.int32]:
    """Return the bits of each column at a coarse level. With one bit, a value is its grid's center or is escaped."""
    bit_counts = ((priorities.astype(np.int32) - threshold) // PRIORITY_PER_BIT).clip(1, max_bit_count)
    return np.where(priorities == EXACT_PRIORITY, max_bit_count, bit_counts).astype(np.int32)


def fit_row_encoding(features: Floats, bit_count: int) -> RowEncoding:
    """Return grids that span nearly all of `features`, which are finite. A column of integers is never rounded."""
    low, high = _find_usual_ranges(features.astype(np.float64))
    code_count = (1 << bit_count) - 2
    is_integer = (features == np.rint(features)).all(axis=0)
    middles = np.where(is_integer & (high - low > code_count), np.median(features, axis=0), (low + high) / 2)
    steps = np.maximum((high - low) / code_count, np.abs(middles) / _MAX_CENTER)
    octaves = np.log2(np.maximum(steps, 2.0**-31))
    octaves = np.where(is_integer, np.minimum(np.ceil(octaves), 0), octaves)
    exponents = np.ceil(octaves * _EXPONENTS_PER_OCTAVE).clip(max=np.iinfo(np.int8).max)
    grids = np.empty(features.shape[1], _GRID_DTYPE)
    grids["exponent"] = exponents
    grids["center"] = np.rint(middles / _compute_steps(exponents)).clip(-_MAX_CENTER, _MAX_CENTER)
    return RowEncoding(bit_count, grids.tobytes())


def _find_usual_ranges(features: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the lower and upper limits. Sentinel values and heavy tails stay outside, and so travel exactly."""
    ranges = np.quantile(features, _RANGE_QUANTILES, axis=0)
    distances = np.abs(features - np.median(features, axis=0))
    limits = _USUAL_DISTANCE_RATIO * np.quantile(distances, _DISTANCE_QUANTILE, axis=0)
    for index in np.flatnonzero((limits > 0) & (ranges[1] - ranges[0] > _MIN_RANGE_REDUCTION * limits)):
        column = distances[:, index]
        limit = _USUAL_DISTANCE_RATIO * np.quantile(column[column > 0], _DISTANCE_QUANTILE)  # It may be mostly zeros.
        if ranges[1, index] - ranges[0, index] > _MIN_RANGE_REDUCTION * limit:
            ranges[:, index] = np.quantile(features[column <= limit, index], _RANGE_QUANTILES)
    return ranges


def _compute_steps(exponents: NDArray[Any]) -> Floats:
    return np.asarray(2 ** (exponents / _EXPONENTS_PER_OCTAVE), np.float32)


def _split_table(decision_types: NDArray[np.uint8], columns: NDArray[np.uint8]) -> list[bytes]:
    table = np.concatenate((decision_types[:, np.newaxis], columns), 1)
    rows: list[bytes] = table.ravel().view((np.void, table.shape[1])).tolist()
    return rows
