"""Answers the frames of the native client protocol."""

import asyncio
from collections.abc import Iterator
from functools import lru_cache
from typing import Protocol

import msgspec
import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema, encode_announcement
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import LabelledRows
from cellcascade.protocol.client import (
    OUTCOME_BY_ID_DTYPE,
    ErrorCode,
    FrameKind,
    FrameRun,
    Records,
    build_requests,
    get_outcome_dtype,
    get_request_dtype,
    get_request_struct,
)
from cellcascade.tower.api.client_listener import MAX_STEP_ROWS, ClientConnection
from cellcascade.tower.decisions.outcomes_by_id import RESTORE_POLL_INTERVAL_S, OutcomeResolver
from cellcascade.tower.decisions.request_queue import Arrival
from cellcascade.tower.row import DecisionSink

MAX_CLIENT_SCHEMA_BYTES = 256 << 10
_REQUESTS = FrameKind.REQUESTS.value
_FRAME_COST_ROWS = 8
_MAX_HELD_BYTES, _FRAME_COST_BYTES = 4 << 20, 256
"""Above this size of a connection's `held_outcomes`, the oldest frames wait no longer for their decisions."""


class Backend(Protocol):
    """The part of the decision service that the native protocol uses."""

    outcome_resolver: OutcomeResolver

    @property
    def active(self) -> ServedModel | None: ...

    def queue_requests(self, feature_count: int, payload: bytes, sink: DecisionSink, arrival: Arrival) -> None: ...

    def has_backlog(self, sink: DecisionSink) -> bool: ...

    def reject_requests(self, sink: DecisionSink, request_ids: list[int], code: ErrorCode) -> None: ...

    def add_outcomes(self, rows: LabelledRows) -> None: ...

    def count_errors(self, code: ErrorCode, count: int = 1) -> None: ...


