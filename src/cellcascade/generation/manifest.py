"""The signed descriptions of a generation and of the fleet's release state."""

import hashlib
from typing import Literal

import msgspec

from cellcascade.generation.provenance import Provenance
from cellcascade.generation.recovery_record import RecoveryRecord
from cellcascade.generation.rollout import Rollout
from cellcascade.model.spec import Gate
from cellcascade.storage.blob_ref import BlobRef, Sha256, compute_blob_ref

GenerationKind = Literal["import", "learned", "rollback"]

FLEET_FORMAT = 3
"""The newest set of formats that this release reads. Release 0.5.0 reads set 2, and release 0.4.3 set 1."""
QUORUM_FLEET_FORMAT = 2
"""The first set with the hubs' quorum, the tower registry, decision queries, deferral rules and fallback models."""
EMPTY_LEDGER = compute_blob_ref(msgspec.msgpack.encode({"hubs": {}, "format_version": 2}))
"""The ledger of a generation without deltas. Only the core decodes ledgers."""


class Package(msgspec.Struct, frozen=True, array_like=True):
    """A compressed copy of the blobs of an imported model."""

    blob: BlobRef
    base: BlobRef | None = None
    """The spec of the model from which it holds only the difference."""


class ModelRef(msgspec.Struct, frozen=True, array_like=True):
    """`patch`, applied to the model whose spec is `patch_base`, reproduces `spec` bit for bit."""

    spec: BlobRef
    patch: BlobRef | None = None
    patch_base: BlobRef | None = None
    packages: tuple[Package, ...] = ()

    def list_encodings(self) -> list[BlobRef]:
        """Return the patch and the packages. A node that lacks them downloads the model's own blobs."""
        return [*([self.patch] if self.patch else []), *(package.blob for package in self.packages)]


