"""Delta admission after the core has skipped generation numbers."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.delta.records import RefusalReason
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import disconnect_machines, find_generation, restore_disks, send_first_offer
from tests.core.recovery.test_reboot import reboot_core
from tests.core.support import MACHINE_IDS, build_batch, build_delta, wait_until
from tests.core.virtual_core import run_on_core


async def commit_round(core, hub_id="hub", machine_id="m0"):
    head = core.get_snapshot().head.number
    await core.submit_batch(build_batch(build_delta(head, sample_row_count=0), hub_id=hub_id), machine_id=machine_id)
    await wait_until(lambda: core.get_snapshot().head.number > head, timeout_s=300)
    await asyncio.sleep(5)
    return core.get_snapshot().head.number


async def offer_delta(core, machine_id, base, sequence):
    """Return the delta, and the reason of its refusal or None."""
    delta = build_delta(sequence)
    delta = replace(delta, content=replace(delta.content, base_generation=base))
    return delta, (await send_first_offer(core, delta, machine_id)).result


@pytest.mark.parametrize("jump_indices", [{1}, {3}, {2, 3}, {0, 1, 2, 3}], ids=str)
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_each_machine_admits_three_generations_of_staleness_and_refuses_four(core, jump_indices):
    numbers = [1]
    await asyncio.sleep(5)
    for index in range(4):
        if index in jump_indices:
            await reboot_core(core)
        numbers.append(await commit_round(core))
    await core.client.set_paused(True)

    stale = [await offer_delta(core, key, numbers[0], 100 + index) for index, key in enumerate(MACHINE_IDS)]
    recent = [await offer_delta(core, key, numbers[1], 200 + index) for index, key in enumerate(MACHINE_IDS)]

    assert [reason for _, reason in stale + recent] == [RefusalReason.STALE] * 3 + [None] * 3
    await core.client.set_paused(False)
    for delta, _ in recent:
        assert await find_generation(core, delta)


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=("hub", "other"))
async def test_machine_that_has_lost_its_manifests_admits_a_base_that_its_hub_never_loaded(core):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    base, *_ = [await commit_round(core, "other", "m3") for _ in range(3)]
    disconnect_machines(core, [])
    await asyncio.sleep(10)
    await reboot_core(core)
    await commit_round(core)
    (node := core.nodes["m2"]).power_off()
    for name in node.disk.list_files("manifests"):
        node.disk.delete_file(f"manifests/{name}")
    node.restart()
    await asyncio.sleep(10)

    reasons = [(await offer_delta(core, key, base, 100 + index))[1] for index, key in enumerate(MACHINE_IDS)]

    assert reasons == [None] * 3


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_jump_after_a_loss_of_state_is_not_counted_as_one_generation(core):
    await asyncio.sleep(5)
    base = await commit_round(core)
    restore_disks(core)
    await wait_until(lambda: core.list_events("core_state_recovered"), timeout_s=300)
    await asyncio.sleep(10)

    _, reason = await offer_delta(core, "m0", base, 100)

    assert reason is RefusalReason.STALE
