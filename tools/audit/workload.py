"""The record layouts of docs/client.md, and the rows that the recorder sends and the checker recomputes."""

import time
import zlib
from pathlib import Path
from typing import BinaryIO

import numpy as np

FEATURE_COUNT = 64
"""Rows of fewer than 48 features have no coarse levels."""
TOWER_FEATURE_COUNT = 16
CLASS_COUNT = 4
DECISION_TYPES = ("handoff", "interference")
ROLES = ("tower", "hub")
POOL_ROW_COUNT = 2039

_FEATURES = ("features", "<f4", FEATURE_COUNT)
REQUEST = np.dtype([("id", "<u8"), ("issued_ns", "<i8"), ("type", "u1"), ("reserved", "V3"), _FEATURES])
OUTCOME = np.dtype([("type", "u1"), ("label", "u1"), ("reserved", "V2"), _FEATURES])
OUTCOME_BY_ID = np.dtype([("id", "<u8"), ("label", "u1"), ("reserved", "V7")])
SENT = np.dtype([("id", "<u8"), ("issued_ns", "<i8"), ("send_lag_us", "<i4")])
RECEIVED = np.dtype(
    [("received_ns", "<i8"), ("id", "<u8"), ("generation", "<u4"), ("confidence", "<f4")]
    + [(name, "u1") for name in ("error", "source", "reason", "action")]
    + [("class_count", "<u2"), ("flags", "<u2"), ("probabilities", "<f4", CLASS_COUNT)]
)
LOCAL, ESCALATED, FALLBACK = 1, 2, 3
SOURCES = ("", "local", "escalated", "local_fallback")
NOT_READY, OVERLOADED = 1, 6
PROVISIONAL, REDUCED_PRECISION, FALLBACK_MODEL = 1, 2, 4
COARSE_LEVEL_SHIFT = 3
CLIENTS = ("native", "http", "python")
_CLIENT_SHIFT = 56


def create_first_id(client: str) -> int:
    """A request ID contains the index of its client, and stays unique across restarts of the recorder."""
    return CLIENTS.index(client) << _CLIENT_SHIFT | time.monotonic_ns()


def mask_client(rows: np.ndarray, client: str) -> np.ndarray:
    return rows["id"] >> _CLIENT_SHIFT == CLIENTS.index(client)


def open_record_files(directory: Path, tower_id: str, client: str) -> list[BinaryIO]:
    return [(directory / f"{tower_id}.{client}.{suffix}").open("ab", buffering=0) for suffix in ("sent", "received")]


def build_row_pool(tower_id: str) -> np.ndarray:
    """Return the OUTCOME rows of `tower_id`. The request with ID `i` is row `i % POOL_ROW_COUNT`."""
    random = np.random.default_rng(zlib.crc32(tower_id.encode()))
    rows = np.zeros(POOL_ROW_COUNT, OUTCOME)
    rows["type"] = random.integers(2, size=len(rows))
    rows["features"] = random.normal(size=(len(rows), FEATURE_COUNT))
    weights = np.random.default_rng(0).normal(size=(2, FEATURE_COUNT, CLASS_COUNT))
    weights[:, TOWER_FEATURE_COUNT:] *= 0.25
    rows["label"] = np.einsum("rf,rfc->rc", rows["features"], weights[rows["type"]]).argmax(axis=1)
    return rows
