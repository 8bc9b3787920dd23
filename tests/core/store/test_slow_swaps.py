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
from tests.core.support import CORE_IDS, build_fleet


async def test_large_swap_outlasts_the_timeout_of_a_small_one(tmp_path, monkeypatch):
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
            assert await member.put_record("state", Record(1, bytes(140_000)), Record(2, bytes(140_000)))
            with pytest.raises(StoreUnavailableError, match="no quorum"):
                await member.put_record("leader", Record(1, b"a"), Record(2, b"b"))
        await runner.cleanup()
