"""The trusted rows keep their meaning after an import with another schema."""

import asyncio
import dataclasses

import msgspec
import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.folding import round_committer
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.rows import decode_rows, encode_rows
from cellcascade.model.schema import InputSpec
from cellcascade.model.training.pair import train_model_pair
from tests.core.folding.test_changed_schemas import declare_inputs
from tests.core.recovery.support import restore_disks
from tests.core.recovery.test_hub_model_imports import lose_core_disks
from tests.core.support import build_delta, build_pair, build_rows
from tests.core.virtual_core import run_on_core

ROWS = build_rows(2000, 99)


def name_values(pair, names):
    return declare_inputs(pair, InputSpec("features", "float32", (4,), value_names=tuple(names)))


def train_reversed_pair():
    rows = build_rows(2000, 0)
    rows = dataclasses.replace(rows, features=rows.features[:, ::-1].copy())
    heads = build_pair().tower.spec.heads
    return name_values(train_model_pair(rows, heads, tower_widths=(8,), hub_widths=(64,), step_count=50), "dcba")


async def force_import(core, pair):
    return await core.client.publish_models(pair, skip_validation=True, skip_canary=True)


async def fold_round(core, lineage):
    """Return the record of the learned generation, and the trusted rows on which it was validated."""
    calls, fold_batches = [], round_committer.fold_batches
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(round_committer, "fold_batches", lambda *items: calls.append(items[-2]) or fold_batches(*items))
        await core.fold_deltas(build_delta(0, lineage, sample_row_count=0))
    record = [record for record in core.get_snapshot().state.history if record.kind == "learned"][-1]
    return record, calls[-1] and decode_rows(calls[-1])


@run_on_core(generation_period_s=4, retained_generations=2)
async def test_rounds_read_converted_rows_after_the_generations_with_their_schema_have_expired(core):
    await core.client.set_validation_rows(encode_rows(ROWS, build_pair().schema))
    await force_import(core, name_values(build_pair(), "abcd"))
    pair = train_reversed_pair()
    while min(core.get_snapshot().state.retained) <= 2:
        lineage = await force_import(core, pair)
        assert lineage < 80

    record, rows = await fold_round(core, lineage)

    assert record.verdict != "rejected" and (rows.features == ROWS.features[:, ::-1]).all()


@run_on_core(generation_period_s=4)
async def test_round_after_a_rollback_reads_converted_rows(core):
    lineage = await force_import(core, train_reversed_pair())
    await force_import(core, pair := name_values(build_pair(), "abcd"))
    await core.client.set_validation_rows(encode_rows(ROWS, pair.schema))
    await core.client.roll_back(lineage)

    _, rows = await fold_round(core, core.get_snapshot().released.lineage)

    assert (rows.features == ROWS.features[:, ::-1]).all()


@run_on_core()
async def test_later_import_is_validated_on_converted_rows(core):
    await force_import(core, pair := name_values(build_pair(), "abcd"))
    await core.client.set_validation_rows(encode_rows(ROWS, pair.schema))
    await force_import(core, train_reversed_pair())

    with pytest.raises(RejectedError, match="trusted rows"):  # It is correct only on the unconverted rows.
        await core.client.publish_models(name_values(build_pair(), "dcba"))
    await core.client.publish_models(train_reversed_pair())


@run_on_core(generation_period_s=4)
async def test_round_is_rejected_if_the_rows_cannot_be_converted(core):
    await force_import(core, pair := name_values(build_pair(), "abcd"))
    await core.client.set_validation_rows(encode_rows(ROWS, pair.schema))
    item = msgspec.structs.replace(pair.schema.inputs[0], value_names=tuple("abce"))
    lineage = await force_import(core, declare_inputs(pair, item))

    record, _ = await fold_round(core, lineage)

    assert record.verdict == "rejected" and "no default; clear or replace them" in record.reason


@pytest.mark.parametrize("is_first_naming_retained", [True, False])
@run_on_core(run_simulated_hub, core_ids=("east",), generation_period_s=4, retained_generations=2, retained_branches=8)
async def test_rows_of_a_pinned_generation_follow_later_names_after_a_core_loss(core, is_first_naming_retained):
    await core.client.set_validation_rows(encode_rows(ROWS, build_pair().schema))
    await core.client.set_pinned(1, True)
    await force_import(core, name_values(build_pair(), "abcd"))
    if is_first_naming_retained:
        await core.client.set_pinned(2, True)
    pair = train_reversed_pair()
    for _ in range(16):
        lineage = await force_import(core, pair)
        await asyncio.sleep(2)
    await write_backup(core.client, backup := VirtualDisk())
    await lose_core_disks(core)
    await restore_backup(core.client, backup)
    retained = core.get_snapshot().state.retained
    assert 1 in retained and (2 in retained) == is_first_naming_retained

    record, rows = await fold_round(core, lineage)

    assert record.verdict != "rejected" and (rows.features == ROWS.features[:, ::-1]).all()


@pytest.mark.parametrize("has_archive", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), generation_period_s=4, retained_generations=2, retained_branches=8)
async def test_round_is_rejected_if_the_backup_precedes_the_lost_names_and_no_archive_has_them(core, has_archive):
    await core.client.set_validation_rows(encode_rows(ROWS, build_pair().schema))
    await core.client.set_pinned(1, True)
    await write_backup(core.client, backup := VirtualDisk())
    await force_import(core, name_values(build_pair(), "abcd"))
    pair = train_reversed_pair()
    for _ in range(16):
        lineage = await force_import(core, pair)
        await asyncio.sleep(2)
    if not has_archive:
        core.nodes["east"].context.archive.restore_files({})
    await lose_core_disks(core)
    await restore_backup(core.client, backup)

    record, rows = await fold_round(core, lineage)

    if has_archive:
        assert record.verdict != "rejected" and (rows.features == ROWS.features[:, ::-1]).all()
    else:
        assert rows is None and record.verdict == "rejected" and "clear or replace them" in record.reason


@run_on_core(run_simulated_hub, core_ids=("east",), generation_period_s=4)
async def test_rows_follow_the_names_of_a_later_import_after_the_learning_state_is_lost(core):
    await core.client.set_validation_rows(encode_rows(ROWS, build_pair().schema))
    await force_import(core, name_values(build_pair(), "abcd"))
    lineage = await force_import(core, train_reversed_pair())
    await write_backup(core.client, backup := VirtualDisk())
    await asyncio.sleep(10)
    restore_disks(core)
    await asyncio.sleep(60)
    await restore_backup(core.client, backup)

    _, rows = await fold_round(core, lineage)

    assert (rows.features == ROWS.features[:, ::-1]).all()
