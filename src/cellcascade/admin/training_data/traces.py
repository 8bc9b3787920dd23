"""Labelled rows from recorded G-NetTrack traces.

Features use measurements up to the present second. Labels use the next HORIZON_S seconds:

    handoff        1 if the serving cell changes
    interference   1 if the mean SNR is below 0 dB while the mean RSRP is at least -100 dBm (a proxy)
"""

from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from cellcascade.admin.training_data.trace_reader import Trace, list_trace_paths, read_trace
from cellcascade.errors import InputError
from cellcascade.model.spec import DecisionType, Floats, Head, LabelledRows

HORIZON_S = 5
EVALUATION_DAY_STRIDE = 3
"""Every third recording day, counted back from the last, is held out of training."""
FEATURE_LIMIT = 5.0
NEIGHBOUR_MARGIN_INDEX, NEIGHBOUR_MARGIN_SCALE_DB = 7, 7
"""The feature that holds the neighbour cell's RSRP minus the serving cell's."""

Series = NDArray[np.float64]


class TraceWorkload:
    """A Workload from the CSV files under `directory`. Training and evaluation use different recording days."""

    def __init__(self, directory: Path) -> None:
        paths = list_trace_paths(directory)
        if not paths:
            raise InputError(f"{directory} is not a directory that contains .csv traces or G-NetTrack .txt logs")
        traces = [read_trace(path) for path in paths]
        days = sorted({trace.day for trace in traces}, reverse=True)
        if len(days) < 2:
            raise InputError(f"all traces in {directory} are from {days[0]}; evaluation needs a second recording day")
        self.evaluation_days = frozenset(days[::EVALUATION_DAY_STRIDE])
        self._training_rows = label_traces([trace for trace in traces if trace.day not in self.evaluation_days])
        self._evaluation_rows = label_traces([trace for trace in traces if trace.day in self.evaluation_days])
        self.heads = tuple(Head(decision_type, 2) for decision_type in DecisionType)
        self.tower_feature_count = len(_compute_current_features(traces[0].columns))
        self.hub_feature_count: int = self._training_rows.features.shape[1]

    def draw_training_rows(self, row_count: int, seed: int) -> LabelledRows:
        row_count = min(row_count, len(self._training_rows.labels))
        return _draw_rows(self._training_rows, row_count, np.random.default_rng([0, seed]))

    def draw_evaluation_rows(self, row_count: int, seed: int, tower_index: int = 0, drift: float = 0.0) -> LabelledRows:
        if drift:
            raise InputError(f"drift is {drift}, but recorded traces support only 0")
        return _draw_rows(self._evaluation_rows, row_count, np.random.default_rng([1, seed, tower_index]))


def _draw_rows(rows: LabelledRows, row_count: int, random: np.random.Generator) -> LabelledRows:
    """No row repeats until all of `rows` are drawn."""
    indices = np.resize(random.permutation(len(rows.labels)), row_count)
    return LabelledRows(rows.decision_types[indices], rows.features[indices], rows.labels[indices])


def label_traces(traces: list[Trace]) -> LabelledRows:
    """Return one row for each decision type and each second of `traces` whose label is known."""
    features = np.concatenate([_compute_features(trace.columns) for trace in traces])
    labels = np.concatenate([_compute_labels(trace.columns) for trace in traces], axis=1)
    decision_types, seconds = np.nonzero(~np.isnan(labels))
    if not len(seconds):
        raise InputError(f"the traces of {traces[0].day} have no {HORIZON_S + 1} consecutive seconds of measurements")
    return LabelledRows(
        decision_types.astype(np.uint8), features[seconds], labels[decision_types, seconds].astype(np.uint8)
    )


def list_serving_cells(traces: list[Trace]) -> Series:
    """Return the ID of the serving cell, or NaN, for each row of `label_traces`."""
    labels = np.concatenate([_compute_labels(trace.columns) for trace in traces], axis=1)
    cell_ids: Series = np.concatenate([trace.columns["RAWCELLID"] for trace in traces])
    return cell_ids[np.nonzero(~np.isnan(labels))[1]]


