"""The hub's side of one session's calls: reassembles requests, runs handlers and serves response fragments."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from cellcascade.link.call_status import CallStatus, encode_error
from cellcascade.link.datagram.frames import (
    BACKLOG_LIMIT_BYTES,
    DATA_HEADER,
    HOLD_TIMES_S,
    MAX_MESSAGE_BYTES,
    REQUEST_HEADER,
    RESULT_HEADER,
    SLOT_COUNT,
    RequestKind,
    ResponseKind,
    decode_message,
)
from cellcascade.link.rpc import RejectedError, RetryLaterError

MAX_FRAGMENT_COUNT = 1024
MAX_RUNNING_HANDLERS = 2 * SLOT_COUNT
IDLE_CALL_TIMEOUT_S = 120.0
MAX_CHUNK_WAIT_S = 1800.0
"""Exceeds the time for a tower's four concurrent chunks at the sync share of the smallest valid budget."""
MAX_BURST_S = 0.005
"""The longest queue that a session's response fragments may build on a link that runs at its budget."""

SendResponse = Callable[[bytes], None]

_PENDING = bytes([ResponseKind.PENDING])
_UNKNOWN_CALL = bytes([ResponseKind.UNKNOWN_CALL])


def is_transfer_active(progress_s: float, syncing_s: float, idle_timeout_s: float, now_s: float) -> bool:
    """A transfer that last advanced at `progress_s` is not idle while its tower reports that it is syncing."""
    return now_s < max(progress_s, min(syncing_s, progress_s + MAX_CHUNK_WAIT_S)) + idle_timeout_s


@dataclass(slots=True)
class _IncomingCall:
    call_id: int
    used_s: float
    fragments: dict[int, bytes] = field(default_factory=dict)
    pushed_bytes: int = 0
    is_started: bool = False
    result: tuple[CallStatus, bytes] | None = None
    held_request: tuple[SendResponse, int, asyncio.TimerHandle] | None = None

    def store_fragment(self, offset: int, data: bytes) -> bool:
        if self.is_started or offset in self.fragments:
            return True
        if self.pushed_bytes + len(data) > MAX_MESSAGE_BYTES or len(self.fragments) >= MAX_FRAGMENT_COUNT:
            return False
        self.fragments[offset] = data
        self.pushed_bytes += len(data)
        return True

    def report_state(self, send_response: SendResponse, limit_bytes: int, hold_s: float) -> None:
        if not self.is_started:
            send_response(_UNKNOWN_CALL)
        elif self.result is not None:
            send_response(self.encode_state(limit_bytes))
        else:
            self.answer_held_request()
            timer = asyncio.get_running_loop().call_later(hold_s, self.answer_held_request)
            self.held_request = (send_response, limit_bytes, timer)

    def encode_state(self, limit_bytes: int) -> bytes:
        if self.result is None:
            return _PENDING
        status, body = self.result
        return RESULT_HEADER.pack(ResponseKind.RESULT, status, len(body)) + body[:limit_bytes]

    def answer_held_request(self) -> None:
        if self.held_request is not None:
            (send_response, limit_bytes, timer), self.held_request = self.held_request, None
            timer.cancel()
            send_response(self.encode_state(limit_bytes))


class CallServer:
    def __init__(
        self, tasks: asyncio.TaskGroup, run_handler: Callable[[str, bytes], Awaitable[tuple[CallStatus, bytes]]]
    ) -> None:
        self._tasks = tasks
        self._run_handler = run_handler
        self._calls: dict[int, _IncomingCall] = {}
        self._running_count = 0
        self._link_idle_s = 0.0
        self.link_rate_bytes_per_s = math.inf
        self.syncing_s = -math.inf
        """When the tower last reported a transfer in progress."""

    def handle_frame(self, frame: bytes, send_response: SendResponse, now_s: float) -> None:
        """Call `send_response` at most once, now or within the frame's hold time. A malformed frame is dropped."""
        if len(frame) < REQUEST_HEADER.size:
            return
        kind, call_id, offset, limit_bytes = REQUEST_HEADER.unpack_from(frame)
        call = self._calls.get(call_id % SLOT_COUNT)
        if call is None or call.call_id < call_id:
            call = self._calls[call_id % SLOT_COUNT] = _IncomingCall(call_id, now_s)
        elif call.call_id > call_id:
            send_response(_UNKNOWN_CALL)
            return
        call.used_s = now_s
        if kind == RequestKind.PULL:
            response = DATA_HEADER + call.result[1][offset : offset + limit_bytes] if call.result else _UNKNOWN_CALL
            max_backlog_bytes = int.from_bytes(frame[REQUEST_HEADER.size :][:BACKLOG_LIMIT_BYTES])
            self._send_paced(response, send_response, max_backlog_bytes, now_s)
        elif kind == RequestKind.PUSH:
            send_response(DATA_HEADER if call.store_fragment(offset, frame[REQUEST_HEADER.size :]) else _UNKNOWN_CALL)
        elif kind in HOLD_TIMES_S:
            if kind != RequestKind.POLL and not call.is_started and call.pushed_bytes == offset:
                self._start_call(call, frame[REQUEST_HEADER.size :])
            call.report_state(send_response, limit_bytes, HOLD_TIMES_S[kind])

    def discard_idle_calls(self, now_s: float) -> None:
        self._calls = {
            slot: call
            for slot, call in self._calls.items()
            if is_transfer_active(call.used_s, self.syncing_s, IDLE_CALL_TIMEOUT_S, now_s)
        }

    def _send_paced(self, response: bytes, send_response: SendResponse, max_backlog_bytes: int, now_s: float) -> None:
        """The tower spaces its requests, but after a stall of this process their responses would leave together.

        Even a paced backlog fills the link and delays the workers' answers, so the tower limits it.
        """
        if max_backlog_bytes and self._link_idle_s - now_s > max_backlog_bytes / self.link_rate_bytes_per_s:
            send_response(_PENDING)
            return
        wait_s = self._link_idle_s - MAX_BURST_S - now_s
        self._link_idle_s = max(self._link_idle_s, now_s) + len(response) / self.link_rate_bytes_per_s
        if wait_s > 0:
            asyncio.get_running_loop().call_later(wait_s, send_response, response)
        else:
            send_response(response)

    def _start_call(self, call: _IncomingCall, inline_data: bytes) -> None:
        message = b"".join(data for _, data in sorted(call.fragments.items())) + inline_data
        call.fragments.clear()
        call.is_started = True
        if self._running_count >= MAX_RUNNING_HANDLERS:
            call.result = encode_error(RetryLaterError(f"{MAX_RUNNING_HANDLERS} calls of this tower are running"))
        else:
            self._running_count += 1
            self._tasks.create_task(self._finish_call(call, message))

    async def _finish_call(self, call: _IncomingCall, message: bytes) -> None:
        name, body = decode_message(message)
        call.result = await self._run_handler(name, body)
        if len(call.result[1]) > MAX_MESSAGE_BYTES:
            call.result = encode_error(RejectedError(f"the response to {name} exceeds {MAX_MESSAGE_BYTES} bytes"))
        self._running_count -= 1
        call.answer_held_request()
