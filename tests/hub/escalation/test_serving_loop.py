"""A worker's handling of datagrams, through a real socket."""

import select
import socket
import time

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.escalation.serving_loop import ServingLoop, WorkerHost
from cellcascade.link.datagram.envelope import FIRST_WORKER_CHANNEL, SessionUpdate, open_response
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.datagram.tower_session import TowerSession
from cellcascade.link.sockets import bind_socket
from cellcascade.model.serving.cost import ModelCost
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import (
    BACKUP,
    COPY,
    FIRST,
    Advice,
    Message,
    decode_response,
    encode_payload,
    encode_requests,
)
from tests.cascade import compute_expected, create_message, create_pair, decode_answer, draw_features, load_served_model

FEATURES = draw_features(10)
MODELS = [load_served_model(generation, for_hub=True) for generation in (1, 2)]


class WorkerUnderTest:
    def __init__(self, hub_socket, tower_socket, is_overlapped):
        now_s = time.monotonic()
        self.server = RequestServer(0, 1, now_s + 1e6)  # The advice never changes.
        self.server.sessions.apply_update(SessionUpdate(1, "tower", b"s" * 32, now_s + measure_raw_offset_s() - 100))
        self.server.set_models(dict.fromkeys(MODELS, ModelCost(1e-5, 1e-7)))
        self.server.controller.max_call_s = 200
        self._loop = ServingLoop(self.server, WorkerHost(hub_socket), is_overlapped)
        self._session = TowerSession(KeyGrant(1, b"s" * 32), None, ("", 0), now_s - 100, 0, measure_raw_offset_s)
        self._hub_socket, self._socket = hub_socket, tower_socket

    def send_payloads(self, payloads, lifetime_s=1000):
        for payload in payloads:
            datagram, self._cipher = self._session.seal_request(
                FIRST_WORKER_CHANNEL, payload, time.monotonic() + lifetime_s
            )
            self._socket.sendto(datagram, self._hub_socket.getsockname())

    def send_messages(self, generation, *messages, lifetime_s=1000):
        self.send_payloads(encode_requests(generation, list(messages), 1400), lifetime_s)

    def receive_responses(self, count):
        """Return the responses in the order of their requests."""
        datagrams = []
        while len(datagrams) < count:
            self._loop.serve_call()
            if select.select([self._socket], [], [], 0.001)[0]:
                datagrams.append(self._socket.recv(2000))
        payloads = [open_response(self._cipher, datagram)[0] for datagram in sorted(datagrams)]
        return [payload and decode_response(payload) for payload in payloads]


@pytest.fixture(params=[False, True], ids=["serial", "overlapped"])
def worker(request, monkeypatch):
    monkeypatch.setattr("cellcascade.hub.escalation.serving_loop._MIN_OVERLAPPED_CALL_S", 0)
    with (
        bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0) as hub_socket,
        socket.socket(type=socket.SOCK_DGRAM) as tower_socket,
    ):
        worker = WorkerUnderTest(hub_socket, tower_socket, request.param)
        worker.server.controller.advice = Advice(accepts_backups=False)
        yield worker


def check_answer(answer, generation, features):
    np.testing.assert_allclose(
        decode_answer(answer), compute_expected(create_pair(generation).hub, features), atol=1e-4
    )


def test_worker_converts_deadlines_from_the_raw_clock(worker, monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: time.monotonic() - 5000)
    worker = WorkerUnderTest(worker._hub_socket, worker._socket, is_overlapped=False)
    worker.send_messages(1, create_message(0, FEATURES))
    check_answer(worker.receive_responses(1)[0].answers[0], 1, FEATURES)


def test_requests_that_arrive_together_are_answered_by_their_own_generations(worker):
    generations = [1, 2, 3, 1, 2]
    for index, generation in enumerate(generations):
        worker.send_messages(generation, create_message(index, FEATURES[index : 2 * index + 1]))
    responses = worker.receive_responses(5)
    assert [response.generation for response in responses] == generations
    assert (responses[2].reason, responses[2].answers) == (FallbackReason.GENERATION_UNAVAILABLE, [])
    for index in (0, 1, 3, 4):
        check_answer(*responses[index].answers, generations[index], FEATURES[index : 2 * index + 1])


