"""Folds that leave the tower model unchanged are distinct generations, each with its own deltas."""

import asyncio
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.folding import round_committer
from cellcascade.core.policy.branches import list_contained_tips
from cellcascade.delta.codec import encode_update
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.test_hub_model_imports import list_containing_tips, lose_core_disks
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import PERIOD_S, run_on_core


async def fold_zero_update(core, sequence, lineage=1, sample_row_count=1000):
    """Return the delta. Its samples change only the hub model and the gates."""
    delta = build_delta(sequence, lineage, sample_row_count=sample_row_count)
    update = encode_update(np.zeros(build_pair().tower.spec.parameter_count, np.float32))
    await core.fold_deltas(delta := replace(delta, content=replace(delta.content, update=update)))
    fold = next(item for item in reversed(core.get_snapshot().manifests.values()) if item.kind == "learned")
    assert fold.tower.spec == fold.tower.patch_base
    return delta


@pytest.mark.parametrize("is_first_changed", [False, True])
@pytest.mark.parametrize("is_folded_after_loss", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_restore_returns_every_generation(core, is_first_changed, is_folded_after_loss):
    await (core.fold_deltas(build_delta(0)) if is_first_changed else fold_zero_update(core, 0))
    for sequence in range(1, 8):
        await fold_zero_update(core, sequence)
        if sequence == 3:
            index = await write_backup(core.client, backup := VirtualDisk())
    await lose_core_disks(core)
    if is_folded_after_loss:
        await fold_zero_update(core, 8)

    assert await restore_backup(core.client, backup) == index.generations
    await asyncio.sleep(30)

    base = core.get_snapshot()
    assert set(index.generations) <= set(base.state.retained)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_branch_before_a_rollback_outlasts_a_core_loss(core):
    deltas = [await fold_zero_update(core, sequence) for sequence in range(3)]
    assert core.get_snapshot().state.branch_tips == (4,)
    lineage = await core.client.roll_back(2)
    assert list_contained_tips([4], lineage, core.get_snapshot().build_graph()) == []
    for sequence in (3, 4):
        deltas.append(await fold_zero_update(core, sequence, lineage))
    assert core.get_snapshot().state.branch_tips == (4, lineage + 2)

    await lose_core_disks(core)

    assert all(list_containing_tips(core, delta) for delta in deltas)


@run_on_core(core_ids=("east",), tower_count=25)
async def test_withheld_rounds_that_change_neither_model_leave_one_tip(core):
    for sequence in range(4):
        await fold_zero_update(core, sequence, sample_row_count=0)
        await core.wait_for_head(3 + 2 * sequence)

    state = core.get_snapshot().state
    assert {state.get_verdict(number) for number in (2, 4, 6, 8)} == {"withheld"}
    assert state.branch_tips == (8,)


@pytest.mark.parametrize("is_hub_model_changed", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_rejected_round_stays_a_tip(core, monkeypatch, is_hub_model_changed):
    fold_batches = round_committer.fold_batches
    with monkeypatch.context() as patch:
        patch.setattr(
            round_committer, "fold_batches", lambda *items: dataclasses.replace(fold_batches(*items), rejection="worse")
        )
        delta = await fold_zero_update(core, 0, sample_row_count=1000 if is_hub_model_changed else 0)
    await core.wait_for_head(3)
    manifests = core.get_snapshot().manifests
    assert (manifests[2].hub.spec != manifests[1].hub.spec) == is_hub_model_changed

    for sequence in (1, 2):
        await fold_zero_update(core, sequence, sample_row_count=0)

    assert list_containing_tips(core, delta) == [2]
    assert core.get_snapshot().state.branch_tips == (2, 5)
    await lose_core_disks(core)
    assert list_containing_tips(core, delta) == [2]


@run_on_core(core_ids=("east",), retained_branches=1, expire_branches=True)
async def test_tips_with_the_served_tower_model_can_leave_at_the_branch_limit(core):
    lineage = 1
    for sequence in range(4):
        await fold_zero_update(core, sequence, lineage)
        lineage = await core.client.roll_back(1)
    await asyncio.sleep(PERIOD_S)

    assert core.get_snapshot().state.branch_tips == (lineage - 1, lineage)
