"""A worker's replies to many source ports, over IPv4 and IPv6."""

import socket
from contextlib import ExitStack

import pytest

from cellcascade.link.sockets import bind_socket
from tests.cascade import create_message
from tests.hub.escalation.test_serving_loop import FEATURES, WorkerUnderTest, check_answer
from tests.link.network import skip_without_ipv6

SENDER_COUNT = 200


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_replies_reach_their_senders_across_reads(host):
    if ":" in host:
        skip_without_ipv6()
    with ExitStack() as stack:
        hub_socket = stack.enter_context(bind_socket(socket.SOCK_DGRAM, host, 0))
        senders = [
            stack.enter_context(socket.socket(hub_socket.family, socket.SOCK_DGRAM)) for _ in range(SENDER_COUNT)
        ]
        worker = WorkerUnderTest(hub_socket, None, is_overlapped=False)
        rows = [FEATURES[index % len(FEATURES), None] for index in range(SENDER_COUNT)]
        for index, worker._socket in enumerate(senders):
            worker.send_messages(1, create_message(index, rows[index]))
        for _ in senders:
            worker._loop.serve_call()
        for index, worker._socket in enumerate(senders):
            worker._socket.settimeout(10)
            worker._socket.recv(1, socket.MSG_PEEK)
            check_answer(*worker.receive_responses(1)[0].answers, 1, rows[index])
