"""A worker that is offered more datagrams than it can read."""

import socket

import pytest

from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.escalation.serving_loop import ServingLoop, WorkerHost
from cellcascade.hub.escalation.socket_backlog import SocketBacklog
from cellcascade.link.datagram.envelope import EXCHANGE_ID_BYTES, FIRST_WORKER_CHANNEL, SessionUpdate, open_response
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.datagram.tower_session import TowerSession
from cellcascade.link.sockets import bind_socket
from cellcascade.model.serving.cost import ModelCost
from cellcascade.protocol.escalation import decode_response, encode_requests
from tests.cascade import create_message, draw_features, load_served_model

DATAGRAMS_PER_S, SLACK_S = 5000, 0.04


@pytest.fixture
def sockets():
    with bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0) as receiver, socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect(receiver.getsockname())
        yield receiver, sender


def send_datagrams(sender, count):
    for _ in range(count):
        sender.send(bytes(150))


def test_limited_buffer_counts_its_drops_and_is_restored_when_they_end(sockets):
    receiver, sender = sockets
    backlog = SocketBacklog(receiver)
    backlog.limit_buffer(16, now_s=0)
    for now_s in (0.15, 0.3):
        send_datagrams(sender, 100)
        queued_count = backlog.discard_datagrams(1000)
        assert 8 <= queued_count <= 32 and backlog.take_drop_count(now_s) == 100 - queued_count
    assert backlog.take_drop_count(now_s=1) == 0
    send_datagrams(sender, 100)
    assert (backlog.discard_datagrams(60), backlog.discard_datagrams(60)) == (60, 40)


def test_replacement_of_a_worker_restores_the_buffer(sockets):
    receiver, sender = sockets
    SocketBacklog(receiver).limit_buffer(16, now_s=0)
    backlog = SocketBacklog(receiver)
    send_datagrams(sender, 100)
    assert backlog.discard_datagrams(1000) == 100


class OverloadedHost(WorkerHost):
    """A real socket on a simulated clock. Its sender ignores the worker's advice."""

    def __init__(self, receiver, sender, request_rate, call_s=1e-4):
        super().__init__(receiver)
        self.now_s, self.on_time_count, self.call_s, self.slowdown_factor = 0.0, 0, call_s, 1
        self._sender, self._request_rate, self._arrivals_s = sender, request_rate, {}
        self._session, self._features = TowerSession(KeyGrant(1, b"s" * 32), None, ("", 0), 0, 0), draw_features(1)

    def spend_time(self, duration_s):
        self.now_s += duration_s
        while (arrival_s := len(self._arrivals_s) / self._request_rate) <= self.now_s:
            (payload,) = encode_requests(1, [create_message(len(self._arrivals_s), self._features)], 1400)
            datagram, self._cipher = self._session.seal_request(FIRST_WORKER_CHANNEL, payload, arrival_s + SLACK_S)
            self._arrivals_s[datagram[:EXCHANGE_ID_BYTES]] = arrival_s
            self._sender.send(datagram)

    def get_time_s(self):
        return self.now_s

    def receive_datagrams(self):
        arrivals = super().receive_datagrams()
        self.spend_time(self.slowdown_factor * len(arrivals) / 2 / DATAGRAMS_PER_S)
        return [
            (datagram, address, self._arrivals_s[datagram[:EXCHANGE_ID_BYTES]]) for datagram, address, _ in arrivals
        ]

    def send_datagram(self, datagram, address):
        self.spend_time(self.slowdown_factor / 2 / DATAGRAMS_PER_S)
        is_answered = all(decode_response(open_response(self._cipher, datagram)[0]).answers)
        self.on_time_count += is_answered and self.now_s < self._arrivals_s[datagram[:EXCHANGE_ID_BYTES]] + SLACK_S

    def run_call(self, call):
        self.spend_time(elapsed_s := self.slowdown_factor * self.call_s)
        return call.compute_probabilities(), elapsed_s

    def serve_until(self, loop, end_s):
        while self.now_s < end_s:
            self.spend_time(max(loop.serve_call() or 0, 0))


def create_worker(host):
    server = RequestServer(0, 1, 0)
    server.sessions.apply_update(SessionUpdate(1, "tower", b"s" * 32, measure_raw_offset_s()))
    server.set_models({load_served_model(1, for_hub=True): ModelCost(host.call_s, 1e-7)})
    return server, ServingLoop(server, host, has_spare_processor=False)


@pytest.mark.parametrize("demand_ratio", [1.3, 3])
def test_worker_keeps_its_datagram_rate_if_senders_ignore_its_advice(sockets, demand_ratio):
    server, loop = create_worker(host := OverloadedHost(*sockets, demand_ratio * DATAGRAMS_PER_S))
    host.serve_until(loop, 1)
    assert host.on_time_count > 0.9 * DATAGRAMS_PER_S
    assert server.rejected_request_count == pytest.approx((demand_ratio - 1) * DATAGRAMS_PER_S, rel=0.15)
    assert server.controller.advice.rate_limit > 0


@pytest.mark.parametrize(("demand_ratio", "call_s"), [(0.7, 1e-4), (0.6, 8e-3)])
def test_buffer_that_was_limited_during_a_slowdown_drops_nothing_afterwards(sockets, demand_ratio, call_s):
    server, loop = create_worker(host := OverloadedHost(*sockets, demand_ratio * DATAGRAMS_PER_S, call_s))
    buffer_bytes = host.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    for end_s, host.slowdown_factor in [(0.5, 1), (1, 5), (1.7, 1)]:
        host.serve_until(loop, end_s)
    rejected_count = server.rejected_request_count
    host.serve_until(loop, 2.5)
    assert server.rejected_request_count == rejected_count > 0
    assert host.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) == buffer_bytes
