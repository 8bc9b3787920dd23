"""A restarted tower whose first attempt to serve its stored generation fails."""

import asyncio
import errno
from unittest import mock

import pytest

from tests.generation.sync_cluster import run_on_cluster, use_cluster


@pytest.mark.parametrize("fault", ["disk", "watermark", "runtime"])
def test_tower_resumes_without_its_hub_after_a_transient_error(fault):
    async def run_scenario(cluster):
        cluster.partition_nodes(["tower-0"])
        cluster.restart_node("tower-0")
        device = getattr(cluster.nodes["tower-0"], fault, mock.Mock())
        with mock.patch.object(device, "read_file", side_effect=OSError(errno.EIO, "Input/output error")):
            cluster.unloadable = {("tower-0", 1)} if fault == "runtime" else set()
            await asyncio.sleep(100)
        assert "tower-0" not in cluster.active
        cluster.unloadable.clear()
        await cluster.wait_for_towers(1, 32)

    run_on_cluster(run_scenario)


@use_cluster
async def test_stored_generation_that_never_loads_does_not_delay_the_next_one(cluster):
    cluster.unloadable.add(("tower-0", 1))
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
    await cluster.wait_for_towers(2, 15)
