import asyncio

import pytest

from cellcascade.node import resolver
from cellcascade.node.resolver import resolve_host
from tests.waiting import wait_until


async def test_concurrent_callers_share_one_lookup_that_outlives_their_timeouts(name_server):
    name_server.addresses["a.test"] = ["192.0.2.1", "2001:db8::1"]
    name_server.is_responding.clear()
    for _ in range(3):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(resolve_host("a.test"), 0.01)
    name_server.is_responding.set()
    assert await resolve_host("a.test") == ("192.0.2.1", "2001:db8::1")
    assert name_server.lookup_counts == {"a.test": 1}


async def test_blocked_lookups_delay_no_known_address_and_no_thread_pool(name_server, monkeypatch):
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0)
    name_server.addresses["a.test"] = ["192.0.2.1"]
    await resolve_host("a.test")
    name_server.is_responding.clear()
    blocked = asyncio.gather(*(resolve_host(f"{index}.test") for index in range(64)), return_exceptions=True)
    await wait_until(lambda: len(name_server.lookup_counts) == 65)
    assert await resolve_host("a.test") == ("192.0.2.1",)
    assert await resolve_host("2001:db8::1") == ("2001:db8::1",)
    assert await asyncio.to_thread(int, "1") == 1
    assert not blocked.done()
    name_server.is_responding.set()
    await blocked


async def test_failed_refresh_keeps_the_addresses_and_successful_one_replaces_them(name_server, monkeypatch):
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0)
    name_server.addresses["a.test"] = ["192.0.2.1"]
    await resolve_host("a.test")
    for addresses in ({}, {}, {"a.test": ["192.0.2.2"]}):
        name_server.addresses = addresses
        name_server.is_responding.clear()
        assert await resolve_host("a.test") == ("192.0.2.1",)
        name_server.is_responding.set()
        await wait_until(resolver._cache["a.test"].lookup.done)
    assert await resolve_host("a.test") == ("192.0.2.2",)


async def test_errors_name_the_host_and_are_not_cached(name_server, monkeypatch):
    with pytest.raises(OSError, match=r"cannot resolve a\.test: Name or service not known"):
        await resolve_host("a.test")
    name_server.addresses["a.test"] = ["192.0.2.1"]
    assert await resolve_host("a.test") == ("192.0.2.1",)
    monkeypatch.setattr(resolver, "LOOKUP_TIMEOUT_S", 0.01)
    name_server.is_responding.clear()
    with pytest.raises(OSError, match=r"cannot resolve b\.test: no name server responded within 0\.01 s"):
        await resolve_host("b.test")
