"""The part of a release that assigns an import to towers that an operator has selected (journal/rollouts.md). No I/O.

Invariant: whether a tower may run a generation depends only on the release and the tower's ID, and a generation's
towers are only added. A rebooted tower relies on both to bound what it has run. Labels can change, so the core resolves
each selector once, and the release lists the result.
"""

import hashlib
import math
from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

CANARIES, ALL_TOWERS = "", "*"
"""In place of a selector: the towers that the core has chosen, and all towers that no earlier wave has."""
BITS_PER_TOWER = 24
MAX_FILTER_BYTES = 16 << 10
MAX_HASH_COUNT = 12


class TowerSet(msgspec.Struct, frozen=True, array_like=True):
    """A Bloom filter with its false positives, so it is exact for the fleet from which it was built."""

    bits: bytes = b""
    hash_count: int = 0
    excluded_hashes: tuple[int, ...] = ()

    def __contains__(self, tower_id: str) -> bool:
        if not self.bits:
            return False
        tower_hash = _hash_tower_id(tower_id)
        indices = _list_bit_indices(tower_hash, self.hash_count, len(self.bits))
        return all(self.bits[index >> 3] >> (index & 7) & 1 for index in indices) and (
            tower_hash not in self.excluded_hashes
        )


def build_tower_set(member_ids: Collection[str], fleet_ids: Iterable[str]) -> TowerSet:
    """`member_ids` is a set with at least one of `fleet_ids`."""
    bits = bytearray(min(max(len(member_ids) * BITS_PER_TOWER // 8, 64), MAX_FILTER_BYTES))
    hash_count = min(math.ceil(math.log(2) * 8 * len(bits) / len(member_ids)), MAX_HASH_COUNT)
    for tower_id in member_ids:
        for index in _list_bit_indices(_hash_tower_id(tower_id), hash_count, len(bits)):
            bits[index >> 3] |= 1 << (index & 7)
    towers = TowerSet(bytes(bits), hash_count)
    excluded = sorted(_hash_tower_id(key) for key in fleet_ids if key not in member_ids and key in towers)
    return replace(towers, excluded_hashes=tuple(excluded))


def compute_short_hash(tower_id: str) -> int:
    return _hash_tower_id(tower_id) >> 32


def _hash_tower_id(tower_id: str) -> int:
    return int.from_bytes(hashlib.sha256(tower_id.encode()).digest()[:8])


def _list_bit_indices(tower_hash: int, hash_count: int, size_bytes: int) -> Iterable[int]:
    """Use enhanced double hashing, whose cubic term keeps the indices apart in a small filter."""
    start, step = divmod(tower_hash, 1 << 32)
    return ((start + index * step + index**3) % (8 * size_bytes - 1) for index in range(hash_count))


class Wave(msgspec.Struct, frozen=True, array_like=True):
    selector: str
    tower_count: int
    """The towers that it added."""
    sample_hashes: tuple[int, ...] = ()
    """The `compute_short_hash` of those that vote for it once a later wave has started. Empty up to release 0.5."""


class Rollout(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    generation: int
    """An import. A recovery commits it again under a new number, with the same towers."""
    first_generation: int
    """Its number when it was published, by which a command names the rollout."""
    waves: tuple[Wave, ...]
    towers: TowerSet
    """Of all waves. It is empty once the last wave is ALL_TOWERS."""
    is_held: bool = False
    """Whether only `promote` starts the next wave."""
    has_passed: bool = False
    """Whether the last wave of a held rollout has passed."""
    is_shadow: bool = False
    """If set, `towers` only score the tower model."""
    earlier_towers: TowerSet = TowerSet()
    """Of all waves but the last. Only the core reads it. Empty up to release 0.5, whose selectors replace it."""

    @property
    def is_complete(self) -> bool:
        return self.waves[-1].selector == ALL_TOWERS

    @property
    def size_bytes(self) -> int:
        """Of the towers that it lists, approximately."""
        sample_count = sum(len(wave.sample_hashes) for wave in self.waves)
        return len(self.towers.bits) + len(self.earlier_towers.bits) + 5 * sample_count

    def add_wave(self, wave: Wave, towers: TowerSet) -> "Rollout":
        return replace(self, waves=(*self.waves, wave), towers=towers, earlier_towers=self.towers, has_passed=False)

    def add_last_wave(self) -> "Rollout":
        return replace(self.add_wave(Wave(ALL_TOWERS, 0), TowerSet()), is_held=False)
