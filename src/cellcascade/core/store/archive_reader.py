"""Reads generations from a site's archive, for rollbacks and for an operator's downloads."""

import asyncio

from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.messages import BlobChunk, BlobPart, BlobRequest
from cellcascade.generation.operator_messages import READ_ARCHIVED_BLOB, READ_ARCHIVED_MANIFEST
from cellcascade.generation.recovery_messages import READ_SIGNED_MANIFEST
from cellcascade.generation.signing import compute_manifest_hash, decode_signed, verify_record
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.archive_disk import READ_TIMEOUT_S
from cellcascade.storage.disk import Disk

TIP_DIRECTORY = "tips"
"""Has an empty file for each branch tip that has left the core, with the name of its manifest."""


class ArchiveSource(PeerSource):
    """Reads the archive of `site_id`, which may be this node."""

    def __init__(self, context: NodeContext, transport: Transport, site_id: str) -> None:
        super().__init__(transport, [site_id])
        self._context = context

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        if peer_id == self._context.node_id:
            return await _read_chunk(self._context, request)
        return await self._transport.call_method(peer_id, READ_ARCHIVED_BLOB, request, 2 * READ_TIMEOUT_S)


def list_archived_files(archive: Disk, directory: str, min_number: int) -> list[tuple[int, str]]:
    """Return the generation and the name of each file from `min_number` on, in ascending order. This blocks."""
    names = ((name.split(".")[0], name) for name in archive.list_files(directory))
    return sorted((int(prefix), name) for prefix, name in names if prefix.isdecimal() and int(prefix) >= min_number)


def read_archived_manifest(archive: Disk, keyring: Keyring, snapshot: Snapshot, number: int) -> tuple[Manifest, Signed]:
    """Return the manifest of generation `number`, verified by its signature; raise InputError or OSError."""
    known = snapshot.signed_manifests.get(number)
    prefix = f"{number}.{compute_manifest_hash(known) if known else ''}"
    names = [name for name in archive.list_files("manifests") if name.startswith(prefix)]
    if len(names) != 1:
        raise InputError(f"it has {len(names)} manifests with that number; expected 1")
    signed = decode_signed(archive.read_file(f"manifests/{names[0]}"))
    if names[0] != f"{number}.{compute_manifest_hash(signed)}":
        raise InputError(f"manifests/{names[0]} does not have the hash in its name")
    manifest = verify_record(known or signed, Manifest, keyring)
    if manifest.number != number:
        raise InputError(f"manifests/{names[0]} describes generation {manifest.number}")
    return manifest, known or signed


def add_archive_handlers(context: NodeContext, router: Router, replica: Replica, keyring: Keyring) -> None:
    """Each site serves its own archive, whether it leads or not. The caller verifies the hash of each blob."""

    async def read_signed_manifest(peer: Peer, number: int) -> Signed:
        archive, snapshot = get_archive(context), await replica.read_snapshot()
        return (await asyncio.to_thread(read_archived_manifest, archive, keyring, snapshot, number))[1]

    async def read_manifest(peer: Peer, number: int) -> Manifest:
        return verify_record(await read_signed_manifest(peer, number), Manifest, keyring)

    router.add_handler(READ_SIGNED_MANIFEST, read_signed_manifest)
    router.add_handler(READ_ARCHIVED_MANIFEST, read_manifest)
    router.add_handler(READ_ARCHIVED_BLOB, lambda _, request: _read_chunk(context, request))


def get_archive(context: NodeContext) -> Disk:
    if context.archive is None:
        raise InputError("it runs without --archive")
    return context.archive


async def _read_chunk(context: NodeContext, request: BlobRequest) -> BlobChunk:
    if request.part is not BlobPart.DATA:
        return BlobChunk(None)
    name = f"blobs/{request.sha256}"
    try:
        return BlobChunk(await asyncio.to_thread(get_archive(context).read_file, name, request.offset, request.length))
    except FileNotFoundError:
        return BlobChunk(None)
