"""Downloads the models of a retained or archived generation to the operator's machine."""

import contextlib
import tempfile
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

from cellcascade.generation.manifest import Manifest
from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.model_store import list_model_blobs, load_model
from cellcascade.generation.operator_messages import READ_ARCHIVED_BLOB, READ_ARCHIVED_MANIFEST
from cellcascade.generation.transfer import PeerSource, download_blob
from cellcascade.link.rpc import Transport
from cellcascade.model.spec import ModelPair
from cellcascade.storage.archive_disk import READ_TIMEOUT_S
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

ARCHIVE_CALL_TIMEOUT_S = 1.5 * READ_TIMEOUT_S


class _ArchiveSource(PeerSource):
    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        return await self._transport.call_method(peer_id, READ_ARCHIVED_BLOB, request, ARCHIVE_CALL_TIMEOUT_S)


@contextlib.contextmanager
def open_temporary_store() -> Iterator[BlobStore]:
    """Models that are loaded from the store stay valid afterwards, because memory maps outlive their files."""
    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory:
        yield BlobStore(FileDisk(Path(directory)))


async def download_models(
    blobs: BlobStore, manifest: Manifest, fetch_blob: Callable[[BlobRef], Awaitable[None]]
) -> ModelPair:
    """`fetch_blob` stores one blob in `blobs`."""
    for spec_ref in (manifest.tower.spec, manifest.hub.spec):
        await fetch_blob(spec_ref)
        for ref in list_model_blobs(blobs, spec_ref):
            await fetch_blob(ref)
    return ModelPair(load_model(blobs, manifest.tower.spec), load_model(blobs, manifest.hub.spec), manifest.gates)


async def download_archived_models(blobs: BlobStore, transport: Transport, site_id: str, number: int) -> ModelPair:
    """Read generation `number` from the archive of `site_id`, or raise CallError. It resumes from `blobs`."""
    manifest = await transport.call_method(site_id, READ_ARCHIVED_MANIFEST, number, ARCHIVE_CALL_TIMEOUT_S)
    source = _ArchiveSource(transport, [site_id])
    return await download_models(blobs, manifest, lambda ref: download_blob(blobs, source, ref))
