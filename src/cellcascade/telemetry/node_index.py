"""Sets of a hub's nodes as bit masks, so that neither a report nor its receiver visits each ID. No I/O."""

import hashlib
from collections.abc import Iterable

from cellcascade.config.fleet import Fleet


class NodeIndex:
    def __init__(self, node_ids: Iterable[str]) -> None:
        self._node_ids = sorted(node_ids)
        self.bit_indices = {node_id: index for index, node_id in enumerate(self._node_ids)}
        self.digest = hashlib.sha256(" ".join(self._node_ids).encode()).digest()[:8]
        """Two nodes may exchange masks only if this is equal. Their settings can differ."""

    @classmethod
    def for_towers(cls, fleet: Fleet, hub_id: str) -> "NodeIndex":
        return cls(tower.id for tower in fleet.towers_by_hub_id[hub_id])

    def encode_mask(self, node_ids: Iterable[str]) -> bytes:
        mask = sum(1 << self.bit_indices[node_id] for node_id in node_ids)
        return mask.to_bytes((mask.bit_length() + 7) // 8, "little")

    def decode_mask(self, data: bytes) -> int:
        return int.from_bytes(data, "little") & ((1 << len(self._node_ids)) - 1)

    def list_ids(self, mask: int) -> list[str]:
        node_ids = []
        while mask:
            node_ids.append(self._node_ids[index := mask.bit_length() - 1])
            mask ^= 1 << index
        return node_ids
