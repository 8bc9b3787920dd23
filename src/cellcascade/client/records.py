"""Conversion between the clients' Python values and protocol frames."""

import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import FLAT_ROW_NAME, ClientInput, ClientSchema, Inputs
from cellcascade.model.schema import IMPLICIT_INPUT_NAME
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import (
    MAX_OUTCOME_ID_COUNT,
    OUTCOME_BY_ID_DTYPE,
    ErrorCode,
    FallbackReason,
    FrameKind,
    Source,
    build_outcomes,
    build_requests,
    encode_frame,
)
from cellcascade.protocol.labelling import PendingCall
from cellcascade.protocol.request_ids import allocate_request_ids

MAX_WIDTH = 0xFFFF

Features: TypeAlias = ArrayLike | Mapping[str, ArrayLike]
"""The float32 values in the order of the generation's schema, or an array for each input name."""


class TowerError(Exception):
    """The tower cannot answer now. A later call may succeed."""


class NotReadyError(TowerError):
    """The tower has no active generation, or is shutting down."""


class OverloadedError(TowerError):
    """The tower has shed a row, and its generation has no fallback model."""


@dataclass(frozen=True, slots=True)
class Decision:
    action: int
    """Index of the class with the least expected cost. Without action costs, that is the most probable class."""
    probabilities: tuple[float, ...]
    tower_confidence: float
    """From 0 to 1, whichever model answered. The tower escalates a row below the generation's threshold."""
    source: Source
    reason: FallbackReason
    generation: int
    is_reduced_precision: bool = False
    """The hub computed the answer from features of reduced precision, because the link had no room for exact ones."""
    class_names: tuple[str, ...] = ()
    """The names of the classes that `action` and `probabilities` index."""
    request_id: int = field(default=0, compare=False)
    """Names the decision in `report_outcomes_by_id`, and in the tower's decision log."""
    is_fallback_model: bool = False
    """The overloaded tower shed the row. The answer and `tower_confidence` are those of the small fallback model."""

    @property
    def action_name(self) -> str:
        return self.class_names[self.action]


class Request(NamedTuple):
    client_schema: ClientSchema
    inputs: Inputs
    decision_types: list[int]
    frame: bytes


def add_row_axis(features: Any) -> Features:
    return {name: [row] for name, row in features.items()} if isinstance(features, Mapping) else [features]


def encode_requests(
    decision_types: ArrayLike, features: Features, issued_ns: int | None, ignore_unknown: bool
) -> tuple[PendingCall, Request]:
    """Return the call that collects the rows' decisions, and its request."""
    now_ns = time.monotonic_ns()
    issued_ns = issued_ns if issued_ns is not None and 0 < issued_ns < now_ns else now_ns
    client_schema, inputs, rows = _convert_features(features, (), ignore_unknown)
    request_ids = allocate_request_ids(len(rows))
    records = build_requests(request_ids, issued_ns, _convert_column("decision_types", decision_types, rows), rows)
    frame = encode_frame(FrameKind.REQUESTS, rows.shape[1], records.tobytes())
    request = Request(client_schema, inputs, records["decision_type"].tolist(), frame)
    return PendingCall(request_ids, issued_ns), request


def encode_outcomes(decision_types: ArrayLike, features: Features, labels: ArrayLike, ignore_unknown: bool) -> Request:
    class_names, labels = _convert_labels(labels)
    client_schema, inputs, rows = _convert_features(features, class_names, ignore_unknown)
    records = build_outcomes(
        _convert_column("decision_types", decision_types, rows), _convert_column("labels", labels, rows), rows
    )
    return Request(client_schema, inputs, [], encode_frame(FrameKind.OUTCOMES, rows.shape[1], records.tobytes()))


def encode_outcomes_by_id(request_ids: ArrayLike, labels: ArrayLike, ignore_unknown: bool) -> Request:
    class_names, labels = _convert_labels(labels)
    ids = np.atleast_1d(request_ids)
    if ids.ndim > 1 or len(ids) > MAX_OUTCOME_ID_COUNT or (ids.size and (ids.dtype.kind not in "iu" or ids.min() < 0)):
        raise InputError(f"request_ids must be 1 to {MAX_OUTCOME_ID_COUNT} values of Decision.request_id")
    records = np.zeros(len(ids), OUTCOME_BY_ID_DTYPE)
    records["request_id"], records["label"] = ids, _convert_column("labels", labels, ids)
    frame = encode_frame(FrameKind.OUTCOMES_BY_ID, 0, records.tobytes())
    return Request(ClientSchema((), class_names, ignore_unknown), {}, [], frame)


