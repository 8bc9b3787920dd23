"""No operator's command builds on a state that a recovery has yet to complete."""

import asyncio

import pytest

from cellcascade.admin.backup import list_missing_content, write_backup
from cellcascade.core.operator_gate import UNGATED_METHODS
from cellcascade.generation import operator_messages as messages
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import CallError, Empty, Method, RetryLaterError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_released_manifest_is_that_of_the_recovered_core(core):
    number = await core.client.publish_models(build_pair(1), True, True)
    expected_hash = core.get_snapshot().manifests[number].content_hash
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core)
    query = asyncio.create_task(core.client.find_released_manifest())
    await asyncio.sleep(15)

    disconnect_machines(core, [])

    assert (await query).content_hash == expected_hash


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovering_core_runs_no_handler_without_its_own_check(core):
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core)
    await asyncio.sleep(10)
    method = Method("operator.test.v1", Empty, Empty, messages.GET_STATUS.caller_roles)
    core.services["east"].operator_gate.add_handler(method, lambda peer, request: asyncio.sleep(0, request))

    with pytest.raises(RetryLaterError, match="suspended commits"):
        await core.nodes["admin"].call_method("east", method, Empty())

    assert messages.GET_STATUS in UNGATED_METHODS and (await core.client.get_status()).suspension
    disconnect_machines(core, [])
    assert await core.client.call_leader(method, Empty()) == Empty()


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_open_read_back_blocks_a_removal_and_makes_a_backup_incomplete(core):
    await asyncio.sleep(10)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")

    assert "have yet to return" in list_missing_content(await write_backup(core.client, VirtualDisk()))[0]
    with pytest.raises(CallError, match="has yet to read generations back"):
        await core.client.confirm_removal(["hub"])

    disconnect_machines(core, [])
    await wait_until(lambda: not core.get_snapshot().state.get_read_back())
    assert not list_missing_content(await write_backup(core.client, VirtualDisk()))
    await core.client.confirm_removal(["hub"])
