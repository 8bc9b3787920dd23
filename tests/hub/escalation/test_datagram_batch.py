import socket
import time
from contextlib import ExitStack

import pytest

from cellcascade.hub.escalation import datagram_batch
from cellcascade.hub.escalation.datagram_batch import DatagramBatchSocket
from cellcascade.link.sockets import bind_socket
from tests.link.network import skip_without_ipv6

SENDER_COUNT = 200


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_replies_reach_their_senders_across_chunks_and_batches(monkeypatch, host):
    if ":" in host:
        skip_without_ipv6()
    monkeypatch.setattr(datagram_batch, "MAX_BATCH_DATAGRAMS", 128)
    with ExitStack() as stack:
        server = stack.enter_context(bind_socket(socket.SOCK_DGRAM, host, 0))
        start_s = time.monotonic()
        senders = [stack.enter_context(socket.socket(server.family, socket.SOCK_DGRAM)) for _ in range(SENDER_COUNT)]
        for index, sender in enumerate(senders):
            sender.settimeout(60)
            sender.sendto(b"%d" % index, server.getsockname())
        batch_socket, received_count = DatagramBatchSocket(server, 100), 0
        while received_count < SENDER_COUNT:
            batch_socket.wait_until_readable()
            arrivals = [arrival for chunk in batch_socket.receive_batch() for arrival in chunk]
            datagrams, addresses, times_s = zip(*reversed(arrivals), strict=True)
            assert batch_socket.batch_fill_ratio == len(datagrams) / 128
            assert start_s - 0.1 < min(times_s) <= max(times_s) < time.monotonic() + 0.1
            batch_socket.send_replies(addresses, [b"reply " + datagram for datagram in datagrams])
            received_count += len(datagrams)
        assert [sender.recv(100) for sender in senders] == [b"reply %d" % index for index in range(SENDER_COUNT)]
        assert list(batch_socket.receive_batch()) == []


def test_oversized_reply_is_dropped_and_the_next_is_sent():
    with bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0) as server, socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.settimeout(60)
        sender.sendto(b"request", server.getsockname())
        batch_socket = DatagramBatchSocket(server, 100)
        batch_socket.wait_until_readable()
        (((_, address, _),),) = batch_socket.receive_batch()
        batch_socket.send_replies([address, address], [bytes(200_000), b"reply"])
        assert sender.recv(100) == b"reply"
