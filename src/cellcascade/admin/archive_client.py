"""Reads a generation that the core no longer retains from the archives of its sites."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.generation.operator_messages import READ_ARCHIVED_BLOB, READ_ARCHIVED_MANIFEST
from cellcascade.generation.recovery_messages import READ_SIGNED_MANIFEST, ArchivedBranch
from cellcascade.generation.transfer import BlobUnavailableError, HashMismatchError, PeerSource, download_blob
from cellcascade.link.rpc import RejectedError, RetryLaterError, Transport, UnreachableError
from cellcascade.storage.archive_disk import READ_TIMEOUT_S
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore

ResultT = TypeVar("ResultT")

CALL_TIMEOUT_S = 1.5 * READ_TIMEOUT_S


class _ArchiveSource(PeerSource):
    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        return await self._transport.call_method(peer_id, READ_ARCHIVED_BLOB, request, CALL_TIMEOUT_S)


class ArchiveClient:
    def __init__(
        self,
        transport: Transport,
        site_count: int,
        retry_on_sites: Callable[[Callable[[str], Awaitable[Any]]], Awaitable[Any]],
        number: int,
    ) -> None:
        """`retry_on_sites` repeats an operation on each site in turn, until it ends without a transient error."""
        self._transport = transport
        self._site_count = site_count
        self._retry_on_sites = retry_on_sites
        self._number = number

    async def fetch_manifest(self) -> Manifest:
        return await self._read_any_archive(
            lambda site_id: self._transport.call_method(site_id, READ_ARCHIVED_MANIFEST, self._number, CALL_TIMEOUT_S)
        )

    async def download_branch(self, blobs: BlobStore) -> ArchivedBranch:
        """Download the generation with its ledger and, if an archive has it, its receipt."""
        signed: Signed = await self._read_any_archive(
            lambda site_id: self._transport.call_method(site_id, READ_SIGNED_MANIFEST, self._number, CALL_TIMEOUT_S)
        )
        manifest = msgspec.msgpack.decode(signed.body, type=Manifest)
        refs = [manifest.exact_ledger] if manifest.exact_ledger else []
        for model in (manifest.tower, manifest.hub):
            await self.download_blob(blobs, model.spec)
            refs += list_model_blobs(blobs, model.spec)
        for ref in refs:
            await self.download_blob(blobs, ref)
        with contextlib.suppress(InputError):
            await self.download_blob(blobs, manifest.receipt)
            refs.append(manifest.receipt)
        return ArchivedBranch(signed, list(dict.fromkeys(refs)))

    async def download_blob(self, blobs: BlobStore, ref: BlobRef) -> None:
        await self._read_any_archive(
            lambda site_id: download_blob(blobs, _ArchiveSource(self._transport, [site_id]), ref)
        )

    async def _read_any_archive(self, read: Callable[[str], Awaitable[ResultT]]) -> ResultT:
        """Each site has its own archive, so a refusal is final only once the other site has refused or timed out."""
        refusals: dict[str, str] = {}

        async def read_archive(site_id: str) -> ResultT:
            try:
                return await read(site_id)
            except (RejectedError, BlobUnavailableError, HashMismatchError) as error:
                refusals[site_id] = f"the archive of {site_id} cannot supply it: {error}"
            if len(refusals) < self._site_count:
                raise RetryLaterError(refusals[site_id])
            raise InputError(f"generation {self._number} is no longer retained; {'; '.join(refusals.values())}")

        try:
            result: ResultT = await self._retry_on_sites(read_archive)
        except UnreachableError as error:
            if not refusals:
                raise
            raise InputError(f"generation {self._number} is no longer retained; {error}") from error
        return result
