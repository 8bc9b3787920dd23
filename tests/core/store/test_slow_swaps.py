"""A swap waits for as long as the budget between the core nodes needs to carry it."""

import asyncio
import contextlib
from functools import partial

import msgspec
import pytest
from aiohttp import web

from cellcascade.config.links import LinkSettings
from cellcascade.core.store.etcd import member as member_module
from cellcascade.core.store.etcd.process import CLIENT_SOCKET_NAME, open_socket_directory
from cellcascade.core.store.etcd.tunnel import compute_transfer_time_s
from cellcascade.core.store.interface import Record, StoreUnavailableError
from cellcascade.core.store.verdicts import MAX_DETAILED_HISTORY_BYTES
from cellcascade.link.budget.http_budget import MIN_SHARE_MBPS, compute_share_mbps
from tests.core.support import CORE_IDS, build_fleet


async def test_timeouts_grow_with_the_state(tmp_path, monkeypatch):
    async def commit_slowly(request):
        await request.read()
        await asyncio.sleep(1)
        return web.json_response({"succeeded": True})

    monkeypatch.setattr(member_module, "REQUEST_TIMEOUT_S", 0.01)
    fleet = msgspec.structs.replace(build_fleet(), links=LinkSettings(core_core_budget_mbps=2.5))
    application = web.Application()
    application.router.add_post("/v3/kv/txn", commit_slowly)
    await (runner := web.AppRunner(application)).setup()
    with open_socket_directory(tmp_path / "sockets") as directory:
        await web.UnixSite(runner, f"{directory}/{CLIENT_SOCKET_NAME}").start()
        get_time_s = partial(compute_transfer_time_s, fleet)
        member = member_module.EtcdMember("east", CORE_IDS, tmp_path / "log", directory, get_time_s)
        async with contextlib.aclosing(member):
            with pytest.raises(StoreUnavailableError, match="no quorum"):
                await member.put_record("leader", Record(1, b"a"), Record(2, b"b"))
            assert await member.put_record("state", Record(1, bytes(140_000)), Record(2, bytes(140_000)))
            assert await member.put_record("leader", Record(1, b"a"), Record(2, b"b"))
        await runner.cleanup()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the swap takes 12 s")
def test_least_budget_carries_a_state_with_many_classes_before_etcd_gives_up():
    fleet = msgspec.structs.replace(build_fleet(), links=LinkSettings(core_core_budget_mbps=2.5))
    assert compute_share_mbps(fleet, "east") == MIN_SHARE_MBPS
    etcd_timeout_s = 5 + 2 * 1.5  # etcd adds two election timeouts to 5 s.
    assert compute_transfer_time_s(fleet, 2 * MAX_DETAILED_HISTORY_BYTES) < etcd_timeout_s
