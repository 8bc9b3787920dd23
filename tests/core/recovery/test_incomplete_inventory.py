"""A recovered core does not take the offers of a machine that has lost generations for those of its hub."""

import asyncio

import pytest

from cellcascade.hub.generations.retention import PEER_READ_ERROR_TIMEOUT_S, GenerationRetention
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    disconnect_machines,
    exclude_hub,
    get_condition,
    has_deltas,
    restore_disks,
    upload_delta,
)
from tests.core.recovery.test_duplicates import check_single_fold, fold_without_hub, list_folding_generations
from tests.core.support import MACHINE_IDS, build_batch, build_delta, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


async def fold_on_two_machines(core):
    """Return a delta of `hub` that is in generation 2, which only m4 and m5 store. Leave m3 and m5 stopped.

    Generation 2 also has the only copy of a delta of `other`, so the core must adopt it.
    """
    core.nodes["m3"].power_off()
    await core.submit_batch(build_batch(build_delta(1), hub_id="other"), machine_id="m4")
    await fold_without_hub(core, delta := build_delta(0))
    await asyncio.sleep(10)
    assert len(core.read_receipt(2).entries) == 2
    core.nodes["m5"].power_off()
    return delta


async def check_delta_is_held(core, delta):
    await core.get_leader_id()
    await asyncio.sleep(3 * PERIOD_S)
    assert has_deltas(core) and delta.id not in core.get_snapshot().ledger
    assert "generations of other" in await get_condition(core, "hubs_unread")


async def check_original_fold_returns(core, delta):
    await wait_until(lambda: not has_deltas(core))
    check_single_fold(core, delta)
    assert list_folding_generations(core, delta) == [2] and await get_condition(core, "hubs_unread") is None


def restart_with_damage(core, old_files):
    core.nodes["m4"].power_off()
    core.nodes["m4"].disk.restore_files(old_files)
    restore_disks(core)
    for machine_id in ("m3", "m4"):
        core.nodes[machine_id].restart()
    disconnect_machines(core, [])


async def end_wait_for_third_machine(core):
    """The recovery waits for m5. Two machines have reported, so `exclude` leaves their hub in the fleet."""
    await asyncio.sleep(10)
    await exclude_hub(core, "other")
    assert core.get_snapshot().state.release.hub_sets == (TWO_HUBS,)


@pytest.mark.parametrize("damage", ["empty", "old"])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_delta_is_held_while_only_an_absent_machine_stores_its_generation(core, damage):
    await asyncio.sleep(3)
    old_files = dict(core.nodes["m4"].disk.files) if damage == "old" else {}
    delta = await fold_on_two_machines(core)
    restart_with_damage(core, old_files)
    await end_wait_for_third_machine(core)

    await check_delta_is_held(core, delta)
    core.nodes["m5"].restart()

    await check_original_fold_returns(core, delta)


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_delta_is_held_while_the_machine_with_its_generation_scans_its_disk(core, monkeypatch):
    delta = await fold_on_two_machines(core)
    scan_permitted, scan_disk = asyncio.Event(), GenerationRetention._scan_disk

    async def delay_scan(retention):
        if retention._context.node_id == "m5":
            await scan_permitted.wait()
        await scan_disk(retention)

    restart_with_damage(core, {})
    await end_wait_for_third_machine(core)
    await check_delta_is_held(core, delta)
    monkeypatch.setattr(GenerationRetention, "_scan_disk", delay_scan)
    core.nodes["m5"].restart()

    await check_delta_is_held(core, delta)
    scan_permitted.set()

    await check_original_fold_returns(core, delta)


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_delta_is_held_while_the_machine_with_its_generation_cannot_read_it(core):
    delta = await fold_on_two_machines(core)
    unreadable_names = core.nodes["m5"].disk.unreadable_names
    unreadable_names.add(f"blobs/{core.get_snapshot().manifests[2].ledger.sha256}")
    restart_with_damage(core, {})
    core.nodes["m5"].restart()

    await check_delta_is_held(core, delta)
    unreadable_names.clear()

    await check_original_fold_returns(core, delta)


@pytest.mark.parametrize("fault", ["unreadable generation", "empty and full"])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_faulty_disk_of_one_running_machine_holds_deltas_only_until_a_timeout(core, fault):
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    disconnect_machines(core, MACHINE_IDS)
    disk = core.nodes["m5"].disk
    if fault == "unreadable generation":
        disk.write_file("manifests/2", disk.files["manifests/1"])
        disk.unreadable_names.add("manifests/2")
    else:
        disk.restore_files({})
        disk.is_full = True
    for machine_id in OTHER_MACHINE_IDS:
        core.nodes[machine_id].restart()
    restore_disks(core)
    await asyncio.sleep(10)
    await exclude_hub(core, "hub")  # Otherwise the release shows that no fold is missing.
    disconnect_machines(core, [])
    await core.client.set_paused(False)
    await check_delta_is_held(core, delta)

    await wait_until(lambda: delta.id in core.get_snapshot().ledger, timeout_s=PEER_READ_ERROR_TIMEOUT_S)


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_two_machines_suffice_if_neither_has_restarted_since_the_third_stopped(core):
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    for machine_id in (MACHINE_IDS[2], OTHER_MACHINE_IDS[2]):
        core.nodes[machine_id].power_off()
    await asyncio.sleep(10)
    restore_disks(core)
    await core.get_leader_id()
    await core.client.set_paused(False)

    await wait_until(lambda: delta.id in core.get_snapshot().ledger)
    assert await get_condition(core, "hubs_unread") is None
