"""Keeps a tower on the generation that the current release assigns to it.

The tower passes through the phases of `state.Phase` once, in order. In each, it activates only generations that are
not below any that it has activated, in this process or an earlier one. `_activate_generation` preserves that for
later processes: it records the generation at a hub and on the watermark before the first decision uses it.
"""

import asyncio
import contextlib
import errno
from collections.abc import Awaitable, Callable

import msgspec

from cellcascade.background.jobs import run_job
from cellcascade.errors import InputError
from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.manifest import Manifest, ModelRef, Signed
from cellcascade.generation.messages import READ_MANIFEST_HISTORY
from cellcascade.generation.model_fetch import ModelFetcher, list_download_inputs
from cellcascade.generation.model_store import copy_model, list_model_blobs, read_model, save_model
from cellcascade.generation.signing import decode_signed
from cellcascade.generation.transfer import BlobUnavailableError
from cellcascade.generation.waiting import SYNC_ERRORS, CancelScope, consume_event
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Transport, UnreachableError
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.spec import Model
from cellcascade.node.boot_marker import may_have_restored_watermark, write_boot_marker
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.disk import Disk
from cellcascade.tower.generations.disk_queue import DiskQueue, QueuedManifestStore
from cellcascade.tower.generations.machine_source import MachineSource
from cellcascade.tower.generations.parent import ParentSelector
from cellcascade.tower.generations.poller import HubPoller
from cellcascade.tower.generations.recorder import ActivationRecorder
from cellcascade.tower.generations.state import Phase, TowerGenerationState

PrepareGeneration = Callable[[Manifest, Model], Awaitable[Callable[[], None]]]
"""Loads a generation, and returns the function that switches decisions to it."""

ACTIVATION_FILE = "activation"
"""On the watermark and on the data disk: the signed manifest of the last generation that the tower activated."""
MAX_PREFETCH_DELAY_S = 10.0
MIN_RESUME_DELAY_S, MAX_RESUME_DELAY_S = 1.0, 30.0
RELEASE_WAIT_S = 0.5


