import asyncio
from unittest import mock

from tests.generation.sync_cluster import use_cluster


@use_cluster
async def test_a_rollback_to_the_previous_model_needs_no_background_job(cluster):
    await cluster.advance_generations(2)
    await asyncio.sleep(1)
    with mock.patch("cellcascade.tower.generations.sync.run_job", lambda *_: asyncio.sleep(60)):
        await cluster.wait_for_towers(cluster.core.roll_back(2), 5)
