"""A rollback that a recovery repeats discards the same samples as the operator's command did."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    copy_disks,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_delta, wait_until
from tests.core.virtual_core import run_on_core


def read_learning_state(core):
    ref = core.get_snapshot().state.samples
    return decode_state(ref and core.read_blob(ref))


def list_rounds(core):
    return [item.generation for item in read_learning_state(core).rounds]


async def fold_three_rounds(core):
    for sequence in range(3):
        await core.fold_deltas(build_delta(sequence))
    await asyncio.sleep(5)
    assert list_rounds(core) == [3, 2, 1]
    return copy_disks(core)


@pytest.mark.parametrize("source", ["hub", "excluded_hub", "backup", "hub_and_empty_disk"])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_repeated_rollback_discards_the_samples_of_an_old_disk(core, source):
    disks = await fold_three_rounds(core)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    number = await core.client.roll_back(to=2)
    assert list_rounds(core) == [1]
    await write_backup(core.client, backup := VirtualDisk())

    disconnect_machines(core, MACHINE_IDS * (source in ("excluded_hub", "backup")))
    restore_disks(core, None if source == "hub_and_empty_disk" else disks)
    if source == "excluded_hub":
        await exclude_hub(core, "hub")
        disconnect_machines(core, [])
    elif source == "backup":
        await exclude_hub(core, "hub")
        await restore_backup(core.client, backup)
    await wait_until(lambda: (head := core.get_snapshot().head) and head.restores == number)

    assert list_rounds(core) == ([] if source == "hub_and_empty_disk" else [1])
    assert read_learning_state(core).rollback_generation >= number


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovery_without_a_rollback_keeps_the_samples_of_an_old_disk(core):
    disks = await fold_three_rounds(core)
    await core.fold_deltas(build_delta(3))
    await asyncio.sleep(5)

    restore_disks(core, disks)
    await wait_until(lambda: core.list_events("core_state_recovered"))

    assert list_rounds(core) == [3, 2, 1] and read_learning_state(core).rollback_generation is None
