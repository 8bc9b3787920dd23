import asyncio
import contextlib
import itertools
import shutil

import pytest

from cellcascade.core.store.etcd.process import format_peer_url, format_socket_name
from cellcascade.core.store.interface import Record
from tests.core.store.etcd_member import retry_until_available, run_member

MEMBER_IDS = "abc"


@pytest.mark.cluster
async def test_logs_mark_a_swap_as_committed_before_it_returns(tmp_path):
    cluster_flag = "--initial-cluster=" + ",".join(f"{name}={format_peer_url(name)}" for name in MEMBER_IDS)
    async with contextlib.AsyncExitStack() as stack:
        members = [await stack.enter_async_context(run_member(tmp_path, name, cluster_flag)) for name in MEMBER_IDS]
        for name, peer in itertools.permutations(MEMBER_IDS, 2):
            socket_name = format_socket_name(peer)
            (tmp_path / name / "sockets" / socket_name).symlink_to(tmp_path / peer / "sockets" / socket_name)
        _, store = members[0]
        await retry_until_available(store.seed_state, Record(1))
        await asyncio.sleep(0.5)
        expected = await store.swap_record("state", Record(1), b"value")
        for etcd, _ in members:
            etcd.process.kill()

    records = []
    for name in MEMBER_IDS:
        async with run_member(tmp_path, name, "--force-new-cluster") as (_, store):
            records.append(await retry_until_available(store.read_unconfirmed, "state"))
    shutil.rmtree(tmp_path)

    assert records.count(expected) >= 2
