"""The native protocol between a client and its tower: little-endian frames of fixed-size records on a stream.

`docs/client.md` specifies the format.
"""

import struct
from collections.abc import Iterator
from enum import IntEnum, IntFlag
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellcascade.errors import InputError

PROTOCOL_VERSION = 2
MAX_PAYLOAD_BYTES = 1 << 20
MAX_OUTCOME_ID_COUNT = 1024
LOCAL_DEADLINE_NS = 20_000_000
ESCALATED_DEADLINE_NS = 60_000_000
DELIVERY_MARGIN_NS = 3_000_000
"""The part of the escalated deadline that is reserved for timer delay and delivery."""
LOCAL_MARGIN_NS = 1_000_000
"""A local answer is sent without a timer, and its client checks the label again."""

_HEADER = struct.Struct("<BBHI")  # Version, kind, width, payload size in bytes.

OUTCOME_BY_ID_DTYPE = np.dtype({"names": ["request_id", "label"], "formats": ["<u8", "u1"], "itemsize": 16})

Records = NDArray[np.void]
FrameRun = tuple[int, int, list[bytes]]
"""The kind, the width and the payloads of consecutive frames with identical headers."""


class FrameKind(IntEnum):
    REQUESTS = 1
    """Client to tower. The tower returns one final decision record for each request record, in any order."""
    DECISIONS = 2
    OUTCOMES = 3
    """Client to tower. The tower returns one STATUS frame for each of these frames, in order."""
    STATUS = 4
    """The width field is an ErrorCode, and the payload is a UTF-8 message."""
    PROTOCOL_ERROR = 5
    """The payload is a UTF-8 message. The tower then closes the connection."""
    CLIENT_SCHEMA = 6
    """Client to tower. A JSON `ClientSchema` that describes the records of the following frames."""
    SCHEMA = 7
    """Tower to client. A JSON `SchemaAnnouncement`, before the first response that depends on it."""
    OUTCOMES_BY_ID = 8
    """Like OUTCOMES, but each record names a recent decision instead of carrying features."""


class Source(IntEnum):
    LOCAL = 1
    ESCALATED = 2
    LOCAL_FALLBACK = 3


class FallbackReason(IntEnum):
    NONE = 0
    LINK_BUDGET = 1
    """The link budget had no room for the row."""
    HUB_OVERLOADED = 2
    """The hub lacked the capacity to compute the row in time."""
    HUB_UNREACHABLE = 3
    """No hub machine had a session, or none had answered for 0.3 s."""
    TIMEOUT = 4
    """No hub answer arrived before the deadline."""
    GENERATION_UNAVAILABLE = 5
    """The hub does not serve the generation that the tower used."""
    LOCAL_DEADLINE = 6
    """The tower's own answer was too late to be `LOCAL`, or too late to escalate, or the tower shed the row."""
    HUB_ERROR = 7
    """The hub model failed on the row or returned a value that is not finite."""
    LINK_LATENCY = 8
    """The link's round trip is too long for the deadline."""


class DecisionFlag(IntFlag):
    PROVISIONAL = 1
    """The tower's answer to a row that it escalates, labelled as a `TIMEOUT` fallback. The final record follows."""
    REDUCED_PRECISION = 2
    """The hub computed the answer from features that the tower encoded with reduced precision."""
    FALLBACK_MODEL = 4
    """The overloaded tower shed the row, and the generation's fallback model computed the answer."""


COARSE_LEVEL_SHIFT = 3


def get_coarse_level(flags: int) -> int:
    """Return the level of the row encoding behind REDUCED_PRECISION, which is 0 for a compact row."""
    return flags >> COARSE_LEVEL_SHIFT & 7


class ErrorCode(IntEnum):
    NONE = 0
    NOT_READY = 1
    WRONG_FEATURE_COUNT = 2
    NON_FINITE = 3
    UNKNOWN_DECISION_TYPE = 4
    INVALID_OUTCOME = 5
    OVERLOADED = 6

    def format_message(self, feature_count: int) -> str:
        """Describe the error. `feature_count` is the row width that the active generation expects."""
        return {
            ErrorCode.NONE: "",
            ErrorCode.NOT_READY: "the tower has no active generation, or is shutting down",
            ErrorCode.WRONG_FEATURE_COUNT: f"each row must have {feature_count} features",
            ErrorCode.NON_FINITE: "a feature is NaN or above 1e9 in magnitude, or the model failed on the row",
            ErrorCode.UNKNOWN_DECISION_TYPE: "the active generation has no head for the row's decision_type",
            ErrorCode.INVALID_OUTCOME: "an outcome has an invalid label, decision_type or feature",
            ErrorCode.OVERLOADED: "the tower has more rows than it can compute in time, and no fallback model",
        }[self]


