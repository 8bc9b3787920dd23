"""Each function removes one safety mechanism from the production code."""

import asyncio
import dataclasses
from unittest import mock

from msgspec.structs import replace

from cellcascade.admin.core_client import CoreClient
from cellcascade.core import registry_service
from cellcascade.core.quorum.client import QuorumClient
from cellcascade.core.quorum.writer import QuorumWriter
from cellcascade.core.recovery import adoption, merge, survey
from cellcascade.core.recovery.coordinator import RecoveryCoordinator
from cellcascade.core.recovery.field_rules import Rule
from cellcascade.core.recovery.survey import Survey
from cellcascade.core.release import importer
from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.ledger import Ledger
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.generation import epochs, quorum
from cellcascade.generation.operator_messages import COMMIT_REVOCATIONS, RevocationRequest
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import COPY_DIRECTORY, DeltaStore
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.generations.retention import GenerationRetention
from cellcascade.lab.simulation import failover_faults, faults, fleet_changes, plan, run, site_faults
from cellcascade.lab.simulation.operator import SimulatedOperator
from cellcascade.storage.watermarked_file import Freshness
from cellcascade.tower.deltas.outbox import Outbox
from tests.lab.simulation.quorum_faults import lose_register_during_write, replace_running_core


def favor_fault(monkeypatch, *kinds):
    """Give the `kinds` of fault that expose a mutation a third of all faults, so that few seeds are needed."""
    repeat_count = len(faults.FAULT_KINDS) // 2 // len(kinds)
    monkeypatch.setattr(faults, "FAULT_KINDS", faults.FAULT_KINDS + kinds * repeat_count)


def select_faults(monkeypatch, *kinds, hub_count=None):
    """Apply only the `kinds` of fault, one at a time and with all their steps, and to `hub_count` hubs if given."""
    active_models = set()

    async def apply_unless_active(model, node):
        if model not in active_models:
            active_models.add(model)
            await model.random.choice(kinds)(model, node)
            await model.wait_periods(1, 1)
            active_models.remove(model)

    monkeypatch.setattr(faults, "FAULT_KINDS", (apply_unless_active,))
    monkeypatch.setattr(site_faults, "STEP_PROBABILITY", 1)
    monkeypatch.setattr(run, "CONVERGENCE_LIMIT_S", 120)  # A run would await lost deltas for 30 minutes.
    if hub_count:
        monkeypatch.setattr(plan, "HUB_COUNTS", (hub_count,))
        monkeypatch.setattr(fleet_changes, "MAX_HUB_COUNT", hub_count)


def select_advanced_hubs(monkeypatch, indices):
    """The hubs in the slice `indices` are always those that hear from the core before its loss."""

    def split_hubs(model):
        hubs = list(model.network.fleet.hubs)
        return hubs[indices], [hub for hub in hubs if hub not in hubs[indices]]

    monkeypatch.setattr(site_faults, "_split_hubs", split_hubs)


def select_scripted_fault(monkeypatch, kind, hub_count):
    def draw_single_site_plan(seed):
        drawn = plan.draw_plan(seed)
        return dataclasses.replace(drawn, fleet=replace(drawn.fleet, cores=drawn.fleet.cores[:1]))

    monkeypatch.setattr(run, "draw_plan", draw_single_site_plan)
    select_faults(monkeypatch, kind, hub_count=hub_count)


def remove_deduplication(monkeypatch):
    """Neither the core nor a hub remembers that an ID was folded."""
    monkeypatch.setattr(DeltaIdSet, "__contains__", lambda self, delta_id: False)


def remove_second_fsync(monkeypatch):
    """The machine that receives the upload syncs its copy, but its peers do not."""
    write_copy = DeltaStore.write_copy

    async def write_unsynced_replica(self, delta_id, payload, data):
        if self.get_missing_payload(delta_id) is None:
            await write_copy(self, delta_id, payload, data)
        else:
            self._context.disk.delete_file(f"{COPY_DIRECTORY}/{delta_id}")
            self._context.disk.append_file(f"{COPY_DIRECTORY}/{delta_id}", data)
            self._add_copy(delta_id, payload, data)

    monkeypatch.setattr(DeltaStore, "write_copy", write_unsynced_replica)


def remove_catch_up(monkeypatch):
    """A restarted hub machine trusts its own disk, and asks neither its peers nor the core."""

    async def read_no_peer(self):
        return {}

    monkeypatch.setattr(DeltaReplica, "_read_both_peers", read_no_peer)
    monkeypatch.setattr(DeltaReplica, "has_seen_all_offers", lambda self, header: True)
    select_faults(monkeypatch, site_faults.leave_outdated_majority, hub_count=1)


