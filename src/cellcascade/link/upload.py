"""The resumable upload that carries deltas, batches and blobs. The receiver names each next offset."""

from collections.abc import Awaitable, Callable
from typing import Annotated, Generic, TypeVar

import msgspec

from cellcascade.link.rpc import RetryLaterError

HeaderT = TypeVar("HeaderT")
ResultT = TypeVar("ResultT")
Offset = Annotated[int, msgspec.Meta(ge=0)]


class UploadChunk(msgspec.Struct, Generic[HeaderT], frozen=True, array_like=True):
    header: HeaderT
    """Names the payload by its hash and size. The receiver ignores `data` that does not continue what it holds."""
    offset: Offset = 0
    data: bytes = b""


class UploadProgress(msgspec.Struct, Generic[ResultT], frozen=True, array_like=True):
    next_offset: Offset | None = None
    """The offset to send next, or None once the upload has ended with `result`."""
    result: ResultT | None = None


async def upload_payload(
    send_chunk: Callable[[int, bytes], Awaitable[UploadProgress[ResultT]]],
    payload: bytes | memoryview,
    chunk_bytes: int,
    offset: int = 0,
) -> ResultT | None:
    """Call `send_chunk` with each offset and its data until the receiver has a result; raise CallError."""
    while True:
        progress = await send_chunk(offset, bytes(payload[offset : offset + chunk_bytes]))
        if progress.next_offset is None:
            return progress.result
        if progress.next_offset <= offset:
            raise RetryLaterError(f"the receiver dropped the partial upload at offset {offset}")
        offset = progress.next_offset
