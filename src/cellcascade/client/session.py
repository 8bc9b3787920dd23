"""The protocol state of one connection to a tower, which both clients share. This module performs no I/O."""

import time

import msgspec

from cellcascade.client.records import Decision, Request, build_error
from cellcascade.model.client_schema import ClientSchema, SchemaAnnouncement, map_class_names
from cellcascade.model.schema import Schema
from cellcascade.protocol.client import (
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Frame,
    FrameDecoder,
    FrameKind,
    Source,
    encode_frame,
)
from cellcascade.protocol.labelling import PendingCall, unpack_record


class ClientSession:
    def __init__(self) -> None:
        self._decoder = FrameDecoder()
        self._client_schema = ClientSchema()
        self._announcements: list[tuple[SchemaAnnouncement, dict[int, tuple[str, ...]]]] = []
        """Each with its class names by decision type, the newest first."""

    def get_schema(self) -> Schema:
        """The tower announces the schema before its first successful response."""
        return self._announcements[0][0].schema

    def encode_request(self, request: Request) -> bytes:
        """Return the bytes that the caller must send before those of any later request."""
        if request.client_schema == self._client_schema:
            return request.frame
        declaration = encode_frame(FrameKind.CLIENT_SCHEMA, 0, msgspec.json.encode(request.client_schema))
        self._client_schema = request.client_schema
        return declaration + request.frame

    def decode_responses(self, data: bytes) -> list[Frame]:
        """Return the DECISIONS and STATUS frames that `data` completes. A protocol error raises ConnectionError."""
        frames = []
        for frame in self._decoder.decode_frames(data):
            if frame.kind == FrameKind.PROTOCOL_ERROR:
                raise ConnectionError(f"the tower closed the connection: {frame.payload.decode(errors='replace')}")
            if frame.kind == FrameKind.SCHEMA:
                announcement = msgspec.json.decode(frame.payload, type=SchemaAnnouncement)
                self._announcements.insert(0, (announcement, map_class_names(announcement.schema)))
            else:
                frames.append(frame)
        return frames

    def build_decisions(self, request: Request, call: PendingCall) -> list[Decision]:
        """Return the decisions with their final labels, or raise the error of the first row that has one."""

        def decode_records(records: list[bytes]) -> list[Decision]:
            return [self._decode_record(request, *pair) for pair in zip(request.decision_types, records, strict=True)]

        return call.build_result(decode_records, time.monotonic_ns)

    def _decode_record(self, request: Request, decision_type: int, record: bytes) -> Decision:
        fields = unpack_record(record)
        request_id, generation, confidence, error, source, reason, action, class_count, flags = fields[:9]
        if error == ErrorCode.WRONG_FEATURE_COUNT:  # Repeat the tower's check, for a message that names the input.
            request.client_schema.assemble_rows(self.get_schema(), request.inputs)
        if error:
            raise build_error(error, ErrorCode(error).format_message(class_count))
        return Decision(
            action,
            fields[9 : 9 + class_count],
            confidence,
            Source(source),
            FallbackReason(reason),
            generation,
            flags & DecisionFlag.REDUCED_PRECISION.value > 0,
            next(names[decision_type] for item, names in self._announcements if item.generation <= generation),
            request_id,
            flags & DecisionFlag.FALLBACK_MODEL.value > 0,
        )


def check_status(frame: Frame) -> None:
    if frame.width:
        raise build_error(frame.width, frame.payload.decode())
