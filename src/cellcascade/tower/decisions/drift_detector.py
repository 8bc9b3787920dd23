"""Decides which input columns of one decision type have drifted on this tower. This module performs no I/O."""

import math
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cellcascade.model import input_profile as profiles
from cellcascade.model.input_profile import HIGH, HIGHEST, LOW, LOWEST, MEDIAN, ColumnValues, Mask, Profile, Reference
from cellcascade.telemetry.messages import MAX_DRIFTED_INPUT_COUNT

HOLD_PROFILE_COUNT = 3
"""A finding ends after this many profiles without it, so that a shift near the limit keeps its alert."""
ACCEPTANCE_TIME_S = 24 * 3600.0
"""After this time, changed values become the tower's usual ones. The other two references still apply."""

_CALIBRATION, _PEERS, _HISTORY = "in the calibration rows", "on its peers", "before"
_MIN_HISTORY_LENGTH, _MAX_HISTORY_LENGTH = 2, 16
_HISTORY_INTERVAL_S = 15.0
"""Of a full history. It then follows the time of day, but not a change within two minutes."""
_CALIBRATION_RANGE_MARGIN, _PEER_RANGE_MARGIN = 3, 20
"""In standard deviations. The typical peer's range is much narrower than that of all cells."""
_STEP_RANGE_MARGIN = 0.5
"""In standard deviations. A profile's range omits 2% of the rows, such as those of a quiet hour."""


class Finding(NamedTuple):
    column: int
    reference_name: str
    median: float
    expected_median: float
    shift: float
    """Of the level that has moved most, in standard deviations."""
    is_stuck: bool


class _Comparison(NamedTuple):
    reference_name: str
    expected: Profile
    is_drifted: Mask
    is_stuck: bool = False


