import pytest

from cellcascade.errors import InputError
from cellcascade.node.listen_host import select_listen_host
from tests.telemetry.support import build_fleet, create_context


@pytest.mark.parametrize(
    ("own_addresses", "peer_address", "expected"),
    [
        (["127.0.1.1"], "192.0.2.2", "0.0.0.0"),
        (["127.0.1.1"], "2001:db8::2", "::"),
        (["127.0.1.1"], "127.0.1.2", "127.0.1.1"),
        (["2001:db8::1", "192.0.2.1"], "192.0.2.2", "192.0.2.1"),
    ],
)
async def test_a_name_that_resolves_to_loopback_is_not_used_for_remote_peers(
    name_server, own_addresses, peer_address, expected
):
    fleet = build_fleet()
    name_server.addresses = {node.host: [peer_address] for node in (*fleet.cores, *fleet.machines_by_id.values())}
    name_server.addresses["hub-0-a.invalid"] = own_addresses
    assert await select_listen_host(create_context(fleet, "hub-0-a")) == expected


async def test_unknown_own_name_is_an_input_error(name_server):
    with pytest.raises(InputError, match=r"cannot listen on hub-0-a\.invalid: cannot resolve"):
        await select_listen_host(create_context(build_fleet(), "hub-0-a"))
