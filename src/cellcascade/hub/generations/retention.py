"""Keeps the complete generations with which a hub machine can replace what the core loses (docs/deltas.md)."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from cellcascade.generation.chain import list_generations_in_force, list_release_generations
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.model_fetch import ModelFetcher
from cellcascade.generation.model_store import has_model, list_model_blobs, load_spec
from cellcascade.generation.quorum import decode_release
from cellcascade.generation.transfer import BlobUnavailableError, download_blob
from cellcascade.generation.waiting import SYNC_ERRORS, consume_event
from cellcascade.hub.generations.chunk_relay import ChunkRelay
from cellcascade.hub.generations.state import PEER_COUNT, HubGenerationState
from cellcascade.link.rpc import CallError, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore

READ_ERROR_TIMEOUT_S = 6 * 3600
"""A generation that stays unreadable for this long counts as lost."""
PEER_READ_ERROR_TIMEOUT_S = 600
"""How long a peer's empty or unreadable disk keeps this machine's inventory incomplete, and so can hold deltas."""


class GenerationRetention:
    """Implements StoredGenerations, and writes `state.stored` and `state.unreadable`.

    A generation leaves `state.stored` only when the machine stores others that contain its deltas, or when the core
    reports it as archived or expired. The newest generation of each lineage with pending deltas stays in any case.
    """

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        relay: ChunkRelay,
        blobs: BlobStore,
        store: ManifestStore,
        state: HubGenerationState,
    ) -> None:
        self.list_pending_lineages: Callable[[], set[int] | None] = set
        self.lineage_heads: dict[int, int] = {}
        self.generation_bytes = 0
        self.on_change: Callable[[], None] = lambda: None
        """Called after each change of `state.stored`."""
        self.collection_lock = asyncio.Lock()
        """No generation is verified while garbage collection holds this."""
        self.update_requested = context.create_fleet_event()
        self._context = context
        self._transport = transport
        self._relay = relay
        self._blobs = blobs
        self._store = store
        self._state = state
        self._failures = FailureLog(context.log, "generation_retention_failed")
        self._scanned_inputs: tuple[int, list[str]] | None = None
        self._awaited_receipts: dict[int, BlobRef] = {}
        self._receipt_added = asyncio.Event()
        self._has_copied_since_scan = self._has_logged_completion = False
        self._peer_read_expiry_s = math.inf
        self._unreadable_expiries_s: dict[int, float] = {}
        """For each generation with an unreadable file: when it stops being protected from garbage collection."""
        self._superseded: set[int] = set()
        """The generations whose deltas a stored one contains, according to the manifests."""
        self._known: set[int] = set()
        """The same according to the core, and the archived or expired ones."""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._download_receipts())
            await self._update_stored()

    async def _download_receipts(self) -> None:
        """A receipt has three times the size of the ledger, and a generation is complete without it."""
        while True:
            interval_s = self._context.fleet.distribution.poll_interval_s
            await consume_event(self._receipt_added, interval_s if self._awaited_receipts else None)
            for number, ref in list(self._awaited_receipts.items()):
                with contextlib.suppress(CallError):  # Only a failed call is repeated.
                    with contextlib.suppress(BlobUnavailableError, OSError):
                        if number in self.list_retained():
                            await download_blob(self._blobs, self._relay, ref)
                    del self._awaited_receipts[number]

    async def _update_stored(self) -> None:
        while True:
            try:
                await self._retry_unreadable_files()
                await self._scan_disk()
                unreadable = await self.list_unreadable()
                self._state.unreadable = tuple(sorted(unreadable)) if self._is_scanned() else None
                for number in self._list_missing():
                    with contextlib.suppress(CallError):  # The release tracker reports a core that does not answer.
                        await self._complete_generation(number)
            except SYNC_ERRORS as error:
                self._failures.record_failure(error)
                self._state.handle_download_failure(error)
            self.drop_redundant()
            self._update_copy_progress()
            await consume_event(self.update_requested, self._context.fleet.distribution.poll_interval_s)

    def get_lineages(self) -> dict[int, int]:
        return self._state.stored if self._is_scanned() else {}

    def list_offers(self) -> dict[int, int]:
        # A fold that supersedes one of the release's generations may be void.
        redundant = self._list_redundant(self._state.stored).difference(self._list_release_generations())
        return {number: lineage for number, lineage in self.get_lineages().items() if number not in redundant}

    def has_unread_peer_generations(self) -> bool:
        covered = {*self._state.stored, *self._superseded, *self._known}
        peers = self._state.peers.values()
        return any(peer.unreadable is None or not covered.issuperset(peer.unreadable) for peer in peers)

    def handle_known_generations(self, known: Iterable[int], required: Collection[int]) -> None:
        if self.get_lineages().keys() >= set(required):
            self._known.update(known)
        self._known.difference_update(required)

    def has_copied_peers(self) -> bool:
        has_statuses = self._is_scanned() and len(self._state.peers) == PEER_COUNT
        return has_statuses and self._list_peer_generations().keys().isdisjoint(self._list_missing())

    def may_lack_generations(self) -> bool:
        return not (self._has_copied_since_scan and self._is_scanned())

    def list_retained(self) -> set[int]:
        """Return the generations whose files garbage collection must keep."""
        return {*self._state.stored, *self._list_missing()} if self._is_scanned() else set(self._store.manifests)

    async def list_unreadable(self) -> set[int]:
        """Return the generations that may be needed, and that only a read error may keep out of `state.stored`."""

        def has_read_error(manifest: Manifest) -> bool:
            refs = list_model_blobs(self._blobs, manifest.tower.spec) + list_model_blobs(self._blobs, manifest.hub.spec)
            return any(ref and ref.sha256 in self._blobs.read_errors for ref in (manifest.ledger, *refs))

        numbers = {int(name) for name in self._store.unreadable_names if name.isdecimal()}
        if self._blobs.read_errors:
            manifests = list(self._store.manifests.values())
            numbers |= await asyncio.to_thread(lambda: {item.number for item in filter(has_read_error, manifests)})
        now_s, expiries_s = asyncio.get_running_loop().time(), self._unreadable_expiries_s
        self._unreadable_expiries_s = {
            number: now_s if self._is_obsolete(number) else expiries_s.get(number, now_s + READ_ERROR_TIMEOUT_S)
            for number in numbers - self.get_lineages().keys()
        }
        return {number for number, expiry_s in self._unreadable_expiries_s.items() if now_s < expiry_s}

    def _is_obsolete(self, number: int) -> bool:
        """Return whether the stored generations replace `number`. This needs none of its files."""
        release, stored, pending = self._state.release, self.get_lineages(), self.list_pending_lineages()
        if release is None or not release.min_generation <= number <= release.head or number in self._list_missing():
            return False
        has_bases = pending is not None and pending <= set(stored.values())
        return has_bases and stored.keys() >= set(release.list_required_generations())

    async def _retry_unreadable_files(self) -> None:
        if self._blobs.read_errors:
            await asyncio.to_thread(self._blobs.retry_unreadable_blobs)
        await self._store.retry_unreadable_files()

    async def download_models(self, fetcher: ModelFetcher, resident: Collection[int]) -> None:
        """Fetch the missing models that are not `resident`. The installer calls this, so no two downloads overlap."""
        for number in self._list_missing():
            if number not in resident and (manifest := self._store.manifests.get(number)):
                try:
                    if self._state.release and number in self._state.release.pending_folds:
                        await self._download_small_blobs(manifest)
                    await self.fetch_model(fetcher, manifest, for_hub=False)
                    with contextlib.suppress(CallError):  # Towers may read them, as in a shadow run.
                        for package in manifest.tower.packages:
                            await download_blob(self._blobs, self._relay, package.blob)
                    await self.fetch_model(fetcher, manifest, for_hub=True)
                    self._failures.record_success()
                    self.update_requested.set()
                except SYNC_ERRORS as error:
                    self._failures.record_failure(error, generation=number)
                    self._state.handle_download_failure(error)

    async def _download_small_blobs(self, manifest: Manifest) -> None:
        """Read in one round trip those specs and patches that have one chunk. `fetch_model` repeats a failed read."""

        async def try_download(ref: BlobRef) -> None:
            with contextlib.suppress(*SYNC_ERRORS):
                await download_blob(self._blobs, self._relay, ref)

        async with asyncio.TaskGroup() as tasks:
            for ref in (manifest.tower.spec, manifest.hub.spec, manifest.tower.patch, manifest.hub.patch):
                if ref and ref.size_bytes <= self._relay.chunk_bytes:
                    tasks.create_task(try_download(ref))

    async def fetch_model(self, fetcher: ModelFetcher, manifest: Manifest, *, for_hub: bool) -> None:
        """Copy a model that a peer holds without its package, which the peer may lack, so that no uplink is needed."""
        history = [item.hub if for_hub else item.tower for item in self._store.manifests.values()]
        if any(manifest.number in (*peer.stored, *peer.loaded) for peer in self._state.peers.values()):
            history = [replace(model, packages=()) for model in history]
        await fetcher.fetch_model(self._relay, (manifest.hub if for_hub else manifest.tower).spec, history)

    def _update_copy_progress(self) -> None:
        if self.has_copied_peers():
            # A peer lists no generation until its first scan.
            is_complete = all(peer.stored for peer in self._state.peers.values())
            is_complete &= not self.has_unread_peer_generations()
            now_s = asyncio.get_running_loop().time()
            self._peer_read_expiry_s = min(self._peer_read_expiry_s, now_s + PEER_READ_ERROR_TIMEOUT_S)
            self._has_copied_since_scan |= is_complete or now_s >= self._peer_read_expiry_s
        # The release on the disk may be that of an old image, as may the peers'.
        release = self._state.release if self._state.is_confirmed() else None
        required = release.list_required_generations() if release else None
        if not (required is None or self._has_logged_completion) and self.get_lineages().keys() >= set(required):
            self._has_logged_completion = True
            self._context.log.emit_event("generations_stored")

    def is_scanning(self) -> bool:
        """Return whether the stored generations are being hashed, which holds `collection_lock` for a long time."""
        return self.collection_lock.locked() and not self._is_scanned()

    def _is_scanned(self) -> bool:
        return self._scanned_inputs == self._get_scan_inputs()

    def _get_scan_inputs(self) -> tuple[int, list[str]]:
        return self._blobs.lost_blob_count, self._store.unreadable_names

    def _list_peer_generations(self) -> dict[int, int]:
        return {number: lineage for peer in self._state.peers.values() for number, lineage in peer.stored.items()}

    def _list_release_generations(self) -> list[int]:
        release = self._state.release
        if release is None:
            return []
        in_trial = release.recovery.list_generations() if release.recovery else []
        unread = (*release.read_back.tips, *release.pinned) if release.read_back else ()
        unread += release.recovery.lost_generations if release.recovery else ()
        older_releases = map(decode_release, self._state.list_registered_releases()[1:])
        unmerged = [key for older in older_releases for key in list_release_generations(older)]
        awaited = [number for number in (*unread, *unmerged) if number in self._state.stored]  # The core reads them.
        used = list_release_generations(release) + release.list_required_generations()
        return used + list_generations_in_force(release) + in_trial + awaited

    def _list_redundant(self, lineages: dict[int, int]) -> set[int]:
        """Return the generations in `lineages` that are needed neither for their deltas nor as the base of a fold."""
        ranked = sorted(lineages, key=lambda number: (number in self._state.stored, number))
        bases, pending = {lineages[number]: number for number in ranked}, self.list_pending_lineages()
        needed = {number for lineage, number in bases.items() if pending is None or lineage in pending}
        manifests, release = self._store.manifests, self._state.release
        # An import adds no deltas, so it is offered only if the core may have lost it.
        first = release.min_generation if release else math.inf
        imports = {number for number in manifests if number >= first and manifests[number].kind == "import"}
        imports.difference_update(self._list_release_generations())
        return lineages.keys() & (self._superseded | self._known | imports) - needed

    def _list_missing(self) -> list[int]:
        """Return what is still to be stored of the release's generations, the peers', and the newest served one."""
        state, copies = self._state, self._list_peer_generations()
        served = [number for number in state.loaded if state.release and number <= state.release.released]
        if manifest := self._store.manifests.get(max(served, default=0)):  # Releases may outpace the uplink.
            copies[manifest.number] = manifest.lineage
        # A resubmitted delta may belong to a lineage whose branch tips are archived.
        lineages = {*copies.values(), *state.stored.values()}
        numbers = [
            *self._list_release_generations(),
            *(number for lineage, number in self.lineage_heads.items() if lineage not in lineages),
            *sorted(copies.keys() - self._list_redundant(copies | state.stored)),
        ]
        return [number for number in dict.fromkeys(numbers) if number not in state.stored]

    async def _scan_disk(self) -> None:
        if not self._is_scanned():
            self._state.unreadable = None
            inputs = self._get_scan_inputs()
            self._set_stored(await self._select_complete(list(self._store.manifests)))
            self._scanned_inputs, self._known, self._has_copied_since_scan = inputs, set(), False
            self._peer_read_expiry_s = math.inf

    async def _complete_generation(self, number: int) -> None:
        holder_ids = [peer_id for peer_id, peer in self._state.peers.items() if number in peer.stored]
        for source_id in (*holder_ids, *self._context.fleet.site_ids):
            with contextlib.suppress(CallError):
                await self._store.fetch_manifests(self._transport, source_id, [number])
        if (manifest := self._store.manifests.get(number)) and manifest.ledger:
            await download_blob(self._blobs, self._relay, manifest.ledger)
            self._awaited_receipts[number] = manifest.receipt
            self._receipt_added.set()
            if complete := await self._select_complete([number]):
                self._set_stored(self._state.stored | complete)

    async def _select_complete(self, numbers: list[int]) -> dict[int, int]:
        def is_complete(manifest: Manifest) -> bool:
            has_ledger = manifest.ledger is not None and self._blobs.has_blob(manifest.ledger)
            has_blobs = has_ledger and all(
                has_model(self._blobs, model.spec) for model in (manifest.tower, manifest.hub)
            )
            return has_blobs and self._store.sync_manifest(manifest.number)

        def compute_size_bytes(manifest: Manifest) -> int:
            specs = (load_spec(self._blobs, model.spec) for model in (manifest.tower, manifest.hub))
            return sum(tensor.blob.size_bytes for spec in specs for tensor in spec.tensors if tensor.trainable)

        async with self.collection_lock:
            manifests = list(filter(None, map(self._store.manifests.get, sorted(numbers))))
            complete = await asyncio.to_thread(lambda: list(filter(is_complete, manifests)))
            if complete and complete[-1].number >= max(self._state.stored, default=0):
                self.generation_bytes = await asyncio.to_thread(compute_size_bytes, complete[-1])
            return {manifest.number: manifest.lineage for manifest in complete}

    def drop_redundant(self) -> None:
        stored = self._state.stored
        dropped = self._list_redundant(stored) - self._state.loaded - set(self._list_release_generations())
        if dropped and self._is_scanned():
            self._known &= {*stored, *self._list_peer_generations()}
            self._set_stored({number: lineage for number, lineage in stored.items() if number not in dropped})

    def _set_stored(self, lineages: dict[int, int]) -> None:
        graph = self._store.build_graph()
        self._state.stored = lineages
        # An import is not always offered, so it must not hide the tip whose tower model it repeats.
        descendants = (number for number in lineages if graph.manifests[number].kind != "import")
        self._superseded = {key for number in descendants for key in graph.list_contained(number)}
        self._context.metrics["stored_generations"] = len(lineages)
        self.on_change()
