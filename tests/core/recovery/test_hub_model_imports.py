"""An import that keeps the tower model contains the deltas of the generation that it repeats."""

import asyncio
import dataclasses

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.policy.branches import add_branch_tip, list_contained_tips
from cellcascade.core.release import importer
from cellcascade.core.store import replica
from cellcascade.core.store.ledger import decode_ledger
from cellcascade.generation.manifest import EMPTY_LEDGER
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import count_folds, has_deltas, restore_disks, upload_delta
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def publish_hub_model(core):
    pair = dataclasses.replace(await core.client.fetch_models(), hub=build_pair(1).hub)
    return await core.client.publish_models(pair, True, True)


async def lose_core_disks(core):
    await asyncio.sleep(10)
    restore_disks(core)
    await asyncio.sleep(60)


def list_containing_tips(core, delta):
    snapshot = core.get_snapshot()
    ledgers = {tip: core.read_blob(snapshot.manifests[tip].ledger) for tip in snapshot.state.branch_tips}
    return [tip for tip, data in ledgers.items() if delta.id in decode_ledger(data, tip)]


@pytest.mark.parametrize("later_import_count", [0, 1, 2, 7])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_deltas_outlast_two_core_losses_after_an_import_of_a_hub_model(core, later_import_count):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    await publish_hub_model(core)
    for seed in range(later_import_count):
        await asyncio.sleep(5)
        await core.client.publish_models(build_pair(2 + seed), True, True)
    assert list_containing_tips(core, delta) == [2, 3]

    for _ in range(2):
        await lose_core_disks(core)

        tips = list_containing_tips(core, delta)
        assert [core.get_snapshot().manifests[tip].lineage for tip in tips] == [1, 3]
        assert [await count_folds(core, delta, build_pair(), tip) for tip in tips] == [1, 1]


@run_on_core(core_ids=("east",))
async def test_import_with_deltas_becomes_a_tip_only_if_no_tip_has_them(core):
    await core.fold_deltas(build_delta(0))
    number = await publish_hub_model(core)
    graph = core.get_snapshot().build_graph()

    assert add_branch_tip([], number, graph) == (number,)
    assert add_branch_tip([2], number, graph) == (2,)
    assert add_branch_tip([number], 2, graph) == (number,)


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["inherited ledger", "empty ledger, rolled back"])
@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=4)
async def test_backup_keeps_its_generations_after_an_import_of_a_hub_model(core, is_rolled_back):
    for sequence in range(44):
        await core.fold_deltas(build_delta(sequence, sample_row_count=0))
        if sequence == 1:
            await write_backup(core.client, backup := VirtualDisk())
        if sequence == 33:
            expired = await core.client.fetch_models()
    lineage = await (core.client.publish_models(expired, True, True) if is_rolled_back else publish_hub_model(core))
    assert (core.get_snapshot().head.ledger == EMPTY_LEDGER) == is_rolled_back
    if is_rolled_back:
        lineage = await core.client.roll_back(45)
    await core.fold_deltas(build_delta(44, lineage, sample_row_count=0))
    await lose_core_disks(core)

    await restore_backup(core.client, backup)
    await asyncio.sleep(30)

    snapshot = core.get_snapshot()
    assert 4 not in snapshot.manifests and {2, 3} <= set(snapshot.state.retained)


@run_on_core(core_ids=("east",))
async def test_export_that_is_published_after_other_models_keeps_its_deltas(core):
    await core.fold_deltas(delta := build_delta(0))
    exported = await core.client.fetch_models()
    for seed in range(1, 6):
        await core.client.publish_models(build_pair(seed), True, True)
    lineage = await core.client.publish_models(exported, True, True)

    await core.fold_deltas(build_delta(1, lineage))

    assert list_containing_tips(core, delta) == [2, lineage + 1]


@run_on_core(core_ids=("east",))
async def test_export_of_a_generation_with_a_lost_ledger_can_be_published(core):
    await core.fold_deltas(build_delta(0))
    exported, ledger = await core.client.fetch_models(), core.get_snapshot().head.ledger
    await core.fold_deltas(build_delta(1))
    core.nodes["east"].disk.delete_file(f"blobs/{ledger.sha256}")

    async with asyncio.timeout(120):
        number = await core.client.publish_models(exported, True, True)

    assert core.get_snapshot().released.number == number


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_fold_into_an_import_with_an_empty_ledger_replaces_no_tip(core, monkeypatch):
    """As if the export were published before a hub or a backup has returned its generation."""
    monkeypatch.setattr(importer, "_list_repeated_generations", lambda base, pair: [])
    await asyncio.sleep(5)
    await core.fold_deltas(delta := build_delta(0))
    lineage = await publish_hub_model(core)
    snapshot = core.get_snapshot()
    assert snapshot.head.ledger == EMPTY_LEDGER
    assert not list_contained_tips([2], lineage, snapshot.build_graph())

    for sequence in (1, 2):
        await core.fold_deltas(build_delta(sequence, lineage))

    snapshot = core.get_snapshot()
    assert snapshot.state.branch_tips == add_branch_tip([lineage + 2], 2, snapshot.build_graph()) == (2, lineage + 2)
    await lose_core_disks(core)
    assert list_containing_tips(core, delta) == [2]


async def publish_with_empty_ledger(core, monkeypatch):
    """Fold a delta into generation 2, and publish its tower model as if the core had lost that generation."""
    monkeypatch.setattr(importer, "_list_repeated_generations", lambda base, pair: [])
    await core.fold_deltas(delta := build_delta(0))
    lineage = await publish_hub_model(core)
    assert core.get_snapshot().head.ledger == EMPTY_LEDGER
    return delta, lineage


@run_on_core(core_ids=("east",), retained_generations=2)
async def test_tip_outlasts_the_manifest_of_an_import_with_an_empty_ledger(core, monkeypatch):
    monkeypatch.setattr(replica, "RECENT_MANIFEST_COUNT", 8)
    delta, lineage = await publish_with_empty_ledger(core, monkeypatch)

    for sequence in range(1, 12):
        await core.fold_deltas(build_delta(sequence, lineage, sample_row_count=0))

    snapshot = core.get_snapshot()
    assert lineage not in snapshot.manifests
    assert list_containing_tips(core, delta) == [2]
    assert snapshot.state.branch_tips == (2, snapshot.head.number)


@run_on_core(core_ids=("east",))
async def test_fold_into_an_import_with_an_empty_ledger_replaces_no_later_rollback(core, monkeypatch):
    delta, lineage = await publish_with_empty_ledger(core, monkeypatch)
    rollback = await core.client.roll_back(2)
    assert list_containing_tips(core, delta) == [2, rollback]

    await core.fold_deltas(build_delta(1, lineage))
    await core.wait_for_head(rollback + 2)  # It repeats the rollback after the withheld fold.

    assert list_containing_tips(core, delta) == [2, rollback + 2] and core.get_snapshot().head.restores == rollback
