import asyncio

from msgspec.structs import replace

from cellcascade.generation.signing import sign_record
from tests.generation.sync_cluster import KEYRING, MACHINE_IDS, use_cluster


def stage_import(core):
    number = core.publish_import(canary_rank_limit=1)
    core.release = replace(core.release, canary=None, staged=number, staged_machine_ids=(MACHINE_IDS[0],))
    core.signed_release = sign_record(core.release, KEYRING)


@use_cluster
async def test_only_the_named_machine_loads_a_staged_generation_and_a_rollback_unloads_it(cluster):
    stage_import(cluster.core)
    await asyncio.sleep(30)
    assert [cluster.loaded[machine_id] for machine_id in MACHINE_IDS] == [{1, 2}, {1}, {1}]
    assert set(cluster.active.values()) == {1}

    cluster.core.roll_back(1)
    await cluster.wait_for_machines(3, 5)

    assert cluster.loaded[MACHINE_IDS[0]] == {1, 3}


@use_cluster
async def test_load_error_is_reported_and_does_not_delay_the_rollback(cluster):
    cluster.unloadable.add((MACHINE_IDS[0], 2))
    stage_import(cluster.core)
    await asyncio.sleep(30)
    assert cluster.nodes[MACHINE_IDS[0]].view.get_load_reports()[2].error == "unsupported operator"

    cluster.core.roll_back(1)

    await cluster.wait_for_towers(3, 1)


@use_cluster
async def test_canary_that_fails_after_its_load_is_withdrawn_from_the_workers_after_its_rollback(cluster):
    number = cluster.core.publish_import(canary_rank_limit=1)
    await cluster.wait_for_machines(number, 300)
    cluster.unloadable.update((machine_id, number) for machine_id in MACHINE_IDS)

    cluster.core.roll_back(1)
    await asyncio.sleep(60)

    assert [set(cluster.nodes[machine_id].view.get_load_reports()) for machine_id in MACHINE_IDS] == [{1, 3}] * 3
