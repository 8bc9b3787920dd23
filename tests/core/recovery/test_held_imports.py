"""A recovery keeps a hold, its promotions and a shadow run."""

import asyncio
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.trial import Evidence, TrialEvaluator
from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import copy_disks, restore_disks
from tests.core.support import CORE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

HELD_IN_WEST = RolloutPlan("region=west", is_held=True)
run_on_regions = run_on_core(run_simulated_hub, core_ids=("east",), tower_count=6, regions=("west", "east", "north"))


@pytest.fixture(autouse=True)
def pass_every_stage(monkeypatch):
    """No towers run, and only a hold may keep an import from reaching all of them."""
    monkeypatch.setattr(
        TrialEvaluator, "evaluate_reports", mock.Mock(return_value=Evidence("passed", "", 1, 1, 0, 999))
    )
    monkeypatch.setattr(Releaser, "_add_nodes", mock.Mock(return_value=None))


def list_import_towers(core):
    snapshot = core.get_snapshot()
    targets = {key: snapshot.state.release.get_target(key) for key in core.network.fleet.towers_by_id}
    spec = snapshot.manifests[2].tower.spec
    return [key for key, number in targets.items() if snapshot.manifests[number].tower.spec == spec]


async def wait_for_hold(core):
    await core.get_leader_id()
    while (await core.client.get_status()).rollout.state != "held":
        await asyncio.sleep(1)
    await asyncio.sleep(30)


@pytest.mark.parametrize("loss", ["empty disk", "disk from before the publish", "disk from before the promotion"])
@run_on_regions
async def test_recovery_keeps_the_towers_of_each_wave(core, loss):
    disks = {"empty disk": None, "disk from before the publish": copy_disks(core)}
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    disks["disk from before the promotion"] = copy_disks(core)
    await core.client.promote_import("region=east")

    restore_disks(core, disks[loss])

    await wait_for_hold(core)
    assert list_import_towers(core) == ["t0", "t1", "t3", "t4"] and (await core.get_release()).canary > 2
    await core.client.promote_import()
    assert len(list_import_towers(core)) == 6


@run_on_regions
async def test_second_recovery_before_the_trial_restarts_keeps_the_towers_despite_other_labels(core):
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    fleet = core.network.fleet
    core.network.fleet = replace(fleet, towers=tuple(replace(item, labels={"region": "west"}) for item in fleet.towers))
    core.triggers["core_state_recovered"] = lambda node: asyncio.get_running_loop().call_soon(restore_disks, core)

    restore_disks(core)

    await wait_until(lambda: len(core.list_events("core_state_recovered")) == 2)
    await wait_for_hold(core)
    assert list_import_towers(core) == ["t0", "t3"]


@run_on_regions
async def test_backup_from_during_a_hold_undoes_neither_the_hold_nor_a_later_rollback(core):
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    await restore_backup(core.client, backup)
    await wait_for_hold(core)
    assert list_import_towers(core) == ["t0", "t3"]

    await core.client.roll_back()
    restore_disks(core)
    await restore_backup(core.client, backup)
    await asyncio.sleep(30)
    assert list_import_towers(core) == [] and (await core.client.get_status()).rollout is None


@run_on_regions
async def test_completed_promotion_survives(core):
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    disks = copy_disks(core)
    await core.client.promote_import()
    restore_disks(core, disks)
    await core.get_leader_id()
    assert len(list_import_towers(core)) == 6


@run_on_regions
async def test_shadow_run_survives_and_can_be_promoted(core):
    await core.client.publish_models(build_pair(1), plan=RolloutPlan("region=west", is_shadow=True))
    restore_disks(core)
    await core.get_leader_id()
    await asyncio.sleep(30)
    assert (await core.get_release()).get_shadow() == 2 and list_import_towers(core) == []

    await core.client.promote_import("region=east")

    await wait_for_hold(core)
    assert list_import_towers(core) == ["t1", "t4"]


@run_on_regions
async def test_ended_shadow_run_does_not_return(core):
    await core.client.publish_models(build_pair(1), plan=RolloutPlan("region=west", is_shadow=True))
    disks = copy_disks(core)
    await core.client.end_shadow_run()
    restore_disks(core, disks)
    await core.get_leader_id()
    assert (await core.get_release()).get_shadow() is None


@pytest.mark.parametrize("selector", ["region=east", ""])
@run_on_regions
async def test_promotion_is_confirmed_only_once_the_hubs_store_it(core, selector):
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    await wait_for_hold(core)
    core.network.blocked_pairs.update(itertools.product(CORE_IDS, core.network.fleet.machines_by_id))

    promotion = asyncio.create_task(core.client.promote_import(selector))
    await asyncio.sleep(1)
    assert len(list_import_towers(core)) > 2 and not promotion.done()

    core.network.blocked_pairs.clear()
    assert await promotion == 2
