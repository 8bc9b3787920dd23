"""One hub machine's votes and verdicts on deltas, and the rules that combine them with a peer's. No I/O.

A machine votes once on a delta. Two equal votes out of three make a verdict, so verdicts exclude each other.
"""

from collections.abc import Container, Iterable
from enum import IntEnum
from typing import Literal

import msgspec

from cellcascade.delta.id_set import DeltaIdSet, DeltaIdSetV1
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


MAX_GENERATION = 1 << 32
"""Stands for an unknown base generation in an ID set, so that the ID never expires."""
VERDICT_BY_VOTE = {DeltaState.REFUSING: DeltaState.REFUSED, DeltaState.PENDING: DeltaState.ACCEPTED}


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """Another hub that has acknowledged a delta, and the delta's base generation.

    The ledger lists the delta under `hub_id`, and so keeps its ID for as long as that hub may still submit it.
    """

    hub_id: str
    base_generation: int


class VerdictEntry(msgspec.Struct, frozen=True, array_like=True):
    state: DeltaState
    payload: BlobRef | None = None
    """Set while machines must keep a copy: in the states PENDING and ACCEPTED."""
    reason: RefusalReason | None = None
    """Set in the states REFUSING and REFUSED."""
    base_generation: int = 0
    """0 for a closed entry, and for one that was stored in format version 1.

    With an `origin`, it is the head at the delta's arrival, because this hub's horizon may have passed its true base.
    """
    origin: Origin | None = None

    def get_true_base(self) -> int:
        return self.origin.base_generation if self.origin else self.base_generation

    def get_rank(self) -> tuple[int, str]:
        """Return the sort key. Votes for different payloads under one ID are different votes."""
        return self.state, self.payload.sha256 if self.payload else ""

    def to_verdict(self) -> "VerdictEntry":
        return msgspec.structs.replace(self, state=VERDICT_BY_VOTE.get(self.state, self.state))


