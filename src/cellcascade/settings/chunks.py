"""Calls whose request or response may exceed the size limit of one call, because settings grow with the fleet's age.

Each chunk passes through the router again, so the inner method's permissions apply.
"""

import contextlib
import hashlib
from typing import Annotated, TypeVar

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.errors import DECODE_ERRORS
from cellcascade.link.rpc import Empty, Method, Peer, Priority, RejectedError, RetryLaterError, Router, Transport
from cellcascade.settings.messages import MAX_PACKAGE_BYTES

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")
Size = Annotated[int, msgspec.Meta(ge=0, le=MAX_PACKAGE_BYTES)]


class Chunk(msgspec.Struct, frozen=True):
    sha256: bytes
    size_bytes: Size
    """These two describe the whole message."""
    data: bytes


class ChunkRead(msgspec.Struct, frozen=True):
    method_name: str
    request: bytes
    offset: Size
    length: Size


class ChunkWrite(msgspec.Struct, frozen=True):
    method_name: str
    offset: Size
    chunk: Chunk


READ_CHUNK = Method("settings.read_chunk.v1", ChunkRead, Chunk, (Role.TOWER, Role.HUB, Role.CORE), Priority.SYNC)
WRITE_CHUNK = Method("settings.write_chunk.v1", ChunkWrite, Empty, (Role.HUB, Role.CORE), Priority.SYNC)


async def read_large_response(
    transport: Transport, peer_id: str, method: Method[RequestT, ResponseT], request: RequestT
) -> ResponseT:
    """Call `method`, in chunks if the link refuses one call. Raise CallError like `Transport.call_method`."""
    with contextlib.suppress(RejectedError):  # Another cause than the size recurs with the first chunk.
        return await transport.call_method(peer_id, method, request)
    body, response, first = msgspec.msgpack.encode(request), bytearray(), None
    while first is None or len(response) < first.size_bytes:
        read = ChunkRead(method.name, body, len(response), transport.chunk_bytes)
        chunk = await transport.call_method(peer_id, READ_CHUNK, read)
        first = first or chunk
        if chunk.sha256 != first.sha256 or not chunk.data:
            raise RetryLaterError(f"the response of {peer_id} to {method.name} changed during its transfer")
        response += chunk.data
    try:
        return msgspec.msgpack.decode(response, type=method.response_type)
    except DECODE_ERRORS as error:
        raise RejectedError(f"{peer_id} sent a malformed response to {method.name}: {error}") from error


async def send_large_request(
    transport: Transport, peer_id: str, method: Method[RequestT, Empty], request: RequestT
) -> None:
    """Like `read_large_response`, for a large `request`."""
    with contextlib.suppress(RejectedError):
        await transport.call_method(peer_id, method, request)
        return
    body, length = msgspec.msgpack.encode(request), transport.chunk_bytes
    sha256 = hashlib.sha256(body).digest()
    for offset in range(0, len(body), length):
        chunk = Chunk(sha256, len(body), body[offset : offset + length])
        await transport.call_method(peer_id, WRITE_CHUNK, ChunkWrite(method.name, offset, chunk))


def add_chunk_handlers(router: Router, method_names: set[str]) -> None:
    """Serve the methods `method_names` in chunks too."""
    requests: dict[str, bytearray] = {}
    """By peer ID, the received part of its last request."""

    def check_method(name: str) -> None:
        if name not in method_names:
            raise RejectedError(f"{name[:64]!r} cannot be called in chunks")

    async def read_chunk(peer: Peer, read: ChunkRead) -> Chunk:
        check_method(read.method_name)
        response = await router.dispatch_request(peer, read.method_name, read.request)
        return Chunk(hashlib.sha256(response).digest(), len(response), response[read.offset :][: read.length])

    async def write_chunk(peer: Peer, write: ChunkWrite) -> Empty:
        check_method(write.method_name)
        body = requests.setdefault(peer.node_id, bytearray())
        if write.offset > len(body):
            raise RetryLaterError(f"the chunk at offset {write.offset} follows only {len(body)} received bytes")
        body[write.offset :] = write.chunk.data
        if len(body) >= write.chunk.size_bytes:
            if hashlib.sha256(requests.pop(peer.node_id)).digest() != write.chunk.sha256:
                raise RetryLaterError(f"the chunks of {write.method_name} are from different requests")
            await router.dispatch_request(peer, write.method_name, bytes(body))
        return Empty()

    router.add_handler(READ_CHUNK, read_chunk)
    router.add_handler(WRITE_CHUNK, write_chunk)