class DriftDetector:
    """Compares a profile with three references, because each misses a case.

    The calibration rows show a change of all towers, the peers one that is older than this process, and the tower's
    history one that is smaller than the natural differences between cells.
    """

    def __init__(self, calibration: Profile) -> None:
        self.peers: Reference | None = None
        self.usual: Reference | None = None
        """Pools the history, which a changed column does not enter."""
        self._calibration, self._deviations = calibration, profiles.estimate_deviations(calibration)
        self._history: deque[Profile] = deque(maxlen=_MAX_HISTORY_LENGTH)
        self._history_time_s = -math.inf
        self._change_times_s = np.full(calibration.shape[1], np.inf)
        self._recent_findings: deque[list[Finding]] = deque(maxlen=HOLD_PROFILE_COUNT)

    def replace_calibration(self, calibration: Profile) -> "DriftDetector":
        """Return the detector for a generation with the same inputs. If its rows differ, so will the requests."""
        distances = np.abs(calibration[MEDIAN] - self._calibration[MEDIAN])
        if (distances > (deviations := profiles.estimate_deviations(calibration))).any():
            return DriftDetector(calibration)
        self._calibration, self._deviations = calibration, deviations
        return self

    def list_findings(self) -> list[Finding]:
        return [finding for findings in reversed(self._recent_findings) for finding in findings]

    def add_profile(self, profile: Profile, now_s: float, *, is_independent: bool = True) -> None:
        """One handset can be anywhere within the usual range, so rows that are not independent must leave that."""
        comparisons = list(self._compare_ranges(profile))
        if is_independent:
            comparisons += [*self._compare_shapes(profile), *self._update_history(profile, now_s)]
        findings = []
        for name, expected, is_drifted, is_stuck in comparisons:
            if len(columns := is_drifted.nonzero()[0]):
                shifts = np.abs(profile - expected)[LOW : HIGH + 1].max(axis=0) / self._estimate_deviations(expected)
                findings += [
                    Finding(index, name, profile[MEDIAN, index], expected[MEDIAN, index], shifts[index], is_stuck)
                    for index in columns[np.argsort(-shifts[columns])[:MAX_DRIFTED_INPUT_COUNT]].tolist()
                ]
        self._recent_findings.append(findings)

    def _compare_ranges(self, profile: Profile) -> Iterator[_Comparison]:
        margins = _CALIBRATION_RANGE_MARGIN * self._deviations
        yield _Comparison(
            _CALIBRATION, self._calibration, profiles.mark_outlying_columns(profile, self._calibration, margins)
        )
        if self.peers:
            expected = self.peers.profile
            is_outlying = profiles.mark_outlying_columns(
                profile, expected, _PEER_RANGE_MARGIN * self._estimate_deviations(expected)
            )
            is_outlying &= profiles.mark_continuous_columns(expected) & np.isnan(self._calibration[MEDIAN])
            yield _Comparison(_PEERS, expected, is_outlying)

    def _compare_shapes(self, profile: Profile) -> Iterator[_Comparison]:
        """The calibration rows show no stuck column: one that is constant on each tower varies in them too."""
        calibration, deviations = self._calibration, self._deviations
        reference = Reference(calibration, self.peers.scatter if self.peers else np.zeros_like(deviations))
        yield _Comparison(_CALIBRATION, calibration, profiles.mark_shifted_columns(profile, reference, deviations))
        if self.peers:
            expected, (is_shifted, is_stuck) = self.peers.profile, self._mark_changes(profile, self.peers)
            # A tower that agrees with the calibration rows is right, even if most of its peers do not.
            is_calibrated = np.abs(profile[MEDIAN] - calibration[MEDIAN]) <= deviations
            yield _Comparison(_PEERS, expected, is_stuck, is_stuck=True)
            yield _Comparison(_PEERS, expected, is_shifted & (expected[LOW] < expected[HIGH]) & ~is_calibrated)

    def _update_history(self, profile: Profile, now_s: float) -> Iterator[_Comparison]:
        """Compare `profile` with the history, and add its unchanged columns."""
        if self.usual and len(self._history) >= _MIN_HISTORY_LENGTH:
            expected, (is_shifted, is_stuck) = self.usual.profile, self._mark_changes(profile, self.usual)
            # A value that all rows share, such as the hour of the day, may step within the calibration rows' range.
            is_shared = (profile[LOW] == profile[HIGH]) & (expected[LOW] == expected[HIGH])
            distances = np.abs(profile[MEDIAN] - np.clip(profile[MEDIAN], *self._calibration[[LOWEST, HIGHEST]]))
            is_shifted &= ~(is_shared & (distances <= _STEP_RANGE_MARGIN * self._estimate_deviations(expected)))
            yield _Comparison(_HISTORY, expected, is_stuck, is_stuck=True)
            yield _Comparison(_HISTORY, expected, is_shifted)
            is_changed = is_shifted | is_stuck
            self._change_times_s = np.where(is_changed, np.minimum(self._change_times_s, now_s), np.inf)
            profile = np.where(is_changed & (now_s < self._change_times_s + ACCEPTANCE_TIME_S), expected, profile)
        if len(self._history) < _MAX_HISTORY_LENGTH or now_s >= self._history_time_s + _HISTORY_INTERVAL_S:
            self._history.append(profile)
            self.usual, self._history_time_s = profiles.pool_profiles(self._history), now_s

    def _mark_changes(self, profile: Profile, reference: Reference) -> tuple[Mask, Mask]:
        deviations = self._estimate_deviations(reference.profile)
        return (
            profiles.mark_shifted_columns(profile, reference, deviations),
            profiles.mark_stuck_columns(profile, reference.profile, deviations),
        )

    def _estimate_deviations(self, expected: Profile) -> ColumnValues:
        """Return those of the whole fleet. A change that is small for it does not count, however narrow one cell is."""
        deviations = self._deviations
        if not np.isnan(deviations).any():
            return deviations
        observed = profiles.estimate_deviations(expected)
        if self.peers:
            observed = np.fmax(observed, profiles.estimate_deviations(self.peers.profile) + self.peers.scatter / 2)
        return np.where(np.isnan(deviations), observed, deviations)