def remove_generation_pin(monkeypatch):
    """A hub answers every escalation with its newest generation."""

    take_call = RequestServer.take_call

    def take_call_with_newest_model(server, now_s):
        call = take_call(server, now_s)
        call.model = server._models[max(server._models)]
        return call

    monkeypatch.setattr(RequestServer, "take_call", take_call_with_newest_model)


def remove_recovery_after_reboot(monkeypatch):
    """A rebooted core continues its epoch from its own disks."""
    read_checkpoint = CheckpointFile._read_checkpoint

    def trust_checkpoint(self):
        read_checkpoint(self)
        if self.checkpoint.state.value:
            state = replace(self.checkpoint.state, freshness=Freshness.CURRENT)
            self.checkpoint = replace(self.checkpoint, state=state)

    monkeypatch.setattr(CheckpointFile, "_read_checkpoint", trust_checkpoint)
    select_faults(monkeypatch, site_faults.restore_core_images)


def remove_number_blocks(monkeypatch):
    """A recovery skips no numbers beyond those that it reads."""
    monkeypatch.setattr(epochs, "UNSEEN_GENERATION_COUNT", 0)
    monkeypatch.setattr(epochs, "select_epoch", lambda highest_number: max(highest_number, 1))
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=1)


def remove_write_quorum(monkeypatch):
    """One hub confirms a command."""
    monkeypatch.setattr(quorum, "has_write_quorum", has_any_hub)
    select_advanced_hubs(monkeypatch, slice(1))
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=3)


def remove_recovery_quorum(monkeypatch):
    """One hub suffices for a recovery."""
    monkeypatch.setattr(quorum, "has_recovery_quorum", has_any_hub)
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=2)


def has_any_hub(hub_ids, present_ids):
    return any(hub_id in present_ids for hub_id in hub_ids)


def remove_fence(monkeypatch):
    """Every recovery makes the same promise, so the hubs still store the writes of an earlier core."""
    monkeypatch.setattr(RecoveryCoordinator, "_select_promise", mock.AsyncMock(return_value=quorum.Promise(1)))
    select_scripted_fault(monkeypatch, replace_running_core, hub_count=3)


def remove_second_round(monkeypatch):
    """A machine counts for a write even if it has restarted since its answer."""
    run_round, first_answers = QuorumClient._run_round, {}

    async def repeat_first_answers(self, machine_ids, request, is_counted, is_quorum):
        if is_counted.__name__ == "is_stored":
            first_answers[asyncio.current_task()] = await run_round(self, machine_ids, request, is_counted, is_quorum)
            return first_answers[asyncio.current_task()]
        for machine_id in machine_ids:  # These calls also refill.
            self._start_call(machine_id, request)
        return first_answers.pop(asyncio.current_task())

    monkeypatch.setattr(QuorumClient, "_run_round", repeat_first_answers)
    select_scripted_fault(monkeypatch, lose_register_during_write, hub_count=1)


def remove_revocation_confirmation(monkeypatch):
    """A push that revokes a key exits as soon as the core has committed it."""
    monkeypatch.setattr(CoreClient, "confirm_revocations", commit_revocations)
    monkeypatch.setattr(SimulatedOperator, "run_random_command", SimulatedOperator._revoke_key)
    select_advanced_hubs(monkeypatch, slice(1))
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=3)


async def commit_revocations(client, version):
    await client.call_leader(COMMIT_REVOCATIONS, RevocationRequest(f"revoke-{version}", version))


def remove_revocation_merge(monkeypatch):
    """A recovery keeps the revocations version of the core's own disks."""
    monkeypatch.setattr(merge, "RELEASE_RULES", merge.RELEASE_RULES | {"revocations_version": Rule.EPOCH})
    monkeypatch.setattr(Survey, "has_missed_records", lambda self: self.records.promise > self._state.promise)
    monkeypatch.setattr(SimulatedOperator, "run_random_command", SimulatedOperator._revoke_key)
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=1)


def remove_refill(monkeypatch):
    """A machine with an empty disk counts in a recovery."""
    monkeypatch.setattr(quorum, "is_readable", lambda machines: len(machines) >= 2)
    select_advanced_hubs(monkeypatch, slice(2))
    select_faults(monkeypatch, site_faults.lose_core_and_hub_site, hub_count=3)


def remove_unmerged_releases(monkeypatch):
    """A hub machine keeps only its newest release, so an excluded hub returns no command."""
    monkeypatch.setattr(quorum, "has_newer_command", lambda release, other: False)
    monkeypatch.setattr(Survey, "has_missed_records", lambda self: self.records.promise > self._state.promise)
    # A backup would return the command, and a later one on the models would replace it.
    monkeypatch.setattr(SimulatedOperator, "back_up_core", mock.AsyncMock())
    monkeypatch.setattr(SimulatedOperator, "run_random_command", SimulatedOperator._toggle_pin)
    select_advanced_hubs(monkeypatch, slice(1))
    select_faults(monkeypatch, site_faults.restore_core, hub_count=2)


