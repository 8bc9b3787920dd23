"""The calls with which a tower uploads a delta to a hub machine."""

import dataclasses
from enum import IntEnum
from typing import Annotated

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.delta.records import DeltaId, RefusalReason
from cellcascade.link.rpc import Empty, Method, Priority
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.node.key_cutoff import ClockReading
from cellcascade.storage.blob_ref import BlobRef

Incarnations = Annotated[tuple[int, ...], msgspec.Meta(max_length=3)]
"""Random numbers that identify the processes of hub machines."""


MAX_CHECKED_DELTA_COUNT = 256


class Acknowledgement(msgspec.Struct, frozen=True, array_like=True):
    """A hub machine's proof that its hub has admitted and saved a delta. It exempts the delta from every refusal."""

    hub_id: NodeId
    lineage: int
    signature: Annotated[bytes, msgspec.Meta(max_length=4096)]
    """The machine's signature of `DeltaHeader.encode_statement`."""
    core_time: ClockReading | None = None
    """A lower bound of the first acknowledgement's time, for `KeyCutoff`. None if it precedes any revocation."""


class DeltaHeader(msgspec.Struct, frozen=True, array_like=True):
    """What a hub needs to admit or refuse a delta without its payload."""

    id: DeltaId
    base_generation: Annotated[int, msgspec.Meta(ge=1)]
    payload: BlobRef
    """The encoded Delta."""
    incarnations: Incarnations = ()
    """In an attempt's first chunk: the processes that ran before the first attempt, so they forgot no vote on it."""
    acknowledgement: Acknowledgement | None = None
    """Only with RESUBMIT_DELTA."""
    fleet_token: Annotated[str, msgspec.Meta(max_length=64)] | None = None
    """From the provenance of the base generation. Towers up to release 0.4.3 send none."""

    def encode_statement(self, hub_id: str, lineage: int) -> bytes:
        fields = self.id, self.base_generation, self.payload, hub_id, lineage
        return b"cellcascade acknowledgement\0" + msgspec.msgpack.encode(fields)


class DeltaProgress(UploadProgress[RefusalReason], frozen=True, array_like=True):
    acknowledgement: Acknowledgement | None = None
    """Set if the delta is saved, and its fold is not final. Machines up to release 0.4.3 never set it."""


class CopyState(IntEnum):
    MISSING = 0
    STORED = 1
    FOLDED = 2
    """The fold is final."""


class DeltaIdList(msgspec.Struct, frozen=True, array_like=True):
    delta_ids: Annotated[list[DeltaId], msgspec.Meta(max_length=MAX_CHECKED_DELTA_COUNT)]


class IncarnationList(msgspec.Struct, frozen=True, array_like=True):
    incarnations: Incarnations


LIST_INCARNATIONS = Method("delta.incarnations.v1", Empty, IncarnationList, (Role.TOWER,), Priority.SYNC)
UPLOAD_DELTA = Method("delta.upload.v2", UploadChunk[DeltaHeader], DeltaProgress, (Role.TOWER,), Priority.SYNC)
"""Each attempt starts with a chunk without data, so that an existing verdict costs no payload. An upload that ends
without a refusal reason is acknowledged."""
RESUBMIT_DELTA = dataclasses.replace(UPLOAD_DELTA, name="delta.resubmit.v1")
"""UPLOAD_DELTA with an acknowledgement, which a machine of release 0.4.3 would ignore."""
CHECK_DELTAS = Method("delta.check.v1", DeltaIdList, list[CopyState], (Role.TOWER,), Priority.SYNC)
"""Returns what the machine itself holds of each delta."""