class NativeApi:
    def __init__(self, service: Backend) -> None:
        self._service = service

    def handle_frames(self, connection: ClientConnection, runs: Iterator[FrameRun]) -> Iterator[int]:
        """Yield the cost of each step, in computed rows. Raise InputError for a protocol error."""
        for kind, width, payloads in runs:
            if kind == _REQUESTS:
                record_bytes = get_request_struct(width).size
                _check_payload_size(payloads[0], record_bytes)
                payload, step_bytes = b"".join(payloads), MAX_STEP_ROWS * record_bytes
                for offset in range(0, len(payload) or 1, step_bytes):
                    while self._service.has_backlog(connection.write_decisions):
                        yield MAX_STEP_ROWS  # The socket buffer slows the client, so that it cannot fill the queue.
                    if not connection.is_writable:
                        break
                    self._queue_requests(connection, width, payload[offset : offset + step_bytes])
                    inputs = connection.client_schema.inputs
                    yield max(_FRAME_COST_ROWS, len(inputs)) if inputs else _FRAME_COST_ROWS
            elif kind in (FrameKind.OUTCOMES, FrameKind.OUTCOMES_BY_ID):
                dtype = get_outcome_dtype(width) if kind == FrameKind.OUTCOMES else OUTCOME_BY_ID_DTYPE
                _check_payload_size(payloads[0], dtype.itemsize)
                for payload in payloads:
                    self._announce_schema(connection)
                    self._queue_outcomes(connection, np.frombuffer(payload, dtype))
                    id_count = len(payload) // dtype.itemsize if kind == FrameKind.OUTCOMES_BY_ID else 0
                    yield max(_FRAME_COST_ROWS, len(connection.client_schema.inputs), id_count)
            elif kind == FrameKind.CLIENT_SCHEMA:
                connection.client_schema = _decode_client_schema(payloads[-1])
                yield max(_FRAME_COST_ROWS, len(connection.client_schema.inputs))
            else:
                raise InputError(f"a client cannot send a frame of kind {kind}")

    def _announce_schema(self, connection: ClientConnection) -> None:
        if (model := self._service.active) and connection.schema is not model.schema:
            if connection.schema != model.schema:
                connection.write_frame(FrameKind.SCHEMA, 0, encode_announcement(model.generation, model.schema))
            connection.schema = model.schema

    def _queue_requests(self, connection: ClientConnection, width: int, payload: bytes) -> None:
        model, client_schema, sink = self._service.active, connection.client_schema, connection.write_decisions
        if model and connection.schema is not model.schema:
            self._announce_schema(connection)
        if model and (client_schema.inputs or (width,) != model.flat_shape):
            records = np.frombuffer(payload, get_request_dtype(width))
            try:
                rows = client_schema.assemble_rows(model.schema, client_schema.unpack_inputs(records["features"]))
            except InputError:
                self._service.reject_requests(sink, records["request_id"].tolist(), ErrorCode.WRONG_FEATURE_COUNT)
                return
            records = build_requests(records["request_id"], records["issued_ns"], records["decision_type"], rows)
            width, payload = model.feature_count, records.tobytes()
        self._service.queue_requests(width, payload, sink, (connection.earliest_arrival_ns, connection.last_active_ns))

    def _queue_outcomes(self, connection: ClientConnection, records: Records) -> None:
        """Frames get their STATUS in order. One that waits for a predecessor's decisions delays no request."""
        connection.held_outcomes.append((connection.client_schema, records))
        connection.held_bytes += records.nbytes + _FRAME_COST_BYTES
        if len(connection.held_outcomes) == 1:
            self._poll_outcomes(connection)
        while connection.held_bytes > _MAX_HELD_BYTES:
            self._answer_outcomes(connection)

    def _poll_outcomes(self, connection: ClientConnection) -> None:
        records, resolver = connection.held_outcomes[0][1], self._service.outcome_resolver
        if records.dtype is OUTCOME_BY_ID_DTYPE and resolver.must_wait(records["request_id"].tolist()):
            asyncio.get_running_loop().call_later(RESTORE_POLL_INTERVAL_S, self._poll_outcomes, connection)
            return
        self._answer_outcomes(connection)
        if connection.held_outcomes:
            asyncio.get_running_loop().call_soon(self._poll_outcomes, connection)

    def _answer_outcomes(self, connection: ClientConnection) -> None:
        client_schema, records = connection.held_outcomes.popleft()
        connection.held_bytes -= records.nbytes + _FRAME_COST_BYTES
        code, message = self._add_outcomes(client_schema, records)
        if code:
            self._service.count_errors(code)
        connection.write_frame(FrameKind.STATUS, code, message.encode())

    def _add_outcomes(self, client_schema: ClientSchema, records: Records) -> tuple[ErrorCode, str]:
        model = self._service.active
        if model is None:
            return ErrorCode.NOT_READY, ErrorCode.NOT_READY.format_message(0)
        try:
            if records.dtype is OUTCOME_BY_ID_DTYPE:
                request_ids = records["request_id"].tolist()
                self._service.outcome_resolver.add_labels(model.schema, client_schema, request_ids, records["label"])
            elif len(records):
                decision_types, inputs = records["decision_type"], client_schema.unpack_inputs(records["features"])
                rows = client_schema.assemble_outcomes(model.schema, decision_types, inputs, records["label"])
                self._service.add_outcomes(rows)
        except InputError as error:
            return ErrorCode.INVALID_OUTCOME, str(error)
        return ErrorCode.NONE, ""


@lru_cache(maxsize=16)
def _decode_client_schema(payload: bytes) -> ClientSchema:
    if len(payload) > MAX_CLIENT_SCHEMA_BYTES:
        raise InputError(f"CLIENT_SCHEMA frame has {len(payload)} bytes; the limit is {MAX_CLIENT_SCHEMA_BYTES}")
    try:
        return msgspec.json.decode(payload, type=ClientSchema)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"invalid CLIENT_SCHEMA frame: {error}") from error


def _check_payload_size(payload: bytes, record_bytes: int) -> None:
    if len(payload) % record_bytes:
        raise InputError(f"frame payload has {len(payload)} bytes; expected a multiple of {record_bytes}")
