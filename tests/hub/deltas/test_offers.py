"""What a hub tells the core about the copies of a delta."""

import asyncio
import errno

import pytest

from cellcascade.link.rpc import RetryLaterError
from tests.hub.deltas.delta_cluster import PERIOD_S, build_chunk, run_on_cluster


@run_on_cluster
async def test_offer_names_only_the_machines_that_store_the_payload(cluster, monkeypatch):
    def limit_file_size(disk):
        write_file = disk.write_file

        def write_small_file(name, data):
            if name.startswith("deltas/"):
                raise OSError(errno.ENOSPC, "No space left on device")
            write_file(name, data)

        monkeypatch.setattr(disk, "write_file", write_small_file)

    for machine_id in "bc":
        limit_file_size(cluster.network.nodes[machine_id].disk)
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("a", build_chunk(10))
    await asyncio.sleep(PERIOD_S)
    assert cluster.offered_ids and {("a",), ()} >= set(cluster.offered_holder_ids)
    monkeypatch.undo()
    await asyncio.sleep(PERIOD_S)
    assert max(map(len, cluster.offered_holder_ids)) >= 2
