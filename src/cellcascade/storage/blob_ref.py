"""Content addresses."""

import hashlib
from typing import Annotated

import msgspec

Sha256 = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]


class BlobRef(msgspec.Struct, frozen=True, array_like=True):
    sha256: Sha256
    size_bytes: Annotated[int, msgspec.Meta(ge=0)]


def compute_blob_ref(data: bytes | memoryview) -> BlobRef:
    return BlobRef(hashlib.sha256(data).hexdigest(), memoryview(data).nbytes)
