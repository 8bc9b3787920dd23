"""Every command that gives towers new models passes the same checks, at the time of its commit."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.core.recovery.pending_imports import PendingImports
from cellcascade.core.release.releaser import TRIAL_FILE
from cellcascade.generation.operator_messages import END_SHADOW, PROMOTE, EndShadowRequest, PromoteRequest, RolloutPlan
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import Peer, RejectedError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.spec import LabelledRows
from tests.core.folding.test_branch_limit import submit_rejected_rounds
from tests.core.recovery.support import restore_disks
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.release.test_part_sources import mix_pair
from tests.core.release.test_shadow_runs import SHADOW_IN_WEST
from tests.core.release.test_waves import HELD_IN_WEST, REGIONS, wait_for_hold
from tests.core.support import MACHINE_IDS, SITE_IDS, build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core

run_on_regions = run_on_core(tower_count=6, regions=REGIONS)


async def start_fleet(core):
    fleet = ScriptedFleet(core)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(1) == "healthy")
    return fleet


async def set_failing_rows(core):
    rows = build_rows(1000, 9)
    await core.client.set_validation_rows(
        encode_rows(LabelledRows(rows.decision_types, rows.features, 1 - rows.labels))
    )


def list_commands(core, name):
    return [item["result"] for item in core.list_events("operator_command") if item["command"] == name]


@pytest.mark.parametrize("skip_validation", [False, True])
@pytest.mark.parametrize("command", ["promote a shadow", "promote a wave", "roll back to a shadow"])
@run_on_regions
async def test_trusted_rows_that_were_set_after_the_publish_apply(core, command, skip_validation):
    fleet = await start_fleet(core)
    is_wave = command == "promote a wave"
    await core.client.publish_models(build_pair(1), skip_validation, plan=HELD_IN_WEST if is_wave else SHADOW_IN_WEST)
    await (wait_for_hold(core) if is_wave else core.wait_for_head(3))
    await set_failing_rows(core)
    call = core.client.roll_back(2) if command.startswith("roll") else core.client.promote_import()

    if skip_validation:
        await call
    else:
        with pytest.raises(RejectedError, match="trusted rows"):
            await call

    await asyncio.sleep(20)
    snapshot = core.get_snapshot()
    served = {
        snapshot.manifests[key].tower.spec for key, towers in fleet.towers_by_generation.items() if "t1" in towers
    }
    assert (snapshot.manifests[2].tower.spec in served) == skip_validation


@pytest.mark.parametrize("keeps_hub_model", [False, True])
@pytest.mark.parametrize("command", ["promote", "rollback"])
@run_on_regions
async def test_shadow_does_not_return_the_hub_model_of_a_rejected_import(core, command, keeps_hub_model):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    await wait_until(lambda: core.get_snapshot().released.number == 2)
    assert await core.client.publish_models(mix_pair(2, 1 if keeps_hub_model else 2), plan=SHADOW_IN_WEST) == 3
    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=0.5 * (content == 2))
    await wait_until(lambda: core.get_snapshot().released.restores == 1)
    call = core.client.promote_import() if command == "promote" else core.client.roll_back(3)

    if keeps_hub_model:
        with pytest.raises(RejectedError, match="took its hub handoff model from generation 2, but a rollback"):
            await call
    else:
        await call


@run_on_regions
async def test_rollback_to_an_unvalidated_shadow_starts_its_validation(core):
    await core.client.publish_models(build_pair(1), True, plan=SHADOW_IN_WEST)
    await core.wait_for_head(3)
    assert 2 not in core.get_snapshot().state.unvalidated_imports
    await core.client.roll_back(2)
    assert 2 in core.get_snapshot().state.unvalidated_imports


@run_on_regions
async def test_pause_refuses_the_promotion_of_a_shadow(core):
    await core.client.publish_models(build_pair(1), plan=SHADOW_IN_WEST)
    await core.client.set_paused(True)
    with pytest.raises(RejectedError, match="releases are paused"):
        await core.client.promote_import()


@pytest.mark.parametrize("restarts_core", [False, True])
@run_on_core(tower_count=25)
async def test_queued_import_of_a_revoked_operator_is_dropped(core, restarts_core):
    admin = core.nodes["admin"]
    admin.identity = Peer("admin", admin.identity.role, certificate_ids=("a1",))
    await core.client.publish_models(build_pair(1))
    command = asyncio.create_task(core.client.publish_models(build_pair(2)))
    await wait_until(lambda: core.get_snapshot().state.queued_import)
    command.cancel()
    for site_id in SITE_IDS:
        node = core.nodes[site_id]
        node.context.fleet = node.pinned_fleet = replace(node.context.fleet, revoked_certificates=frozenset(["a1"]))
        if restarts_core:
            node.restart()

    number = await core.client.roll_back()

    await asyncio.sleep(30)
    state = core.get_snapshot().state
    assert (state.release.head, state.queued_import) == (number, None) and "revoked" in state.refused_imports[0].reason


@pytest.mark.parametrize("plan", [None, SHADOW_IN_WEST, HELD_IN_WEST])
@run_on_core(run_simulated_hub, core_ids=("east",), tower_count=6, regions=REGIONS)
async def test_import_waits_for_the_one_that_a_recovery_has_interrupted(core, plan, monkeypatch):
    await core.client.publish_models(build_pair(1), plan=RolloutPlan("region=west"))
    expected, start_import = core.get_snapshot().head.tower.spec, PendingImports._start_import
    monkeypatch.setattr(
        PendingImports,
        "_start_import",
        lambda self: is_enabled.wait() if not is_enabled.is_set() else start_import(self),
    )
    is_enabled = asyncio.Event()
    restore_disks(core, None)
    await wait_until(lambda: core.get_snapshot().state.interrupted_import)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), plan=plan))
    await asyncio.sleep(10)

    is_enabled.set()

    await wait_until(lambda: core.get_snapshot().state.queued_import or command.done())
    assert not command.done() and core.get_snapshot().head.tower.spec == expected
    command.cancel()


@run_on_regions
async def test_repeated_request_is_in_the_audit_log(core):
    await start_fleet(core)
    await core.client.publish_models(build_pair(1), plan=SHADOW_IN_WEST)
    for _ in range(2):
        await core.client.call_leader(END_SHADOW, EndShadowRequest("end"))
    number = await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    await wait_for_hold(core)
    for _ in range(2):
        await core.client.call_leader(PROMOTE, PromoteRequest("promote", number))

    assert list_commands(core, "promote") == list_commands(core, "rollback --shadow") == ["succeeded"] * 2


@pytest.mark.parametrize("fault", ["restart of the core", "outage of the hubs", "both"])
@run_on_core()
async def test_import_before_the_first_report_has_a_hubs_stage(core, fault):
    fleet = await start_fleet(core)
    fleet.disconnected_ids = set(MACHINE_IDS)
    for site_id in () if fault == "outage of the hubs" else SITE_IDS:
        core.nodes[site_id].disk.delete_file(TRIAL_FILE)
        core.nodes[site_id].restart()
    if fault != "restart of the core":
        await asyncio.sleep(30)
    command = asyncio.create_task(core.client.publish_models(build_pair(1)))
    await wait_until(lambda: list_commands(core, "publish").count("started") == 2)
    await asyncio.sleep(1)

    fleet.disconnected_ids = set()

    number = await command
    await wait_until(lambda: core.get_snapshot().state.get_verdict(number) == "healthy")
    stages = [item["stage"] for item in core.list_events("generation_released") if item["generation"] == number]
    assert stages == ["hubs", "all"]


@run_on_core(run_simulated_hub, core_ids=("east",), tower_count=6, regions=REGIONS)
async def test_refused_repetition_ends_promote_and_is_tried_again_without_the_trusted_rows(core):
    await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    await set_failing_rows(core)
    restore_disks(core, None)
    await wait_until(lambda: core.get_snapshot().state.refused_imports)

    with pytest.raises(RejectedError, match="has refused to start the trial of generation 2 again"):
        await asyncio.wait_for(core.client.promote_import(), 30)
    await core.client.set_validation_rows(None)

    await wait_until(lambda: core.get_snapshot().state.interrupted_import is None)
    assert core.get_snapshot().state.get_open_rollout().first_generation == 2


@pytest.mark.parametrize("plan", [None, HELD_IN_WEST])
@run_on_regions
async def test_rollback_to_a_rejected_generation_is_immediate_only_if_all_towers_have_served_it(core, plan):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=0.5 * (content == 2))
    await core.client.publish_models(build_pair(1), plan=plan)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "rejected")
    await set_failing_rows(core)

    if plan is None:
        assert await core.client.roll_back(2) == 4
    else:
        with pytest.raises(RejectedError, match="generation 2 fails on the trusted rows"):
            await core.client.roll_back(2)


@run_on_core()
async def test_rollback_to_a_round_that_failed_on_the_trusted_rows_is_refused(core):
    await submit_rejected_rounds(core, 1)
    with pytest.raises(RejectedError, match="generation 2 fails on the trusted rows"):
        await core.client.roll_back(2)
