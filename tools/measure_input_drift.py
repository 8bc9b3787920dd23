"""Measure false alarms and detection of input drift on traces: python tools/measure_input_drift.py TRACES

The calibration rows and the towers' requests come from different recording days. The limits were chosen with
`--tuning`, which omits every third day. Without it, the towers serve exactly those days.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from cellcascade.admin.training_data.trace_reader import Trace, list_trace_paths, read_trace
from cellcascade.admin.training_data.traces import EVALUATION_DAY_STRIDE, label_traces, list_serving_cells
from cellcascade.model.input_profile import (
    MEDIAN,
    PROFILE_ROW_COUNT,
    Profile,
    compute_profile,
    has_independent_rows,
    pool_profiles,
)
from cellcascade.model.spec import DecisionType, Floats
from cellcascade.telemetry.peer_inputs import MIN_PEER_COUNT
from cellcascade.tower.decisions.drift_detector import DriftDetector

TOWER_COUNT, FAULTY_COUNT, PROFILE_COUNT, FAULT_COUNT = 12, 3, 10, 4
MEASURED_COLUMNS = [0, 1, 2, 3, 4, 5, 6, 7]
"""The radio measurements. The first is the RSRP, in units of 14 dB."""

Window = tuple[Profile, bool]
"""A profile, and whether its rows are independent."""
Streams = list[list[Window]]
"""By tower, in time order."""


def summarize_rows(rows: Floats) -> Window:
    return compute_profile(rows), has_independent_rows(rows)


def read_rows(traces: list[Trace]) -> tuple[Floats, NDArray[np.float64]]:
    """Return the features and the serving cell of each second."""
    rows = label_traces(traces)
    mask = rows.decision_types == DecisionType.HANDOFF
    return rows.features[mask], list_serving_cells(traces)[mask]


def iterate_fleets(days: list[list[Trace]], random: np.random.Generator) -> Iterator[tuple[str, Streams]]:
    """Yield ways to give the rows of `days` to towers, from the most alike to the most different."""

    def draw_profiles(rows: Floats, count: int) -> list[Window]:
        count = count if len(rows) >= PROFILE_ROW_COUNT else 0
        return [summarize_rows(random.choice(rows, PROFILE_ROW_COUNT)) for _ in range(count)]

    def replay_rows(rows: Floats) -> list[Window]:
        stops = range(PROFILE_ROW_COUNT, len(rows), PROFILE_ROW_COUNT)
        return [summarize_rows(rows[stop - PROFILE_ROW_COUNT : stop]) for stop in stops]

    parts = list(map(read_rows, days))
    features, cells = map(np.concatenate, zip(*parts, strict=True))
    day_indices = np.repeat(np.arange(len(days)), [len(part[0]) for part in parts])
    cell_ids, cell_indices = np.unique(cells, return_inverse=True)
    tower_indices = (random.permutation(len(cell_ids)) % TOWER_COUNT)[cell_indices]
    towers, dates = (
        [tower_indices == index for index in range(TOWER_COUNT)],
        [day_indices == index for index in range(len(days))],
    )
    yield "all cells", [draw_profiles(features, PROFILE_COUNT) for _ in towers]
    yield "own cells", [stream for tower in towers if (stream := draw_profiles(features[tower], PROFILE_COUNT))]
    yield (
        "all cells, day by day",
        [[item for date in dates for item in draw_profiles(features[date], 5)] for _ in towers],
    )
    yield (
        "own cells, day by day",
        [[item for date in dates for item in draw_profiles(features[tower & date], 5)] for tower in towers],
    )
    yield "own cells, one handset in time order", [replay_rows(features[tower]) for tower in towers]


def list_drifted_columns(streams: Streams, calibration: Profile) -> list[list[set[int]]]:
    """Return, by tower and profile, the columns that the tower reports."""
    detectors = [DriftDetector(calibration) for _ in streams]
    results: list[list[set[int]]] = [[] for _ in streams]
    for step in range(max(map(len, streams))):
        usual = [detector.usual.profile for detector in detectors if detector.usual]
        peers = pool_profiles(usual) if len(usual) >= MIN_PEER_COUNT else None
        for detector, stream, result in zip(detectors, streams, results, strict=True):
            if step < len(stream):
                detector.peers = peers
                detector.add_profile(stream[step][0], step, is_independent=stream[step][1])
                result.append({finding.column for finding in detector.list_findings()})
    return results


def iterate_detections(
    streams: Streams, calibration: Profile, deviations: Floats, random: np.random.Generator
) -> Iterator[tuple[str, bool]]:
    """Yield, for each fault and faulty tower, whether one of its first two faulty profiles shows the column."""
    for name, start in [("2 SD", 6), ("2 SD since the start", 0), ("20 dB", 6), ("stuck", 6)] * FAULT_COUNT:
        column = int({"20 dB": 0, "stuck": random.choice(MEASURED_COLUMNS)}.get(name, random.integers(len(deviations))))
        offset = random.choice([-1, 1]) * (20 / 14 if name == "20 dB" else 2 * deviations[column])
        changed = [[(profile.copy(), flag) for profile, flag in stream[: start + 2]] for stream in streams]
        towers = random.permutation(len(streams))[:FAULTY_COUNT]
        for profile, _ in (window for tower in towers for window in changed[tower][start:]):
            profile[:, column] = profile[MEDIAN, column] if name == "stuck" else profile[:, column] + offset
        results = list_drifted_columns(changed, calibration)
        yield from ((f"found {name}", column in results[tower][-1]) for tower in towers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path)
    parser.add_argument("--tuning", action="store_true")
    parser.add_argument("--seeds", type=int, default=6)
    options = parser.parse_args()
    traces = [read_trace(path) for path in list_trace_paths(options.traces)]
    dates = sorted({trace.day for trace in traces}, reverse=True)
    held_out, outcomes = dates[::EVALUATION_DAY_STRIDE], defaultdict(list)
    tuning = [date for date in dates if date not in held_out]
    for random in map(np.random.default_rng, range(options.seeds)):
        served = [tuning[index] for index in random.permutation(len(tuning))[:4]] if options.tuning else held_out
        features, _ = read_rows([trace for trace in traces if trace.day in tuning and trace.day not in served])
        profile, days = (
            compute_profile(features),
            [[trace for trace in traces if trace.day == date] for date in sorted(served)],
        )
        for fleet_name, streams in iterate_fleets(days, random):
            for name, calibration in (("calibrated", profile), ("no calibration rows", profile * np.nan)):
                for tower in list_drifted_columns(streams, calibration):
                    outcomes[name, fleet_name, "profiles with an alarm"] += map(bool, tower)
                if "," not in fleet_name:
                    for fault, is_found in iterate_detections(streams, calibration, features.std(axis=0), random):
                        outcomes[name, fleet_name, fault].append(is_found)
    for key, values in sorted(outcomes.items()):
        print(f"{' | '.join(key)} | {sum(values)} of {len(values)}")


if __name__ == "__main__":
    main()
