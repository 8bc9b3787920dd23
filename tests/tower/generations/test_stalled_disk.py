"""A tower whose data disk blocks every change, in virtual time."""

import asyncio
import contextlib
from unittest import mock

from tests.generation.sync_cluster import use_cluster

TOWER_ID = "tower-0"


class BlockedChangeError(Exception):
    pass


@contextlib.contextmanager
def stall_disk(cluster):
    """A thread that changes the tower's data disk waits for the end of the block, and then runs from its start."""
    disk, resumed, run_thread = cluster.nodes[TOWER_ID].disk, asyncio.Event(), asyncio.to_thread

    def block_change():
        raise BlockedChangeError

    async def run_blocking_thread(*arguments, **keywords):
        try:
            return await run_thread(*arguments, **keywords)
        except BlockedChangeError:
            await resumed.wait()
            return await run_thread(*arguments, **keywords)

    with mock.patch.object(disk, "before_change", block_change), mock.patch("asyncio.to_thread", run_blocking_thread):
        yield
    resumed.set()


@use_cluster
async def test_tower_with_a_stalled_disk_rolls_back_repeatedly_and_then_catches_up(cluster):
    await cluster.advance_generations(12)
    await asyncio.sleep(1)
    restored = cluster.core.release.head - 1
    with stall_disk(cluster):
        for _ in range(3):
            await cluster.wait_for_towers(number := cluster.core.roll_back(restored), 5)
            await cluster.wait_for_towers(cluster.core.publish_learned(), 10, ["tower-1"])
            await asyncio.sleep(5)
            assert cluster.active[TOWER_ID] == number
    await cluster.wait_for_towers(number := cluster.core.release.head, 10)
    node = cluster.nodes[TOWER_ID]
    assert node.disk.read_durable_file("activation") == node.watermark.read_durable_file("activation")
    cluster.partition_nodes([TOWER_ID])
    cluster.restart_node(TOWER_ID)
    await cluster.wait_for_towers(number, 1)


@use_cluster
async def test_rollback_interrupts_a_download_whose_disk_has_stalled(cluster):
    await cluster.advance_generations(1)
    cluster.core.publish_import()
    await cluster.wait_until(lambda: cluster.nodes[TOWER_ID].sync.is_downloading(), 60)
    with stall_disk(cluster):
        await asyncio.sleep(5)
        await cluster.wait_for_towers(cluster.core.roll_back(2), 5)
