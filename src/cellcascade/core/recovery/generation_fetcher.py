"""Finds and downloads manifests and generations that the core has lost."""

import asyncio
import contextlib
from collections.abc import Collection, Iterable

import msgspec

from cellcascade.core.store.hub_source import MAX_CONCURRENT_HUBS, HubSource, compute_read_rate, interleave_hubs
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import Proposal, list_audit_blobs, list_essential_blobs, list_peer_ids
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest, Signed
from cellcascade.generation.messages import READ_BLOB, READ_MANIFESTS, BlobRequest, ManifestRequest
from cellcascade.generation.signing import verify_record
from cellcascade.generation.transfer import BlobUnavailableError, ChunkSource, UnreadableCopyError, download_blob
from cellcascade.generation.upload import compute_disk_timeout_s
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, RetryLaterError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef

_PIN_ID = "hub-recovery"


class GenerationFetcher:
    """One attempt. Methods raise CallError or OSError; the next attempt resumes the downloads."""

    def __init__(
        self,
        context: NodeContext,
        replica: Replica,
        keyring: Keyring,
        machine_ids: Collection[str],
        archive: ChunkSource | None = None,
    ) -> None:
        self._archive = archive
        self._context = context
        self._transport = replica.blobs.hub_transport
        self._blobs = replica.blobs
        self._keyring = keyring
        self._machine_ids = machine_ids
        self._pinned_refs: set[BlobRef] = set()
        self._fetched_refs: set[BlobRef] = set()
        self._failed_ids: set[str] = set()
        self._holder_ids: list[str] = []
        """Some holders of the last blob, which probably hold the next one too."""

    async def fetch_manifests(self, machine_ids: Iterable[str], number: int, count: int) -> list[Signed]:
        """Return up to `count` manifests around generation `number`. Ask until a machine holds that one."""
        manifests: dict[int, Signed] = {}
        failed_ids = set()
        for machine_id in interleave_hubs(self._context.fleet, set(machine_ids)):
            try:
                manifests |= await self._read_manifests(machine_id, max(1, number - count // 2), count)
            except CallError:
                failed_ids.add(machine_id)
                continue
            if number in manifests:
                break
        else:
            self._check_majorities(set(self._machine_ids) - failed_ids)
        return list(manifests.values())

    async def _read_manifests(self, machine_id: str, first: int, count: int) -> dict[int, Signed]:
        """Read one chunk at a time, because the link between the sites limits the size of a forwarded response."""
        manifests, end, max_bytes = dict[int, Signed](), first + count, self._transport.chunk_bytes
        bytes_per_s = compute_read_rate(self._context.fleet, machine_id)
        while first < end:
            request = ManifestRequest(first, end - first, max_bytes)
            response = await self._transport.call_method(machine_id, READ_MANIFESTS, request)
            await asyncio.sleep(len(msgspec.msgpack.encode(response)) / bytes_per_s)
            manifests |= {verify_record(item, Manifest, self._keyring).number: item for item in response.manifests}
            if sum(len(item.body) for item in response.manifests) < max_bytes:
                break
            first = 1 + max(first, *manifests)
        return manifests

    async def fetch_ledger(self, manifest: Manifest) -> bool:
        """Download the ledger and, if a node has it, the receipt. Return whether a node has the ledger."""
        with contextlib.suppress(UnreadableCopyError):
            await self._fetch_blobs([manifest.receipt])
        return await self._fetch_blobs([manifest.ledger])

    async def fetch_generation(self, manifest: Manifest, is_retained: bool = False) -> bool:
        """Make the generation complete in the core, and return whether that is possible.

        A generation that the core's state retains needs only an exact ledger. Any core node may be its last holder.
        """
        specs = [manifest.hub.spec, manifest.tower.spec, *[manifest.ledger] * (not is_retained)]
        if not await self._fetch_blobs(specs, is_retained):
            return False
        refs = await asyncio.to_thread(list_essential_blobs, self._blobs.local, manifest)
        if not await self._fetch_blobs(refs, is_retained):
            return False
        for ref in () if is_retained else list_audit_blobs(manifest):  # The core may not have archived them.
            with contextlib.suppress(UnreadableCopyError):  # The file stays with the generation.
                await self._fetch_blobs([ref])
        return True

    async def replicate_blobs(self, base_version: int) -> None:
        """Copy the fetched blobs to a second node, for the commit that replaces `base_version`."""
        await self._blobs.replicate_proposal(Proposal(base_version, frozenset(self._fetched_refs)))

    def unpin_blobs(self) -> None:
        """Keep what failed attempts have downloaded for other generations, which hubs offer again."""
        self._blobs.reduce_import(_PIN_ID, self._pinned_refs)

    async def _fetch_blobs(self, optional_refs: Iterable[BlobRef | None], needs_all_peers: bool = False) -> bool:
        """Download the blobs from `archive`, the other core nodes or the hubs. Return False if none holds one.

        Raise UnreadableCopyError if the only copy of one may be an unreadable file on this node.
        """
        blobs, refs = self._blobs, [ref for ref in optional_refs if ref]
        self._pinned_refs.update(refs)
        await blobs.pin_import(_PIN_ID, self._pinned_refs, is_cumulative=True)
        peer_ids = list_peer_ids(self._context)
        if EMPTY_LEDGER in refs:  # The machines that try an import's hub model do not download its ledger.
            await asyncio.to_thread(blobs.local.write_blob, msgspec.msgpack.encode(Ledger()))
        if self._archive:
            for ref in await blobs.list_missing(refs):
                with contextlib.suppress(BlobUnavailableError):
                    await download_blob(blobs.local, self._archive, ref)
        missing = await blobs.list_missing(refs)
        all_answers = await asyncio.gather(*(self._probe_nodes(peer_ids, ref, needs_all=False) for ref in missing))
        for ref, peer_answers in zip(missing, all_answers, strict=True):
            if any(peer_answers.values()):
                await blobs.fetch_blob(ref)
                continue
            if not any((answers := await self._probe_nodes(self._list_likely_holders(), ref)).values()):
                answers = await self._probe_nodes(self._machine_ids, ref)
            self._holder_ids = [machine_id for machine_id in answers if answers[machine_id]]
            if not self._holder_ids:
                absent_ids = [peer_id for peer_id in peer_ids if peer_id not in peer_answers]
                if absent_ids and (needs_all_peers or not peer_answers):
                    raise RetryLaterError(
                        f"waiting for {', '.join(absent_ids)}, which may hold the only copy of a generation; start it, "
                        "or a replacement with an empty disk"
                    )
                self._check_majorities(answers)
                await asyncio.to_thread(blobs.check_readable, [ref])
                return False
            await download_blob(blobs.local, HubSource(self._context.fleet, self._transport, self._holder_ids), ref)
        self._fetched_refs.update(refs)
        return True

    def _list_likely_holders(self) -> list[str]:
        """Include the fastest hubs. One that lacks a generation can still hold its hub model, as part of another."""
        fleet, connected_ids = self._context.fleet, set(self._machine_ids) - self._failed_ids
        groups = (self._holder_ids, connected_ids) if self._holder_ids else ()
        return sorted({key for ids in groups for key in interleave_hubs(fleet, ids)[:MAX_CONCURRENT_HUBS]})

    async def _probe_nodes(self, node_ids: Iterable[str], ref: BlobRef, needs_all: bool = True) -> dict[str, bool]:
        """Return, for each node that answers, whether it holds `ref`. A node that fails once is not asked again.

        Without `needs_all`, the first holder ends the wait, so that a dead node causes no delay.
        """
        answers, request = {}, BlobRequest(ref.sha256, 0, 1)

        async def probe_node(node_id: str) -> None:
            try:
                timeout_s = compute_disk_timeout_s(ref.size_bytes)
                chunk = await self._transport.call_method(node_id, READ_BLOB, request, timeout_s)
                answers[node_id] = chunk.data is not None
            except CallError:
                self._failed_ids.add(node_id)

        probes = [asyncio.create_task(probe_node(node_id)) for node_id in node_ids if node_id not in self._failed_ids]
        try:
            for probe in asyncio.as_completed(probes):
                await probe
                if not needs_all and any(answers.values()):
                    break
        finally:
            await cancel_tasks(probes)
        return answers

    def _check_majorities(self, answered_ids: Collection[str]) -> None:
        """Something counts as lost only if two of the connected machines of each hub, or its only one, lack it."""
        for hub in self._context.fleet.hubs:
            connected_ids = {machine.id for machine in hub.machines if machine.id in self._machine_ids}
            if len(connected_ids.intersection(answered_ids)) < min(2, len(connected_ids)):
                raise RetryLaterError(f"waiting for {hub.id} to answer")
