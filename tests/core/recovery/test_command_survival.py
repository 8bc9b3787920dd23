"""After any recovery, the operator's newest confirmed command is in force, and open trials continue."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.pending_imports import MAX_START_COUNT, PendingImports
from cellcascade.core.release.importer import Importer
from cellcascade.errors import InputError
from cellcascade.generation.commands import merge_commands
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.manifest import Release
from cellcascade.generation.recovery_record import RecoveryRecord
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import RejectedError, UnreachableError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    copy_disks,
    disconnect_machines,
    exclude_hub,
    get_condition,
    restore_disks,
)
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.release.test_rollback_ancestry import publish_healthy_pair
from tests.core.release.test_trials import HEALTHY, IDLE, WEAK, scale_hub_logits, submit_samples, wait_for_verdict
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def lose_state(core, disks=None):
    await asyncio.sleep(5)
    count = len(core.list_events("core_state_recovered"))
    restore_disks(core, disks)
    await wait_until(lambda: len(core.list_events("core_state_recovered")) > count)
    await core.get_leader_id()


async def assert_served(core, pair):
    assert (await core.client.fetch_models()).hub.spec == pair.hub.spec


class RecoveryFleet(ScriptedFleet):
    """Follows the core through the loss of its state, beside real hub machines."""

    def _get_content(self, number):
        return self.origins.setdefault(self.hashes[number], number)

    def _serve_requests(self, tower_id, release):
        self.hashes |= {number: item.content_hash for number, item in self._core.get_snapshot().manifests.items()}
        super()._serve_requests(tower_id, release)

    def _build_machine_report(self, machine_id, release):
        self._serve_requests("t0", release) if release.head not in self.hashes else None
        return super()._build_machine_report(machine_id, release)

    def __init__(self, core, get_behavior=lambda tower_id, content: HEALTHY):
        self.hashes, self.origins = {}, {}
        super().__init__(core, get_behavior)


@run_on_core(run_simulated_hub)
async def test_commands_commit_but_fail_without_a_hub_and_a_backup_repeats_them(core):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    await asyncio.sleep(5)
    for command in (core.client.set_paused(True), core.client.set_pinned(1, True), core.client.roll_back(1)):
        await commit_unconfirmed(command)
    await commit_unconfirmed(core.client.set_validation_rows(None))
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    disconnect_machines(core, [])

    await restore_backup(core.client, backup)

    await assert_served(core, build_pair())
    assert (status := await core.client.get_status()).paused and status.release.pinned == (1,)


@run_on_core(run_simulated_hub)
async def test_command_is_not_confirmed_by_hubs_that_cannot_write_its_release(core):
    await asyncio.sleep(5)
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].disk.is_full = True
    with pytest.raises(UnconfirmedError, match="not yet stored by a quorum of hubs"):
        await core.client.set_paused(True)


@pytest.mark.parametrize("is_overridden", [False, True])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_commands_that_only_an_excluded_hub_stored_apply_at_its_return(core, is_overridden):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    await core.client.set_paused(True)
    await core.client.roll_back(1)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")
    await assert_served(core, build_pair(1))
    if is_overridden:
        await core.client.publish_models(build_pair(2), True, True)

    disconnect_machines(core, OTHER_MACHINE_IDS[1:])  # One machine must not spread a newer release.
    await asyncio.sleep(10)
    disconnect_machines(core, [])
    await asyncio.sleep(30)

    await assert_served(core, build_pair(2 if is_overridden else 0))
    status = await core.client.get_status()
    assert status.paused and core.nodes["m4"].context.metrics["generation"] == status.release.released


@run_on_core(run_simulated_hub)
async def test_old_backup_repeats_no_command_and_brings_its_verdicts(core):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    for seed in (1, 2):
        await publish_healthy_pair(core, seed)
    await core.client.roll_back()
    await core.client.set_paused(True)
    await core.client.set_pinned(1, True)
    await write_backup(core.client, backup := VirtualDisk())
    expected = core.get_snapshot().state.history
    await core.client.set_paused(False)
    await core.client.set_pinned(1, False)
    await publish_healthy_pair(core, 3)
    await lose_state(core)

    await restore_backup(core.client, backup)

    await assert_served(core, build_pair(3))
    state = core.get_snapshot().state
    assert not state.paused and not state.release.pinned
    assert [(item.verdict, item.cause) for item in state.history[:4]] == [
        (item.verdict, item.cause) for item in expected
    ]


def test_newer_release_without_command_sequences_decides_each_subject():
    backup = Release(sequence=2, head=1, released=1, paused=True, pinned=(1,))
    recovered = Release(sequence=9_000_000, head=1_000_005, released=1_000_005)
    for own, other in ((backup, recovered), (recovered, backup)):
        merged = merge_commands(own, [other])
        assert (merged.paused, merged.pinned) == (False, ())


@run_on_core(run_simulated_hub)
async def test_restore_of_a_contradicting_backup_fails(core):
    await write_backup(core.client, backup := VirtualDisk())
    for node in (core.nodes[key] for key in (*core.services, *MACHINE_IDS)):
        node.power_off()
        node.disk.restore_files({})
        node.restart()
    assert await core.client.publish_models(build_pair(1)) == 1
    with pytest.raises(RejectedError, match="restored nothing"):
        await restore_backup(core.client, backup)


@run_on_core(run_simulated_hub)
async def test_old_disk_revives_no_rolled_back_generation_and_each_generation_has_a_verdict(core):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    for seed in (1, 2):
        await publish_healthy_pair(core, seed)
    disks = copy_disks(core)
    await core.client.roll_back()

    await lose_state(core, disks)

    verdicts = {info.manifest.number: info.record.verdict for info in await core.client.list_generations()}
    assert [verdicts[number] for number in (1, 2, 3, 4)] == ["healthy", "healthy", "rolled_back", "healthy"]
    await core.client.roll_back()
    await assert_served(core, build_pair())


@run_on_core(run_simulated_hub)
async def test_rejection_after_an_old_disk_restores_what_the_towers_served(core):
    fleet = RecoveryFleet(core, lambda tower_id, content: IDLE)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.get_snapshot().state.trial_baseline == 1)
    disks = copy_disks(core)
    fleet.get_behavior = lambda tower_id, content: HEALTHY
    await wait_for_verdict(core)
    await publish_healthy_pair(core, 2)
    await lose_state(core, disks)

    fleet.get_behavior = lambda tower_id, content: WEAK if content > 3 else HEALTHY
    assert (await wait_for_verdict(core, await core.client.publish_models(build_pair(3), True))).verdict == "rejected"
    await assert_served(core, build_pair(2))


@run_on_core(run_simulated_hub)
async def test_enforced_trial_survives_empty_disks(core):
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.get_snapshot().state.release.released == 2)
    await lose_state(core)

    number = core.get_snapshot().head.number
    RecoveryFleet(core, lambda tower_id, content: WEAK if content == number else HEALTHY)

    assert (await wait_for_verdict(core, number)).verdict == "rejected"
    await assert_served(core, build_pair())


@run_on_core(run_simulated_hub)
async def test_deferred_validation_survives_empty_disks(core):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await lose_state(core)

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "rejected")
    await assert_served(core, build_pair())


@pytest.mark.parametrize("source", ["hubs", "backup"])
@run_on_core(run_simulated_hub)
async def test_rollback_to_an_import_resumes_its_validation_after_a_loss_of_state(core, source):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await core.fold_deltas(build_delta(0, lineage=2))  # Hubs keep a generation only for its deltas.
    await core.client.roll_back(to=1)
    await write_backup(core.client, backup := VirtualDisk())
    await lose_state(core)
    if source == "backup":  # Hubs list only the newest imports, and none if an earlier release signed their release.
        replica = core.services[await core.get_leader_id()].replica
        await asyncio.sleep(10)
        base = await replica.read_snapshot()
        await replica.commit_state(base, replace(base.state, inactive_validations=()))
        await restore_backup(core.client, backup)
    await wait_until(lambda: 3 in core.get_snapshot().state.retained)
    await core.client.roll_back(to=3)

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "unhealthy")


def test_recovery_record_of_release_0_4_is_read():
    assert msgspec.convert([[], [1], [], None, [], None], RecoveryRecord) == RecoveryRecord(healthy=(1,))


@run_on_core(run_simulated_hub, tower_count=25)
async def test_rollback_before_the_repeated_import_restores_the_released_generation(core, monkeypatch):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(2), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 3)
    monkeypatch.setattr(PendingImports, "run", mock.AsyncMock())
    await lose_state(core)

    await core.client.roll_back()

    await assert_served(core, build_pair(1))
    assert core.get_snapshot().state.interrupted_import is None


@run_on_core(run_simulated_hub, tower_count=25)
async def test_rollback_ends_a_repeated_import_that_has_started(core, monkeypatch):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(2), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 3)
    commit_pair, has_started, has_rolled_back = Importer._commit_pair, asyncio.Event(), asyncio.Event()

    async def commit_after_rollback(*arguments):
        has_started.set()
        await has_rolled_back.wait()
        await commit_pair(*arguments)

    monkeypatch.setattr(Importer, "_commit_pair", commit_after_rollback)
    await lose_state(core)
    await has_started.wait()

    number = await core.client.roll_back()
    has_rolled_back.set()

    await asyncio.sleep(10)
    assert core.get_snapshot().head.number == number


@run_on_core(run_simulated_hub, tower_count=25)
async def test_stage_of_a_refused_repeated_import_ends_with_the_next_learned_release(core, monkeypatch):
    await asyncio.sleep(5)
    expected = core.get_snapshot().released.tower.spec
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 2)
    monkeypatch.setattr(Importer, "_commit_pair", mock.AsyncMock(side_effect=InputError("the model is too large")))
    await lose_state(core)
    RecoveryFleet(core)
    await core.fold_deltas(build_delta(0))
    await wait_until(lambda: core.get_snapshot().released.kind == "learned")
    assert core.list_events("import_failed")

    await core.client.roll_back()

    assert core.get_snapshot().released.tower.spec == expected


@pytest.mark.parametrize("is_stored", [True, False])
@run_on_core(run_simulated_hub, tower_count=25)
async def test_import_on_canaries_is_tried_again_or_reported_as_lost(core, monkeypatch, is_stored):
    monkeypatch.setattr("cellcascade.hub.generations.chunk_relay.CACHED_CHUNK_COUNT", 0)  # It would restore the file.
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 2)
    if not is_stored:
        await asyncio.sleep(5)
        for machine_id in MACHINE_IDS:
            del core.nodes[machine_id].disk.files[f"blobs/{core.get_snapshot().head.hub.spec.sha256}"]
    await lose_state(core)
    await assert_served(core, build_pair())

    if is_stored:
        RecoveryFleet(core)
        await wait_until(lambda: core.get_snapshot().released.kind == "import")
        await assert_served(core, build_pair(1))
    else:
        assert "the import of generation 2 is lost" in await get_condition(core, "commands_lost")


@pytest.mark.parametrize("has_learned", [False, True])
@pytest.mark.parametrize("is_lost_again", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_stage_of_a_lost_import_ends_with_the_next_learned_release(core, has_learned, is_lost_again):
    await core.client.publish_models(build_pair(1), True, True)
    expected = core.get_snapshot().released.tower.spec
    await asyncio.sleep(5)
    core.triggers["head_learned"] = lambda node: restore_disks(core)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), True, True))
    await wait_until(lambda: "head_learned" not in core.triggers)
    command.cancel()
    assert "the import of generation 3 is lost" in await get_condition(core, "commands_lost")
    await asyncio.sleep(5)
    if not is_lost_again:
        restore_disks(core, copy_disks(core))
        await wait_until(lambda: core.get_snapshot().state.min_generation > core.get_snapshot().head.number)
    if has_learned:
        await core.fold_deltas(build_delta(0, lineage=2))
        await wait_until(lambda: core.get_snapshot().released.tower.spec != expected)
    if is_lost_again:
        await lose_state(core)

    await core.client.roll_back()

    assert core.get_snapshot().released.tower.spec == expected


@run_on_core(run_simulated_hub, tower_count=25)
async def test_recovery_does_not_release_a_withheld_canary_in_place_of_a_lost_import(core):
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 2)
    await asyncio.sleep(5)
    core.triggers["head_learned"] = lambda node: restore_disks(core)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), True, True))
    await wait_until(lambda: "head_learned" not in core.triggers)
    command.cancel()

    await assert_served(core, build_pair())
    assert "the import of generation 3 is lost" in await get_condition(core, "commands_lost")


@run_on_core(tower_count=25)
async def test_queued_import_commits_after_a_failover_without_its_command(core):
    await queue_import(core)
    core.nodes[await core.get_leader_id()].process.kill()

    ScriptedFleet(core)

    await core.wait_for_head(3)
    assert (await core.client.fetch_models(3)).hub.spec == build_pair(2).hub.spec
    assert core.get_snapshot().state.queued_import is None


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_number_that_no_hub_has_seen_is_not_issued_again(core):
    await asyncio.sleep(5)
    disks = copy_disks(core)
    disconnect_machines(core, MACHINE_IDS)
    await asyncio.sleep(5)
    await commit_unconfirmed(core.client.publish_models(build_pair(1), True, True))
    assert core.get_snapshot().head.number == 2
    restore_disks(core, disks)
    disconnect_machines(core, [])

    assert await core.client.publish_models(build_pair(2), True, True) > BLOCK_SIZE


@pytest.mark.parametrize("has_watermark", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_core_with_an_empty_disk_accepts_no_first_publish_without_a_hub(core, has_watermark):
    await asyncio.sleep(5)
    core.nodes["east"].has_persistent_watermark = has_watermark
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core)
    with pytest.raises(UnreachableError, match="waiting for hub:"):
        await core.client.publish_models(build_pair(1))


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_publish_issues_no_number_again_if_only_empty_hubs_report(core):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    for node in map(core.nodes.get, MACHINE_IDS):
        node.power_off()
        node.disk.restore_files({})
        node.restart()
    restore_disks(core)

    with pytest.raises(UnreachableError, match="waiting for other:"):
        await core.client.publish_models(build_pair(1))
    disconnect_machines(core, [])
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)

    loads = {(event["generation"], event["content_hash"]) for event in core.list_events("generation_loaded")}
    assert len(dict(loads)) == len(loads) > 1


@run_on_core(run_simulated_hub, hub_ids=(*TWO_HUBS, "third"))
async def test_connected_hubs_get_a_rollback_while_one_of_three_is_absent(core):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)

    number = await core.client.roll_back()

    await assert_served(core, build_pair())
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == number)


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_excluded_hub_that_leaves_again_during_its_return_blocks_no_command(core):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")
    conditions = core.nodes[await core.get_leader_id()].context.conditions
    for machine_id in OTHER_MACHINE_IDS:
        core.nodes[machine_id].process.mean_thread_delay_s = 0.2
    disconnect_machines(core, [])
    await wait_until(lambda: "awaiting_hubs" in conditions)
    disconnect_machines(core, OTHER_MACHINE_IDS)

    await core.client.set_paused(True)

    await assert_served(core, build_pair())
    disconnect_machines(core, [])
    await wait_until(lambda: not core.get_snapshot().state.unread_hub_ids, timeout_s=300)
    await assert_served(core, build_pair(1))


async def queue_import(core):
    await core.client.publish_models(build_pair(1), skip_validation=True)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), skip_validation=True))
    await asyncio.sleep(5)
    command.cancel()


@run_on_core(tower_count=25)
async def test_queued_import_outlasts_a_pause(core):
    await queue_import(core)
    await core.client.set_paused(True)
    await asyncio.sleep(5)
    with pytest.raises(RejectedError, match="paused canary"):
        await core.client.publish_models(build_pair(3), skip_validation=True)
    await core.client.set_paused(False)

    ScriptedFleet(core)

    await core.wait_for_head(3)
    assert (await core.client.fetch_models(3)).hub.spec == build_pair(2).hub.spec


@run_on_core(core_ids=("east",), tower_count=25)
async def test_queued_import_that_loads_survives_any_number_of_restarts(core):
    await queue_import(core)
    await restart_with_queued_import(core)
    assert core.get_snapshot().state.queued_import and not core.list_events("import_failed")


async def restart_with_queued_import(core):
    for _ in range(MAX_START_COUNT + 1):
        assert core.get_snapshot().state.queued_import
        core.nodes["east"].restart()
        await asyncio.sleep(10)


@run_on_core(core_ids=("east",), tower_count=25)
async def test_queued_import_is_dropped_if_every_process_ends_while_it_loads(core, monkeypatch):
    await queue_import(core)
    monkeypatch.setattr(Importer, "_import_pair", lambda *arguments: asyncio.Event().wait())
    await restart_with_queued_import(core)
    assert core.get_snapshot().state.queued_import is None and core.list_events("import_failed")


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_rollback_is_undone_across_a_jump_of_numbers(core):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    restore_disks(core, copy_disks(core))
    number = await core.client.publish_models(build_pair(2), True, True)
    assert number > BLOCK_SIZE
    for target in (1, number, None):
        await core.client.roll_back(target)
    await assert_served(core, build_pair(1))


@run_on_core()
async def test_publish_does_not_need_samples_that_every_core_node_has_lost(core):
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(5)
    name = f"blobs/{core.get_snapshot().state.samples.sha256}"
    for node in map(core.nodes.get, core.services):
        del node.disk.files[name]
        node.restart()
    assert await core.client.publish_models(build_pair(1)) == 3


@pytest.mark.parametrize("is_paused", [False, True])
@run_on_core(tower_count=25)
async def test_import_without_a_canary_supersedes_a_queued_import(core, is_paused):
    await queue_import(core)
    await core.client.set_paused(is_paused)

    async with asyncio.timeout(20):
        assert await core.client.publish_models(build_pair(3), True, True) == 3

    await core.client.set_paused(False)
    await asyncio.sleep(60)
    assert core.get_snapshot().state.queued_import is None
    await assert_served(core, build_pair(3))


@run_on_core(tower_count=25)
async def test_refused_import_without_a_canary_keeps_the_queued_import(core):
    await queue_import(core)
    with pytest.raises(RejectedError, match="another schema"):
        await core.client.publish_models(build_pair(3, feature_count=3), True, True, base_schema="0" * 64)

    ScriptedFleet(core)

    await core.wait_for_head(3)
    assert (await core.client.fetch_models(3)).hub.spec == build_pair(2).hub.spec


@run_on_core(tower_count=25)
async def test_running_command_of_a_superseded_import_is_refused(core):
    await core.client.publish_models(build_pair(1), skip_validation=True)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), skip_validation=True))
    await asyncio.sleep(5)

    await core.client.publish_models(build_pair(3), True, True)

    with pytest.raises(RejectedError, match="superseded"):
        await command
    await assert_served(core, build_pair(3))


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_pause_outlasts_a_recovery_that_finds_no_generation_and_a_restore(core):
    await write_backup(core.client, backup := VirtualDisk())
    await core.client.set_paused(True)
    with mock.patch.object(GenerationFetcher, "fetch_generation", mock.AsyncMock(return_value=False)):
        restore_disks(core)
        await wait_until(lambda: core.list_events("core_state_recovered"))
    assert core.list_events("core_state_recovered")[-1]["recovered_head"] == 0

    await restore_backup(core.client, backup)

    assert (await core.client.get_status()).paused
