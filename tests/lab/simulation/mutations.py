"""Each function removes one safety mechanism from the production code."""

from cellcascade.core.recovery import adoption
from cellcascade.core.store.checkpoint import Checkpoint
from cellcascade.core.store.ledger import Ledger
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import COPY_DIRECTORY, DeltaStore
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.generations.retention import GenerationRetention
from cellcascade.lab.simulation import faults, site_faults
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile


def favor_fault(monkeypatch, *kinds):
    """Give the `kinds` of fault that expose a mutation a third of all faults, so that few seeds are needed."""
    repeat_count = len(faults.FAULT_KINDS) // 2 // len(kinds)
    monkeypatch.setattr(faults, "FAULT_KINDS", faults.FAULT_KINDS + kinds * repeat_count)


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
    """A restarted hub machine trusts its own disk."""

    async def read_no_peer(self):
        return {}

    monkeypatch.setattr(DeltaReplica, "_read_both_peers", read_no_peer)
    favor_fault(monkeypatch, site_faults.leave_outdated_majority)


def remove_generation_pin(monkeypatch):
    """A hub answers every escalation with its newest generation."""

    take_call = RequestServer.take_call

    def take_call_with_newest_model(server, now_s):
        call = take_call(server, now_s)
        call.model = server._models[max(server._models)]
        return call

    monkeypatch.setattr(RequestServer, "take_call", take_call_with_newest_model)


def remove_core_watermark(monkeypatch):
    """A restarted core trusts its own disks, also after a reboot."""
    monkeypatch.setattr("cellcascade.core.store.checkpoint.mark_skip_pending", lambda data: data)
    read_record = WatermarkedFile.read_record

    def trust_record(self):
        if isinstance(record := read_record(self), Checkpoint):
            self.freshness = Freshness.CURRENT
        return record

    monkeypatch.setattr(WatermarkedFile, "read_record", trust_record)
    favor_fault(monkeypatch, site_faults.restore_core)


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


VIOLATED_PROMISES = {
    remove_branch_retention: "exactly_once",
    remove_ledger_transfer: "exactly_once",
    remove_core_watermark: "content_hash",
    remove_deduplication: "exactly_once",
    remove_second_fsync: "delta_durability",
    remove_catch_up: "staleness",
    remove_generation_pin: "generation_match",
}
