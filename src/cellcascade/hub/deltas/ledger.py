"""One hub machine's votes and verdicts on deltas, and the rules that combine them with a peer's. No I/O.

A machine votes once on a delta. Two equal votes out of three make a verdict, so verdicts exclude each other.
"""

from enum import IntEnum
from typing import Literal

import msgspec

from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.delta.records import DeltaId, RefusalReason
from cellcascade.storage.blob_ref import BlobRef


class DeltaState(IntEnum):
    """The state of a delta on one machine only increases."""

    UNKNOWN = 0
    REFUSING = 1
    """A vote to refuse."""
    PENDING = 2
    """A vote to accept."""
    REFUSED = 3
    ACCEPTED = 4
    FOLDED = 5


VERDICT_BY_VOTE = {DeltaState.REFUSING: DeltaState.REFUSED, DeltaState.PENDING: DeltaState.ACCEPTED}


class LedgerEntry(msgspec.Struct, frozen=True, array_like=True):
    state: DeltaState
    payload: BlobRef | None = None
    """Set while machines must keep a copy: in the states PENDING and ACCEPTED."""
    reason: RefusalReason | None = None
    """Set in the states REFUSING and REFUSED."""

    def get_rank(self) -> tuple[int, str]:
        """Return the sort key. Votes for different payloads under one ID are different votes."""
        return self.state, self.payload.sha256 if self.payload else ""

    def to_verdict(self) -> "LedgerEntry":
        return msgspec.structs.replace(self, state=VERDICT_BY_VOTE.get(self.state, self.state))


class DeltaLedger(msgspec.Struct):
    format_version: Literal[1] = 1
    revision: int = 0
    """Increases with every change."""
    open_entries: dict[DeltaId, LedgerEntry] = {}
    """The deltas that are neither refused nor folded."""
    refused: dict[RefusalReason, DeltaIdSet] = {}
    folded: DeltaIdSet = msgspec.field(default_factory=DeltaIdSet)

    def get_entry(self, delta_id: DeltaId) -> LedgerEntry:
        return self.open_entries.get(delta_id) or self._get_closed_entry(delta_id)

    def cast_vote(self, delta_id: DeltaId, vote: LedgerEntry) -> None:
        """Record `vote`, unless this machine has already voted on `delta_id`."""
        assert vote.state in VERDICT_BY_VOTE, f"{vote} is not a vote"
        if self.get_entry(delta_id).state is DeltaState.UNKNOWN:
            self._advance_entry(delta_id, vote)

    def mark_folded(self, delta_id: DeltaId) -> None:
        self._advance_entry(delta_id, LedgerEntry(DeltaState.FOLDED))

    def merge_peer(self, peer: "DeltaLedger") -> None:
        """Adopt the verdicts of `peer`, and second each of its votes that this machine has not voted against."""
        self._merge_closed_entries(peer)
        for delta_id, entry in peer.open_entries.items():
            own = self.get_entry(delta_id)
            if entry.state is DeltaState.ACCEPTED:
                if entry != own:
                    self._advance_entry(delta_id, entry)
            elif own.state is DeltaState.UNKNOWN or own.get_rank() == entry.get_rank():
                self._advance_entry(delta_id, entry.to_verdict())

    def recover_from_peers(self, peers: list["DeltaLedger"]) -> None:
        """Restore every vote that this machine may have cast and lost, from the ledgers of both peers.

        If the peers' votes differ and neither has a verdict, neither has counted this machine's vote. It then accepts,
        even against a vote on its own disk.
        """
        for peer in peers:
            self._merge_closed_entries(peer)
        for peer in peers:
            for delta_id, entry in peer.open_entries.items():
                self._advance_entry(delta_id, entry)
        for peer in peers:
            for delta_id, entry in peer.open_entries.items():
                if entry.state is DeltaState.PENDING and self.get_entry(delta_id) == entry:
                    self._advance_entry(delta_id, entry.to_verdict())

    def copy_entries(self, delta_ids: list[DeltaId] | None = None) -> "DeltaLedger":
        """Return an independent ledger with only the entries of `delta_ids`, or with all entries."""
        if delta_ids is None:
            refused = {reason: id_set.copy() for reason, id_set in self.refused.items()}
            return DeltaLedger(1, self.revision, dict(self.open_entries), refused, self.folded.copy())
        ledger = DeltaLedger()
        for delta_id in delta_ids:
            ledger._advance_entry(delta_id, self.get_entry(delta_id))
        return ledger

    def _get_closed_entry(self, delta_id: DeltaId) -> LedgerEntry:
        if delta_id in self.folded:
            return LedgerEntry(DeltaState.FOLDED)
        for reason, delta_ids in self.refused.items():
            if delta_id in delta_ids:
                return LedgerEntry(DeltaState.REFUSED, reason=reason)
        return LedgerEntry(DeltaState.UNKNOWN)

    def _advance_entry(self, delta_id: DeltaId, entry: LedgerEntry) -> None:
        if entry.get_rank() <= self.get_entry(delta_id).get_rank():
            return
        self.revision += 1
        self.open_entries.pop(delta_id, None)
        if entry.state is DeltaState.FOLDED:
            self.folded.add_id(delta_id)
        elif entry.state is DeltaState.REFUSED:
            assert entry.reason, f"the refusal of {delta_id} has no reason"
            self.refused.setdefault(entry.reason, DeltaIdSet()).add_id(delta_id)
        else:
            self.open_entries[delta_id] = entry

    def _merge_closed_entries(self, peer: "DeltaLedger") -> None:
        is_changed = self.folded.update(peer.folded)
        for reason, delta_ids in peer.refused.items():
            is_changed |= self.refused.setdefault(reason, DeltaIdSet()).update(delta_ids)
        if is_changed:
            self.revision += 1
            self.open_entries = {
                delta_id: entry
                for delta_id, entry in self.open_entries.items()
                if entry.state > self._get_closed_entry(delta_id).state
            }
