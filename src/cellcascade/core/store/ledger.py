"""The ledger: the IDs of the folded deltas that a hub may still submit. This module does no I/O.

Each hub raises its own horizon, past deltas that it will never submit again. The core rejects a batch that reaches
below the horizon, so a forgotten ID is never folded twice.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Literal

import msgspec

from cellcascade.delta.id_set import DeltaIdSet, DeltaIdSetV1, get_boot_key
from cellcascade.delta.records import DeltaId, ReceiptEntry

UNKNOWN_HUB = ""
"""The key of the IDs from format version 1, which named no hubs. They expire at the lowest horizon of all hubs."""


class Ledger(msgspec.Struct, frozen=True):
    hubs: dict[str, DeltaIdSet] = {}
    format_version: Literal[2] = 2

    def __contains__(self, delta_id: DeltaId) -> bool:
        key = get_boot_key(delta_id)
        return any(delta_id in ids for ids in self.hubs.values() if key in ids.ranges)

    def get_horizon(self, hub_id: str) -> int:
        return self.hubs[hub_id].horizon if hub_id in self.hubs else 0

    def add_generation(
        self,
        number: int,
        entries: Collection[ReceiptEntry],
        hub_updates: Mapping[str, DeltaIdSet],
        hub_ids: Iterable[str],
    ) -> "Ledger":
        """Return the ledger of generation `number`. Without `entries` it is unchanged, so hubs already hold it."""
        if not entries:
            return self
        hubs = {hub_id: ids.copy() for hub_id, ids in self.hubs.items()}
        for entry in entries:
            assert entry.id not in self, f"generation {number} would fold delta {entry.id} a second time"
            hubs.setdefault(entry.hub_id, DeltaIdSet()).add_id(entry.id, number)
        for hub_id, update in hub_updates.items():
            hubs.setdefault(hub_id, DeltaIdSet()).update(update)
        if UNKNOWN_HUB in hubs:
            hubs[UNKNOWN_HUB].raise_horizon(min(map(self.get_horizon, hub_ids), default=0))
        return Ledger(hubs)


def decode_ledger(data: bytes, generation: int) -> Ledger:
    """Decode the ledger of `generation`, in either format version."""
    try:
        return Ledger({UNKNOWN_HUB: msgspec.msgpack.decode(data, type=DeltaIdSetV1).migrate_ranges(generation)})
    except msgspec.ValidationError:
        return msgspec.msgpack.decode(data, type=Ledger)
