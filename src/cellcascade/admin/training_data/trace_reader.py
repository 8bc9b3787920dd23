"""Reads one G-NetTrack Pro CSV file and resamples it to 1 Hz."""

import math
import re
from dataclasses import dataclass
from datetime import date, datetime
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from cellcascade.csv_table import read_table

MAX_FILL_S = 2
MAX_GAP_S = 60
"""Longer gaps are shortened to this, so that a clock step in a recording costs no memory."""

VALID_RANGES = {
    "Speed": (0, 500),
    "RSRP": (-156, -31),
    "RSRQ": (-43, 20),
    "SNR": (-30, 50),
    "CQI": (0, 15),
    "RSSI": (-140, 0),
    "DL_bitrate": (0, 1e8),
    "UL_bitrate": (0, 1e8),
    "RAWCELLID": (1, 2**36),
    "NRxRSRP": (-156, -52),  # Handsets report -51 when they measure no neighbour.
    "NRxRSRQ": (-43, 20),
}
"""A value outside its range is one of the recorder's sentinels, and counts as missing."""
REQUIRED_COLUMNS = ("Timestamp", "NetworkMode", "State", *VALID_RANGES)
TIMESTAMP_PATTERN = re.compile(r"(\d{4})[./-](\d\d)[./-](\d\d)[_T ](\d\d)[.:](\d\d)[.:](\d\d)")


@dataclass(frozen=True)
class Trace:
    day: date
    columns: dict[str, NDArray[np.float64]]
    """One value per second, or NaN, for each key of VALID_RANGES and for `is_5g`, `is_lte` and `is_idle`."""


def read_trace(path: Path) -> Trace:
    """Keep the last row of each second, and repeat it for at most MAX_FILL_S seconds that have no row."""
    rows = read_table(
        path, REQUIRED_COLUMNS, lambda row: (_parse_timestamp(row["timestamp"]), _parse_measurements(row))
    )
    return _resample_rows(dict(rows))


def _parse_timestamp(text: str) -> datetime:
    match = TIMESTAMP_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(f"Timestamp is {text!r}; expected the form 2019.11.25_15.34.34")
    year, month, day, hour, minute, second = map(int, match.groups())
    return datetime(year, month, day, hour, minute, second)


def _parse_measurements(row: dict[str, str]) -> dict[str, float]:
    network_mode = row["networkmode"].upper()
    measurements = {
        "is_5g": float(network_mode == "5G"),
        "is_lte": float(network_mode in ("LTE", "4G")),
        "is_idle": float(row["state"].upper() == "I"),
    }
    for name, (minimum, maximum) in VALID_RANGES.items():
        text = row[name.lower()]
        try:
            value = math.nan if text in ("-", "") else float(text)
        except ValueError:
            raise ValueError(f"{name} is {text!r}; expected a number or '-'") from None
        measurements[name] = value if minimum <= value <= maximum else math.nan
    return measurements


def _resample_rows(rows: dict[datetime, dict[str, float]]) -> Trace:
    times = sorted(rows)
    gaps_s = np.diff([int((time - times[0]).total_seconds()) for time in times], prepend=0)
    row_seconds = np.minimum(gaps_s, MAX_GAP_S).cumsum()
    seconds = np.arange(row_seconds[-1] + 1)
    row_indices = np.searchsorted(row_seconds, seconds, side="right") - 1
    table = np.array([list(rows[time].values()) for time in times])[row_indices]
    table[seconds - row_seconds[row_indices] > MAX_FILL_S] = np.nan
    return Trace(times[0].date(), dict(zip(rows[times[0]], table.T, strict=True)))
