"""Reads G-NetTrack logs, as the recorder writes them or as CSV files, and resamples them to 1 Hz."""

import math
import re
from dataclasses import dataclass
from datetime import date, datetime
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from cellcascade.csv_table import Table
from cellcascade.errors import InputError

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
    "RAWCELLID": (1, 2**48),
    "NRxRSRP": (-156, -52),  # Handsets report -51 when they measure no neighbour.
    "NRxRSRQ": (-43, 20),
}
"""A value outside its range is one of the recorder's sentinels, and counts as missing."""
OPTIONAL_COLUMNS = ("RAWCELLID", "NRxRSRP", "NRxRSRQ")
REQUIRED_COLUMNS = (
    "Timestamp",
    "NetworkMode",
    "State",
    *(name for name in VALID_RANGES if name not in OPTIONAL_COLUMNS),
)
RECORDER_COLUMNS = {"level": "rsrp", "qual": "rsrq", "lterssi": "rssi", "nrxlev1": "nrxrsrp", "nqual1": "nrxrsrq"}
"""The recorder's own names of columns."""
TIMESTAMP_PATTERN = re.compile(r"(\d{4})[./-](\d\d)[./-](\d\d)[_T ](\d\d)[.:](\d\d)[.:](\d\d)")


@dataclass(frozen=True)
class Trace:
    day: date
    columns: dict[str, NDArray[np.float64]]
    """One value per second, or NaN, for each key of VALID_RANGES and for `is_5g`, `is_lte` and `is_idle`."""


def list_trace_paths(directory: Path) -> list[Path]:
    """Return the CSV files and the recorder's logs under `directory`. The recorder also writes other text files."""
    paths = sorted(path for path in directory.rglob("*") if path.is_file() and path.name[0] != ".")
    return [path for path in paths if path.suffix.lower() == ".csv" or _is_recorder_log(path)]


def read_trace(path: Path) -> Trace:
    """Keep the last row of each second, and repeat it for at most MAX_FILL_S seconds that have no row."""
    rows = Table(path, REQUIRED_COLUMNS, RECORDER_COLUMNS).parse_numeric_rows(
        _select_numeric_columns, lambda row: (_parse_timestamp(row["timestamp"]), _parse_measurements(row))
    )
    return _resample_rows(dict(rows))


def _is_recorder_log(path: Path) -> bool:
    if path.suffix.lower() != ".txt":
        return False
    try:
        with path.open("rb") as file:
            return re.search(rb"(?i)\btimestamp\b.*\b(level|rsrp)\b", file.read(1 << 14)) is not None
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error


def _select_numeric_columns(header: tuple[str, ...]) -> list[str]:
    names = [*map(str.lower, VALID_RANGES), *(() if "rawcellid" in header else ("node", "cellid"))]
    return [name for name in names if name in header]


def _parse_timestamp(text: str) -> datetime:
    match = TIMESTAMP_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(f"Timestamp is {text!r}; expected the form 2019.11.25_15.34.34")
    year, month, day, hour, minute, second = map(int, match.groups())
    return datetime(year, month, day, hour, minute, second)


def _parse_measurements(row: dict[str, str]) -> dict[str, float]:
    network_mode = row["networkmode"].upper()
    is_5g = network_mode.startswith(("5G", "NR")) or row.get("networktech", "").upper() == "5G"
    measurements = {
        "is_5g": float(is_5g),
        "is_lte": float(network_mode.startswith(("LTE", "4G")) and not is_5g),
        "is_idle": float(row["state"].upper() == "I"),
    }
    for name, (minimum, maximum) in VALID_RANGES.items():
        value = _parse_cell_identity(row) if name == "RAWCELLID" else _parse_number(row, name)
        measurements[name] = value if minimum <= value <= maximum else math.nan
    return measurements


def _parse_cell_identity(row: dict[str, str]) -> float:
    """`CellID` is unique only within a `Node`. A GSM cell has no node."""
    if "rawcellid" in row:
        return _parse_number(row, "RAWCELLID")
    if not {"node", "cellid"} <= row.keys():
        raise ValueError("expected the column RAWCELLID, or the columns Node and CellID")
    node = _parse_number(row, "Node")
    return (0 if math.isnan(node) else node * 2**16) + _parse_number(row, "CellID")


def _parse_number(row: dict[str, str], name: str) -> float:
    text = row.get(name.lower(), "")
    try:
        return float(text) if text.strip("-") else math.nan
    except ValueError:
        raise ValueError(f"{name} is {text!r}; expected a number or '-'") from None


def _resample_rows(rows: dict[datetime, dict[str, float]]) -> Trace:
    times = sorted(rows)
    gaps_s = np.diff([int((time - times[0]).total_seconds()) for time in times], prepend=0)
    row_seconds = np.minimum(gaps_s, MAX_GAP_S).cumsum()
    seconds = np.arange(row_seconds[-1] + 1)
    row_indices = np.searchsorted(row_seconds, seconds, side="right") - 1
    table = np.array([list(rows[time].values()) for time in times])[row_indices]
    table[seconds - row_seconds[row_indices] > MAX_FILL_S] = np.nan
    return Trace(times[0].date(), dict(zip(rows[times[0]], table.T, strict=True)))
