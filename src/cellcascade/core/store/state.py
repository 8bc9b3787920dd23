"""The core's committed state and its transitions. This module does no I/O.

The state is one small record that references everything else by hash, so one compare-and-swap commits a generation
together with its receipt, its release and the ledger of folded deltas.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from cellcascade.config.release import ReleaseSettings
from cellcascade.core.store.interface import Record
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, Release, Signed, compute_canary_rank
from cellcascade.storage.blob_ref import BlobRef

REMEMBERED_REQUEST_COUNT = 32
MAX_CANARY_SALT_COUNT = 32


class CanarySet(NamedTuple):
    salt: int
    rank_limit: int


class CoreState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    release: Release = Release(sequence=0, head=0, released=0)
    """Its `head` is 0 before the first generation."""
    manifests: BlobRef | None = None
    """The recent and the retained manifests: a list of Signed, in ascending order."""
    samples: BlobRef | None = None
    """Recent labelled rows, for validation, calibration and the hub model."""
    retained: tuple[int, ...] = ()
    """The generations whose blobs every core node keeps, in ascending order."""
    release_history: tuple[int, ...] = ()
    """The retained generations that were released to all towers and not rolled back, in ascending order."""
    paused: bool = False
    requests: tuple[tuple[str, int], ...] = ()
    """The IDs of recent operator requests, each with the head that it left."""

    def add_generation(self, manifest: Manifest, canaries: CanarySet | None, retained_count: int) -> "CoreState":
        """Make `manifest` the head, and release it to `canaries` or, if there are none, to all towers."""
        number, release = manifest.number, self.release
        assert number == release.head + 1, f"generation {number} does not follow the head, {release.head}"
        history = [old for old in self.release_history if manifest.restores is None or old < manifest.restores]
        retained = [old for old in self.retained if old > number - retained_count or old in history[-2:]]
        state = replace(
            self,
            release=replace(release, head=number),
            retained=(*retained, number),
            release_history=tuple(old for old in history if old in retained),
        )
        if canaries is None:
            return state.release_head()
        assert release.canary is None, f"generation {number} would replace canary {release.canary}"
        release = replace(
            state.release,
            sequence=release.sequence + 1,
            canary=number,
            canary_rank_limit=canaries.rank_limit,
            canary_salt=canaries.salt,
        )
        return replace(state, release=release)

    def release_head(self) -> "CoreState":
        """Release the head to all towers."""
        head, history = self.release.head, self.release_history
        rollback_target = history[-1] if history else None
        release = Release(sequence=self.release.sequence + 1, head=head, released=head, rollback_target=rollback_target)
        return replace(self, release=release, release_history=(*history, head))

    def select_rollback_target(self, to: int | None) -> int:
        """Return `to`, or by default the last generation that all towers ran before the head."""
        release = self.release
        if to is None:
            to = release.rollback_target if release.canary is None else release.released
        if to is None:
            raise InputError(f"no retained generation was released before the head, which is {release.head}")
        if to >= release.head:
            raise InputError(f"cannot roll back to generation {to}: the head is {release.head}")
        if to not in self.retained:
            raise InputError(f"generation {to} is no longer retained; the core holds {list(self.retained)}")
        return to

    def add_request(self, request_id: str) -> "CoreState":
        return replace(self, requests=(*self.requests, (request_id, self.release.head))[-REMEMBERED_REQUEST_COUNT:])

    def get_request_result(self, request_id: str) -> int | None:
        return dict(self.requests).get(request_id)


@dataclass(frozen=True)
class Snapshot:
    """One version of the committed state, with the small blobs that it references decoded."""

    record: Record
    state: CoreState
    signed_release: Signed | None
    manifests: dict[int, Manifest]
    signed_manifests: dict[int, Signed]
    ledger: DeltaIdSet

    @property
    def head(self) -> Manifest | None:
        return self.manifests.get(self.state.release.head)


def select_canaries(
    tower_ids: Collection[str], serving_ids: Collection[str], generation: int, settings: ReleaseSettings
) -> CanarySet | None:
    """Select `canary_share` of `tower_ids`, rounded down. Try salts until half of them are in `serving_ids`."""
    canary_count = int(len(tower_ids) * settings.canary_share) if settings.canary_enabled else 0
    if canary_count == 0 or generation == 1:
        return None
    best_set, best_count = None, -1
    for attempt in range(MAX_CANARY_SALT_COUNT):
        salt = attempt << 32  # So that no other generation has the same seed.
        ranks = sorted((compute_canary_rank(tower_id, generation + salt), tower_id) for tower_id in tower_ids)
        serving_count = sum(tower_id in serving_ids for _, tower_id in ranks[:canary_count])
        if serving_count > best_count:
            best_set, best_count = CanarySet(salt, ranks[canary_count - 1][0] + 1), serving_count
        if 2 * serving_count >= min(canary_count, len(serving_ids)):
            break
    return best_set
