import socket
from contextlib import ExitStack

from cellcascade.hub.escalation import datagram_batch
from cellcascade.hub.escalation.datagram_batch import DatagramBatchSocket
from cellcascade.link.sockets import bind_socket

SENDER_COUNT = 200


def test_replies_reach_their_senders_across_chunks_and_batches(monkeypatch):
    monkeypatch.setattr(datagram_batch, "MAX_BATCH_DATAGRAMS", 128)
    with ExitStack() as stack:
        server = stack.enter_context(bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0))
        senders = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(SENDER_COUNT)]
        for index, sender in enumerate(senders):
            sender.settimeout(60)
            sender.sendto(b"%d" % index, server.getsockname())
        batch_socket, received_count = DatagramBatchSocket(server, 100), 0
        while received_count < SENDER_COUNT:
            batch_socket.wait_until_readable()
            datagrams = [datagram for chunk in batch_socket.receive_batch() for datagram in chunk]
            assert batch_socket.batch_fill_ratio == len(datagrams) / 128
            indices = list(reversed(range(len(datagrams))))
            batch_socket.send_replies(
                [batch_socket.first_index + index for index in indices],
                [b"reply " + datagrams[index] for index in indices],
            )
            received_count += len(datagrams)
        assert [sender.recv(100) for sender in senders] == [b"reply %d" % index for index in range(SENDER_COUNT)]
        assert list(batch_socket.receive_batch()) == []


def test_oversized_reply_is_dropped_and_the_next_is_sent():
    with bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0) as server, socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.settimeout(60)
        sender.sendto(b"request", server.getsockname())
        batch_socket = DatagramBatchSocket(server, 100)
        batch_socket.wait_until_readable()
        assert list(batch_socket.receive_batch()) == [[b"request"]]
        batch_socket.send_replies([0, 0], [bytes(200_000), b"reply"])
        assert sender.recv(100) == b"reply"