def test_copies_are_answered_and_computed_once(worker):
    worker.send_messages(1, create_message(1, FEATURES[:2]))
    worker.receive_responses(1)
    for kind in (FIRST, COPY):
        worker.send_messages(1, create_message(2, FEATURES[2:5], kind), create_message(1, FEATURES[:2], COPY))
    for response in worker.receive_responses(2):
        check_answer(response.answers[1] + response.answers[0], 1, FEATURES[:5])
    assert (worker.server.answered_row_count, worker.server.backup_row_count) == (5, 0)
    worker.send_messages(1, create_message(65, FEATURES[5:7]))  # It has the cache slot of message 1.
    check_answer(*worker.receive_responses(1)[0].answers, 1, FEATURES[5:7])


def test_backup_is_computed_only_in_idle_time_and_may_return_as_a_copy(worker):
    for kind, expected_count in [(BACKUP, 0), (COPY, 2)]:
        worker.send_messages(1, create_message(1, FEATURES[:2], kind))
        assert len(decode_answer(worker.receive_responses(1)[0].answers[0] or b"")) == expected_count
    worker.server.controller.advice = Advice()
    worker.send_messages(1, create_message(2, FEATURES, BACKUP))
    check_answer(*worker.receive_responses(1)[0].answers, 1, FEATURES)


def test_message_is_assembled_from_the_parts_of_any_copies_with_the_same_part_count(worker):
    thirds, halves = (encode_requests(1, [create_message(9, FEATURES)], size_bytes) for size_bytes in (150, 200))
    assert (len(thirds), len(halves)) == (3, 2) and max(map(len, thirds)) <= 150
    worker.send_payloads([thirds[2], halves[1], thirds[0], thirds[0], thirds[1], thirds[2]])
    responses = worker.receive_responses(6)
    assert [len(response.answers) for response in responses] == [0, 0, 0, 0, 1, 1]
    check_answer(*responses[-1].answers, 1, FEATURES)
    assert worker.server.answered_row_count == len(FEATURES)


@pytest.mark.parametrize(("value", "decision_type"), [(np.nan, 0), (np.inf, 0), (1e30, 0), (1.0, 9)])
def test_invalid_row_gets_nan(worker, value, decision_type):
    worker.send_messages(1, create_message(1, np.full_like(FEATURES[:1], value), decision_type=decision_type))
    probabilities = decode_answer(*worker.receive_responses(1)[0].answers)
    assert len(probabilities) == 1 and np.isnan(probabilities).all()


@settings(max_examples=50, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.integers(0, 9), st.binary(max_size=70) | st.binary(min_size=34, max_size=34))
def test_malformed_request_does_not_affect_the_others(worker, header_bytes, body):
    message_id = 2 * worker.server.answered_row_count
    (payload,) = encode_requests(1, [Message(message_id, FIRST, 3, body)], 1400)
    worker.send_payloads([payload[:header_bytes] + body, payload])
    worker.send_messages(1, create_message(message_id + 1, FEATURES[:2]))
    check_answer(*worker.receive_responses(3)[2].answers, 1, FEATURES[:2])


def test_expired_request_is_dropped_and_displaced_request_is_refused(worker):
    worker.server.scheduler.costs[MODELS[0]] = ModelCost(100, 1)
    for index, lifetime_s in enumerate([200, -50, 50]):
        worker.send_messages(1, create_message(index, FEATURES[:3]), lifetime_s=lifetime_s)
    answered, refused = worker.receive_responses(2)
    check_answer(*answered.answers, 1, FEATURES[:3])
    assert (refused.reason, refused.answers) == (FallbackReason.HUB_OVERLOADED, [b""])
    server = worker.server
    assert (server.answered_row_count, server.shed_row_count, server.rejected_request_count) == (3, 3, 1)


def test_response_that_cannot_be_sent_does_not_affect_the_others(worker, monkeypatch):
    oversized_payloads = [bytes(70_000)]
    monkeypatch.setattr(
        "cellcascade.hub.escalation.request_server.encode_payload",
        lambda response: oversized_payloads.pop() if oversized_payloads else encode_payload(response),
    )
    for index in range(2):
        worker.send_messages(1, create_message(index, FEATURES[:2]))
    check_answer(*worker.receive_responses(1)[0].answers, 1, FEATURES[:2])
    assert not oversized_payloads


def test_deeply_nested_request_is_rejected_and_the_worker_continues(worker):
    worker.send_payloads([b"\x95\x01\x90\x00\x01" + b"\x91" * 1200 + b"\0", b""])
    assert worker.receive_responses(2)[1] == b""
