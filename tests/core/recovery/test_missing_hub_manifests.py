"""A hub keeps a confirmed command although its disks refused, or have lost, a manifest that the release needs."""

import asyncio
from unittest import mock

import pytest

from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.hub.generations.release_tracker import ReleaseTracker
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import disconnect_machines, restore_disks
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core


async def publish_and_roll_back(core):
    """Commit the imports 2 and 3, a rollback to generation 1, and a pause."""
    for seed in (1, 2):
        await core.client.publish_models(build_pair(seed), True, True)
    await core.client.roll_back(1)
    await core.client.set_paused(True)
    await asyncio.sleep(10)


@run_on_core(run_simulated_hub)
async def test_command_is_confirmed_only_once_the_manifests_of_its_release_are_written(core, monkeypatch):
    await asyncio.sleep(5)
    for disk in (core.nodes[machine_id].disk for machine_id in MACHINE_IDS):

        def refuse_manifest(name, data, write_file=disk.write_file):
            if name == "manifests/2":
                raise OSError("no space left on device")
            write_file(name, data)

        monkeypatch.setattr(disk, "write_file", refuse_manifest)
    for command in (core.client.publish_models(build_pair(1), True, True), core.client.roll_back(1)):
        with pytest.raises(UnconfirmedError):
            await command

    monkeypatch.undo()
    await core.client.set_paused(True)

    assert sum("manifests/2" in core.nodes[machine_id].disk.files for machine_id in MACHINE_IDS) >= 2


@pytest.mark.parametrize("has_old_disks", [False, True])
@pytest.mark.parametrize("number", [2, 3])
@run_on_core(run_simulated_hub)
async def test_core_recovers_the_commands_of_a_release_that_lacks_a_manifest(core, number, has_old_disks):
    await asyncio.sleep(5)
    old_files = {core_id: dict(core.nodes[core_id].disk.files) if has_old_disks else {} for core_id in CORE_IDS}
    await publish_and_roll_back(core)

    for node_id in (*CORE_IDS, *MACHINE_IDS):
        core.nodes[node_id].power_off()
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].disk.delete_file(f"manifests/{number}")
    for core_id in CORE_IDS:
        core.nodes[core_id].disk.restore_files(old_files[core_id])
    for node_id in (*CORE_IDS, *MACHINE_IDS):
        core.nodes[node_id].restart()
    await asyncio.sleep(60)

    status = await core.client.get_status()
    assert status.paused
    assert (await core.client.fetch_models()).hub.spec == build_pair().hub.spec
    assert {core.nodes[key].context.metrics["generation"] for key in MACHINE_IDS} == {status.release.released}


@run_on_core(run_simulated_hub)
async def test_second_recovery_keeps_the_import_that_hubs_serve_before_they_have_the_first_one(core, monkeypatch):
    """The registers hold the release of the first recovery, but no machine has fetched its manifest."""
    await core.client.publish_models(build_pair(1), skip_validation=True, skip_canary=True)
    await asyncio.sleep(10)
    with monkeypatch.context() as patch:
        patch.setattr(ReleaseTracker, "_adopt_release", mock.AsyncMock(side_effect=RetryLaterError("no manifests")))
        restore_disks(core)
        await core.get_leader_id()
        await asyncio.sleep(5)
        restore_disks(core)
        await asyncio.sleep(1)

    await core.get_leader_id()

    assert (await core.client.fetch_models()).hub.spec == build_pair(1).hub.spec


@run_on_core(run_simulated_hub)
async def test_older_release_of_a_peer_is_served_but_does_not_replace_one_that_lacks_a_manifest(core):
    await asyncio.sleep(5)
    core.nodes["m2"].process.kill()
    await publish_and_roll_back(core)
    node = core.nodes["m0"]
    expected = node.disk.files["release"]

    disconnect_machines(core, MACHINE_IDS)
    for machine_id in ("m0", "m1"):
        core.nodes[machine_id].power_off()
    node.disk.delete_file("manifests/3")
    for machine_id in ("m0", "m2"):
        core.nodes[machine_id].restart()
    core.events.clear()
    await asyncio.sleep(30)
    assert [event["generation"] for event in core.list_events("head_learned") if event["node"] == "m0"] == [1]
    assert node.disk.files["release"] == expected

    disconnect_machines(core, [])
    await core.client.set_paused(False)
    assert node.disk.files["release"] != expected and "manifests/3" in node.disk.files


@pytest.mark.parametrize("outage_s", [30, 30.5, 31, 31.5, 32, 32.5])
@run_on_core(run_simulated_hub)
async def test_command_is_confirmed_directly_after_the_hubs_return(core, outage_s):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    await asyncio.sleep(outage_s)

    disconnect_machines(core, [])
    await core.client.set_paused(True)

    assert core.get_snapshot().state.paused
