"""Answers the frames of the native client protocol."""

from functools import lru_cache
from typing import Protocol

import msgspec
import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema, SchemaAnnouncement, is_complete_row
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import LabelledRows
from cellcascade.protocol.client import (
    ErrorCode,
    FrameKind,
    FrameRun,
    build_requests,
    get_outcome_dtype,
    get_request_dtype,
    get_request_struct,
)
from cellcascade.tower.api.client_listener import ClientConnection
from cellcascade.tower.decisions.row import DecisionSink


class Backend(Protocol):
    """The part of the decision service that the native protocol uses."""

    active: ServedModel | None

    def queue_requests(self, feature_count: int, payload: bytes, sink: DecisionSink, version: int) -> None: ...

    def reject_requests(self, sink: DecisionSink, request_ids: list[int], code: ErrorCode) -> None: ...

    def add_outcomes(self, rows: LabelledRows) -> None: ...

    def count_errors(self, code: ErrorCode, count: int = 1) -> None: ...


class NativeApi:
    def __init__(self, service: Backend) -> None:
        self._service = service

    def handle_frames(self, connection: ClientConnection, runs: list[FrameRun]) -> None:
        """Raise InputError for a protocol error."""
        model = self._service.active
        if runs and model and connection.schema is not model.schema:
            _announce_schema(connection, model)
        for kind, width, payloads in runs:
            if kind == FrameKind.REQUESTS:
                _check_payload_size(payloads[0], get_request_struct(width).size)
                self._queue_requests(connection, width, b"".join(payloads))
            elif kind == FrameKind.OUTCOMES:
                _check_payload_size(payloads[0], get_outcome_dtype(width).itemsize)
                for payload in payloads:
                    code, message = self._add_outcomes(connection, width, payload)
                    if code:
                        self._service.count_errors(code)
                    connection.write_frame(FrameKind.STATUS, code, message.encode())
            elif kind == FrameKind.CLIENT_SCHEMA and connection.protocol_version > 1:
                connection.client_schema = _decode_client_schema(payloads[-1])
            else:
                raise InputError(f"a version {connection.protocol_version} client cannot send a frame of kind {kind}")

    def _queue_requests(self, connection: ClientConnection, width: int, payload: bytes) -> None:
        model, client_schema, sink = self._service.active, connection.client_schema, connection.write_decisions
        if model and (client_schema.inputs or not is_complete_row(model.schema, (width,))):
            records = np.frombuffer(payload, get_request_dtype(width))
            inputs = client_schema.unpack_inputs(records["features"])
            try:
                rows = client_schema.assemble_rows(model.schema, inputs)
            except InputError:
                self._service.reject_requests(sink, records["request_id"].tolist(), ErrorCode.WRONG_FEATURE_COUNT)
                return
            records = build_requests(records["request_id"], records["issued_ns"], records["decision_type"], rows)
            width, payload = model.feature_count, records.tobytes()
        self._service.queue_requests(width, payload, sink, connection.protocol_version)

    def _add_outcomes(self, connection: ClientConnection, width: int, payload: bytes) -> tuple[ErrorCode, str]:
        model, client_schema = self._service.active, connection.client_schema
        if model is None:
            return ErrorCode.NOT_READY, ErrorCode.NOT_READY.format_message(0)
        if payload:
            records = np.frombuffer(payload, get_outcome_dtype(width))
            decision_types, inputs = records["decision_type"], client_schema.unpack_inputs(records["features"])
            try:
                rows = client_schema.assemble_outcomes(model.schema, decision_types, inputs, records["label"])
                self._service.add_outcomes(rows)
            except InputError as error:
                return ErrorCode.INVALID_OUTCOME, str(error)
        return ErrorCode.NONE, ""


def _announce_schema(connection: ClientConnection, model: ServedModel) -> None:
    if connection.protocol_version > 1 and connection.schema != model.schema:
        announcement = SchemaAnnouncement(model.generation, model.schema)
        connection.write_frame(FrameKind.SCHEMA, 0, msgspec.json.encode(announcement))
    connection.schema = model.schema


@lru_cache(maxsize=16)
def _decode_client_schema(payload: bytes) -> ClientSchema:
    try:
        client_schema = msgspec.json.decode(payload, type=ClientSchema)
        _ = client_schema.values_dtype  # NumPy limits the number of dimensions.
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"invalid CLIENT_SCHEMA frame: {error}") from error
    return client_schema


def _check_payload_size(payload: bytes, record_bytes: int) -> None:
    if len(payload) % record_bytes:
        raise InputError(f"frame payload has {len(payload)} bytes; expected a multiple of {record_bytes}")
