"""Both ends of a blob upload to a core node, from an operator or from the leading site."""

from collections.abc import Callable

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Method, OperatorRole, Priority, RetryLaterError, Transport
from cellcascade.link.upload import UploadChunk, UploadProgress, upload_payload
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore

MIN_DISK_BYTES_PER_S = 20e6
"""Sizes the timeout of a call that hashes and syncs whole blobs."""

UPLOAD_BLOB = Method(
    "blob.upload.v2",
    UploadChunk[BlobRef],
    UploadProgress[None],
    (Role.OPERATOR, Role.CORE),
    Priority.SYNC,
    operator_role=OperatorRole.PUBLISHER,
)


def compute_disk_timeout_s(size_bytes: int) -> float:
    return 5.0 + size_bytes / MIN_DISK_BYTES_PER_S


async def upload_blob(
    transport: Transport, peer_id: str, ref: BlobRef, data: memoryview, on_progress: Callable[[int], None] | None = None
) -> None:
    """Return once `peer_id` holds the blob durably. `on_progress` receives the number of bytes that it holds."""

    async def send_chunk(offset: int, part: bytes) -> UploadProgress[None]:
        is_last = offset + len(part) == ref.size_bytes
        timeout_s = compute_disk_timeout_s(ref.size_bytes if is_last else len(part))
        progress = await transport.call_method(peer_id, UPLOAD_BLOB, UploadChunk(ref, offset, part), timeout_s)
        if on_progress:
            on_progress(ref.size_bytes if progress.next_offset is None else progress.next_offset)
        return progress

    await upload_payload(send_chunk, data, transport.chunk_bytes)


def store_chunk(blobs: BlobStore, chunk: UploadChunk[BlobRef]) -> UploadProgress[None]:
    """Append `chunk` if it continues the partial blob, and verify the blob after its last chunk. This blocks."""
    ref = chunk.header
    if blobs.has_blob(ref):
        return UploadProgress()
    if chunk.offset <= blobs.get_partial_size(ref.sha256):
        blobs.append_partial(ref.sha256, chunk.offset, chunk.data)
    if (size_bytes := blobs.get_partial_size(ref.sha256)) < ref.size_bytes:
        return UploadProgress(size_bytes)
    if not blobs.commit_partial(ref.sha256):
        raise RetryLaterError(f"the {size_bytes} bytes uploaded for blob {ref.sha256} have a different hash")
    return UploadProgress()
