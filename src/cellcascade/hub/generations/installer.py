"""Downloads, loads and evicts the generations of one hub machine."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable

from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.jumps import list_admissible_bases
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.model_fetch import ModelFetcher, list_download_inputs, list_plans
from cellcascade.generation.model_store import has_model, list_model_blobs
from cellcascade.generation.transfer import download_blob
from cellcascade.generation.waiting import SYNC_ERRORS, CancelScope, cancel_tasks, consume_event
from cellcascade.hub.generations.chunk_relay import ChunkRelay
from cellcascade.hub.generations.retention import GenerationRetention
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.link.rpc import CallError
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import describe_read_errors

SetGenerations = Callable[[list[Manifest]], Awaitable[dict[int, LoadReport]]]
"""Returns when the workers serve exactly those of the generations whose report has no error."""

TOWER_EXPIRY_POLL_COUNT = 60
"""A tower's generations stop counting toward residency after this many poll intervals of silence."""
SCRUB_BYTES_PER_INTERVAL = 64 << 20


class GenerationInstaller:
    """Writes `state.available` and `state.loaded`, and calls `on_change` after each change."""

    def __init__(
        self,
        context: NodeContext,
        relay: ChunkRelay,
        blobs: BlobStore,
        store: ManifestStore,
        state: HubGenerationState,
        retention: GenerationRetention,
        set_generations: SetGenerations,
        on_change: Callable[[], None],
    ) -> None:
        self.load_reports: dict[int, LoadReport] = {}
        """The core's evidence about each generation that this machine has tried to load."""
        self._context = context
        self._relay = relay
        self._blobs = blobs
        self._fetcher = ModelFetcher(context, blobs)
        self._store = store
        self._state = state
        self._retention = retention
        self._set_generations = set_generations
        self._on_change = on_change
        self._failures = FailureLog(context.log, "generation_sync_failed")
        self._release_changed = context.create_fleet_event()
        self._download_scope, self._load_scope = CancelScope(), CancelScope()
        self._download_number = 0
        self._is_download_urgent = False
        self._staged_number = 0
        """The last generation that this machine installed for the hub stage, unless towers were given it since."""
        self._scanned_loss_count: int | None = None
        self._logged_damaged_count = 0
        self._last_collection: tuple[int, set[int], set[int]] | None = None

    def handle_release(self) -> None:
        """A new release interrupts a background download. Only a rollback interrupts that of a released generation."""
        if not self._is_download_urgent or self._store.find_newest_rollback() > self._download_number:
            self._download_scope.cancel_operation()
        if (rollback := self._find_served_rollback()) and rollback.number != self._download_number:
            self._load_scope.cancel_operation()
        if self._staged_number in list_release_generations(self._state.release):
            self._staged_number = 0
        self._release_changed.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_releases())
            tasks.create_task(self._scrub_models())

    async def _scrub_models(self) -> None:
        """Hash the resident blobs in rotation. Answers do not depend on this, because workers hold verified copies."""
        pending_refs: list[BlobRef] = []
        budget_bytes = 0
        while True:
            await sleep_interval(lambda: self._context.fleet.distribution.scrub_interval_s)
            manifests = [self._store.manifests[number] for number in sorted(self._state.loaded)]
            budget_bytes = min(budget_bytes, 0) + SCRUB_BYTES_PER_INTERVAL
            with contextlib.suppress(OSError):
                refs = await asyncio.to_thread(self._list_blobs, manifests)
                pending_refs = [ref for ref in pending_refs if ref in refs] or list(refs)
                while pending_refs and budget_bytes > 0:
                    budget_bytes -= pending_refs[-1].size_bytes
                    await asyncio.to_thread(self._blobs.verify_blob, pending_refs.pop().sha256)
            if self._has_lost_blobs():
                self._download_scope.cancel_operation()

    def _has_lost_blobs(self) -> bool:
        return self._blobs.lost_blob_count != self._scanned_loss_count

    async def _follow_releases(self) -> None:
        while True:
            settings = self._context.fleet.distribution
            now = asyncio.get_running_loop().time()
            self._state.expire_tower_polls(now - TOWER_EXPIRY_POLL_COUNT * settings.poll_interval_s)
            try:
                if rollback := self._find_served_rollback():  # It needs no file, so it precedes all work on the disk.
                    self._state.available.add(rollback.number)
                    await self._install_generation(rollback, is_downloaded=True)
                if self._has_lost_blobs():
                    await self._load_stored_generations()
                await self._free_disk_space()
                if not self._retention.is_scanning():  # No installation may wait for the scan.
                    async with self._retention.collection_lock:
                        await self._collect_garbage()
            except SYNC_ERRORS as error:
                self._failures.record_failure(error)
            read_errors = describe_read_errors(list(self._blobs.read_errors.values()), "blobs")
            self._context.set_condition("blobs_unreadable", read_errors)
            await self._install_missing_generations()
            await self._drop_failed_generations()
            if not (self._release_changed.is_set() or self._has_lost_blobs() or self._retention.is_scanning()):
                resident = self._state.select_resident_generations(settings.resident_generation_limit)
                self._is_download_urgent = False
                await self._download_scope.run_operation(self._retention.download_models(self._fetcher, resident))
            await consume_event(self._release_changed, settings.poll_interval_s)

    def _find_served_rollback(self) -> Manifest | None:
        """Return the released generation if it is new, and a rollback to models that the machine serves."""
        state = self._state
        manifest = self._store.manifests.get(state.release.released) if state.release else None
        if manifest is None or manifest.kind != "rollback" or manifest.number in self.load_reports:
            return None
        served_hashes = map(self._store.content_hashes.get, state.loaded & state.available)
        return manifest if not self._has_lost_blobs() and manifest.content_hash in served_hashes else None

    async def _load_stored_generations(self) -> None:
        """Serve the generations that are intact on disk, after a start or after the loss of a blob.

        Hashing a model can take many seconds, so a machine that serves nothing first loads the release's generations.
        """
        state, loss_count = self._state, self._blobs.lost_blob_count
        if state.release and not state.loaded:
            await self._load_intact_generations(list_release_generations(state.release), loss_count)
            if state.release.released in state.loaded:
                await self._hash_other_generations()
        await self._load_intact_generations(self._store.manifests, loss_count)

    async def _load_intact_generations(self, candidates: Iterable[int], loss_count: int) -> None:
        self._state.available, numbers = await self._find_intact_generations(candidates)
        if (damaged_count := self._blobs.damaged_blob_count) > self._logged_damaged_count:
            self._context.log.emit_event("damaged_blobs_deleted", "warning", total_count=damaged_count)
            self._logged_damaged_count = damaged_count
        self._scanned_loss_count = loss_count  # If the load fails, only the resident generations are retried.
        await self._load_generations(self._state.rank_generations(numbers))

    async def _hash_other_generations(self) -> None:
        """Install new releases meanwhile, because towers wait for a machine that serves the current one."""
        task = asyncio.create_task(self._find_intact_generations(self._store.manifests))
        task.add_done_callback(lambda _: self._release_changed.set())
        try:
            while not task.done():
                await consume_event(self._release_changed, self._context.fleet.distribution.poll_interval_s)
                if not task.done():
                    await self._install_missing_generations()
        finally:
            await cancel_tasks([task])

    async def _find_intact_generations(self, numbers: Iterable[int]) -> tuple[set[int], list[int]]:
        """Return those of `numbers` with an intact tower model, and the most urgent ones with an intact hub model."""
        manifests = [self._store.manifests[number] for number in self._state.rank_generations(numbers)]
        limit = self._context.fleet.distribution.resident_generation_limit

        def find_intact_models() -> tuple[set[int], list[int]]:
            hub_numbers = (manifest.number for manifest in manifests if has_model(self._blobs, manifest.hub.spec))
            return (
                {manifest.number for manifest in manifests if has_model(self._blobs, manifest.tower.spec)},
                list(itertools.islice(hub_numbers, limit)),
            )

        return await asyncio.to_thread(find_intact_models)

    async def _install_missing_generations(self) -> None:
        state, loss_count = self._state, self._blobs.lost_blob_count
        limit = self._context.fleet.distribution.resident_generation_limit
        for number in state.select_resident_generations(limit):
            if self._release_changed.is_set() or self._blobs.lost_blob_count != loss_count:
                return
            if number in state.loaded & state.available or number not in self._store.manifests:
                continue
            if number not in state.select_resident_generations(limit):  # An earlier iteration unloaded it.
                continue
            try:
                await self._install_generation(self._store.manifests[number])
            except SYNC_ERRORS as error:
                self._failures.record_failure(error, generation=number)
                state.handle_download_failure(error)
                is_staged = state.release is not None and state.release.staged == number
                state.is_lagging |= isinstance(error, OSError) and not is_staged

    async def _free_disk_space(self) -> None:
        """A machine deletes its deltas only once it stores their fold, so a full disk would otherwise stay full."""
        if number := self._state.select_disk_eviction():
            self._context.log.emit_event("generation_evicted", "warning", generation=number, reason="the disk is full")
            await self._load_generations(self._state.rank_generations(self._state.loaded - {number}))
            self._retention.drop_redundant()

    async def _drop_failed_generations(self) -> None:
        """The workers retry a failed generation until it is withdrawn, but only a resident one keeps its blobs."""
        state = self._state
        if state.release is None or self._release_changed.is_set() or self._has_lost_blobs():
            return
        resident = state.select_resident_generations(self._context.fleet.distribution.resident_generation_limit)
        if dropped := self.load_reports.keys() - state.loaded - set(resident):
            try:
                await self._load_generations(state.rank_generations(self.load_reports.keys() - dropped))
            except SYNC_ERRORS as error:
                self._failures.record_failure(error)

    async def _install_generation(self, manifest: Manifest, is_downloaded: bool = False) -> None:
        release = self._state.release
        self._download_number = manifest.number
        staged = release.staged if release else None
        self._is_download_urgent = release is not None and release.released <= manifest.number != staged
        # A generation that failed the hub stage may have failed for its size, so the next load frees its memory.
        abandoned = {self._staged_number} - {staged}
        if manifest.number == staged:
            self._staged_number = manifest.number
        if is_downloaded or await self._download_scope.run_operation(self._download_models(manifest)):
            others = self._state.rank_generations(self._state.loaded - {manifest.number} - abandoned)
            if not await self._load_scope.run_operation(self._load_generations([manifest.number, *others])):
                return
            while (report := self.load_reports.get(manifest.number)) and report.error:
                # The most urgent other generation stays, because no eviction may be enough.
                *retained, evicted = self._state.rank_generations({manifest.number, *self._state.loaded})
                if not report.is_out_of_memory or evicted == manifest.number or len(retained) < 2:
                    raise OSError(report.error)
                self._context.log.emit_event("generation_evicted", "warning", generation=evicted, reason=report.error)
                await self._load_generations(retained)
            self._failures.record_success()

    async def _download_models(self, manifest: Manifest) -> None:
        """Fetch the tower model first, so that towers download it while the larger hub model arrives."""
        history = list(self._store.manifests.values())
        tower_history = [entry.tower for entry in history]
        stored_specs = {entry.tower.spec for entry in history if entry.number in self._state.available}
        if manifest.kind == "learned" and manifest.tower.patch and manifest.tower.patch_base in stored_specs:
            with contextlib.suppress(CallError):  # Towers need not wait until the patch is applied here.
                for ref in (manifest.tower.spec, manifest.tower.patch):
                    await download_blob(self._blobs, self._relay, ref)
                self._state.available.add(manifest.number)
                self._on_change()
        await self._retention.fetch_model(self._fetcher, manifest, for_hub=False)
        if manifest.kind != "rollback":
            plans = list_plans(manifest.tower.spec, tower_history)
            with contextlib.suppress(CallError):  # A tower that cannot get a patch or package downloads the snapshot.
                for ref in dict.fromkeys(ref for plan in plans for ref in plan.list_encodings()):
                    await download_blob(self._blobs, self._relay, ref)
        self._state.available.add(manifest.number)
        self._on_change()
        await self._retention.fetch_model(self._fetcher, manifest, for_hub=True)

    async def _load_generations(self, ranked_numbers: list[int]) -> None:
        resident = ranked_numbers[: self._context.fleet.distribution.resident_generation_limit]
        state = self._state
        state.loaded &= set(resident)
        reports = await self._set_generations([self._store.manifests[number] for number in resident])
        numbers = {number for number, report in reports.items() if not report.error}
        new_failures = [
            number
            for number in reports.keys() - numbers
            if reports[number] != self.load_reports.get(number) and not reports[number].is_out_of_memory
        ]
        await asyncio.to_thread(self._verify_models, [self._store.manifests[number] for number in new_failures])
        # A damaged blob is downloaded again, and says nothing about the model.
        self.load_reports = {number: reports[number] for number in numbers} if self._has_lost_blobs() else reports
        for number in sorted(numbers - state.loaded):
            content_hash = self._store.manifests[number].content_hash
            self._context.log.emit_event("generation_loaded", generation=number, content_hash=content_hash)
        state.loaded = numbers
        state.available &= set(resident)
        self._context.metrics["generation"] = max(numbers, default=0)
        self._context.metrics["resident_generations"] = len(numbers)
        self._on_change()

    def _verify_models(self, manifests: list[Manifest]) -> None:
        """Delete the blobs that were damaged after their first verification."""
        for ref in self._list_blobs(manifests):
            self._blobs.verify_blob(ref.sha256)

    def _list_blobs(self, manifests: list[Manifest]) -> dict[BlobRef, None]:
        specs = [model.spec for manifest in manifests for model in (manifest.tower, manifest.hub)]
        return dict.fromkeys(ref for spec in specs for ref in list_model_blobs(self._blobs, spec))

    async def _collect_garbage(self) -> None:
        """Keep the loaded and retained models, the inputs of pending downloads, and what recent tower models need."""
        state, manifests = self._state, self._store.manifests
        settings, loss_count = self._context.fleet.distribution, self._blobs.lost_blob_count
        unreadable = await self._retention.list_unreadable()
        numbers = {*state.loaded, *state.select_resident_generations(settings.resident_generation_limit)}
        if state.release is None:
            return
        state.available &= numbers
        numbers |= self._retention.list_retained() | unreadable
        if (inputs := (state.release.head, numbers, unreadable)) == self._last_collection:
            return
        head = state.release.head
        kept = numbers.union(list_admissible_bases(head, state.release.jumps, manifests))
        # The heights of the recent manifests also give the age of a delta whose base precedes a jump of numbers.
        kept.update(sorted(number for number in manifests if number <= head)[-settings.retained_patch_count :])
        # Without its manifest, a peer's superseded generation would count as missing, and be copied again.
        kept.update(*(peer.stored for peer in state.peers.values()))
        await self._store.prune_manifests(lambda number: number > head or number in kept)
        history = [manifests[number] for number in sorted(manifests)]
        refs = [ref for entry in history for ref in (entry.tower.spec, *entry.tower.list_encodings())]
        refs += [ref for entry in history if entry.number in numbers for ref in (entry.receipt, entry.ledger) if ref]
        pending_numbers = numbers - (state.loaded & state.available) - state.stored.keys()

        def delete_blobs() -> bool:
            for models in ([entry.tower for entry in history], [entry.hub for entry in history]):
                for entry, model in zip(history, models, strict=True):
                    if entry.number in numbers:
                        refs.extend(list_model_blobs(self._blobs, model.spec))
                        refs.extend(model.list_encodings())
                    if entry.number in pending_numbers:
                        refs.extend(list_download_inputs(self._blobs, model.spec, models))
            return self._blobs.lost_blob_count == loss_count and self._blobs.collect_garbage(refs, map(str, unreadable))

        self._last_collection = inputs if await asyncio.to_thread(delete_blobs) else None
