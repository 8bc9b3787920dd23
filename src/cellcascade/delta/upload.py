"""The calls with which a tower uploads a delta to a hub machine."""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.records import DeltaId, RefusalReason
from cellcascade.link.rpc import Empty, Method, Priority
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.storage.blob_ref import BlobRef

Incarnations = Annotated[tuple[int, ...], msgspec.Meta(max_length=3)]
"""Random numbers that identify the processes of hub machines."""


class DeltaHeader(msgspec.Struct, frozen=True, array_like=True):
    """What a hub needs to admit or refuse a delta without its payload."""

    id: DeltaId
    base_generation: Annotated[int, msgspec.Meta(ge=1)]
    payload: BlobRef
    """The encoded Delta."""
    incarnations: Incarnations = ()
    """In an attempt's first chunk: the processes that ran before the first attempt, so they forgot no vote on it."""


class IncarnationList(msgspec.Struct, frozen=True, array_like=True):
    incarnations: Incarnations


LIST_INCARNATIONS = Method("delta.incarnations.v1", Empty, IncarnationList, (Role.TOWER,), Priority.SYNC)
UPLOAD_DELTA = Method(
    "delta.upload.v2", UploadChunk[DeltaHeader], UploadProgress[RefusalReason], (Role.TOWER,), Priority.SYNC
)
"""Each attempt starts with a chunk without data, so that an existing verdict costs no payload. An upload that ends
without a refusal reason is acknowledged."""
