"""Describes each input column by five quantiles, and finds the columns that have left a reference.

Heavy tails and sentinel values do not distort quantiles. The limits were chosen on recorded traces
(journal/input-drift.md). This module performs no I/O.
"""

import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE, Schema
from cellcascade.model.spec import Floats, Gate, LabelledRows

PROFILE_ROW_COUNT = 256
"""The rows of a tower's profile. Its median then has a standard error of 0.08 standard deviations."""
MAX_ENCODED_COLUMN_COUNT = 256
"""An encoded profile is part of every manifest, and of control messages, so it has only the leading columns."""
BYTES_PER_COLUMN = 12
LEVELS = np.array([0.01, 0.2, 0.5, 0.8, 0.99])
LOWEST, LOW, MEDIAN, HIGH, HIGHEST = range(len(LEVELS))

_CENTRAL_WIDTH, _FULL_WIDTH = 1.68, 4.65
"""The distances from LOW to HIGH and from LOWEST to HIGHEST, in standard deviations of a normal column."""
_MAX_TAIL_RATIO, _MIN_SENTINEL_RATIO = 4, 25
_MIN_DEVIATION, _MIN_RELATIVE_DEVIATION = 1e-20, 1e-5
"""A constant column may vary by rounding."""
_MAX_COMPARED_COLUMN_COUNT = 32
_MIN_DISTANCE_RATIO = 0.75
_MIN_SHIFT = 1.05
"""In standard deviations. Scatter, narrowing and a change of the other columns' widths add to it."""
_LIMIT_PER_SCATTER = 4
_LIMIT_PER_NARROWING = 4
_LIMIT_PER_WIDTH_CHANGE = 20
_USUAL_WIDTH_RATIO = 0.75
_USUAL_WIDTH_CHANGE = 0.08
"""Sampling alone can narrow one column to that ratio, and change the mean width by this share."""
_MAX_WIDTH_CHANGE_IF_SHIFTED, _MAX_WIDTH_CHANGE_IF_STUCK = 0.14, 0.1

Profile = NDArray[np.float64]
"""By level and column. A column of NaN is unknown."""
ColumnValues = NDArray[np.float64]
Mask = NDArray[np.bool_]


class Reference(NamedTuple):
    profile: Profile
    scatter: ColumnValues
    """How far the median of a healthy profile usually is from that of `profile`."""


def compute_profile(features: Floats) -> Profile:
    """A value that no model accepts counts as the largest or the smallest one."""
    columns = np.array(features.T, order="C")
    columns.sort()
    values = columns.T[np.rint(LEVELS * (len(features) - 1)).astype(int)].astype(np.float64)
    return np.asarray(np.fmax(np.fmin(values, MAX_FEATURE_MAGNITUDE), -MAX_FEATURE_MAGNITUDE))


