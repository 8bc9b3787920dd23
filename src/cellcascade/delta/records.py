"""The stored forms of a delta, of a hub's merged batch and of a generation's receipt. All are MessagePack."""

from enum import StrEnum
from typing import Annotated, Literal

import msgspec

from cellcascade.config.fleet import NodeId
from cellcascade.errors import InputError
from cellcascade.storage.blob_ref import Sha256

MAX_STALENESS = 3


class DeltaId(msgspec.Struct, frozen=True, order=True, array_like=True):
    tower_id: NodeId
    boot_id: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}\Z")]
    sequence: Annotated[int, msgspec.Meta(ge=0, lt=1 << 48)]

    def __str__(self) -> str:
        return f"{self.tower_id}.{self.boot_id}.{self.sequence}"


def parse_delta_id(text: str) -> DeltaId:
    """Return the DeltaId whose `str` is `text`."""
    try:
        delta_id = msgspec.convert(text.split("."), DeltaId, strict=False)
    except msgspec.ValidationError:
        delta_id = None
    if delta_id is None or str(delta_id) != text:
        raise InputError(f"delta ID {text[:100]!r} does not have the form TOWER.BOOT_ID.SEQUENCE")
    return delta_id


class RefusalReason(StrEnum):
    STALE = "stale"
    """The base generation is more than MAX_STALENESS generations behind the hub's head."""
    ROLLED_BACK = "rolled_back"
    """The base generation was rolled back."""
    REPLACED = "replaced"
    """The base generation belongs to a lineage that an import or a rollback replaced."""
    INVALID = "invalid"
    """The payload is malformed, not finite, or does not fit the model."""
    OUTLIER = "outlier"
    """The tower's labels or features have repeatedly been far outside the range of the hub's other towers."""
    EXPIRED = "expired"
    """The hub no longer keeps verdicts of this age. An earlier upload of the delta may have been folded."""


class Refusal(msgspec.Struct, frozen=True, array_like=True):
    id: DeltaId
    reason: RefusalReason


class DeltaContent(msgspec.Struct, frozen=True):
    base_generation: int
    lineage: int
    row_count: int
    """The number of outcomes that the tower trained on."""
    update: bytes
    """The compressed change of the trainable vector."""
    sample: bytes
    """A few encoded labelled rows, for validation, calibration and the hub model."""


class Delta(msgspec.Struct, frozen=True):
    id: DeltaId
    content: DeltaContent
    format_version: Literal[1] = 1


class ReceiptEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: DeltaId
    sha256: Sha256
    """Hash of the encoded Delta."""
    hub_id: NodeId
    machine_ids: tuple[NodeId, ...]
    """The machines that held the delta when it was merged."""
    weight: Annotated[int, msgspec.Meta(ge=1)]
    clip_norm: float


class Batch(msgspec.Struct, frozen=True):
    lineage: int
    entries: list[ReceiptEntry]
    total: bytes
    """The encoded fixed-point sum of the clipped, weighted updates."""
    sample: bytes
    format_version: Literal[1] = 1


class Receipt(msgspec.Struct, frozen=True):
    """With the raw deltas, this determines a generation's tower patch bit for bit."""

    entries: list[ReceiptEntry] = []
    step: float = 1.0
    lost: list[ReceiptEntry] = msgspec.field(default_factory=list, name="superseded")
    """Deltas whose update was not applied. Only the receipts of releases 0.1 and 0.2 have any."""
    format_version: Literal[1] = 1
