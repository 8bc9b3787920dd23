"""The calls that an operator makes to the leading core site. Any other site raises RetryLaterError."""

from typing import Annotated, Literal

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.records import DeltaId, ReceiptEntry, RefusalReason
from cellcascade.generation.history import RefusedImport, ReleaseRecord, RolloutProgress, TrialProgress
from cellcascade.generation.manifest import Manifest, Release, compute_content_hash
from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.provenance import Label, PartSource
from cellcascade.link.rpc import Empty, Method, OperatorRole
from cellcascade.model.spec import DecisionType, Gate
from cellcascade.storage.blob_ref import BlobRef, Sha256

RequestId = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
"""Chosen by the caller. A repeated request with the same ID returns the generation that the first one committed."""
GenerationNumber = Annotated[int, msgspec.Meta(ge=1)]
MAX_LISTED_GENERATIONS = 256
UPGRADE_INCOMPLETE = "--canary, --hold and --shadow need an upgraded fleet; upgrade the nodes of an earlier release"


class CoreStatus(msgspec.Struct, frozen=True):
    leader_id: str | None
    release: Release | None
    """None before the first generation."""
    paused: bool
    queued_delta_count: int
    """Deltas that this site has received for the next generation."""
    suspension: str | None = None
    """If set, why the site commits nothing at present."""
    history: list[ReleaseRecord] = []
    """Newest first."""
    trial: TrialProgress | None = None
    validation_rows: BlobRef | None = None
    refused_imports: tuple[RefusedImport, ...] = ()
    """Newest first."""
    rollout: RolloutProgress | None = None
    site_format: int = 1
    """The FLEET_FORMAT of the site that answers."""


class GenerationQuery(msgspec.Struct, frozen=True):
    last: GenerationNumber | None
    """The newest generation to list; None means the head."""
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_LISTED_GENERATIONS)]


class GenerationInfo(msgspec.Struct, frozen=True):
    manifest: Manifest
    retained: bool
    """Whether the core still holds the weights, so that an export or a rollback needs no archive."""
    delta_count: int | None
    """The number of deltas that the generation folded; None if it is not retained."""
    record: ReleaseRecord | None = None


class GenerationList(msgspec.Struct, frozen=True):
    generations: list[GenerationInfo]
    """Newest first."""


class RolloutPlan(msgspec.Struct, frozen=True):
    selector: str
    """The towers of the first wave or of the shadow run. If it is empty, the core chooses them like canaries."""
    is_held: bool = False
    is_shadow: bool = False


class PublishRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    tower_spec: BlobRef
    hub_spec: BlobRef
    gates: tuple[Gate, ...]
    skip_validation: bool
    skip_canary: bool
    base_schema: Sha256 | None = None
    """The `compute_schema_hash` from which the pair has inherited. The core refuses the pair if that has changed."""
    unproven_types: tuple[DecisionType, ...] = ()
    """The decision types for which the core must find evidence that both models order the classes alike."""
    label: Label = ""
    sources: Annotated[tuple[PartSource, ...], msgspec.Meta(max_length=64)] = ()
    """The core refuses the pair if an import or a rollback has replaced one of these parts."""
    plan: RolloutPlan | None = None
    promoted_shadow: int = 0
    """The generation whose shadow run this import ends, because it has the same models."""
    removed_types: tuple[DecisionType, ...] = ()
    """The decision types that the pair lacks on purpose. The core refuses it if the fleet serves any other."""

    @property
    def content_hash(self) -> str:
        """The generation's hash differs from this if the core completes the gates."""
        return compute_content_hash(self.tower_spec, self.hub_spec, self.gates)


RowSource = Literal["recent", "trusted", "calibration", "synthetic"]


class ActionChanges(msgspec.Struct, frozen=True):
    """How the actions of an import differ from those of the generation that was released before."""

    source: RowSource
    counts: dict[str, tuple[int, int]]
    """By decision type, the rows whose action changes, and all rows."""


class PublishProgress(msgspec.Struct, frozen=True):
    """The caller uploads the `missing` blobs, and repeats its request until `generation` is set."""

    generation: int | None = None
    missing: list[BlobRef] = []
    action_changes: ActionChanges | None = None
    """Set with `generation`, if this site has validated the import and has rows."""


class PromoteRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    first_generation: GenerationNumber
    """Names the rollout, so that a delayed request cannot promote a later import."""
    selector: str = ""
    """The towers of the next wave, after which the rollout is held. If it is empty, the rollout completes."""
    is_held: bool = False
    """Without `selector`, holds a promoted shadow on the core's choice of canaries."""


class EndShadowRequest(msgspec.Struct, frozen=True):
    request_id: RequestId


class RollbackRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    to: GenerationNumber | None


class RollbackResult(msgspec.Struct, frozen=True):
    generation: int


class PauseRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    paused: bool


class RevocationRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    settings_version: int


class PinRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    generation: GenerationNumber
    pinned: bool


class ValidationRowsRequest(msgspec.Struct, frozen=True):
    request_id: RequestId
    rows: BlobRef | None
    """The encoded labelled rows; None removes the validation set."""


class SampleLocation(msgspec.Struct, frozen=True):
    samples: BlobRef | None
    """The blob with the recent labelled rows. None if the core has none, or has lost them."""


class DeltaReport(msgspec.Struct, frozen=True):
    state: Literal["folded", "archived", "expired", "lost", "queued", "saved", "refused", "unknown"]
    """`saved`: a connected hub machine has offered it. `queued`: it is in the sum for the next generation.

    `archived`, `expired`: it was folded into a branch that only `--archive` holds, or that was deleted.
    `lost`: neither a hub nor its tower has it any more, or a receipt lists it without its update (`Receipt.lost`).
    """
    generation: int | None = None
    """The generation that folded it, if that generation's receipt is retained."""
    entry: ReceiptEntry | None = None
    machine_ids: tuple[str, ...] = ()
    """The hub machines that are known to have saved it."""
    reason: RefusalReason | None = None


_OPERATOR = (Role.OPERATOR,)
GET_STATUS = Method("operator.status.v2", Empty, CoreStatus, _OPERATOR, operator_role=OperatorRole.VIEWER)
LIST_GENERATIONS = Method(
    "operator.generations.v2", GenerationQuery, GenerationList, _OPERATOR, operator_role=OperatorRole.VIEWER
)
PUBLISH = Method(
    "operator.publish.v1", PublishRequest, PublishProgress, _OPERATOR, operator_role=OperatorRole.PUBLISHER
)
PROMOTE = Method(
    "operator.promote.v1", PromoteRequest, PublishProgress, _OPERATOR, operator_role=OperatorRole.PUBLISHER
)
END_SHADOW = Method("operator.end_shadow.v1", EndShadowRequest, Empty, _OPERATOR, operator_role=OperatorRole.PUBLISHER)
ROLL_BACK = Method(
    "operator.rollback.v1", RollbackRequest, RollbackResult, _OPERATOR, operator_role=OperatorRole.PUBLISHER
)
SET_PAUSED = Method("operator.pause.v1", PauseRequest, Empty, _OPERATOR, operator_role=OperatorRole.PUBLISHER)
SET_PINNED = Method("operator.pin.v1", PinRequest, Empty, _OPERATOR, operator_role=OperatorRole.PUBLISHER)
COMMIT_REVOCATIONS = Method("operator.revoke.v1", RevocationRequest, Empty, _OPERATOR)
SET_VALIDATION_ROWS = Method("operator.validation.v1", ValidationRowsRequest, PublishProgress, _OPERATOR)
LOCATE_SAMPLES = Method("operator.samples.v1", Empty, SampleLocation, _OPERATOR, operator_role=OperatorRole.VIEWER)
READ_ARCHIVED_MANIFEST = Method(
    "operator.archived_manifest.v1", int, Manifest, _OPERATOR, operator_role=OperatorRole.VIEWER
)
READ_ARCHIVED_BLOB = Method(
    "operator.archived_blob.v1", BlobRequest, BlobChunk, (*_OPERATOR, Role.CORE), operator_role=OperatorRole.VIEWER
)
"""Every site serves these two from its own archive."""
LOOK_UP_DELTA = Method("operator.delta.v2", DeltaId, DeltaReport, _OPERATOR, operator_role=OperatorRole.VIEWER)
