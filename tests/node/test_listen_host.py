import socket

import pytest

from cellcascade.node.listen_host import select_listen_host
from tests.telemetry.support import build_fleet, create_context


@pytest.mark.parametrize(
    ("own_address", "peer_address", "expected"),
    [
        ("127.0.1.1", "192.0.2.2", "0.0.0.0"),
        ("127.0.1.1", "2001:db8::2", "::"),
        ("127.0.1.1", "127.0.1.2", "hub-0-a.invalid"),
        ("192.0.2.1", "192.0.2.2", "hub-0-a.invalid"),
    ],
)
def test_a_name_that_resolves_to_loopback_is_not_used_for_remote_peers(
    monkeypatch, own_address, peer_address, expected
):
    def resolve_name(host, port, type):
        return [(0, type, 0, "", (own_address if host == "hub-0-a.invalid" else peer_address, 0))]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    assert select_listen_host(create_context(build_fleet(), "hub-0-a")) == expected
