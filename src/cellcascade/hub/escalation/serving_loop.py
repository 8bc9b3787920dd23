"""The main thread of a worker: moves datagrams from its socket through the request server to the model, and back."""

import math
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, NoReturn

import numpy as np

from cellcascade.hub.escalation.model_call import ModelCall
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.escalation.socket_backlog import SocketBacklog
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.sockets import Arrival, receive_datagrams
from cellcascade.model.spec import Floats

_READ_DATAGRAM_COUNT = 16
_MIN_OVERLAPPED_CALL_S = 0.001
"""Passing a shorter call to another thread costs more than the overlap gains."""


class WorkerHost:
    """The clock, the socket and the processor of a serving loop. A run in virtual time replaces them."""

    def __init__(self, udp_socket: socket.socket) -> None:
        self.socket = udp_socket

    def get_time_s(self) -> float:
        return time.monotonic()

    def receive_datagrams(self) -> list[Arrival]:
        return receive_datagrams(self.socket, _READ_DATAGRAM_COUNT)

    def send_datagram(self, datagram: bytes, address: Any) -> None:
        self.socket.sendto(datagram, address)

    def run_call(self, call: ModelCall) -> tuple[Floats, float]:
        """Return the probabilities and the elapsed time."""
        start_s = time.monotonic()
        return call.compute_probabilities(), time.monotonic() - start_s


class ServingLoop:
    def __init__(self, server: RequestServer, host: WorkerHost, has_spare_processor: bool) -> None:
        """With `has_spare_processor`, a GPU or a second core, a busy worker's I/O continues during model calls."""
        self.busy_since_s = math.inf
        """The start of the current iteration, or infinity while the loop waits for a request."""
        self._server = server
        self._host = host
        self._model_thread = (
            ThreadPoolExecutor(1, initializer=np.seterr, initargs=("ignore",)) if has_spare_processor else None
        )
        self._backlog = SocketBacklog(host.socket)
        self._backlog_count = 0
        """The consecutive reads that have left datagrams in the socket."""
        self._read_count = 0
        self._call_s = self._busy_s = self._model_time_s = 0.0

    def get_totals(self) -> dict[str, float]:
        return {
            "escalations_answered_total": self._server.answered_row_count,
            "escalation_backups_total": self._server.backup_row_count,
            "escalations_shed_total": self._server.shed_row_count,
            "guest_rows_answered_total": self._server.guest_answered_row_count,
            "guest_rows_shed_total": self._server.guest_shed_row_count,
            "escalation_requests_rejected_total": self._server.rejected_request_count,
            "busy_seconds_total": self._busy_s,
            "model_seconds_total": self._model_time_s,
        }

    def serve_forever(self) -> NoReturn:
        while True:
            if (idle_s := self.serve_call()) is not None:
                if idle_s > 0:
                    select.select([], [], [], idle_s)  # time.sleep fails under libfaketime, which the lab uses.
                select.select([self._host.socket], [], [])

    def serve_call(self) -> float | None:
        """Receive, and make at most one model call.

        Return None if work remains, and otherwise the time to sleep before waiting for a datagram.
        """
        server, host, controller = self._server, self._host, self._server.controller
        start_s = self.busy_since_s = host.get_time_s()
        self._receive_requests()
        if server.scheduler.queue:
            self._run_call(server.take_call(host.get_time_s()))
        else:
            self._send_responses()
        elapsed_s = host.get_time_s() - start_s
        self._busy_s += elapsed_s
        controller.totals.busy_s += elapsed_s
        if self._backlog_count or server.scheduler.queue or server.responses:
            return None
        self.busy_since_s = math.inf
        return controller.poll_interval_s - elapsed_s

    def _run_call(self, call: ModelCall) -> None:
        """An overlapped call is answered during the next one."""
        is_busy = not self._server.controller.advice.accepts_backups
        if self._model_thread and is_busy and self._call_s >= _MIN_OVERLAPPED_CALL_S:
            future = self._model_thread.submit(self._host.run_call, call)
            self._send_responses()
            while wait([future], max(self._call_s / 4, _MIN_OVERLAPPED_CALL_S)).not_done:
                self._receive_requests()
            probabilities, self._call_s = future.result()
            self._server.finish_call(call, probabilities, self._call_s)
        else:
            self._send_responses()
            probabilities, self._call_s = self._host.run_call(call)
            self._server.finish_call(call, probabilities, self._call_s)
            self._send_responses()
        self._model_time_s += self._call_s

    def _receive_requests(self) -> None:
        """Read until the socket is empty, or until reading and answering would take half of the longest call.

        Under a backlog, datagrams that have waited for longer than that call are shed.
        """
        host, server, max_call_s = self._host, self._server, self._server.controller.max_call_s
        end_s, read_count, discard_count = host.get_time_s() + max_call_s / 2, 0, _READ_DATAGRAM_COUNT
        while True:
            arrivals, now_s = host.receive_datagrams(), host.get_time_s()
            server.add_datagrams(arrivals, now_s, measure_raw_offset_s())
            read_count += len(arrivals)
            is_full = len(arrivals) == _READ_DATAGRAM_COUNT
            if self._backlog_count and is_full and arrivals[-1][2] < now_s - max_call_s:
                if self._backlog_count > 1:  # Discarding has not ended the backlog, as it would after a stall.
                    self._backlog.limit_buffer(self._read_count, now_s)
                discard_count *= 4
                server.record_discarded_datagrams(self._backlog.discard_datagrams(discard_count))
            if not is_full or now_s + server.scheduler.predict_response_time_s() > end_s:
                break
        self._backlog_count, self._read_count = self._backlog_count + 1 if is_full else 0, read_count
        if drop_count := self._backlog.take_drop_count(now_s):
            server.record_discarded_datagrams(drop_count)

    def _send_responses(self) -> None:
        if responses := self._server.responses:
            get_time_s, send_datagram = self._host.get_time_s, self._host.send_datagram
            start_s = get_time_s()
            for request, payload in responses:
                try:  # A stall between two responses is hold time, so each reads the clock.
                    send_datagram(request.seal_response(payload, get_time_s()), request.address)
                except OSError:
                    continue
            elapsed_s = get_time_s() - start_s
            self._server.scheduler.record_responses(len(responses), elapsed_s)
            self._server.controller.totals.send_s += elapsed_s
            responses.clear()
