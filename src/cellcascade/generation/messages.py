"""The calls that move generations down the tree. Cores serve them to hubs, and hubs to towers and LAN peers."""

import dataclasses
import math
from enum import IntEnum
from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.generation.manifest import Signed
from cellcascade.link.rpc import Method, Priority
from cellcascade.node.key_cutoff import ClockReading
from cellcascade.storage.blob_ref import Sha256
from cellcascade.storage.watermarked_file import Freshness

ACTIVATION_QUORUM = 2
"""The number of hub machines that store a tower's next generation before the tower activates it."""
CORE_WATCH_S = 30.0


class CorePoll(msgspec.Struct, frozen=True):
    """Only a core of release 0.4.3 reads the fields after `release`."""

    release: Signed | None
    """The newest release that the hub machine holds. The core never commits below it."""
    stored_generation: int = 0
    """The newest complete generation on the machine's disk."""
    newest_manifest: int = 0
    """The highest generation number that the machine has seen. A manifest can arrive before its release."""
    unix_time_s: float = 0.0
    is_release_saved: bool = True
    """Whether `release` and its manifests are durable on the machine's disk."""
    revocations_version: int = 0
    """The machine's `NodeContext.revocations_version`."""
    stored_generations: tuple[int, ...] | None = None
    """All complete generations on the machine's disk."""
    release_freshness: Freshness = Freshness.CURRENT
    """CURRENT if the machine has read the core or both peers since its start.

    Until then, UNKNOWN if it started with a release on its disk, else OUTDATED.
    """


class CoreRelease(msgspec.Struct, frozen=True):
    release: Signed | None
    """None before the first generation. A site that cannot confirm its state with a quorum raises RetryLaterError."""
    unconfirmed_sequence: int | None = None
    """Instead of `release`, while a rebooted core waits for other hubs: the sequence of the release on its disks."""
    max_poll_interval_s: float = 0.0
    """How long a machine may omit its polls while a peer polls for the hub. Release 0.4.3 needs all polls."""
    core_time: ClockReading | None = None
    """For `KeyCutoff`. None up to release 0.5."""


StandbyId = Annotated[str, msgspec.Meta(max_length=40)]
"""The standby hub in the tower's own settings. It is empty without one, and from releases up to 0.4.3."""


class Activation(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    rehome_count: int
    """Here and in polls and records, a tower with a persistent watermark sends the bitwise complement."""
    standby_id: StandbyId = ""

    def get_move_count(self) -> int:
        return max(self.rehome_count, ~self.rehome_count)


class ActivationRecord(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    rehome_count: int
    """A record from before the tower's last move does not cover what the tower activated at another hub."""
    is_current: bool
    """Whether the machine cannot have forgotten a higher generation that it acknowledged."""
    standby_id: str = ""
    registered_epoch: int | None = 0
    """The core's `min_generation` when it last registered the move; None before an activation with `rehome_count`."""
    is_from_earlier_boot: bool = False
    """If set, `is_current` holds only unless the machine has booted from a snapshot that includes its watermark."""

    def to_activation(self) -> Activation:
        return Activation(self.generation, self.rehome_count, self.standby_id)


class CoreBound(msgspec.Struct, frozen=True, array_like=True):
    """From the core's registry: bounds of the tower's activations that the hubs' records may not cover."""

    with_standby: int
    """Applies if the tower also has its standby's records, or has no standby."""
    without_standby: int


class HubPoll(msgspec.Struct, frozen=True, array_like=True):
    release_sequence: int | None
    """The newest release that the tower holds."""
    generations: Annotated[tuple[int, ...], msgspec.Meta(max_length=2)]
    """The generations that the tower runs and downloads. The hub keeps them resident if it has slots."""
    active: int = 0
    """The generation that the tower runs, or 0."""
    awaited_available: int = 0
    awaited_ready: int = 0
    rehome_count: int = 0
    hold_ms: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 0
    """How long the machine waits for a newer release, or for an awaited generation to become available or ready."""
    standby_id: StandbyId = ""
    takes_release: bool = True
    """False if the hub is not the tower's parent."""
    newest_number: int = 0
    newest_checksum: int = 0
    """The number of the tower's newest manifest, and the CRC-32 of its body."""
    newest_manifest: Signed | None = None
    """That manifest, after a status with `needs_manifest`."""
    remaining_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)] = 0
    """Of the download in progress. It is a prefetch unless `generations` has one above `active`."""
    needs_placement: bool = False
    """Asks the machine to renew `HubStatus.placement_age_s`."""
    defers_large_release: bool = False
    """Whether the tower reads `HubStatus.is_release_deferred`."""


