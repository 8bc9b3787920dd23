"""Conversion between the clients' Python values and protocol frames."""

import time
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellcascade.errors import InputError
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import (
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Frame,
    FrameDecoder,
    FrameKind,
    Source,
    build_outcomes,
    build_requests,
    encode_frame,
    get_decision_struct,
)
from cellcascade.protocol.labelling import PendingCall

MAX_WIDTH = 0xFFFF


class TowerError(Exception):
    """The tower cannot answer now. A later call may succeed."""


class NotReadyError(TowerError):
    """The tower has no active generation, or is shutting down."""


class OverloadedError(TowerError):
    """The tower's request queue is full."""


@dataclass(frozen=True, slots=True)
class Decision:
    action: int
    """Index of the most probable class."""
    probabilities: tuple[float, ...]
    tower_confidence: float
    """Margin between the tower model's two highest probabilities, whichever model answered."""
    source: Source
    reason: FallbackReason
    generation: int
    is_reduced_precision: bool = False
    """The hub computed the answer from features of reduced precision, because the link had no room for exact ones."""


def encode_requests(
    first_id: int, decision_types: ArrayLike, features: ArrayLike, issued_ns: int | None
) -> tuple[PendingCall, bytes]:
    """Return the call that collects the rows' decisions, and their frame."""
    now_ns = time.monotonic_ns()
    issued_ns = issued_ns if issued_ns is not None and 0 < issued_ns < now_ns else now_ns
    rows = _convert_features(features)
    request_ids = range(first_id, first_id + len(rows))
    records = build_requests(request_ids, issued_ns, _convert_column("decision_types", decision_types, rows), rows)
    return PendingCall(request_ids, issued_ns), encode_frame(FrameKind.REQUESTS, rows.shape[1], records.tobytes())


def encode_outcomes(decision_types: ArrayLike, features: ArrayLike, labels: ArrayLike) -> bytes:
    rows = _convert_features(features)
    records = build_outcomes(
        _convert_column("decision_types", decision_types, rows), _convert_column("labels", labels, rows), rows
    )
    return encode_frame(FrameKind.OUTCOMES, rows.shape[1], records.tobytes())


def decode_responses(decoder: FrameDecoder, data: bytes) -> list[Frame]:
    """Return the frames that `data` completes, or raise ConnectionError if the tower reports a protocol error."""
    frames = decoder.decode_frames(data)
    for kind, _, payload in frames:
        if kind == FrameKind.PROTOCOL_ERROR:
            raise ConnectionError(f"the tower closed the connection: {payload.decode(errors='replace')}")
    return frames


def decode_decisions(records: list[bytes]) -> list[Decision]:
    """Raise the error of the first record that has one."""
    decisions = []
    header_bytes = get_decision_struct(0).size
    for record in records:
        fields = get_decision_struct((len(record) - header_bytes) // 4).unpack(record)
        _, generation, confidence, error, source, reason, action, class_count, flags = fields[:9]
        if error:
            raise build_error(error, ErrorCode(error).format_message(class_count))
        probabilities, is_reduced = fields[9 : 9 + class_count], flags & DecisionFlag.REDUCED_PRECISION.value > 0
        decisions.append(
            Decision(action, probabilities, confidence, Source(source), FallbackReason(reason), generation, is_reduced)
        )
    return decisions


def build_error(code: int, message: str) -> Exception:
    if code == ErrorCode.NOT_READY:
        return NotReadyError(message)
    return OverloadedError(message) if code == ErrorCode.OVERLOADED else InputError(message)


def _convert_features(features: ArrayLike) -> Floats:
    try:
        with np.errstate(over="ignore"):  # The tower rejects the resulting infinity.
            rows = np.asarray(features, np.float32)
    except (TypeError, ValueError, OverflowError) as error:
        raise InputError(f"features is not an array of numbers: {error}") from error
    if rows.ndim != 2 or rows.shape[1] > MAX_WIDTH:
        raise InputError(f"features has shape {rows.shape}; expected rows of at most {MAX_WIDTH} numbers")
    return rows


def _convert_column(name: str, values: ArrayLike, rows: Floats) -> NDArray[np.uint8]:
    column = np.asarray(values)
    if column.shape not in ((), (len(rows),)):
        raise InputError(f"{name} has shape {column.shape}; expected one value or {len(rows)} values")
    if column.size and (column.dtype.kind not in "iub" or column.min() < 0 or column.max() > 255):
        raise InputError(f"{name} must contain integers from 0 to 255")
    return column.astype(np.uint8)
