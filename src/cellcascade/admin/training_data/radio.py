"""A vectorized radio simulator. Each row is one handset that moves through a serving cell and six neighbour cells.

Features are noisy measurements up to the present. Labels come from the true signal in the next HORIZON_S seconds:

    handoff        0: stay; 1 to 3: hand off to the first, second or third reported neighbour (3GPP event A3)
    interference   0 (none) to 3 (severe), by the mean signal to interference and noise ratio (SINR)

Drift changes the labels of equal measurements, so only learning restores accuracy: the network starts to balance
load through handoff offsets, and neighbour traffic arrives in bursts that the measurements do not show. It also
changes the measurements: the path loss exponent rises, as it does with foliage.
"""

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.spec import MAX_FEATURE_COUNT, DecisionType, Floats, Head, LabelledRows

CELL_COUNT = 7
REPORTED_CELL_COUNT = 4
"""The serving cell and the three strongest neighbours."""
CURRENT_FEATURE_COUNT = 16
HORIZON_S = 2
SITE_DISTANCE_M = 500.0
ANTENNA_HEIGHT_M = 25.0
RSRP_AT_1_M_DBM = 0.0
PATH_LOSS_EXPONENT = 3.76
SHADOWING_DB = 6.0
SHADOWING_DECORRELATION_M = 150.0
MEASUREMENT_NOISE_DB = 2.5
NOISE_FLOOR_DBM = -115.0
HANDOFF_HYSTERESIS_DB = 3.0
INTERFERENCE_SINR_LIMITS_DB = (10.0, 2.0, -5.0)

DRIFT_PATH_LOSS_EXPONENT = 0.1
DRIFT_LOAD_OFFSET_DB = 20.0
DRIFT_TRAFFIC_BURST_DB = 6.0

TRAINING_SITE_COUNT = 32