class TowerGenerationSync:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        keyring: Keyring,
        prepare_generation: PrepareGeneration,
    ) -> None:
        self._context = context
        self._transport = transport
        self._prepare_generation = prepare_generation
        self._blobs = BlobStore(context.disk)
        self._fetcher = ModelFetcher(context, self._blobs)
        self._writes, self._collections = DiskQueue(context.log), DiskQueue(context.log)
        """Separate, because a garbage collection also waits for the background process."""
        self._store = QueuedManifestStore(context.disk, keyring, self._writes)
        self._state = TowerGenerationState(context.node_id, self._store, context.has_persistent_watermark)
        self._state.get_remaining_bytes = lambda: self._fetcher.remaining_bytes
        self._hubs = ParentSelector()
        self._recorder = ActivationRecorder(context, transport, self._hubs)
        self._poller = HubPoller(
            context, transport, keyring, self._store, self._state, self._hubs, self._recorder, self._handle_change
        )
        self._failures = FailureLog(context.log, "generation_sync_failed")
        self._watermark_number = 0
        self._status_received = asyncio.Event()
        self._download_scope = CancelScope()
        self._download_number = 0
        self._prefetch_number, self._prefetch_time = 0, 0.0
        self._failed_number = 0
        """The last generation that could not be activated. It does not interrupt a download."""
        self._recent_models: dict[BlobRef, Model] = {}
        """The active model and those that a rollback may restore, by spec. Reading 40 MB again takes up to a second."""
        self._previous_spec: BlobRef | None = None
        """The previous model, if the disk was full. It stays in `_recent_models` until the active one is replaced."""
        self._evicted_specs: set[BlobRef] = set()
        """The keys of `_recent_models` whose files were deleted because the disk was full."""
        self._patched_model: Model | None = None
        """The result of the last download, kept until the next activation so that it need not be read again."""
        self.is_superseded = False
        """Set once a successor serves the active generation. This process then activates no other."""

    async def run(self) -> None:
        await self._store.load_manifests()
        await self._read_stored_activations()
        if not self._watermark_number:
            self._context.log.emit_event("watermark_unavailable")
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._writes.run())
            tasks.create_task(self._collections.run())
            tasks.create_task(self._install_generations())
            tasks.create_task(self._poller.run())

    def get_signed_manifest(self, number: int) -> Signed | None:
        return self._store.signed_manifests.get(number)

    def preload_generation(self, signed: Signed) -> tuple[Manifest, Model]:
        """Before `run`, read a generation that an earlier process has activated. This blocks, and changes no file."""
        manifest = self._store.add_manifest(signed)
        self._state.handle_stored_activations(0, manifest.number)
        self._recent_models = {manifest.tower.spec: read_model(self._context.disk, manifest.tower.spec)}
        return manifest, self._recent_models[manifest.tower.spec]

    def is_downloading(self) -> bool:
        return self._fetcher.remaining_bytes > 0

    async def load_baseline(self, active: int, previous: int) -> tuple[Manifest, Model] | None:
        """Wait for a release, and return the baseline of the trial of `active`, unless `previous` has its content.

        Raise MissingBlobError if its tower model is not on the disk.
        """
        while (release := self._state.release) is None:
            await asyncio.sleep(RELEASE_WAIT_S)
        number = release.released if active == release.canary else None
        if active == release.released and release.recovery and active not in release.recovery.healthy:
            number = release.recovery.trial_baseline or release.rollback_target
        baseline, predecessor = map(self._store.manifests.get, (number or 0, previous))
        if baseline is None or (predecessor and predecessor.content_hash == baseline.content_hash):
            return None
        return baseline, await self.read_model(baseline)

    def get_fleet_format(self) -> int | None:
        return self._state.release.fleet_format if self._state.release else None

    def get_shadow(self) -> Manifest | None:
        return self._store.manifests.get(self._state.get_downloaded_shadow())

    async def read_model(self, manifest: Manifest) -> Model:
        try:
            spec_ref = manifest.tower.spec
            return self._recent_models.get(spec_ref) or await run_job(copy_model, self._blobs, spec_ref)
        except MissingBlobError:
            if manifest is self.get_shadow():
                self._state.handle_model_loss(manifest.number)
            raise

    async def _read_stored_activations(self) -> None:
        self._watermark_number = self._watermark_number or await self._read_activation(self._context.watermark)
        on_disk = await self._read_activation(self._context.disk)
        if self._recorder.has_outdated_settings() or may_have_restored_watermark(self._context):
            # Hubs must confirm the settings or the generation, as for a tower without a watermark.
            self._state.handle_stored_activations(0, max(self._watermark_number, on_disk))
        else:
            self._state.handle_stored_activations(self._watermark_number, on_disk)

    async def _read_activation(self, disk: Disk) -> int:
        try:
            data = await asyncio.to_thread(disk.read_file, ACTIVATION_FILE)
            return self._store.add_manifest(decode_signed(data)).number
        except SYNC_ERRORS:
            return 0

    def _handle_change(self, has_new_parent: bool) -> None:
        """Interrupt a download that delays an activation, or that has the wrong source. It resumes where it stopped."""
        can_activate = self._state.can_resume() or self._state.find_ready_target() not in (None, self._failed_number)
        if has_new_parent or can_activate or self._state.is_download_obsolete(self._download_number):
            self._download_scope.cancel_operation()
        if has_new_parent:
            self._recorder.scope.cancel_operation()
        self._status_received.set()

    async def _install_generations(self) -> None:
        await self._reach_serving_phase()
        while True:
            if not await self._try_activation():
                await self._try_download(idle_timeout_s=None)

    async def _reach_serving_phase(self) -> None:
        """Read the stored activation again with backoff, so that a transient error ends even without a hub."""
        loop, resume_delay_s = asyncio.get_running_loop(), MIN_RESUME_DELAY_S
        resume_time = loop.time() + resume_delay_s
        while self._state.phase is not Phase.SERVING:
            if is_retry := loop.time() >= resume_time:
                await self._read_stored_activations()
            if await self._try_activation():
                continue
            if is_retry:
                resume_delay_s = min(2 * resume_delay_s, MAX_RESUME_DELAY_S)
                resume_time = loop.time() + resume_delay_s
            self._context.set_condition("awaiting_generation", self._state.explain_wait())
            await self._try_download(MIN_RESUME_DELAY_S)
        self._context.set_condition("awaiting_generation", None)
        await write_boot_marker(self._context)

    async def _try_activation(self) -> bool:
        """Return whether a generation was activated. After a failure, a later one may still be loadable."""
        is_resume = self._state.can_resume()
        if not (number := self._state.select_activation()):
            return False
        try:
            await self._activate_generation(number)
            self._failures.record_success()
            self._context.set_condition("generation_install_failed", None)
            if not is_resume:  # An interrupted download is not known yet, and must stay on the disk.
                await self._collect_garbage(unfinished=None)
                await self._make_room_for_active_model()
        except SYNC_ERRORS as error:
            self._failed_number = self._failed_number if is_resume else number
            self._record_failure(number, error)
            return False
        return True

    async def _try_download(self, idle_timeout_s: float | None) -> None:
        """Download the next generation. If none is due or the download fails, wait for the next status."""
        if number := self._state.select_download():
            is_prefetch = not self._state.is_target(number) and number != self._state.find_interim_generation()
            if is_prefetch and (delay_s := self._schedule_prefetch(number)) > 0:
                idle_timeout_s = delay_s
            else:
                try:
                    await self._download_generation(self._store.manifests[number])
                    return
                except SYNC_ERRORS as error:
                    self._record_failure(number, error)
        await consume_event(self._status_received, idle_timeout_s)

    def _record_failure(self, number: int, error: Exception) -> None:
        self._failures.record_failure(error)
        if self._state.is_target(number) and not isinstance(error, UnreachableError | BlobUnavailableError):
            self._context.conditions["generation_install_failed"] = f"generation {number}: {error}"

    def _schedule_prefetch(self, number: int) -> float:
        """Return the seconds until the prefetch of `number`. Its trial hides the delay, which spreads the towers."""
        now = asyncio.get_running_loop().time()
        if number != self._prefetch_number:
            max_delay_s = min(self._context.fleet.release.trial_duration_s, MAX_PREFETCH_DELAY_S)
            self._prefetch_number, self._prefetch_time = number, now + self._context.random.uniform(0, max_delay_s)
        return round(self._prefetch_time - now, 3)  # A shorter timer would expire at once.

    async def _download_generation(self, manifest: Manifest) -> None:
        self._download_number = manifest.number
        self._state.handle_download_start(manifest.number)
        if manifest.tower.spec in self._recent_models:  # A rollback does not wait for the background process.
            self._state.handle_download_finish(manifest.number)
            return
        parent = self._hubs.get_parent()
        machine_ids = parent.rank_machines(self._context.random.sample(parent.machine_ids, len(parent.machine_ids)))
        rate_bytes_per_s = self._context.fleet.get_tower_budget_mbps(self._context.node_id) * BYTES_PER_S_PER_MBPS
        source = MachineSource(self._transport, machine_ids, parent.unreachable_ids, rate_bytes_per_s)

        async def fetch_model() -> None:
            await self._find_held_models()
            if not self._state.is_held(manifest.number):  # A rollback does not wait for the history.
                await self._read_history(sorted(machine_ids, key=parent.unreachable_ids.__contains__))
            await self._collect_garbage(unfinished=manifest)
            await self._collections.wait_until_empty()  # An earlier collection would delete the new files.
            history = [entry.tower for entry in self._store.manifests.values()]
            self._patched_model = None  # Frees the previous result before the next is allocated.
            self._patched_model = await self._fetcher.fetch_model(source, manifest.tower.spec, history)

        try:
            if await self._download_scope.run_operation(fetch_model()):
                self._state.handle_download_finish(manifest.number)
        except OSError as error:
            is_disk_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            self._state.handle_download_failure(manifest.number, is_disk_full)
            if is_disk_full and self._state.is_target(manifest.number):
                await self._evict_inactive_models()
            raise

    async def _read_history(self, machine_ids: list[str]) -> None:
        """Read the missed manifests from the first machine that answers. Without them, a snapshot still arrives."""
        if not (numbers := self._state.list_unread_history(self._context.fleet.distribution.retained_patch_count)):
            return
        for machine_id in machine_ids:
            try:
                await self._store.fetch_manifests(self._transport, machine_id, numbers, READ_MANIFEST_HISTORY)
            except SYNC_ERRORS as error:
                self._failures.record_failure(error)
                continue
            self._state.handle_history(numbers[-1])
            await self._find_held_models()
            self._handle_change(False)
            return

    async def _evict_inactive_models(self) -> None:
        """This also deletes the base of the download's patches, without which a snapshot may fit."""
        if await self._download_scope.run_operation(self._load_previous_model()):
            await self._collect_garbage(unfinished=None, is_disk_full=True)

    async def _make_room_for_active_model(self) -> None:
        """Evict the other models if the last collection could not write the active one, which a restart needs."""
        if self._get_unsaved_spec():
            is_collected = await self._download_scope.run_operation(self._collections.wait_until_empty())
            if is_collected and self._get_unsaved_spec():
                await self._evict_inactive_models()

    def _get_unsaved_spec(self) -> BlobRef | None:
        """Return the spec of the active model if it is only in memory."""
        manifest = self._store.manifests.get(self._state.get_active())
        return manifest.tower.spec if manifest and manifest.tower.spec in self._evicted_specs else None

    async def _find_held_models(self) -> None:
        specs = {number: manifest.tower.spec for number, manifest in self._store.manifests.items()}
        held = {*await run_job(_list_stored_models, self._blobs, list(specs.values())), *self._recent_models}
        self._state.handle_held_models({number for number, spec_ref in specs.items() if spec_ref in held})

    async def _load_previous_model(self) -> None:
        """Copy the previous model and the fallback candidates into memory, before their files are deleted."""
        specs = [self._store.manifests[number].tower.spec for number in self._state.list_fallback_candidates()]
        if manifest := self._store.manifests.get(self._state.get_previous()):
            self._previous_spec = manifest.tower.spec
            specs.append(self._previous_spec)
        for spec_ref in specs:
            if spec_ref not in self._recent_models:
                with contextlib.suppress(*SYNC_ERRORS):
                    self._recent_models[spec_ref] = await run_job(copy_model, self._blobs, spec_ref)

    async def _activate_generation(self, number: int) -> None:
        manifest = self._store.manifests[number]
        spec_ref = manifest.tower.spec
        patched_model, self._patched_model = self._patched_model, None
        try:
            model = self._recent_models.get(spec_ref) or await run_job(copy_model, self._blobs, spec_ref, patched_model)
        except MissingBlobError:
            self._state.handle_model_loss(number)
            raise
        try:
            switch_generation = await self._prepare_generation(manifest, model)
        except AssertionError:
            raise
        except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
            raise InputError(f"cannot load the tower model of generation {number}: {error}") from error
        if not self._state.is_recorded_at_hub(number):
            is_urgent = self._state.phase is Phase.SERVING and manifest.kind == "rollback"
            await self._recorder.record_activation(number, is_urgent)
            if self._state.phase is not Phase.SERVING:
                await self._recorder.make_records_current(number)
        if number > self._watermark_number:
            await self._write_activation(self._store.signed_manifests[number])
        if self.is_superseded:
            await asyncio.Future()
        if self._state.phase is Phase.SERVING:
            self._previous_spec = None
        self._state.handle_activation(number)
        self._context.log.emit_event(
            "generation_activated",
            generation=number,
            content_hash=manifest.content_hash,
            spec_sha256=manifest.tower.spec.sha256,
            gates=[gate.summarize_for_log() for gate in manifest.gates],
        )
        switch_generation()
        self._recent_models[spec_ref] = model

    async def _write_activation(self, signed: Signed) -> None:
        """A data disk that is full or stalled must not block a rollback."""
        context, data = self._context, msgspec.msgpack.encode(signed)
        await asyncio.to_thread(context.watermark.write_file, ACTIVATION_FILE, data)
        await self._writes.submit_operation(lambda: asyncio.to_thread(context.disk.write_file, ACTIVATION_FILE, data))

    async def _collect_garbage(self, unfinished: Manifest | None, is_disk_full: bool = False) -> None:
        numbers = self._state.evict_models(is_disk_full)
        manifests = self._store.manifests
        oldest = max(manifests) - self._context.fleet.distribution.retained_patch_count
        specs = [manifests[number].tower.spec for number in sorted(numbers) if number in manifests]
        named = {*list_release_generations(self._state.release), *self._state.list_fallback_candidates()}
        restorable = {self._state.get_active(), *named} & numbers & manifests.keys()
        restorable_specs = {self._previous_spec, *(manifests[number].tower.spec for number in restorable)}
        if is_disk_full:
            self._evicted_specs.update(self._recent_models.keys() - specs)
        else:
            self._recent_models = {ref: model for ref, model in self._recent_models.items() if ref in restorable_specs}
            self._evicted_specs.intersection_update(self._recent_models)

        async def delete_files() -> None:
            await self._store.prune_manifests(
                lambda number: number > oldest or number in numbers or self._state.is_target(number)
            )
            history = [manifest.tower for manifest in manifests.values()]
            # Under a quota, each retry would download a deleted patch again.
            encodings = [model.patch for model in history if is_disk_full and model.patch]
            if not is_disk_full:  # An activation may have interrupted the download of a later generation or a shadow.
                awaited = filter(self._state.is_awaited, numbers & manifests.keys())
                encodings = [package.blob for number in awaited for package in manifests[number].tower.packages]
            unfinished_spec = unfinished.tower.spec if unfinished else None
            await run_job(_delete_blobs, self._blobs, specs, encodings, unfinished_spec, history)
            await self._save_active_model()

        await self._collections.submit_operation(delete_files)

    async def _save_active_model(self) -> None:
        """Write the active model if a rollback restored it after its files were deleted. Each collection retries."""
        if spec_ref := self._get_unsaved_spec():
            with contextlib.suppress(OSError):
                if await run_job(_save_model_if_it_fits, self._blobs, self._recent_models[spec_ref]):
                    self._evicted_specs.discard(spec_ref)


def _save_model_if_it_fits(blobs: BlobStore, model: Model) -> bool:
    """The next collection deletes a partly written model, so each failed attempt would write the same bytes again."""
    refs = {compute_spec_ref(model.spec), *model.spec.list_blobs()}
    if is_fitting := sum(map(blobs.count_missing_bytes, refs)) <= max(blobs.get_free_bytes(), 0):
        save_model(blobs, model)
    return is_fitting


def _list_stored_models(blobs: BlobStore, specs: list[BlobRef]) -> list[BlobRef]:
    """Return those of `specs` whose files have the expected sizes. An activation verifies their hashes."""
    return [spec for spec in specs if not any(map(blobs.count_missing_bytes, list_model_blobs(blobs, spec)))]


def _delete_blobs(
    blobs: BlobStore,
    specs: list[BlobRef],
    encodings: list[BlobRef],
    unfinished: BlobRef | None,
    history: list[ModelRef],
) -> None:
    """Keep the models `specs`, `encodings`, and what the download of `unfinished` needs."""
    refs = encodings + [ref for spec in specs for ref in list_model_blobs(blobs, spec)]
    blobs.collect_garbage(refs + (list_download_inputs(blobs, unfinished, history) if unfinished else []))
