"""The tower's state machine for one call: PUSH the request, INVOKE, POLL until the handler returns, PULL the rest."""

import math
from collections import deque

from cellcascade.link.datagram.frames import (
    BACKLOG_LIMIT_BYTES,
    DATA_HEADER,
    HOLD_TIMES_S,
    MAX_MESSAGE_BYTES,
    REQUEST_HEADER,
    RESULT_HEADER,
    RequestKind,
    ResponseKind,
)
from cellcascade.link.rpc import CallError, RetryLaterError

INLINE_RESPONSE_BYTES = 512
MAX_RETRANSMIT_TIMEOUT_S = 1.0


class OutgoingCall:
    """In each phase, a set of byte ranges is missing. Each of them is either queued or in flight."""

    def __init__(self, call_id: int, message: bytes, max_payload_bytes: int, is_long_poll: bool = False) -> None:
        self.result: tuple[int, bytes] | CallError | None = None
        self.unanswered_since_s = math.inf
        """When the first frame after the last progress was sent, plus the time since then with no frame in flight."""
        self._idle_since_s = math.inf
        self._max_payload_bytes = max_payload_bytes
        self.call_id = call_id
        self._message = message
        self._is_inline = REQUEST_HEADER.size + len(message) <= max_payload_bytes
        self._invoke_kind = RequestKind.LONG_INVOKE if is_long_poll else RequestKind.INVOKE
        self._status = 0
        self._response = bytearray()
        self._backoff = 1
        self._backed_off_s = -math.inf
        if self._is_inline:
            self._start_phase(self._invoke_kind)
        else:
            self._start_phase(RequestKind.PUSH, 0, len(message))

    def _start_phase(self, kind: RequestKind, start: int = 0, stop: int = 1) -> None:
        self.kind = kind
        self.is_transferring = kind not in HOLD_TIMES_S
        self._missing_lengths = {start: stop - start} if start < stop else {}
        self.queued_offsets = deque(self._missing_lengths)
        self.in_flight: dict[int, tuple[float, float]] = {}
        """The send time and the retransmission time of each offset."""
        self._unsent_offset = start

    def encode_next_frame(self, max_payload_bytes: int, max_backlog_bytes: int = 0) -> tuple[bytes, int]:
        """Return the frame for the first queued offset, and the size of its largest response frame.

        `max_payload_bytes` limits a new fragment. A retransmitted one keeps its size.
        """
        offset, max_payload_bytes = self.queued_offsets[0], min(max_payload_bytes, self._max_payload_bytes)
        if self.kind is RequestKind.PULL:
            length = self._split_range(offset, max_payload_bytes - len(DATA_HEADER))
            frame = REQUEST_HEADER.pack(self.kind, self.call_id, offset, length)
            return frame + max_backlog_bytes.to_bytes(BACKLOG_LIMIT_BYTES), len(DATA_HEADER) + length
        if self.kind is RequestKind.PUSH:
            data = self._message[offset : offset + self._split_range(offset, max_payload_bytes - REQUEST_HEADER.size)]
            return REQUEST_HEADER.pack(self.kind, self.call_id, offset, 0) + data, len(DATA_HEADER)
        data = self._message if self._is_inline and self.kind is not RequestKind.POLL else b""
        header = REQUEST_HEADER.pack(self.kind, self.call_id, len(self._message) - len(data), INLINE_RESPONSE_BYTES)
        return header + data, RESULT_HEADER.size + INLINE_RESPONSE_BYTES

    def is_stalled(self) -> bool:
        """Return whether two retransmission timeouts have passed without a response."""
        return self._backoff > 2

    def exceeds_payload_limit(self, max_payload_bytes: int) -> bool:
        """Return whether the call is stalled by frames that may be larger than `max_payload_bytes`."""
        has_large_frames = self.is_transferring or (self._is_inline and self.kind is not RequestKind.POLL)
        return has_large_frames and self._max_payload_bytes > max_payload_bytes and self.is_stalled()

    def compute_frame_timeout_s(self, base_timeout_s: float, round_trip_s: float = 0.0) -> float:
        max_timeout_s = max(MAX_RETRANSMIT_TIMEOUT_S, 1.25 * round_trip_s)
        return min(base_timeout_s * self._backoff, max_timeout_s) + HOLD_TIMES_S.get(self.kind, 0)

    def record_send(self, timeout_s: float, now_s: float) -> None:
        self.in_flight[self.queued_offsets.popleft()] = (now_s, now_s + timeout_s)
        self.unanswered_since_s = min(self.unanswered_since_s + max(0.0, now_s - self._idle_since_s), now_s)
        self._idle_since_s = math.inf

    def requeue_lost_frames(self, now_s: float) -> None:
        """Queue each frame that is past its retransmission time."""
        offsets = [offset for offset, (_, retransmit_s) in self.in_flight.items() if now_s >= retransmit_s]
        self.queued_offsets.extendleft(offsets)
        send_times = [self.in_flight.pop(offset)[0] for offset in offsets]
        if send_times and max(send_times) >= self._backed_off_s:
            self._backoff, self._backed_off_s = min(2 * self._backoff, 16), now_s
        if not self.in_flight:
            self._idle_since_s = min(self._idle_since_s, now_s)

    def handle_response(self, kind: RequestKind, offset: int, frame: bytes) -> None:
        """Apply the response to a frame of `kind` and `offset`. One from an earlier phase or a repeat is ignored."""
        if kind is not self.kind or offset not in self._missing_lengths or self.result is not None:
            return
        length = self._missing_lengths.pop(offset)
        if self.in_flight.pop(offset, None) is None:
            self.queued_offsets.remove(offset)
        self._backoff = 1
        response_kind = frame[0] if frame else None
        if response_kind == ResponseKind.PENDING and not self.is_transferring:
            self._start_phase(RequestKind.POLL)
            return
        self.unanswered_since_s = math.inf
        if kind is RequestKind.PULL and response_kind == ResponseKind.PENDING:
            self._missing_lengths[offset] = length
            self.queued_offsets.appendleft(offset)
            return
        if kind is RequestKind.PULL:
            is_valid = response_kind == ResponseKind.DATA and self._store_data(offset, length, frame)
        elif kind is RequestKind.PUSH:
            is_valid = response_kind == ResponseKind.DATA
        else:
            is_valid = response_kind == ResponseKind.RESULT and self._store_result(frame)
        if not is_valid:
            self.result = RetryLaterError("the hub machine no longer holds the call's state")
        elif not self._missing_lengths and kind is RequestKind.PUSH:
            self._start_phase(self._invoke_kind)
        elif not self._missing_lengths:
            self.result = (self._status, bytes(self._response))

    def _split_range(self, offset: int, max_length: int) -> int:
        """Return the length of the fragment at `offset`, and queue the remainder of an unsent range after it."""
        length = self._missing_lengths[offset]
        if offset == self._unsent_offset:
            self._unsent_offset += min(length, max_length)
            if length > max_length:
                self._missing_lengths |= {offset: max_length, self._unsent_offset: length - max_length}
                self.queued_offsets.append(self._unsent_offset)
        return self._missing_lengths[offset]

    def _store_data(self, offset: int, length: int, frame: bytes) -> bool:
        self._response[offset : offset + length] = frame[len(DATA_HEADER) :]
        return len(frame) == len(DATA_HEADER) + length

    def _store_result(self, frame: bytes) -> bool:
        if len(frame) < RESULT_HEADER.size:
            return False
        _, self._status, size_bytes = RESULT_HEADER.unpack_from(frame)
        data = frame[RESULT_HEADER.size :]
        if not len(data) <= size_bytes <= MAX_MESSAGE_BYTES:
            return False
        self._response = bytearray(data).ljust(size_bytes, b"\0")
        self._start_phase(RequestKind.PULL, len(data), size_bytes)
        return True
