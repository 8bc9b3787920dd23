"""A tower or its hub, with data disks that block every change, in virtual time."""

import asyncio
import contextlib
from collections import defaultdict
from unittest import mock

import pytest

from cellcascade.tower.generations import sync
from tests.generation.second_hub import add_second_hub
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster, use_cluster

TOWER_ID = "tower-0"


class BlockedChangeError(Exception):
    pass


@contextlib.contextmanager
def stall_disk(cluster, includes_watermark=False, node_id=TOWER_ID):
    """A thread that changes the node's data disk waits for the end of the block, and then runs from its start."""
    disk, resumed, run_thread = cluster.nodes[node_id].disk, asyncio.Event(), asyncio.to_thread

    def block_change():
        raise BlockedChangeError

    async def run_blocking_thread(*arguments, **keywords):
        try:
            return await run_thread(*arguments, **keywords)
        except BlockedChangeError:
            await resumed.wait()
            return await run_thread(*arguments, **keywords)

    with contextlib.ExitStack() as stack:
        for stalled in (disk, cluster.nodes[node_id].watermark) if includes_watermark else (disk,):
            stack.enter_context(mock.patch.object(stalled, "before_change", block_change))
        stack.enter_context(mock.patch("asyncio.to_thread", run_blocking_thread))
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tower writes its watermark before each switch")
def test_tower_whose_watermark_is_on_the_stalled_disk_rolls_back():
    async def check_rollback(cluster):
        await cluster.advance_generations(2)
        await asyncio.sleep(1)
        with stall_disk(cluster, includes_watermark=True):
            await cluster.wait_for_towers(cluster.core.roll_back(2), 60)

    run_on_cluster(check_rollback)


@pytest.mark.parametrize(
    ("has_new_generation", "has_blocked_job"),
    [
        (False, False),
        (True, False),
        pytest.param(
            True,
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a blocked job delays the read"),
        ),
    ],
)
def test_tower_rolls_back_to_a_model_that_is_only_on_its_stalled_disk(monkeypatch, has_new_generation, has_blocked_job):
    run_job, locks = sync.run_job, defaultdict(asyncio.Lock)

    async def run_serial_job(function, blobs, *arguments):
        """A tower's background process runs one job at a time."""
        async with locks[id(blobs)]:
            return await run_job(function, blobs, *arguments)

    async def check_rollback(cluster):
        await cluster.advance_generations(12)
        cluster.restart_node(TOWER_ID)
        await asyncio.sleep(5 + sync.MAX_PREFETCH_DELAY_S)  # The prefetch collects what the power loss has left.
        restored = cluster.core.release.head - 1
        if has_blocked_job:  # The next collection blocks when it deletes this file.
            cluster.nodes[TOWER_ID].disk.write_file("blobs/" + "0" * 64, b"")
        with stall_disk(cluster):
            if has_new_generation:
                cluster.core.publish_learned()
            await asyncio.sleep(5)
            await cluster.wait_for_towers(cluster.core.roll_back(restored), 60, [TOWER_ID])

    monkeypatch.setattr(sync, "run_job", run_serial_job)
    run_on_cluster(check_rollback)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hub whose disks hang still answers its towers' polls")
def test_tower_takes_a_release_from_its_standby_while_the_disks_of_its_hub_hang():
    async def check_release(cluster):
        await add_second_hub(cluster)
        with contextlib.ExitStack() as stack:
            for machine_id in MACHINE_IDS:
                stack.enter_context(stall_disk(cluster, node_id=machine_id))
            await cluster.wait_for_towers(cluster.core.publish_import(), 300)

    run_on_cluster(check_release)