def remove_stored_hub_set(monkeypatch):
    """A recovery takes the set of hubs from the core's fleet file."""
    monkeypatch.setattr(survey, "get_hub_sets", lambda release, fleet: (tuple(sorted(fleet.hubs_by_id)),))
    monkeypatch.setattr(Survey, "select_hub_sets", lambda self: self.hub_sets)
    select_faults(monkeypatch, site_faults.restore_core_images, hub_count=1)
    select_advanced_hubs(monkeypatch, slice(1, None))
    monkeypatch.setattr(fleet_changes, "MAX_HUB_COUNT", 2)


def remove_final_folds(monkeypatch):
    """A fold is final as soon as the core has committed it."""
    is_stored = QuorumWriter.is_generation_stored

    def is_stored_or_pending(self, state, number):
        return number in state.release.pending_folds or is_stored(self, state, number)

    monkeypatch.setattr(QuorumWriter, "is_generation_stored", is_stored_or_pending)
    select_faults(monkeypatch, site_faults.lose_core_and_hub_site, hub_count=3)
    select_advanced_hubs(monkeypatch, slice(1))


def remove_kept_deltas(monkeypatch):
    """A tower deletes a delta once its hub has acknowledged it."""

    async def remove_acknowledged_entry(self, entry, acknowledgement):
        await self.remove_entry(entry, "acknowledged")

    monkeypatch.setattr(Outbox, "acknowledge_entry", remove_acknowledged_entry)
    select_faults(monkeypatch, site_faults.destroy_hub_site, hub_count=1)


def remove_guest_registry(monkeypatch):
    """The core does not record which towers take releases from their standby."""
    monkeypatch.setattr(registry_service, "_extend_registry", lambda base, *_: base.state.tower_registry)
    select_faults(monkeypatch, failover_faults.restore_tower_after_failover, hub_count=2)


def remove_move_record(monkeypatch):
    """A tower moves before any machine of its former hubs has recorded that."""
    monkeypatch.setattr(fleet_changes, "ACTIVATION_QUORUM", 0)
    select_faults(monkeypatch, fleet_changes.restore_tower_after_move, hub_count=5)


def remove_branch_retention(monkeypatch):
    """A hub offers the core only its newest generation."""
    monkeypatch.setattr(GenerationRetention, "list_offers", lambda self: dict(sorted(self.get_lineages().items())[-1:]))
    favor_fault(monkeypatch, site_faults.restore_core)


def remove_ledger_transfer(monkeypatch):
    """The core adopts the weights of a generation without its ledger."""
    monkeypatch.setattr("cellcascade.core.store.replica.Replica.read_ledger", read_core_ledger)
    retain = adoption._retain_generations
    monkeypatch.setattr(adoption, "_retain_generations", lambda *arguments: retain(*arguments[:-1], Ledger()))
    favor_fault(monkeypatch, site_faults.restore_core)


async def read_core_ledger(replica, base, manifest):
    return base.ledger


def remove_resumed_waves(monkeypatch):
    """A recovery commits a held import again without its towers."""
    monkeypatch.setattr(importer, "resume_rollout", lambda state: None)
    select_faults(monkeypatch, site_faults.restore_core, hub_count=1)


VIOLATED_PROMISES = {
    remove_resumed_waves: "held_import",
    remove_branch_retention: "exactly_once",
    remove_ledger_transfer: "exactly_once",
    remove_recovery_after_reboot: "content_hash",
    remove_number_blocks: "content_hash",
    remove_write_quorum: "command_durability",
    remove_recovery_quorum: "command_durability",
    remove_fence: "command_durability",
    remove_second_round: "command_durability",
    remove_revocation_confirmation: "command_durability",
    remove_revocation_merge: "command_durability",
    remove_refill: "command_durability",
    remove_unmerged_releases: "command_durability",
    remove_stored_hub_set: "command_durability",
    remove_final_folds: "exactly_once",
    remove_kept_deltas: "exactly_once",
    remove_guest_registry: "monotonic_generation",
    remove_move_record: "monotonic_generation",
    remove_deduplication: "exactly_once",
    remove_second_fsync: "delta_durability",
    remove_catch_up: "staleness",
    remove_generation_pin: "generation_match",
}
CATCHING_SEEDS = {
    remove_resumed_waves: 5,
    remove_branch_retention: 14,
    remove_ledger_transfer: 1,
    remove_write_quorum: 1,
    remove_recovery_quorum: 1,
    remove_revocation_confirmation: 5,
    remove_refill: 2,
    remove_unmerged_releases: 1,
    remove_stored_hub_set: 8,
    remove_final_folds: 2,
    remove_guest_registry: 2,
    remove_move_record: 3,
    remove_catch_up: 1,
}
"""The seed to try first, if not 0. Any change of timing can outdate it, and the test then searches."""
