"""Keeps a tower on the generation that the current release assigns to it."""

import asyncio
import contextlib
import errno
import itertools
from collections.abc import Awaitable, Callable

import msgspec

from cellcascade.background.jobs import run_job
from cellcascade.errors import InputError
from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.manifest import Manifest, ModelRef, Release, Signed
from cellcascade.generation.messages import ACTIVATION_QUORUM, POLL_HUB, RECORD_ACTIVATION, WATCH_HUB, Activation
from cellcascade.generation.model_fetch import ModelFetcher, list_download_inputs
from cellcascade.generation.model_store import copy_model, list_model_blobs, save_model
from cellcascade.generation.signing import decode_signed, verify_record
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource
from cellcascade.generation.waiting import SYNC_ERRORS, CancelScope, consume_event
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, RetryLaterError, Transport, UnreachableError
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.spec import Model
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import read_dispensable_record, write_record
from cellcascade.tower.generations.disk_queue import DiskQueue, QueuedManifestStore
from cellcascade.tower.generations.state import TowerGenerationState

PrepareGeneration = Callable[[Manifest, Model], Awaitable[Callable[[], None]]]
"""Loads a generation, and returns the function that switches decisions to it."""

ACTIVATION_FILE = "activation"
"""On the watermark and on the data disk: the signed manifest of the last generation that the tower activated."""
RECORD_KEY_FILE = "record-key"
"""On a persistent watermark: the record key that two hub machines have stored."""
MAX_HOLD_S = 1.0
RECORD_TIMEOUT_S = 5.0
FIRST_RECORD_TIMEOUT_S = 1.0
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
        self._keyring = keyring
        self._prepare_generation = prepare_generation
        self._blobs = BlobStore(context.disk)
        self._fetcher = ModelFetcher(context, self._blobs)
        self._writes, self._collections = DiskQueue(context.log), DiskQueue(context.log)
        """Separate, because a garbage collection also waits for the background process."""
        self._store = QueuedManifestStore(context.disk, keyring, self._writes)
        self._has_persistent_watermark = context.has_persistent_watermark
        self._state = TowerGenerationState(context.node_id, self._store, self._has_persistent_watermark)
        self._unreachable_ids: set[str] = set()
        self._responsive_ids: set[str] = set()
        self._poll_failures = FailureLog(context.log, "hub_poll_failed")
        self._start_time = 0.0
        self._watermark_number = 0
        self._recorded_key: int | None = None
        self._machine_responded = context.create_fleet_event()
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

    async def run(self) -> None:
        await self._store.load_manifests()
        await self._read_stored_activations()
        self._recorded_key = read_dispensable_record(self._context.watermark, RECORD_KEY_FILE, int)
        if not self._watermark_number:
            self._context.log.emit_event("watermark_unavailable")
        self._start_time = asyncio.get_running_loop().time()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._writes.run())
            tasks.create_task(self._collections.run())
            tasks.create_task(self._install_generations())
            tasks.create_task(self._poll_hub(tasks))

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
        spec_ref = baseline.tower.spec
        return baseline, self._recent_models.get(spec_ref) or await run_job(copy_model, self._blobs, spec_ref)

    async def _read_stored_activations(self) -> None:
        self._watermark_number = self._watermark_number or await self._read_activation(self._context.watermark)
        self._state.handle_stored_activations(self._watermark_number, await self._read_activation(self._context.disk))

    async def _read_activation(self, disk: Disk) -> int:
        try:
            data = await asyncio.to_thread(disk.read_file, ACTIVATION_FILE)
            return self._store.add_manifest(decode_signed(data)).number
        except SYNC_ERRORS:
            return 0

    def _get_record_key(self) -> int:
        """Return the `rehome_count` for the hub's records, which is complemented with a persistent watermark.

        Such a tower may write to one machine, so a later process that reads only two must not find those records.
        """
        rehome_count = self._context.fleet.towers_by_id[self._context.node_id].rehome_count
        return ~rehome_count if self._has_persistent_watermark else rehome_count

    def _list_machine_ids(self) -> list[str]:
        return [machine.id for machine in self._context.fleet.get_hub(self._context.node_id).machines]

    async def _poll_hub(self, tasks: asyncio.TaskGroup) -> None:
        """Poll the machines in turn, so that each knows the tower's generations and a stale one delays little.

        The one long poll goes only to machines that answered their last poll. The others are probed in the background.
        """
        loop, random = asyncio.get_running_loop(), self._context.random
        fleet_changed = self._context.create_fleet_event()
        probes: dict[str, asyncio.Task[bool]] = {}
        for poll_index in itertools.count(random.randrange(1 << 16)):
            machine_ids = self._list_machine_ids()
            machine_id = machine_ids[poll_index % len(machine_ids)]
            interval_s = self._context.fleet.distribution.poll_interval_s
            if machine_id in self._responsive_ids:
                start_time, hold_s = loop.time(), min(interval_s, MAX_HOLD_S) * random.uniform(0.9, 1.0)
                if await self._poll_machine(machine_id, hold_s) and loop.time() >= start_time + hold_s:
                    await consume_event(fleet_changed, interval_s - MAX_HOLD_S)
            elif machine_id not in probes or probes[machine_id].done():
                probes[machine_id] = tasks.create_task(self._poll_machine(machine_id, hold_s=0))
            if self._responsive_ids.isdisjoint(machine_ids) and probes.keys() >= set(machine_ids):
                await consume_event(self._machine_responded, interval_s / len(machine_ids))

    async def _poll_machine(self, machine_id: str, hold_s: float) -> bool:
        """Return whether `machine_id` answered."""
        context = self._context
        uptime_s = asyncio.get_running_loop().time() - self._start_time
        poll = self._state.build_poll(self._get_record_key(), hold_s)
        timeout_s = hold_s + context.fleet.distribution.poll_timeout_s
        try:
            status = await self._transport.call_method(machine_id, WATCH_HUB if hold_s else POLL_HUB, poll, timeout_s)
            context.offered_settings_version = status.settings_version
            if status.release:
                await self._adopt_release(machine_id, status.release)
        except SYNC_ERRORS as error:
            self._responsive_ids.discard(machine_id)
            self._unreachable_ids.add(machine_id)
            if self._unreachable_ids.issuperset(self._list_machine_ids()):
                self._poll_failures.record_failure(error)
            return False
        self._poll_failures.record_success()
        self._responsive_ids.add(machine_id)
        self._unreachable_ids.discard(machine_id)
        with contextlib.suppress(*SYNC_ERRORS):  # First, because the status starts a download, which deletes models.
            numbers = self._state.list_unrecorded_generations(status.available)
            await self._store.fetch_manifests(self._transport, machine_id, numbers)
        self._state.handle_status(machine_id, status, uptime_s, self._list_machine_ids())
        await self._fetch_interim_manifests(machine_id)
        can_activate = self._state.can_resume() or self._state.find_ready_target() not in (None, self._failed_number)
        if can_activate or self._state.is_download_obsolete(self._download_number):
            self._download_scope.cancel_operation()
        self._machine_responded.set()
        self._status_received.set()
        return True

    async def _fetch_interim_manifests(self, machine_id: str) -> None:
        release, numbers = self._state.release, self._state.list_interim_candidates()
        if (
            release
            and numbers
            and release.released - numbers[-1] < self._context.fleet.distribution.retained_patch_count
        ):
            with contextlib.suppress(*SYNC_ERRORS):
                await self._store.fetch_manifests(self._transport, machine_id, range(numbers[-1], release.released))

    async def _adopt_release(self, machine_id: str, signed: Signed) -> None:
        release = verify_record(signed, Release, self._keyring)
        # The manifests since the newest one held name the patches that lead from the stored models to the release.
        newest_held = max(self._store.manifests, default=release.released)
        first = max(newest_held, release.released - self._context.fleet.distribution.retained_patch_count) + 1
        numbers = [*range(first, release.released), *list_release_generations(release)]
        await self._store.fetch_manifests(self._transport, machine_id, numbers)
        if (target := release.get_target(self._context.node_id)) not in self._store.manifests:
            raise RetryLaterError(f"{machine_id} did not return the manifest of generation {target}")
        self._state.handle_release(release)

    async def _install_generations(self) -> None:
        failures = FailureLog(self._context.log, "generation_sync_failed")

        def record_failure(number: int, error: Exception) -> None:
            failures.record_failure(error)
            if self._state.is_target(number) and not isinstance(error, UnreachableError | BlobUnavailableError):
                self._context.conditions["generation_install_failed"] = f"generation {number}: {error}"

        loop, resume_delay_s = asyncio.get_running_loop(), MIN_RESUME_DELAY_S
        resume_time = loop.time() + resume_delay_s
        while True:
            # After a transient error, the tower must resume even if its hub is unreachable.
            if is_retry := not self._state.get_active() and loop.time() >= resume_time:
                await self._read_stored_activations()
            is_resume = self._state.can_resume()
            if number := self._state.select_activation():
                try:
                    await self._activate_generation(number)
                    failures.record_success()
                    self._context.set_condition("generation_install_failed", None)
                    if not is_resume:  # An interrupted download is not known yet, and must stay on the disk.
                        await self._collect_garbage(unfinished=None)
                        await self._make_room_for_active_model()
                    continue
                except SYNC_ERRORS as error:  # A later generation may be loadable, so downloads continue.
                    self._failed_number = self._failed_number if is_resume else number
                    record_failure(number, error)
            if is_retry:
                resume_delay_s = min(2 * resume_delay_s, MAX_RESUME_DELAY_S)
                resume_time = loop.time() + resume_delay_s
            self._context.set_condition("awaiting_generation", self._state.explain_wait())
            if number := self._state.select_download():
                is_prefetch = not self._state.is_target(number) and number != self._state.find_interim_generation()
                if is_prefetch and (delay_s := self._schedule_prefetch(number)) > 0:
                    await consume_event(self._status_received, delay_s)
                    continue
                try:
                    await self._download_generation(self._store.manifests[number])
                    continue
                except SYNC_ERRORS as error:
                    record_failure(number, error)
            await consume_event(self._status_received, None if self._state.get_active() else MIN_RESUME_DELAY_S)

    def _schedule_prefetch(self, number: int) -> float:
        """Return the seconds until the prefetch of `number`. Its trial hides the delay, which spreads the towers."""
        now = asyncio.get_running_loop().time()
        if number != self._prefetch_number:
            max_delay_s = min(self._context.fleet.release.trial_duration_s, MAX_PREFETCH_DELAY_S)
            self._prefetch_number, self._prefetch_time = number, now + self._context.random.uniform(0, max_delay_s)
        return self._prefetch_time - now

    async def _download_generation(self, manifest: Manifest) -> None:
        self._download_number = manifest.number
        self._state.handle_download_start(manifest.number)
        if manifest.tower.spec in self._recent_models:  # A rollback does not wait for the background process.
            self._state.handle_download_finish(manifest.number)
            return
        machine_ids = self._list_machine_ids()
        self._context.random.shuffle(machine_ids)
        source = PeerSource(self._transport, machine_ids, self._unreachable_ids)

        async def fetch_model() -> None:
            await self._find_held_models()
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
            await self._record_at_hub(number)
            if not self._state.get_active():
                await self._make_records_current(number)
        if number > self._watermark_number:
            await self._write_activation(self._store.signed_manifests[number])
        if self._state.get_active():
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

    async def _record_at_hub(self, number: int) -> None:
        activation = Activation(number, self._get_record_key())
        machine_ids, recorded_ids = self._list_machine_ids(), set[str]()
        self._context.random.shuffle(machine_ids)
        for machine_id in sorted(machine_ids, key=self._responsive_ids.__contains__, reverse=True):
            with contextlib.suppress(CallError):
                call = self._transport.call_method(machine_id, RECORD_ACTIVATION, activation, RECORD_TIMEOUT_S)
                recorded_ids.update(await call)
            if recorded_ids and self._recorded_key == activation.rehome_count < 0:
                return
            if len(recorded_ids) >= ACTIVATION_QUORUM:
                await self._save_record_key(activation.rehome_count)
                return
        awaited_ids = ", ".join(sorted(set(machine_ids) - recorded_ids))
        raise RetryLaterError(f"two hub machines must record the activation first; awaiting {awaited_ids}")

    async def _make_records_current(self, number: int) -> None:
        """Write to each responsive machine, because a forwarded first record gives no bound after a power loss.

        A machine that misses this call gets a current record from the tower's next poll.
        """
        activation = Activation(number, self._get_record_key())

        async def write_machine_record(machine_id: str) -> None:
            with contextlib.suppress(CallError):
                await self._transport.call_method(machine_id, RECORD_ACTIVATION, activation, FIRST_RECORD_TIMEOUT_S)

        await asyncio.gather(*map(write_machine_record, sorted(self._responsive_ids)))

    async def _save_record_key(self, key: int) -> None:
        if self._has_persistent_watermark:
            self._recorded_key = key
            with contextlib.suppress(OSError):  # Without the file, the next process writes to two machines again.
                await asyncio.to_thread(write_record, self._context.watermark, RECORD_KEY_FILE, key)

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
            patches = [model.patch for model in history if is_disk_full and model.patch]
            unfinished_spec = unfinished.tower.spec if unfinished else None
            await run_job(_delete_blobs, self._blobs, specs, patches, unfinished_spec, history)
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
    blobs: BlobStore, specs: list[BlobRef], patches: list[BlobRef], unfinished: BlobRef | None, history: list[ModelRef]
) -> None:
    """Keep the models `specs`, `patches`, and what the download of `unfinished` needs."""
    refs = patches + [ref for spec in specs for ref in list_model_blobs(blobs, spec)]
    blobs.collect_garbage(refs + (list_download_inputs(blobs, unfinished, history) if unfinished else []))