def has_independent_rows(features: Floats) -> bool:
    """Return False if consecutive rows are much more alike than distant ones, as those of a single handset are."""
    values = np.nan_to_num(features[:, :_MAX_COMPARED_COLUMN_COUNT]).astype(np.float64)
    near, far = (np.abs(values[lag:] - values[:-lag]).mean(axis=0) for lag in (1, len(values) // 2))
    return not far.any() or bool(np.minimum(near[far > 0] / far[far > 0], 1).mean() > _MIN_DISTANCE_RATIO)


def encode_profile(profile: Profile) -> bytes:
    """Write the medians as float32, and the other levels' distances from them as bfloat16."""
    profile = profile[:, :MAX_ENCODED_COLUMN_COUNT]
    distances = (np.delete(profile, MEDIAN, axis=0) - profile[MEDIAN]).astype("<f4")
    rounded_halves = ((distances.view("<u4") + 0x8000) >> 16).astype("<u2")
    return b"".join([profile[MEDIAN].astype("<f4").tobytes(), rounded_halves.tobytes()])


def decode_profile(data: bytes, column_count: int) -> Profile:
    """Return `column_count` columns. Those for which `data` has no finite values are unknown."""
    profile, stored_count = np.full((len(LEVELS), column_count), np.nan), len(data) // BYTES_PER_COLUMN
    halves = np.frombuffer(data, "<u2", 4 * stored_count, 4 * stored_count).reshape(4, stored_count)
    distances = np.insert((halves.astype("<u4") << 16).view("<f4"), MEDIAN, 0, axis=0)
    with np.errstate(invalid="ignore"):
        values = np.frombuffer(data, "<f4", stored_count).astype(np.float64) + distances
    profile[:, :stored_count] = np.where(np.isfinite(values).all(axis=0), values, np.nan)[:, :column_count]
    return profile


def add_calibration_profiles(gates: Sequence[Gate], schema: Schema, rows: LabelledRows) -> tuple[Gate, ...]:
    """Give each gate the profile of its decision type's `rows`, if those are enough."""

    def add_profile(gate: Gate) -> Gate:
        if len(features := rows.features[rows.decision_types == gate.decision_type]) < PROFILE_ROW_COUNT:
            return gate
        data = encode_profile(compute_profile(features[:, :MAX_ENCODED_COLUMN_COUNT]))
        return msgspec.structs.replace(gate, input_profile=_hash_layout(schema) + data)

    return tuple(map(add_profile, gates))


def read_calibration_profile(gate: Gate, schema: Schema) -> Profile:
    """All columns are unknown if an import has kept the gate and moved the inputs."""
    prefix = _hash_layout(schema)
    data = gate.input_profile.removeprefix(prefix) if gate.input_profile.startswith(prefix) else b""
    return decode_profile(data, schema.column_count)


def _hash_layout(schema: Schema) -> bytes:
    """The names of the values are omitted, because `publish --schema` adds them without moving a column."""
    return zlib.crc32(msgspec.msgpack.encode([(item.name, item.dtype, item.shape) for item in schema.inputs])).to_bytes(
        4
    )


def pool_profiles(profiles: Sequence[Profile]) -> Reference:
    """Return the typical one of `profiles`, which fewer than half of them cannot move."""
    values, middle = np.stack(profiles), (len(profiles) - 1) // 2
    typical = np.sort(values, axis=0)[middle]
    return Reference(typical, np.sort(np.abs(values[:, MEDIAN] - typical[MEDIAN]), axis=0)[middle])


def estimate_deviations(profile: Profile) -> ColumnValues:
    """Return each column's standard deviation. Heavy tails add little to it, and sentinel values nothing."""
    central, full = _measure_widths(profile), (profile[HIGHEST] - profile[LOWEST]) / _FULL_WIDTH
    limits = np.where(full > _MIN_SENTINEL_RATIO * central, central, _MAX_TAIL_RATIO * central)
    deviations = np.where(central > 0, np.minimum(np.maximum(full, central), limits), full)
    return np.asarray(np.maximum(deviations, _MIN_RELATIVE_DEVIATION * np.abs(profile[MEDIAN]) + _MIN_DEVIATION))


def mark_shifted_columns(profile: Profile, reference: Reference, deviations: ColumnValues) -> Mask:
    """Return the columns whose LOW and HIGH levels have both moved in one direction, in units of `deviations`.

    A faulty input moves with its range, and leaves the columns their widths. Another mix of traffic keeps the range.
    Other handsets or another cell change many widths, or cover only a part of the range, so the limit grows with both.
    """
    expected = reference.profile
    moves = (profile - expected) * np.sign(profile[LOW] - expected[LOW])
    shifts = np.minimum(moves[LOW], moves[HIGH])
    excess = shifts - _MIN_SHIFT * deviations - _LIMIT_PER_SCATTER * reference.scatter
    is_shifted: Mask = excess > 0
    if not is_shifted.any():
        return is_shifted
    is_shifted &= np.maximum(moves[LOWEST], moves[HIGHEST]) > shifts / 2
    missing_variances = (_USUAL_WIDTH_RATIO * _measure_widths(expected)) ** 2 - _measure_widths(profile) ** 2
    excess -= _LIMIT_PER_NARROWING * np.sqrt(np.maximum(missing_variances, 0))
    width_changes = _measure_width_changes(profile, expected, deviations)
    excess -= _LIMIT_PER_WIDTH_CHANGE * np.maximum(width_changes - _USUAL_WIDTH_CHANGE, 0) * deviations
    is_shifted &= (excess > 0) & (width_changes < _MAX_WIDTH_CHANGE_IF_SHIFTED)
    return is_shifted & ~_mark_flags(profile, expected)


def mark_outlying_columns(profile: Profile, expected: Profile, margins: ColumnValues) -> Mask:
    """Return the columns in which a fifth of the values is more than `margins` outside the expected range."""
    is_outlying: Mask = np.maximum(profile[HIGH] - expected[HIGHEST], expected[LOWEST] - profile[LOW]) > margins
    return is_outlying & ~_mark_flags(profile, expected) if is_outlying.any() else is_outlying


def mark_stuck_columns(profile: Profile, expected: Profile, deviations: ColumnValues) -> Mask:
    """Return the columns that have one value instead of many, while the others keep their widths."""
    is_stuck: Mask = (profile[LOWEST] == profile[HIGHEST]) & mark_continuous_columns(expected)
    if not is_stuck.any():
        return is_stuck
    width_changes = _measure_width_changes(np.where(is_stuck, np.nan, profile), expected, deviations)
    return is_stuck & (width_changes < _MAX_WIDTH_CHANGE_IF_STUCK)


def mark_continuous_columns(profile: Profile) -> Mask:
    return np.asarray((profile[1:] > profile[:-1]).all(axis=0))


def _mark_flags(profile: Profile, expected: Profile) -> Mask:
    """A flag, such as the radio technology, can have either value on a healthy tower."""
    values = np.concatenate([profile, expected])
    return np.asarray(((values == 0) | (values == 1)).all(axis=0))


def _measure_widths(profile: Profile) -> ColumnValues:
    return np.asarray((profile[HIGH] - profile[LOW]) / _CENTRAL_WIDTH)


def _measure_width_changes(profile: Profile, expected: Profile, deviations: ColumnValues) -> ColumnValues:
    """Return, for each column, the mean relative change of the other columns' widths, from 0 to 1."""
    widths, expected_widths = _measure_widths(profile), _measure_widths(expected)
    totals = np.nan_to_num(widths + expected_widths)
    scales = np.fmax(2 * deviations, totals + _MIN_DEVIATION)  # Rounding changes a narrow column, so it counts less.
    changes, totals = np.nan_to_num(np.abs(widths - expected_widths)) / scales, totals / scales
    return np.asarray((changes.sum() - changes) / np.maximum(totals.sum() - totals, 1e-9))
