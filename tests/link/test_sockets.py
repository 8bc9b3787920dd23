import socket

from cellcascade.link.sockets import SEND_BUFFER_BYTES, bind_socket


def test_udp_socket_has_more_than_the_default_send_buffer():
    with bind_socket(socket.SOCK_DGRAM, "127.0.0.1", 0) as bound, socket.socket(type=socket.SOCK_DGRAM) as plain:
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)  # The kernel caps and doubles it.
        sizes_bytes = [item.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for item in (bound, plain)]
    assert sizes_bytes[0] == sizes_bytes[1]
