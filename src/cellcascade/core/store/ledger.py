"""A ledger: the IDs of folded deltas that a hub may still submit. This module does no I/O.

A generation's ledger lists the deltas in its tower model. The core's ledger is the union of those of all generations
that it has held since it last lost state, so no parent of a fold contains a delta that the core's ledger lacks.

Each hub raises its own horizon, past deltas that it will never submit again. The core rejects a batch that reaches
below the horizon, so a forgotten ID is never folded twice.
"""

from collections.abc import Collection, Iterable, Mapping
from functools import cached_property, lru_cache
from typing import Literal

import msgspec

from cellcascade.delta.id_set import DeltaIdSet, DeltaIdSetV1, get_boot_key
from cellcascade.delta.records import DeltaId, ReceiptEntry

UNKNOWN_HUB = ""
"""The key of the IDs from format version 1, which named no hubs. They expire at the lowest horizon of all hubs."""


class Ledger(msgspec.Struct, frozen=True, dict=True):
    hubs: dict[str, DeltaIdSet] = {}
    format_version: Literal[2] = 2

    @cached_property
    def _sets_by_boot_key(self) -> dict[str, list[DeltaIdSet]]:
        index: dict[str, list[DeltaIdSet]] = {}
        for ids in self.hubs.values():
            for key in ids.ranges:
                index.setdefault(key, []).append(ids)
        return index

    def __contains__(self, delta_id: DeltaId) -> bool:
        return any(delta_id in ids for ids in self._sets_by_boot_key.get(get_boot_key(delta_id), ()))

    def get_horizon(self, hub_id: str) -> int:
        return self.hubs[hub_id].horizon if hub_id in self.hubs else 0

    def merge_ledger(self, other: "Ledger") -> "Ledger":
        hubs = {hub_id: ids.copy() for hub_id, ids in self.hubs.items()}
        for hub_id, ids in other.hubs.items():
            hubs.setdefault(hub_id, DeltaIdSet()).update(ids)
        return Ledger(hubs)

    def lists_all_deltas(self, other: "Ledger") -> bool:
        """An ID below the horizon counts as missing: it was folded, but perhaps only in the generation of `other`."""
        for hub_id, other_ids in other.hubs.items():
            ids = DeltaIdSet(dict(self.hubs.get(hub_id, DeltaIdSet()).ranges))
            count = ids.count_ids()
            ids.update(DeltaIdSet(other_ids.ranges))
            if ids.count_ids() > count:
                return False
        return True

    def lacks_any_delta(self, other: "Ledger") -> bool:
        """Return whether `other` lists a delta that this ledger has never listed. A forgotten ID does not count."""
        horizons = Ledger({hub_id: DeltaIdSet(horizon=ids.horizon) for hub_id, ids in self.hubs.items()})
        return not self.lists_all_deltas(other.merge_ledger(horizons))

    def add_generation(
        self, number: int, entries: Collection[ReceiptEntry], horizons: Mapping[str, int], hub_ids: Iterable[str]
    ) -> "Ledger":
        """Return the ledger of generation `number`. Without `entries` it is unchanged, so hubs already hold it."""
        if not entries:
            return self
        hubs = self.merge_ledger(Ledger({key: DeltaIdSet(horizon=value) for key, value in horizons.items()})).hubs
        for entry in entries:
            assert entry.id not in self, f"generation {number} would fold delta {entry.id} a second time"
            hubs.setdefault(entry.hub_id, DeltaIdSet()).add_id(entry.id, number)
        if UNKNOWN_HUB in hubs:
            hubs[UNKNOWN_HUB].raise_horizon(min(map(self.get_horizon, hub_ids), default=0))
        return Ledger(hubs)


_decode_current_format = lru_cache(2)(msgspec.msgpack.Decoder(Ledger).decode)
"""Most commits keep the ledger. Decoding it holds the interpreter lock, and its index would be built again."""


def decode_ledger(data: bytes, generation: int) -> Ledger:
    """Decode the ledger of `generation`, in either format version."""
    try:
        return Ledger({UNKNOWN_HUB: msgspec.msgpack.decode(data, type=DeltaIdSetV1).migrate_ranges(generation)})
    except msgspec.ValidationError:
        return _decode_current_format(data)