class RadioSimulator:
    """A Workload. The first CURRENT_FEATURE_COUNT columns are current; every further four add a second of history."""

    def __init__(
        self, hub_feature_count: int = 32, tower_feature_count: int = CURRENT_FEATURE_COUNT, class_count: int = 4
    ) -> None:
        """The interference decision has `class_count` levels."""
        if not 1 <= tower_feature_count <= hub_feature_count <= MAX_FEATURE_COUNT:
            raise InputError(
                f"expected 1 <= tower_feature_count ({tower_feature_count}) <= hub_feature_count "
                f"({hub_feature_count}) <= {MAX_FEATURE_COUNT}"
            )
        self.heads: tuple[Head, ...] = (
            Head(DecisionType.HANDOFF, REPORTED_CELL_COUNT),
            Head(DecisionType.INTERFERENCE, class_count),
        )
        positions = np.linspace(0, len(INTERFERENCE_SINR_LIMITS_DB) - 1, class_count - 1)
        self._sinr_limits_db = np.interp(
            positions, range(len(INTERFERENCE_SINR_LIMITS_DB)), INTERFERENCE_SINR_LIMITS_DB
        )
        self.tower_feature_count = tower_feature_count
        self.hub_feature_count = hub_feature_count

    def draw_training_rows(self, row_count: int, seed: int) -> LabelledRows:
        random = np.random.default_rng([0, seed])
        sites = np.stack([_build_site(index) for index in range(TRAINING_SITE_COUNT)])
        return self._simulate_rows(random, sites[random.integers(TRAINING_SITE_COUNT, size=row_count)], drift=0.0)

    def draw_evaluation_rows(self, row_count: int, seed: int, tower_index: int = 0, drift: float = 0.0) -> LabelledRows:
        cell_positions = np.broadcast_to(_build_site(tower_index), (row_count, CELL_COUNT))
        return self._simulate_rows(np.random.default_rng([1, seed, tower_index]), cell_positions, drift)

    def _simulate_rows(
        self, random: np.random.Generator, cell_positions: NDArray[np.complex64], drift: float
    ) -> LabelledRows:
        row_count = len(cell_positions)
        history_s = max(0, -((CURRENT_FEATURE_COUNT - self.hub_feature_count) // REPORTED_CELL_COUNT))
        distances_m = 0.45 * SITE_DISTANCE_M * np.sqrt(random.uniform(0.01, 1, row_count))
        speeds_mps = np.where(random.random(row_count) < 0.4, 1.5, random.uniform(5, 30, row_count))
        bearings, headings = np.exp(2j * np.pi * random.random((2, row_count)))
        times_s = np.arange(-history_s, HORIZON_S + 1)[:, None]
        track = (distances_m * bearings + times_s * speeds_mps * headings).astype(np.complex64)
        loads = random.uniform(0.1, 1, (row_count, CELL_COUNT)).astype(np.float32)

        # The axes of each signal array are time, row and cell.
        rsrp_dbm = _compute_mean_rsrp(track, cell_positions, PATH_LOSS_EXPONENT + drift * DRIFT_PATH_LOSS_EXPONENT)
        rsrp_dbm += _draw_shadowing(random, speeds_mps.astype(np.float32), len(times_s))
        past_dbm, future_dbm = rsrp_dbm[: history_s + 1], rsrp_dbm[history_s + 1 :].mean(axis=0)
        measured_dbm = past_dbm + MEASUREMENT_NOISE_DB * random.standard_normal(past_dbm.shape, np.float32)

        neighbours = 1 + np.argsort(-measured_dbm[-1, :, 1:], axis=1)[:, : REPORTED_CELL_COUNT - 1]
        reported_cells = np.pad(neighbours, ((0, 0), (1, 0)))
        reported_dbm = np.take_along_axis(measured_dbm, reported_cells[None], axis=2)
        reported_loads = np.take_along_axis(loads, reported_cells, axis=1)
        neighbour_positions = np.take_along_axis(cell_positions, neighbours, axis=1)
        current_dbm = reported_dbm[-1]
        features = np.column_stack(
            [
                (current_dbm[:, 0] + 81) / 9,
                (current_dbm[:, 1:] - current_dbm[:, :1] + 10) / 10,
                (_compute_sinr(measured_dbm[-1], loads) - 7) / 10,
                (10 * np.log10((10 ** (measured_dbm[-1] / 10)).sum(axis=1)) + 77) / 7,  # RSSI
                (reported_loads - 0.55) / 0.26,
                (speeds_mps - 11) / 10,
                speeds_mps * (headings / bearings).real / 10,  # Doppler shift
                (distances_m - 150) / 52,  # Timing advance
                np.cos(np.angle(neighbour_positions / bearings[:, None])),  # Angle of arrival
                *((reported_dbm[-2::-1] - current_dbm) / 5 if history_s else ()),
            ]
        )

        scores_db = np.take_along_axis(future_dbm, reported_cells, axis=1)
        scores_db -= drift * DRIFT_LOAD_OFFSET_DB * reported_loads
        scores_db[:, 0] += HANDOFF_HYSTERESIS_DB
        future_sinr_db = _compute_sinr(future_dbm, loads * 10 ** (drift * DRIFT_TRAFFIC_BURST_DB / 10))
        decision_types = random.integers(len(DecisionType), size=row_count, dtype=np.uint8)
        labels = np.where(
            decision_types == DecisionType.HANDOFF,
            scores_db.argmax(axis=1),
            np.digitize(future_sinr_db, self._sinr_limits_db),
        )
        return LabelledRows(
            decision_types,
            np.ascontiguousarray(features[:, : self.hub_feature_count], np.float32),
            labels.astype(np.uint8),
        )


def _build_site(tower_index: int) -> NDArray[np.complex64]:
    """Return the cell positions around one tower: an irregular hexagon in the complex plane, in metres."""
    random = np.random.default_rng([2, tower_index])
    angles = (np.arange(CELL_COUNT - 1) + random.uniform(-0.2, 0.2, CELL_COUNT - 1)) * np.pi / 3
    distances_m = SITE_DISTANCE_M * random.uniform(0.7, 1.0) * random.uniform(0.85, 1.15, CELL_COUNT - 1)
    return np.concatenate([[0], distances_m * np.exp(1j * angles)]).astype(np.complex64)


def _compute_mean_rsrp(
    track: NDArray[np.complex64], cell_positions: NDArray[np.complex64], path_loss_exponent: float
) -> Floats:
    """Return the reference signal received power in dBm under log-distance path loss."""
    offsets = track[:, :, None] - cell_positions
    squared_distances = offsets.real**2 + offsets.imag**2 + ANTENNA_HEIGHT_M**2
    return np.asarray(RSRP_AT_1_M_DBM - 5 * path_loss_exponent * np.log10(squared_distances), np.float32)


def _draw_shadowing(random: np.random.Generator, speeds_mps: Floats, step_count: int) -> Floats:
    """Return log-normal shadowing in dB, whose correlation decays exponentially with the distance moved."""
    shadowing_db = SHADOWING_DB * random.standard_normal((step_count, len(speeds_mps), CELL_COUNT), np.float32)
    correlation = np.exp(-speeds_mps / SHADOWING_DECORRELATION_M)[:, None]
    for step in range(1, step_count):
        shadowing_db[step] = correlation * shadowing_db[step - 1] + np.sqrt(1 - correlation**2) * shadowing_db[step]
    return shadowing_db


def _compute_sinr(rsrp_dbm: Floats, loads: Floats) -> Floats:
    """Return the serving cell's SINR in dB. A neighbour interferes in proportion to its load."""
    interference_mw = (loads[:, 1:] * 10 ** (rsrp_dbm[:, 1:] / 10)).sum(axis=1)
    return np.asarray(rsrp_dbm[:, 0] - 10 * np.log10(interference_mw + 10 ** (NOISE_FLOOR_DBM / 10)), np.float32)