class Manifest(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    format_version: Literal[1] = 1
    number: int
    """Ascending, from 1. Numbers are skipped where the core may have lost commits."""
    parent_hash: Sha256 | None
    """SHA-256 of the signed body of the head that this generation followed."""
    kind: GenerationKind
    lineage: int
    """The import or operator's rollback that these weights descend from. A delta applies only to its own lineage."""
    restores: int | None = None
    """For a rollback, the generation whose content it repeats. The generations between the two are rolled back."""
    tower: ModelRef
    hub: ModelRef
    feature_count: int
    """The width of a request row, which is the hub model's `feature_count`."""
    gates: tuple[Gate, ...]
    receipt: BlobRef
    ledger: BlobRef | None = None
    """The IDs of the deltas in the tower model. A generation is complete with both models and this ledger."""
    has_exact_ledger: bool = False
    """False up to release 0.2, whose ledgers list the deltas of all lineages, and whose core kept only the newest."""
    provenance: Provenance = Provenance()
    height: int = 0
    """It counts commits. After a jump of numbers, it is one more than that of any generation that the core knew.

    Up to release 0.4 it is 0, and the next three fields are absent. GenerationGraph infers all four.
    """
    weights_parent: int = 0
    """The `weights_source` of the generation whose tower model and ledger this one extends or repeats, or 0."""
    replaces: int = 0
    """The generation that was released at the commit, or 0. For a fold of another lineage, the head of that one."""
    has_superset_ledger: bool = False
    """Whether the ledger descends from one of release 0.2, so that it can list deltas which the weights lack."""
    group_start: int = 0
    """If this fold of a replaced lineage directly follows others, the first of them. They all have one height."""

    @property
    def weights_source(self) -> int:
        """The fold or the import that first had this tower model and ledger."""
        return self.number if self.kind == "learned" else self.weights_parent or self.number

    @property
    def exact_ledger(self) -> BlobRef | None:
        return self.ledger if self.has_exact_ledger else None

    @property
    def content_hash(self) -> str:
        return compute_content_hash(self.tower.spec, self.hub.spec, self.gates)

    @property
    def content_checksum(self) -> int:
        return int(self.content_hash[:8], 16)


HubSets = tuple[tuple[str, ...], ...]
"""The IDs of the hubs that form quorums. During a change, the old set and the new one."""


class ReadBack(msgspec.Struct, frozen=True, array_like=True):
    """The generations that a recovered core has yet to read from the hubs."""

    end_number: int
    """They are all below this. Until they are read, hubs hold the deltas with a lower base generation."""
    first_number: int = 0
    """No recovery has voided a generation from this one on. It is 0 after `exclude`: every hub must then be read."""
    tips: tuple[int, ...] = ()
    """Those that are final, or that a hub is known to store."""
    pending_folds: tuple[int, ...] = ()
    """Those that are void if a recovery quorum lacks them."""
    has_lost_hub: bool = False
    """Whether a hub that may alone have stored a final fold was emptied or removed. An archive must then be read."""

    @property
    def is_forced(self) -> bool:
        return not self.first_number


class TrustedSchemaRef(msgspec.Struct, frozen=True, array_like=True):
    """What the columns and the labels of the trusted rows mean, with the names that later releases have added."""

    rows_sha256: Sha256
    schema: BlobRef
    identity: int
    """`Schema.identity`, by which the core recognizes the schema in a generation if the blob is lost."""


class Release(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    """Which generations towers should run. The release with the highest `sequence` is current."""

    format_version: Literal[1, 2] = 2
    """Version 1 lacks the fields from `staged` on."""
    sequence: int
    head: int
    """The newest committed generation."""
    released: int
    """The generation for all towers. It never decreases."""
    canary: int | None = None
    """A generation above `released`, for the towers whose rank is below `canary_rank_limit`, or those of `rollout`."""
    canary_rank_limit: int = 0
    rollback_target: int | None = None
    """The generation that a rollback of `released` restores by default. Sites keep its weights."""
    canary_salt: int = 0
    """Chosen by the core so that the canary towers are ones that serve traffic."""
    staged: int | None = None
    """A generation above `released` that only the hub machines `staged_machine_ids` load, and no tower runs."""
    staged_machine_ids: tuple[str, ...] = ()
    paused: bool = False
    """Only the core reads this and the next three fields. In the hubs' copies, they survive the loss of its disks."""
    pinned: tuple[int, ...] = ()
    """The generations that an operator keeps restorable."""
    validation_rows: BlobRef | None = None
    min_generation: int = 1
    """The epoch: the first number of the block that the core's last recovery has claimed."""
    branch_tips: tuple[int, ...] = ()
    """The generations whose deltas no other one contains, least recently used first. Every hub stores them."""
    recovery: RecoveryRecord | None = None
    """None up to release 0.3."""
    jumps: tuple[tuple[int, int], ...] = ()
    """The numbers on both sides of the last jumps that skipped no generation of any hub."""
    fleet_format: int = 1
    """The newest FLEET_FORMAT that all connected nodes have reported. Later formats must not be written yet."""
    hub_sets: HubSets = ()
    pending_folds: tuple[int, ...] = ()
    """The committed folds that no write quorum of hubs stores yet. Every hub downloads them."""
    read_back: ReadBack | None = None
    revocations_version: int = 0
    """The newest settings version whose revocations a push has confirmed."""
    validation_schema: TrustedSchemaRef | None = None
    stored_lineages: tuple[int, ...] = ()
    """The last served lineages of which a write quorum stores a generation. Hubs acknowledge deltas only of these."""
    rollout: Rollout | None = None
    """Of the newest import, if an operator chose its towers. Release 0.4.3 ignores it, and so runs `released`."""
    moves_version: int = 0
    """The newest settings version in which a hub may have passed a tower a move. Only the core reads it."""
    has_archived_tips: bool = False
    """Whether release 0.5.0 has moved a branch tip to an archive. It did not record them in `archived_tips`."""
    archived_tips: tuple[int, ...] = ()
    """The last branch tips with deltas that have left the core for an archive. A recovery waits for their ledgers."""
    requests: tuple[tuple[str, int], ...] = ()
    """The newest of `CoreState.requests`, so that a command that is retried after a recovery has no second effect."""
    command_times_ms: tuple[tuple[str, int], ...] = ()
    """For each subject but the pins, the Unix time of the last command. It exceeds that of the replaced command."""
    skipped_ranges: tuple[tuple[int, int], ...] = ()
    """For the last randomly drawn epochs: the first number that the recovery skipped, and the epoch.

    A skipped epoch may have run earlier or later, so sequences do not order their commands.
    """
    origin_token: int = 0
    """Drawn by the fleet's first recovery, or 0. It tells an image without a generation from a rebuilt fleet."""

    def get_rollout(self, generation: int | None) -> Rollout | None:
        return self.rollout if self.rollout and self.rollout.generation == generation else None

    def get_shadow(self) -> int | None:
        """Return the import whose tower model the towers of `rollout` score without serving it."""
        return self.rollout.generation if self.rollout and self.rollout.is_shadow else None

    def get_tower_shadow(self, tower_id: str) -> int | None:
        return self.get_shadow() if self.rollout and tower_id in self.rollout.towers else None

    def list_required_generations(self) -> list[int]:
        """Return the generations that a hub must store before it deletes the deltas that were folded so far."""
        return [number for number in (self.released, *self.pending_folds, *reversed(self.branch_tips)) if number]

    def get_target(self, tower_id: str) -> int:
        """Return the generation that `tower_id` should run."""
        if self.canary is None:
            return self.released
        if rollout := self.get_rollout(self.canary):
            return self.canary if tower_id in rollout.towers else self.released
        is_canary = compute_canary_rank(tower_id, self.canary + self.canary_salt) < self.canary_rank_limit
        return self.canary if is_canary else self.released


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """A MessagePack-encoded Manifest or Release with the core's Ed25519 signature."""

    body: bytes
    signature: bytes
    format_version: Literal[1] = 1
    """Absent in the records that release 0.1 stored."""


def compute_content_hash(tower_spec: BlobRef, hub_spec: BlobRef, gates: tuple[Gate, ...]) -> str:
    """Covers everything that determines a decision: both models and the gates."""
    fields = [gate.list_hashed_fields() for gate in gates]
    return hashlib.sha256(msgspec.msgpack.encode((tower_spec, hub_spec, fields))).hexdigest()


def compute_canary_rank(tower_id: str, seed: int) -> int:
    """Return a uniform 48-bit rank. It depends on `seed`, so the canary role rotates among towers."""
    return int.from_bytes(hashlib.sha256(f"{seed}:{tower_id}".encode()).digest()[:6])
