"""Acknowledged deltas and confirmed commands outlast the core's disks. The assertions compare weights."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.folding import batch_intake
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.model.format.rows import encode_rows
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    copy_disks,
    count_folds,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    find_generation,
    get_condition,
    has_deltas,
    restore_disks,
    upload_delta,
)
from tests.core.support import CORE_IDS, MACHINE_IDS, build_batch, build_delta, build_pair, build_rows, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_hub_returns_the_base_of_a_delta_that_it_held_across_40_generations(core):
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    disconnect_machines(core, MACHINE_IDS)
    for index in range(40):
        await core.client.publish_models(build_pair(1 + index % 7), True, True)
    disconnect_machines(core, [])
    for seed in range(1, 8):  # The hub unloads generation 1.
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(5)
    for _ in range(2):
        restore_disks(core)
        await core.get_leader_id()
    await core.client.set_paused(False)

    assert await count_folds(core, delta, build_pair(), await find_generation(core, delta)) == 1


@pytest.mark.parametrize("lost_machine_ids", [(), MACHINE_IDS])
@run_on_core(run_simulated_hub)
async def test_withheld_generation_survives_the_core_and_each_hub_disk_in_turn(core, lost_machine_ids):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    await core.client.publish_models(build_pair(1), True, True)
    await wait_until(lambda: not has_deltas(core))
    disconnect_machines(core, MACHINE_IDS)
    for node in map(core.nodes.get, lost_machine_ids):
        node.power_off()
        node.disk.restore_files({})
        core.events.clear()
        node.restart()
        await wait_until(lambda: core.list_events("recovery_finished"))
    restore_disks(core)
    disconnect_machines(core, [])
    await core.get_leader_id()

    assert await find_generation(core, delta) == 3 and await count_folds(core, delta, build_pair(), 3) == 1


@run_on_core(run_simulated_hub)
async def test_backup_that_is_newer_than_the_core_and_the_hub_brings_its_ledger(core):
    await asyncio.sleep(5)
    disks, hub_files = copy_disks(core), {key: dict(core.nodes[key].disk.files) for key in MACHINE_IDS}
    await upload_delta(core, delta := build_delta(0))
    await core.wait_for_head(2)
    await write_backup(core.client, backup := VirtualDisk())
    destroy_machines(core, MACHINE_IDS, is_replaced=False)
    restore_disks(core, disks)
    for machine_id, files in hub_files.items():
        core.nodes[machine_id].disk.restore_files(files)
        core.nodes[machine_id].restart()
    await restore_backup(core.client, backup)
    await asyncio.sleep(5)
    await core.submit_batch(build_batch(delta))
    await asyncio.sleep(2 * PERIOD_S)

    assert await count_folds(core, delta, build_pair()) == 1


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_returning_hub_adds_no_delta_to_the_restored_generation_that_contains_it(core):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0, lineage=2))
    core.triggers["fold_finalized"] = lambda node: disconnect_machines(core, MACHINE_IDS + OTHER_MACHINE_IDS)
    await core.wait_for_head(3)
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    disconnect_machines(core, MACHINE_IDS)
    await exclude_hub(core, "hub")
    await restore_backup(core.client, backup)
    assert core.get_snapshot().released.restores == 3  # Only the backup has the newest `publish`.
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core))

    assert await count_folds(core, delta, build_pair(1)) == 1


@pytest.mark.parametrize("seed", range(4))
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_two_cores_that_exclude_different_hubs_issue_no_number_twice_and_are_merged(core, seed):
    """All clocks repeat at each boot."""
    await asyncio.sleep(5)
    disks = copy_disks(core)
    for model_seed, hub_id, machine_ids in ((1, "other", OTHER_MACHINE_IDS), (2, "hub", MACHINE_IDS)):
        disconnect_machines(core, machine_ids)
        for node in core.nodes.values():
            node.clock_error_s += 1_800_000_000 - node.get_unix_time_s()
        restore_disks(core, disks)
        await exclude_hub(core, hub_id)
        for _ in range(3):
            await core.client.publish_models(build_pair(model_seed), True, True)
            await asyncio.sleep(10)
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    loads = {(event["generation"], event["content_hash"]) for event in core.list_events("generation_loaded")}
    assert len(dict(loads)) == len(loads) >= 7
    released = (await core.get_release()).released
    assert [core.nodes[key].context.metrics["generation"] for key in ("m0", "m3")] == [released, released]
    assert (await core.client.fetch_models()).tower.spec == build_pair(2).tower.spec


@pytest.mark.parametrize("is_hub_connected", [True, False])
@run_on_core(run_simulated_hub, retained_branches=1)  # The hub then drops generation 1.
async def test_pin_and_validation_set_are_reported_as_lost_until_a_restore(core, is_hub_connected):
    for seed in range(1, 8):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(3)
    disconnect_machines(core, [] if is_hub_connected else MACHINE_IDS)
    for command in (core.client.set_validation_rows(encode_rows(build_rows(500, 0))), core.client.set_pinned(1, True)):
        await (command if is_hub_connected else commit_unconfirmed(command))
    expected = (await core.client.get_status()).validation_rows
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    disconnect_machines(core, [])
    await core.get_leader_id()
    if is_hub_connected:
        condition = await get_condition(core, "commands_lost")
        assert "validation set" in condition and "pinned generations [1]" in condition
        assert expected not in (await write_backup(core.client, VirtualDisk())).blobs

    await restore_backup(core.client, backup)

    status = await core.client.get_status()
    assert (status.validation_rows, status.release.pinned) == (expected, (1,)) and core.read_blob(expected)
    assert await get_condition(core, "commands_lost") is None


@pytest.mark.parametrize("is_confirmed", [True, False])
@run_on_core(run_simulated_hub, retained_branches=1)  # The hub then drops generation 1.
async def test_rolled_back_content_is_not_released_again(core, is_confirmed):
    for seed in range(1, 8):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(3)
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].process.mean_thread_delay_s = 0.1
    command = asyncio.create_task(core.client.roll_back(1))
    await (command if is_confirmed else wait_until(lambda: core.list_events("head_learned")[-1]["generation"] == 9))
    command.cancel()
    restore_disks(core)
    await core.get_leader_id()

    if is_confirmed:
        assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec
    else:
        assert "released models are lost" in await get_condition(core, "commands_lost")
        await asyncio.sleep(60)
        assert await core.get_release() is None
        await core.client.roll_back(7)
        assert (await core.client.fetch_models()).tower.spec == build_pair(6).tower.spec


@run_on_core(run_simulated_hub, retained_generations=2, retained_branches=2)
async def test_core_and_hubs_keep_only_the_configured_number_of_archived_branches(core):
    tips = []
    for sequence in range(8):
        lineage = await core.client.publish_models(build_pair(1 + sequence % 7), True, True)
        await asyncio.sleep(5)
        await upload_delta(core, delta := build_delta(sequence, lineage))
        number = await find_generation(core, delta)
        tips.append(core.get_snapshot().manifests[number].ledger.sha256)
    await asyncio.sleep(2 * PERIOD_S)

    for node_id in (*CORE_IDS, *MACHINE_IDS):
        assert [f"blobs/{tip}" in core.nodes[node_id].disk.files for tip in tips] == [False] * 5 + [True] * 3


@run_on_core(run_simulated_hub)
async def test_hub_uploads_nothing_while_a_pause_keeps_the_round_full(core, monkeypatch):
    monkeypatch.setattr(batch_intake, "MAX_ROUND_DELTA_COUNT", 1)
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    for sequence in range(3):
        await upload_delta(core, build_delta(sequence))
        await asyncio.sleep(3 * PERIOD_S)
    errors = [event["error"] for event in core.list_events("batch_submission_failed")]
    assert len(core.list_events("batch_submitted")) == 1 and not any("is full" in error for error in errors)
    conditions = core.nodes[await core.get_leader_id()].context.conditions
    assert "round_full" in conditions

    await core.client.set_paused(False)
    await wait_until(lambda: not has_deltas(core))
    assert core.list_folded_sequences() == [0, 1, 2] and len(core.list_events("batch_submitted")) == 2
    assert "round_full" not in conditions


@run_on_core(run_simulated_hub, retained_branches=3)
async def test_oldest_branch_expires_first_after_a_core_loss(core):
    tips = []
    for sequence in range(5):
        if sequence == 4:
            restore_disks(core)
            await asyncio.sleep(6 * PERIOD_S)
            tips[-1] = core.get_snapshot().state.release.released  # Recovery renumbers the served generation.
            assert sorted(core.get_snapshot().state.release.branch_tips) == tips
        lineage = await core.client.publish_models(build_pair(1 + sequence), True, True)
        await asyncio.sleep(5)
        await upload_delta(core, delta := build_delta(sequence, lineage))
        tips.append(await find_generation(core, delta))
        await asyncio.sleep(2 * PERIOD_S)
    assert list(core.get_snapshot().state.release.branch_tips) == tips[1:]