class HubStatus(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    release: Signed | None
    """None unless it is newer than the tower's."""
    core_contact_age_s: float
    """This long ago, or more recently, the core had no newer release than the machine has now."""
    available: tuple[int, ...]
    """The generations whose tower model the hub can serve."""
    ready: tuple[int, ...]
    """The generations that the hub's live machines have loaded."""
    activation: ActivationRecord | None = None
    """Only for a tower that runs no generation yet."""
    settings_version: int = 0
    """The version of the signed settings that the machine offers."""
    reserved_age_s: float = math.inf
    reserved_flag: bool = False
    """These two keep the later fields at the indices that release 0.4.3 leaves free."""
    core_bound: CoreBound | None = None
    """With the home hub's `activation`, unless the hub has lost the core."""
    has_live_peer: bool = True
    urgent_generation: int = 0
    """The tower's target if it must roll back or runs no generation, and otherwise 0."""
    needs_manifest: bool = False
    placement_age_s: float = 0.0
    """With `needs_placement`: this long ago, the core's settings listed no move that the tower lacks."""
    is_release_deferred: bool = False
    """Whether `release` is omitted for its size. The tower then ignores this status, and calls FETCH_RELEASE."""


class MachinePoll(msgspec.Struct, frozen=True):
    has_changed: bool
    """Asks the receiver to poll the sender now."""


class MachineStatus(msgspec.Struct, frozen=True, kw_only=True):
    release: Signed | None
    core_contact_age_s: float
    has_core_link: bool
    available: tuple[int, ...]
    loaded: tuple[int, ...]
    is_lagging: bool
    """If set, towers activate generations without waiting for this machine."""
    stored: dict[int, int] = {}
    """The lineage of each complete generation on the machine's disk."""
    unreadable: tuple[int, ...] | None = ()
    """The generations that only a read error may keep out of `stored`. None until the machine has scanned its disk."""


class ManifestRequest(msgspec.Struct, frozen=True):
    first: Annotated[int, msgspec.Meta(ge=1)]
    count: Annotated[int, msgspec.Meta(ge=1, le=64)]
    max_bytes: int | None = None
    """The response ends with the manifest that reaches this size. Release 0.5.0 returns all."""


class ManifestList(msgspec.Struct, frozen=True):
    manifests: list[Signed]
    """The requested manifests that the peer holds, in ascending order."""


class BlobPart(IntEnum):
    DATA = 0
    VERIFIED_DATA = 1
    """Like DATA, but never from another node's unfinished download."""
    CHECKSUMS = 2
    """The little-endian CRC-32 of each block of the blob."""


class BlobRequest(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    sha256: Sha256
    offset: Annotated[int, msgspec.Meta(ge=0)]
    length: Annotated[int, msgspec.Meta(ge=1, le=16 << 20)]
    part: BlobPart = BlobPart.DATA


class BlobChunk(msgspec.Struct, frozen=True, array_like=True):
    data: bytes | None
    """None if the peer does not hold the range."""


POLL_CORE = Method("core.poll.v1", CorePoll, CoreRelease, (Role.HUB,))
WATCH_CORE = Method("core.watch.v1", int, int, (Role.HUB,))
"""Returns the site's release sequence once it exceeds the request's, or after CORE_WATCH_S. It is only a hint."""
POLL_HUB = Method("hub.poll.v2", HubPoll, HubStatus, (Role.TOWER,))
WATCH_HUB = dataclasses.replace(POLL_HUB, priority=Priority.LONG_POLL)
"""POLL_HUB with a `hold_ms`."""
FETCH_RELEASE = dataclasses.replace(POLL_HUB, priority=Priority.SYNC)
"""POLL_HUB for a release that lists thousands of towers, which would use up a tower's share for control calls."""
RECORD_ACTIVATION = Method("activation.record.v1", Activation, list[str], (Role.TOWER,))
"""Returns the IDs of the machines that have stored the activation durably."""
FORWARD_ACTIVATIONS = Method("activation.forward.v1", list[tuple[str, Activation]], bool, (Role.HUB,))
POLL_MACHINE = Method("machine.poll.v1", MachinePoll, MachineStatus, (Role.HUB,))
READ_MANIFESTS = Method("manifest.read.v1", ManifestRequest, ManifestList, tuple(Role))
READ_MANIFEST_HISTORY = dataclasses.replace(READ_MANIFESTS, priority=Priority.SYNC)
"""READ_MANIFESTS for a download, so that it delays no poll or report."""
READ_BLOB = Method("blob.read.v1", BlobRequest, BlobChunk, tuple(Role), Priority.SYNC)
RELAY_CHUNK = Method("chunk.relay.v1", BlobRequest, BlobChunk, (Role.HUB,), Priority.SYNC)
"""Asks a LAN peer for a chunk, which it fetches from the core if no machine of the hub holds it."""
COPY_CHUNK = Method("chunk.copy.v1", BlobRequest, BlobChunk, (Role.HUB,), Priority.SYNC)
"""Reads a chunk from a LAN peer's disk, even from an unfinished download."""
