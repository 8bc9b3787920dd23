"""A hub machine keeps the room for the fold that frees its deltas."""

import asyncio

from cellcascade.generation.manifest import ModelRef
from cellcascade.generation.model_store import save_model
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.model.serving.mlp import create_mlp
from tests.generation.sync_cluster import HEADS, MACHINE_IDS, MODEL_BYTES, use_cluster


@use_cluster
async def test_reserve_omits_the_frozen_tensors(cluster):
    core, frozen_model = cluster.core, add_lookup_table(create_mlp((4, 4), HEADS, 0), 4 * MODEL_BYTES, False, 0)
    refs = [core.chain.manifests[1].tower, ModelRef(save_model(core.blobs, frozen_model))]
    await cluster.wait_for_machines(core._commit("import", refs, 0), 120)
    await asyncio.sleep(5)
    assert MODEL_BYTES <= cluster.nodes["hub-a"].view.stored.generation_bytes < 1.1 * MODEL_BYTES


@use_cluster
async def test_full_machine_evicts_only_as_many_unused_generations_as_an_import_needs(cluster):
    await cluster.advance_generations(5)
    await asyncio.sleep(10)
    for machine_id in MACHINE_IDS:
        disk = cluster.nodes[machine_id].disk
        disk.capacity_bytes -= disk.get_free_bytes() - MODEL_BYTES
    await cluster.wait_for_towers(cluster.core.publish_import(), 120)
    assert all(cluster.loaded[machine_id] == {2, 3, 4, 5, 6, 7} for machine_id in MACHINE_IDS)


@use_cluster
async def test_full_machine_keeps_the_generations_of_the_release_and_of_its_towers(cluster):
    await cluster.advance_generations(1)
    cluster.unloadable.update(("tower-0", number) for number in range(3, 7))
    await cluster.advance_generations(4, ["tower-1"])
    await asyncio.sleep(10)
    cluster.nodes["hub-a"].disk.is_full = True
    cluster.core.publish_import(canary_rank_limit=1)
    await asyncio.sleep(60)
    assert cluster.loaded["hub-a"] == {2, 6}