def build_error(code: int, message: str) -> Exception:
    if code == ErrorCode.NOT_READY:
        return NotReadyError(message)
    return OverloadedError(message) if code == ErrorCode.OVERLOADED else InputError(message)


def _convert_labels(labels: ArrayLike) -> tuple[tuple[str, ...], NDArray[Any]]:
    """Return the class names, if `labels` are names, and the indices. The type of each element decides what it is."""
    if (array := np.asarray(labels)).dtype.kind not in "UO":
        return (), array
    array = np.asarray(labels, object)  # NumPy has converted the integers of a mixed list to strings.
    items = array.ravel().tolist()
    if all(isinstance(item, int | np.integer | np.bool_) for item in items):
        return (), np.array(items).reshape(array.shape)
    if not all(isinstance(item, str) for item in items):
        type_names = sorted({type(item).__name__ for item in items})
        raise InputError(f"labels has values of type {type_names}; expected only class indices or only class names")
    names = list(map(str.__str__, items))  # `str` would return the qualified name of an enum member.
    index_by_name = {name: index for index, name in enumerate(sorted(set(names)))}
    return tuple(index_by_name), np.array([index_by_name[name] for name in names]).reshape(array.shape)


def _convert_features(
    features: Features, class_names: tuple[str, ...], ignore_unknown: bool
) -> tuple[ClientSchema, Inputs, Floats]:
    """Return the description of `features`, their arrays, and the `features` field of their records."""
    if isinstance(features, Mapping):
        inputs = {name: _convert_input(name, values, None) for name, values in features.items()}
    else:
        inputs = {IMPLICIT_INPUT_NAME: (rows := _convert_input(IMPLICIT_INPUT_NAME, features, np.float32))}
        if rows.ndim < 2 or rows.shape[1] > MAX_WIDTH:
            raise InputError(f"features has shape {rows.shape}; expected rows of at most {MAX_WIDTH} numbers")
        if rows.ndim == 2:
            return ClientSchema((), class_names, ignore_unknown), {FLAT_ROW_NAME: rows}, rows
    specs = (
        ClientInput(name, "float32" if array.dtype.kind == "f" else "int64", array.shape[1:])
        for name, array in inputs.items()
    )
    client_schema = ClientSchema(tuple(specs), class_names, ignore_unknown)
    return client_schema, inputs, client_schema.pack_inputs(inputs)


def _convert_input(name: str, values: ArrayLike, dtype: type[np.float32] | None) -> NDArray[Any]:
    try:
        with np.errstate(over="ignore"):  # The tower rejects the resulting infinity.
            array = np.asarray(values, dtype)
    except (TypeError, ValueError, OverflowError) as error:
        raise InputError(f"{name} is not an array of numbers: {error}") from error
    if dtype is None:
        if not isinstance(name, str) or not 0 < len(name) <= 128:
            raise InputError(f"input name {name!r} is not a string of 1 to 128 characters")
        if array.dtype.kind not in "fiub" or (array.dtype == np.uint64 and (array >> 63).any()):
            raise InputError(f"{name} is not an array of numbers that fit float32 or int64")
        if not array.ndim or 0 in array.shape[1:]:
            raise InputError(f"{name} has shape {array.shape}; expected at least one value for each row")
    return array


def _convert_column(name: str, values: ArrayLike, rows: NDArray[Any]) -> NDArray[np.uint8]:
    column = np.asarray(values)
    if column.shape not in ((), (len(rows),)):
        raise InputError(f"{name} has shape {column.shape}; expected one value or {len(rows)} values")
    if column.size and (column.dtype.kind not in "iub" or column.min() < 0 or column.max() > 255):
        raise InputError(f"{name} must contain integers from 0 to 255")
    return column.astype(np.uint8)
