"""Finds a generation of a lineage whose branch tips have left the core, in the archive of either site."""

import asyncio
import contextlib

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.store.archive_reader import (
    ArchiveSource,
    get_archive,
    list_archived_files,
    read_archived_manifest,
)
from cellcascade.core.store.replica import Replica
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.signing import decode_signed
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.disk import Disk

FIND_LINEAGE = Method("core.archived_lineage.v1", int, Signed, (Role.CORE,))
SEARCH_TIMEOUT_S = 30.0


class ArchivedLineages:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, replica: Replica, keyring: Keyring
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._keyring = keyring
        self._lineages: dict[str, int] = {}
        """By the file name of an archived manifest. A repeated search reads only the new files."""
        self._search_lock = asyncio.Lock()
        router.add_handler(FIND_LINEAGE, self._handle_search)

    async def find_generation(self, lineage: int) -> tuple[Signed, ArchiveSource]:
        """Return the manifest, which the caller verifies, and the source of its blobs. This site's archive is first."""
        problems, own_id = [], self._context.node_id
        for site_id in sorted(self._context.fleet.site_ids, key=lambda key: key != own_id):
            try:
                if site_id == own_id:
                    signed = await self._search_archive(lineage)
                else:
                    signed = await self._transport.call_method(site_id, FIND_LINEAGE, lineage, SEARCH_TIMEOUT_S)
                return signed, ArchiveSource(self._context, self._transport, site_id)
            except (CallError, InputError, OSError) as error:
                problems.append(f"{site_id}: {error}")
        raise RetryLaterError(f"a delta needs a generation of lineage {lineage} from an archive; {'; '.join(problems)}")

    async def _handle_search(self, peer: Peer, lineage: int) -> Signed:
        return await self._search_archive(lineage)

    async def _search_archive(self, lineage: int) -> Signed:
        if self._search_lock.locked():  # A search can outlast its caller's timeout.
            raise RetryLaterError("it is still searching its archive")
        async with self._search_lock:
            return await asyncio.to_thread(self._read_first_manifest, get_archive(self._context), lineage)

    def _read_first_manifest(self, archive: Disk, lineage: int) -> Signed:
        """The archive lacks the generation that began `lineage` if it was added later, or its site was down."""
        for number, name in list_archived_files(archive, "manifests", lineage):
            with contextlib.suppress(InputError, *DECODE_ERRORS):  # A later generation replaces a damaged one.
                if name not in self._lineages:
                    body = decode_signed(archive.read_file(f"manifests/{name}")).body
                    self._lineages[name] = msgspec.msgpack.decode(body, type=Manifest).lineage
                if self._lineages[name] == lineage:
                    return read_archived_manifest(archive, self._keyring, self._replica.snapshot, number)[1]
        raise InputError("its archive has none")