class Frame(NamedTuple):
    kind: int
    width: int
    """Features per request or outcome record, or probabilities per decision record."""
    payload: bytes


@lru_cache(maxsize=16)
def get_request_dtype(feature_count: int) -> np.dtype[np.void]:
    """`issued_ns` is CLOCK_MONOTONIC, and the deadlines count from it. The value 0 stands for the arrival time."""
    return np.dtype(
        {
            "names": ["request_id", "issued_ns", "decision_type", "features"],
            "formats": ["<u8", "<i8", "u1", ("<f4", (feature_count,))],
            "offsets": [0, 8, 16, 20],
        }
    )


@lru_cache(maxsize=16)
def get_outcome_dtype(feature_count: int) -> np.dtype[np.void]:
    return np.dtype(
        {
            "names": ["decision_type", "label", "features"],
            "formats": ["u1", "u1", ("<f4", (feature_count,))],
            "offsets": [0, 1, 4],
        }
    )


@lru_cache(maxsize=16)
def get_decision_dtype(probability_count: int) -> np.dtype[np.void]:
    """The probabilities beyond `class_count` are 0.

    If `error` is not 0, the record has no decision, and `class_count` holds the feature count that the tower expects.
    """
    return np.dtype(
        {
            "names": [
                *("request_id", "generation", "tower_confidence"),
                *("error", "source", "reason", "action", "class_count", "flags", "reserved", "probabilities"),
            ],
            "formats": ["<u8", "<u4", "<f4", "u1", "u1", "u1", "u1", "<u2", "u1", "u1", ("<f4", (probability_count,))],
        }
    )


@lru_cache(maxsize=16)
def get_request_struct(feature_count: int) -> struct.Struct:
    """The layout of `get_request_dtype`, for one record at a time. The features remain bytes."""
    return struct.Struct(f"<QqB3x{4 * feature_count}s")


@lru_cache(maxsize=16)
def get_decision_struct(probability_count: int) -> struct.Struct:
    """The layout of `get_decision_dtype`, for one record at a time."""
    return struct.Struct(f"<QIfBBBBHBx{probability_count}f")


def build_requests(
    request_ids: ArrayLike, issued_ns: ArrayLike, decision_types: ArrayLike, features: NDArray[np.float32]
) -> Records:
    """Return one request record per row of `features`. The other arguments are broadcast."""
    records = np.zeros(len(features), get_request_dtype(features.shape[1]))
    records["request_id"] = request_ids
    records["issued_ns"] = issued_ns
    records["decision_type"] = decision_types
    records["features"] = features
    return records


def build_outcomes(decision_types: ArrayLike, labels: ArrayLike, features: NDArray[np.float32]) -> Records:
    """Return one outcome record per row of `features`. The other arguments are broadcast."""
    records = np.zeros(len(features), get_outcome_dtype(features.shape[1]))
    records["decision_type"] = decision_types
    records["label"] = labels
    records["features"] = features
    return records


def encode_frame(kind: int, width: int, payload: bytes) -> bytes:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise InputError(f"frame payload has {len(payload)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
    return _HEADER.pack(PROTOCOL_VERSION, kind, width, len(payload)) + payload


class FrameDecoder:
    """Splits a byte stream into frames."""

    def __init__(self) -> None:
        self.partial_frame = b""

    def decode_frames(self, data: bytes) -> list[Frame]:
        """Return the frames that `data` completes. After an InputError, the stream cannot be resynchronized."""
        return [Frame(kind, width, payload) for kind, width, payloads in self.decode_runs(data) for payload in payloads]

    def decode_runs(self, data: bytes) -> Iterator[FrameRun]:
        """Like `decode_frames`, but parse a repeated header only once. Exhaust the result before the next call."""
        data = self.partial_frame + data
        offset, size_bytes, header_bytes = 0, len(data), _HEADER.size
        while len(header := data[offset : offset + header_bytes]) == header_bytes:
            version, kind, width, payload_bytes = _HEADER.unpack(header)
            if version != PROTOCOL_VERSION:
                raise InputError(f"client protocol version {version} is not supported; expected {PROTOCOL_VERSION}")
            if payload_bytes > MAX_PAYLOAD_BYTES:
                raise InputError(f"frame payload has {payload_bytes} bytes; the limit is {MAX_PAYLOAD_BYTES}")
            payloads = []
            while (start := offset + header_bytes) + payload_bytes <= size_bytes and data[offset:start] == header:
                offset = start + payload_bytes
                payloads.append(data[start:offset])
            if not payloads:
                break
            yield kind, width, payloads
        self.partial_frame = data[offset:]
