"""Reads the ledgers of the branch tips that have left the core for an archive.

No hub stores those tips, so the ledger that a recovery rebuilds from the hubs lacks their deltas. A tower or a hub that
still holds such a delta would have it folded a second time.
"""

import asyncio
import contextlib

from cellcascade.config.fleet import Role
from cellcascade.core.store.archive_reader import (
    TIP_DIRECTORY,
    ArchiveSource,
    list_archived_files,
    read_archived_manifest,
)
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.transfer import BlobUnavailableError
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Method, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.archive_disk import READ_TIMEOUT_S
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.disk import Disk

ArchivedTip = tuple[int, str, BlobRef]
"""The generation, its fleet token and its ledger."""
LIST_TIPS = Method("core.archived_tips.v1", int, list[ArchivedTip], (Role.CORE,))
MAX_TIPS_PER_CALL = 256


class ArchivedLedgers:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, replica: Replica, keyring: Keyring
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._keyring = keyring
        router.add_handler(LIST_TIPS, self._handle_listing)

    async def read_ledger(self, base: Snapshot, is_required: bool) -> Ledger:
        """Return the union of both sites' ledgers. With `is_required`, raise RetryLaterError if an archive fails."""
        ledger = Ledger()
        for site_id in self._context.fleet.site_ids:
            try:
                ledger = await self._merge_site(ledger, site_id, base)
            except RejectedError:  # Release 0.4.3 lists no tips.
                continue
            except (CallError, OSError) as error:
                if is_required:
                    raise RetryLaterError(f"cannot read the branches in the archive of {site_id}: {error}") from error
        return ledger

    async def _merge_site(self, ledger: Ledger, site_id: str, base: Snapshot) -> Ledger:
        source, min_number = ArchiveSource(self._context, self._transport, site_id), 0
        while tips := await self._fetch_tips(site_id, min_number):
            for number, fleet_token, ref in tips:
                # The horizons of a lost fleet may be above the numbers of this one.
                is_own_fleet = base.released is None or fleet_token == base.released.provenance.fleet_token
                if is_own_fleet and (data := await _read_blob(source, ref)):
                    ledger = await asyncio.to_thread(ledger.merge_ledger, decode_ledger(data, number))
            min_number = tips[-1][0] + 1
        return ledger

    async def _fetch_tips(self, site_id: str, min_number: int) -> list[ArchivedTip]:
        if site_id == self._context.node_id:
            return await self._handle_listing(None, min_number)
        return await self._transport.call_method(site_id, LIST_TIPS, min_number, 2 * READ_TIMEOUT_S)

    async def _handle_listing(self, peer: Peer | None, min_number: int) -> list[ArchivedTip]:
        archive = self._context.archive
        return await asyncio.to_thread(self._list_tips, archive, min_number) if archive else []

    def _list_tips(self, archive: Disk, min_number: int) -> list[ArchivedTip]:
        """No command can restore a tip whose manifest or ledger is damaged, so its deltas may be folded again."""
        tips: list[ArchivedTip] = []
        for number, _ in list_archived_files(archive, TIP_DIRECTORY, min_number):
            with contextlib.suppress(InputError):
                manifest, _ = read_archived_manifest(archive, self._keyring, self._replica.snapshot, number)
                if manifest.exact_ledger and not manifest.has_superset_ledger:
                    tips.append((number, manifest.provenance.fleet_token, manifest.exact_ledger))
            if len(tips) == MAX_TIPS_PER_CALL:
                break
        return tips


async def _read_blob(source: ArchiveSource, ref: BlobRef) -> bytes | None:
    """Return None if the blob is missing or damaged."""
    data = b""
    with contextlib.suppress(BlobUnavailableError):
        while length := min(source.chunk_bytes, ref.size_bytes - len(data)):
            data += await source.read_chunk(BlobRequest(ref.sha256, len(data), length))
    return data if compute_blob_ref(data) == ref else None
