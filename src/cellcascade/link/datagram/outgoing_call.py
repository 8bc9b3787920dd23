"""The tower's state machine for one call: PUSH the request, INVOKE, POLL until the handler returns, PULL the rest."""

import math
from collections import deque

from cellcascade.link.datagram.frames import (
    DATA_HEADER,
    INVOKE_HOLD_S,
    MAX_MESSAGE_BYTES,
    POLL_HOLD_S,
    REQUEST_HEADER,
    RESULT_HEADER,
    RequestKind,
    ResponseKind,
)
from cellcascade.link.rpc import CallError, RetryLaterError

INLINE_RESPONSE_BYTES = 512
MAX_RETRANSMIT_TIMEOUT_S = 1.0
HOLD_TIMES_S = {RequestKind.INVOKE: INVOKE_HOLD_S, RequestKind.POLL: POLL_HOLD_S}


class OutgoingCall:
    """In each phase, a set of offsets is missing. Each missing offset is either queued or in flight."""

    def __init__(self, call_id: int, message: bytes, max_payload_bytes: int) -> None:
        self.result: tuple[int, bytes] | CallError | None = None
        self.unanswered_since_s = math.inf
        """When the first frame after the last progress was sent, plus the time since then with no frame in flight."""
        self._idle_since_s = math.inf
        self._call_id = call_id
        self._message = message
        self._push_bytes = max_payload_bytes - REQUEST_HEADER.size
        self._pull_bytes = max_payload_bytes - DATA_HEADER.size
        self._status = 0
        self._response = bytearray()
        self._backoff = 1
        self._backed_off_s = -math.inf
        if len(message) > self._push_bytes:
            self._start_phase(RequestKind.PUSH, range(0, len(message), self._push_bytes))
        else:
            self._start_phase(RequestKind.INVOKE, range(1))

    def _start_phase(self, kind: RequestKind, offsets: range) -> None:
        self.kind = kind
        self.is_transferring = kind not in HOLD_TIMES_S
        self.queued_offsets = deque(offsets)
        self.in_flight: dict[int, tuple[float, float]] = {}
        """The send time and the retransmission time of each offset."""
        self._missing_offsets = set(offsets)

    def encode_next_frame(self) -> tuple[bytes, int]:
        """Return the frame for the first queued offset, and the size of its largest response frame."""
        offset = self.queued_offsets[0]
        if self.kind is RequestKind.PULL:
            length = self._get_pull_length(offset)
            return REQUEST_HEADER.pack(self.kind, self._call_id, offset, length), DATA_HEADER.size + length
        if self.kind is RequestKind.PUSH:
            data = self._message[offset : offset + self._push_bytes]
            return REQUEST_HEADER.pack(self.kind, self._call_id, offset, 0) + data, DATA_HEADER.size
        data = self._message if self.kind is RequestKind.INVOKE and len(self._message) <= self._push_bytes else b""
        header = REQUEST_HEADER.pack(self.kind, self._call_id, len(self._message) - len(data), INLINE_RESPONSE_BYTES)
        return header + data, RESULT_HEADER.size + INLINE_RESPONSE_BYTES

    def is_stalled(self) -> bool:
        """Return whether two retransmission timeouts have passed without a response."""
        return self._backoff > 2

    def compute_frame_timeout_s(self, base_timeout_s: float) -> float:
        return min(base_timeout_s * self._backoff, MAX_RETRANSMIT_TIMEOUT_S) + HOLD_TIMES_S.get(self.kind, 0)

    def record_send(self, timeout_s: float, now_s: float) -> None:
        self.in_flight[self.queued_offsets.popleft()] = (now_s, now_s + timeout_s)
        self.unanswered_since_s = min(self.unanswered_since_s + max(0.0, now_s - self._idle_since_s), now_s)
        self._idle_since_s = math.inf

    def requeue_lost_frames(self, now_s: float) -> list[float]:
        """Queue each frame that is past its retransmission time, and return their send times."""
        offsets = [offset for offset, (_, retransmit_s) in self.in_flight.items() if now_s >= retransmit_s]
        self.queued_offsets.extendleft(offsets)
        send_times = [self.in_flight.pop(offset)[0] for offset in offsets]
        if send_times and max(send_times) >= self._backed_off_s:
            self._backoff, self._backed_off_s = min(2 * self._backoff, 16), now_s
        if not self.in_flight:
            self._idle_since_s = min(self._idle_since_s, now_s)
        return send_times

    def handle_response(self, kind: RequestKind, offset: int, frame: bytes) -> None:
        """Apply the response to a frame of `kind` and `offset`. One from an earlier phase or a repeat is ignored."""
        if kind is not self.kind or offset not in self._missing_offsets or self.result is not None:
            return
        self._missing_offsets.remove(offset)
        if self.in_flight.pop(offset, None) is None:
            self.queued_offsets.remove(offset)
        self._backoff = 1
        response_kind = frame[0] if frame else None
        if response_kind == ResponseKind.PENDING and not self.is_transferring:
            self._start_phase(RequestKind.POLL, range(1))
            return
        self.unanswered_since_s = math.inf
        if kind is RequestKind.PULL:
            is_valid = response_kind == ResponseKind.DATA and self._store_data(offset, frame)
        elif kind is RequestKind.PUSH:
            is_valid = response_kind == ResponseKind.DATA
        else:
            is_valid = response_kind == ResponseKind.RESULT and self._store_result(frame)
        if not is_valid:
            self.result = RetryLaterError("the hub machine no longer holds the call's state")
        elif not self._missing_offsets and kind is RequestKind.PUSH:
            self._start_phase(RequestKind.INVOKE, range(1))
        elif not self._missing_offsets:
            self.result = (self._status, bytes(self._response))

    def _get_pull_length(self, offset: int) -> int:
        return min(self._pull_bytes, len(self._response) - offset)

    def _store_data(self, offset: int, frame: bytes) -> bool:
        length = self._get_pull_length(offset)
        self._response[offset : offset + length] = frame[DATA_HEADER.size :]
        return len(frame) == DATA_HEADER.size + length

    def _store_result(self, frame: bytes) -> bool:
        if len(frame) < RESULT_HEADER.size:
            return False
        _, self._status, size_bytes = RESULT_HEADER.unpack_from(frame)
        data = frame[RESULT_HEADER.size :]
        if not len(data) <= size_bytes <= MAX_MESSAGE_BYTES:
            return False
        self._response = bytearray(data).ljust(size_bytes, b"\0")
        self._start_phase(RequestKind.PULL, range(len(data), size_bytes, self._pull_bytes))
        return True