def _compute_labels(columns: dict[str, Series]) -> Series:
    """Return one series per DecisionType, with NaN where the present second or the horizon is incomplete."""
    cell, snr, rsrp = (_get_future_windows(columns[name]) for name in ("RAWCELLID", "SNR", "RSRP"))
    handoff = np.sign(np.abs(cell - columns["RAWCELLID"][:, None]).max(axis=1))
    mean_snr, mean_rsrp = snr.mean(axis=1), rsrp.mean(axis=1)
    is_incomplete = np.isnan(mean_snr + mean_rsrp + columns["RSRP"])
    return np.stack([handoff, np.where(is_incomplete, np.nan, (mean_snr < 0) & (mean_rsrp >= -100))])


def _compute_features(columns: dict[str, Series]) -> Floats:
    """The scales are constants, so a client can compute the same features. A missing value becomes 0."""
    features = np.column_stack(_compute_current_features(columns) + _compute_history_features(columns))
    return np.asarray(np.nan_to_num(features).clip(-FEATURE_LIMIT, FEATURE_LIMIT), np.float32)


def _compute_current_features(columns: dict[str, Series]) -> list[Series]:
    return [
        (columns["RSRP"] + 92) / 14,
        (columns["RSRQ"] + 12) / 4,
        (columns["SNR"] - 4) / 8,
        (columns["CQI"] - 11) / 3,
        (columns["RSSI"] + 78) / 12,
        (columns["NRxRSRP"] + 94) / 13,
        (columns["NRxRSRQ"] + 15) / 5,
        (columns["NRxRSRP"] - columns["RSRP"]) / NEIGHBOUR_MARGIN_SCALE_DB,
        (columns["Speed"] - 15) / 20,
        (np.log1p(columns["DL_bitrate"]) - 4) / 4,
        (np.log1p(columns["UL_bitrate"]) - 2) / 2,
        columns["is_5g"],
        columns["is_lte"],
        columns["is_idle"],
        np.isnan(columns["NRxRSRP"]).astype(np.float64),
        np.isnan(columns["RSSI"]).astype(np.float64),
    ]


def _compute_history_features(columns: dict[str, Series]) -> list[Series]:
    features = []
    neighbour_margin = columns["NRxRSRP"] - columns["RSRP"]
    for series, scale in ((columns["RSRP"], 4), (columns["RSRQ"], 2), (columns["SNR"], 4), (neighbour_margin, 4)):
        features += [(series - _compute_past_mean(series, window_s)) / scale for window_s in (3, 10, 30)]
    has_cell_changed = np.abs(np.diff(columns["RAWCELLID"], prepend=np.nan)) > 0
    rsrp_changes = np.abs(np.diff(columns["RSRP"], prepend=np.nan))
    return [
        *features,
        (np.log1p(_count_seconds_since(has_cell_changed)) - 4) / 1.5,
        _compute_past_mean(has_cell_changed.astype(np.float64), 60) * 40,
        np.log1p(_count_seconds_since(rsrp_changes > 0)) - 1,
        _compute_past_mean(rsrp_changes, 10) - 1,
    ]


def _get_future_windows(series: Series) -> Series:
    return sliding_window_view(np.pad(series[1:], (0, HORIZON_S), constant_values=np.nan), HORIZON_S)


def _compute_past_mean(series: Series, window_s: int) -> Series:
    """Return the mean of the known values in the `window_s` seconds that end at each second."""
    windows = sliding_window_view(np.pad(series, (window_s - 1, 0), constant_values=np.nan), window_s)
    counts = (~np.isnan(windows)).sum(axis=1)
    return np.where(counts > 0, np.nansum(windows, axis=1) / np.maximum(counts, 1), np.nan)


def _count_seconds_since(is_event: NDArray[np.bool_]) -> Series:
    """Return the seconds since the last event, or since the start of the trace."""
    seconds = np.arange(len(is_event), dtype=np.float64)
    return seconds - np.maximum.accumulate(np.where(is_event, seconds, 0.0))
