"""A hub machine's recovery includes the generations that its peers store but cannot read yet."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import count_folds, disconnect_machines, has_deltas, restore_disks, upload_delta
from tests.core.recovery.test_hub_model_imports import list_containing_tips
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


def list_recovered_ids(core):
    return [event["node"] for event in core.list_events("recovery_finished")]


@pytest.mark.parametrize("fault", ["ledger", "manifest", "disk"])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_folded_delta_survives_successive_disk_losses_while_its_generation_is_unreadable(core, fault):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    await asyncio.sleep(10)
    disconnect_machines(core, MACHINE_IDS)
    nodes = [core.nodes[machine_id] for machine_id in MACHINE_IDS]
    name = f"blobs/{core.get_snapshot().head.ledger.sha256}" if fault == "ledger" else "manifests/2"
    for node in nodes:
        node.disk.unreadable_names.update(node.disk.files.keys() - {"verdicts"} if fault == "disk" else [name])
        node.restart()
    await asyncio.sleep(10)

    for node in nodes:
        core.events.clear()
        node.power_off()
        node.disk.restore_files({})
        node.restart()
        await asyncio.sleep(30)
        if node.context.node_id not in list_recovered_ids(core):
            break
    for other in nodes:
        other.disk.unreadable_names.clear()
    await wait_until(lambda: node.context.node_id in list_recovered_ids(core), timeout_s=30)
    restore_disks(core)
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    (tip,) = list_containing_tips(core, delta)
    assert await count_folds(core, delta, build_pair(), tip) == 1