class VerdictTable(msgspec.Struct):
    format_version: Literal[2] = 2
    revision: int = 0
    """Increases with every change."""
    open_entries: dict[DeltaId, VerdictEntry] = {}
    """The deltas that are neither refused nor folded."""
    refused: dict[RefusalReason, DeltaIdSet] = {}
    folded: DeltaIdSet = msgspec.field(default_factory=DeltaIdSet)
    """Its horizon applies to the whole table: every acknowledged delta with an older base is folded."""
    min_vote_base: int = 0
    """The machine casts no further vote to accept a delta with an older base generation. This only increases."""
    first_head: int = 0
    """If not 0, the hub may have lost acknowledged deltas with a base up to this, and so must not raise its horizon."""

    def get_entry(self, delta_id: DeltaId) -> VerdictEntry:
        return self.open_entries.get(delta_id) or self._get_closed_entry(delta_id)

    def cast_vote(self, delta_id: DeltaId, vote: VerdictEntry) -> None:
        """Record `vote`, unless this machine has already voted on `delta_id`."""
        assert vote.state in VERDICT_BY_VOTE, f"{vote} is not a vote"
        if self.get_entry(delta_id).state is DeltaState.UNKNOWN:
            self._advance_entry(delta_id, self._restrict_vote(delta_id, vote))

    def mark_folded(self, delta_id: DeltaId) -> None:
        if entry := self.open_entries.get(delta_id):
            self._advance_entry(delta_id, VerdictEntry(DeltaState.FOLDED, base_generation=entry.base_generation))

    def raise_horizon(self, horizon: int) -> None:
        self._merge_closed_entries(VerdictTable(folded=DeltaIdSet(horizon=horizon)))

    def raise_min_vote_base(self, generation: int) -> None:
        self._merge_closed_entries(VerdictTable(min_vote_base=generation))

    def lower_first_head(self, generation: int) -> None:
        if generation < self.first_head:
            self.first_head = generation
            self.revision += 1

    def merge_peer(self, peer: "VerdictTable") -> None:
        """Adopt the verdicts of `peer`, and second each of its votes that this machine has not voted against."""
        self._merge_closed_entries(peer)
        for delta_id, entry in peer.open_entries.items():
            own = self.get_entry(delta_id)
            if entry.state is DeltaState.ACCEPTED:
                if entry != own:
                    self._advance_entry(delta_id, entry)
            elif (vote := self._restrict_vote(delta_id, entry)) is not entry:
                self._advance_entry(delta_id, vote)
            elif own.state is DeltaState.UNKNOWN or own.get_rank() == entry.get_rank():
                self._advance_entry(delta_id, entry.to_verdict())

    def recover_from_peers(self, peers: list["VerdictTable"], skipped_ids: Container[DeltaId]) -> None:
        """Restore every vote that this machine may have cast and lost, from the tables of both peers.

        If the peers' votes differ and neither has a verdict, neither has counted this machine's vote. It then accepts,
        even against a vote on its own disk. `skipped_ids` are the deltas on which it cannot have lost a vote.
        """
        for peer in peers:
            self._merge_closed_entries(peer)
        entries = [item for peer in peers for item in peer.open_entries.items() if item[0] not in skipped_ids]
        for delta_id, entry in entries:
            self._advance_entry(delta_id, self._restrict_vote(delta_id, entry))
        for delta_id, entry in entries:
            if entry.state is DeltaState.PENDING and self.get_entry(delta_id) == entry:
                self._advance_entry(delta_id, entry.to_verdict())

    def list_accepted_ids(self) -> list[DeltaId]:
        return [delta_id for delta_id, entry in self.open_entries.items() if entry.state is DeltaState.ACCEPTED]

    def copy_entries(self, delta_ids: Iterable[DeltaId] | None = None) -> "VerdictTable":
        """Return an independent table with only the entries of `delta_ids`, or with all entries."""
        if delta_ids is None:
            refused = {reason: id_set.copy() for reason, id_set in self.refused.items()}
            entries, folded = dict(self.open_entries), self.folded.copy()
            return msgspec.structs.replace(self, open_entries=entries, refused=refused, folded=folded)
        delta_ids = list(delta_ids)
        return VerdictTable(
            open_entries={key: self.open_entries[key] for key in delta_ids if key in self.open_entries},
            refused={reason: id_set.select_ids(delta_ids) for reason, id_set in self.refused.items()},
            folded=self.folded.select_ids(delta_ids),
            min_vote_base=self.min_vote_base,
        )

    def _restrict_vote(self, delta_id: DeltaId, entry: VerdictEntry) -> VerdictEntry:
        """Return `entry`, or a vote to refuse if it would be a new vote to accept below `min_vote_base`."""
        is_new_vote = entry.state is DeltaState.PENDING and self.get_entry(delta_id).state < DeltaState.PENDING
        if is_new_vote and entry.base_generation < self.min_vote_base:
            return VerdictEntry(DeltaState.REFUSING, reason=RefusalReason.STALE, base_generation=entry.base_generation)
        return entry

    def _get_closed_entry(self, delta_id: DeltaId) -> VerdictEntry:
        if delta_id in self.folded:
            return VerdictEntry(DeltaState.FOLDED)
        for reason, delta_ids in self.refused.items():
            if delta_id in delta_ids:
                return VerdictEntry(DeltaState.REFUSED, reason=reason)
        return VerdictEntry(DeltaState.UNKNOWN)

    def _advance_entry(self, delta_id: DeltaId, entry: VerdictEntry) -> None:
        if entry.get_rank() <= self.get_entry(delta_id).get_rank() or entry.base_generation < self.folded.horizon:
            return
        self.revision += 1
        self.open_entries.pop(delta_id, None)
        if entry.state is DeltaState.FOLDED:
            self.folded.add_id(delta_id, entry.base_generation or MAX_GENERATION)
        elif entry.state is DeltaState.REFUSED:
            assert entry.reason, f"the refusal of {delta_id} has no reason"
            self.refused.setdefault(entry.reason, DeltaIdSet()).add_id(
                delta_id, entry.base_generation or MAX_GENERATION
            )
        else:
            self.open_entries[delta_id] = entry

    def _merge_closed_entries(self, peer: "VerdictTable") -> None:
        is_changed = self.folded.update(peer.folded) or peer.min_vote_base > self.min_vote_base
        self.min_vote_base = max(self.min_vote_base, peer.min_vote_base)
        for reason, delta_ids in peer.refused.items():
            is_changed |= self.refused.setdefault(reason, DeltaIdSet()).update(delta_ids)
        if is_changed:
            self.revision += 1
            for delta_ids in self.refused.values():
                delta_ids.raise_horizon(self.folded.horizon)
            self.open_entries = {
                delta_id: entry
                for delta_id, entry in self.open_entries.items()
                if entry.state > self._get_closed_entry(delta_id).state and entry.base_generation >= self.folded.horizon
            }


class VerdictTableV1(msgspec.Struct):
    """The stored form without generations."""

    format_version: Literal[1]
    open_entries: dict[DeltaId, VerdictEntry]
    refused: dict[RefusalReason, DeltaIdSetV1]
    folded: DeltaIdSetV1

    def migrate_table(self) -> VerdictTable:
        return VerdictTable(
            open_entries=self.open_entries,
            refused={reason: id_set.migrate_ranges(MAX_GENERATION) for reason, id_set in self.refused.items()},
            folded=self.folded.migrate_ranges(MAX_GENERATION),
        )
