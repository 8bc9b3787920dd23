"""A worker's side of the tower links: from datagrams to decoded requests, and from answers to datagrams."""

import socket
import time
from collections.abc import Mapping, Sequence

from cellcascade.hub.escalation.datagram_batch import DatagramBatchSocket
from cellcascade.hub.escalation.request_batch import RequestBatch, encode_responses
from cellcascade.hub.escalation.request_group import RequestGroup
from cellcascade.link.datagram.envelope import FIRST_WORKER_CHANNEL, MAX_LATENESS_MS, ReplyState, SessionTable
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import FallbackReason

Handle = tuple[bytes, ReplyState]


class EscalationEndpoint:
    def __init__(self, udp_socket: socket.socket, worker_index: int, max_datagram_bytes: int) -> None:
        self.sessions = SessionTable(FIRST_WORKER_CHANNEL + worker_index)
        self.rate_limit = 0
        """The rows per second that each tower may send, or 0 for no limit."""
        self.has_backlog = False
        """Whether `receive_requests` left datagrams in the socket."""
        self._socket = DatagramBatchSocket(udp_socket, max_datagram_bytes)
        self._max_datagram_bytes = max_datagram_bytes

    @property
    def rejected_request_count(self) -> int:
        """Requests that were expired or invalid."""
        return self.sessions.rejected_count

    def wait_until_readable(self) -> None:
        self._socket.wait_until_readable()

    def receive_requests(self, models: Mapping[int, ServedModel], now_s: float) -> list[RequestGroup[Handle]]:
        """Return the requests that need a model call, and answer the others.

        While the socket has a backlog, a request whose deadline is before `now_s` is dropped without a response.
        """
        batch = RequestBatch[ReplyState](models)
        for arrivals in self._socket.receive_batch():
            payloads, states = self.sessions.open_requests(arrivals, now_s + self.has_backlog * MAX_LATENESS_MS / 1e3)
            batch.add_requests(payloads, [state[2] for state in states], states)
        self.has_backlog = self._socket.batch_fill_ratio == 1
        groups, refusals = batch.decode_rows()
        for reason, handles in refusals.items():
            self.send_answers(handles, [0] * len(handles), None, reason)
        if self.sessions.has_ready_replies():
            self._send_responses((), ())
        return groups

    def send_answers(
        self,
        handles: Sequence[Handle],
        answered_counts: Sequence[int],
        probabilities: Floats | None,
        reason: FallbackReason,
    ) -> None:
        """Answer the leading `answered_counts` rows of each request. `reason` applies to its other rows."""
        headers, states = zip(*handles, strict=True)
        self._send_responses(states, encode_responses(headers, answered_counts, probabilities, reason, self.rate_limit))

    def _send_responses(self, states: Sequence[ReplyState], responses: Sequence[bytes]) -> None:
        replies = self.sessions.seal_responses(states, responses, self._max_datagram_bytes, time.monotonic())
        self._socket.send_replies(*replies)

    @staticmethod
    def get_tower_id(handle: Handle) -> str:
        return handle[1][0].tower_id
