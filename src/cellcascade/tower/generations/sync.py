"""Keeps a tower on the generation that the current release assigns to it."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from cellcascade.errors import InputError
from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.manifest import Manifest, Release, Signed
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import POLL_HUB
from cellcascade.generation.model_fetch import ModelFetcher, list_download_inputs
from cellcascade.generation.model_store import copy_model, list_model_blobs
from cellcascade.generation.signing import decode_signed, verify_record
from cellcascade.generation.transfer import PeerSource
from cellcascade.generation.waiting import SYNC_ERRORS, CancelScope, consume_event
from cellcascade.link.rpc import RetryLaterError, Transport
from cellcascade.model.spec import Model
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.tower.generations.state import TowerGenerationState

PrepareGeneration = Callable[[Manifest, Model], Awaitable[Callable[[], None]]]
"""Loads a generation, and returns the function that switches decisions to it."""

WATERMARK_FILE = "activation"
"""Holds the signed manifest of the last generation that the tower activated."""
ROLLBACK_POLL_SPEEDUP = 3


class TowerGenerationSync:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        verify_key: Ed25519PublicKey,
        prepare_generation: PrepareGeneration,
    ) -> None:
        self._context = context
        self._transport = transport
        self._verify_key = verify_key
        self._prepare_generation = prepare_generation
        self._blobs = BlobStore(context.disk)
        self._fetcher = ModelFetcher(context, self._blobs)
        self._store = ManifestStore(context.disk, verify_key)
        self._state = TowerGenerationState(context.node_id, self._store)
        self._unreachable_ids: set[str] = set()
        self._status_received = asyncio.Event()
        self._download_scope = CancelScope()
        self._download_number = 0
        self._patched_model: Model | None = None
        """The result of the last download, kept until the next activation so that it need not be read again."""

    async def run(self) -> None:
        await self._store.load_manifests()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._install_generations(await self._read_watermark()))
            tasks.create_task(self._poll_hub())

    def is_downloading(self) -> bool:
        return self._fetcher.remaining_bytes > 0

    async def _read_watermark(self) -> int | None:
        try:
            data = await asyncio.to_thread(self._context.watermark.read_file, WATERMARK_FILE)
            number = self._store.add_manifest(decode_signed(data)).number
        except SYNC_ERRORS as error:
            self._context.log.emit_event("watermark_unavailable", error=str(error))
            return None
        self._state.handle_watermark(number)
        return number

    def _list_machine_ids(self) -> list[str]:
        return [machine.id for machine in self._context.fleet.get_hub(self._context.node_id).machines]

    async def _poll_hub(self) -> None:
        """Poll the machines in turn, so that each knows the tower's generations and a stale one delays nothing."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        failures = FailureLog(self._context.log, "hub_poll_failed")
        for poll_index in itertools.count(self._context.random.randrange(1 << 16)):
            machine_ids = self._list_machine_ids()
            machine_id = machine_ids[poll_index % len(machine_ids)]
            settings = self._context.fleet.distribution
            uptime_s = loop.time() - start_time
            try:
                poll = self._state.build_poll()
                status = await self._transport.call_method(machine_id, POLL_HUB, poll, settings.poll_timeout_s)
                if status.release:
                    await self._adopt_release(machine_id, status.release)
            except SYNC_ERRORS as error:
                self._unreachable_ids.add(machine_id)
                if not self._unreachable_ids.issuperset(machine_ids):
                    continue
                failures.record_failure(error)
            else:
                failures.record_success()
                self._unreachable_ids.discard(machine_id)
                self._state.handle_status(machine_id, status, uptime_s, machine_ids)
                if self._state.is_download_obsolete(self._download_number):
                    self._download_scope.cancel_operation()
                self._status_received.set()
            speedup = ROLLBACK_POLL_SPEEDUP if self._state.is_rollback_pending() else 1
            await asyncio.sleep(settings.poll_interval_s * self._context.random.uniform(0.9, 1.1) / speedup)

    async def _adopt_release(self, machine_id: str, signed: Signed) -> None:
        release = verify_record(signed, Release, self._verify_key)
        # The manifests since the newest one held name the patches that lead from the stored models to the release.
        newest_held = max(self._store.manifests, default=release.released)
        first = max(newest_held, release.released - self._context.fleet.distribution.retained_patch_count) + 1
        numbers = [*range(first, release.released), *list_release_generations(release)]
        await self._store.fetch_manifests(self._transport, machine_id, numbers)
        if (target := release.get_target(self._context.node_id)) not in self._store.manifests:
            raise RetryLaterError(f"{machine_id} did not return the manifest of generation {target}")
        self._state.handle_release(release)

    async def _install_generations(self, watermark_number: int | None) -> None:
        failures = FailureLog(self._context.log, "generation_sync_failed")
        if watermark_number is not None:
            try:
                await self._activate_generation(watermark_number, is_restart=True)
            except SYNC_ERRORS as error:
                failures.record_failure(error)
        while True:
            try:
                if number := self._state.select_activation():
                    await self._activate_generation(number, is_restart=False)
                    failures.record_success()
                    await self._collect_garbage(unfinished=None)
                    continue
            except SYNC_ERRORS as error:  # A later generation may be loadable, so downloads continue.
                failures.record_failure(error)
            try:
                if number := self._state.select_download():
                    await self._download_generation(self._store.manifests[number])
                    continue
            except SYNC_ERRORS as error:
                failures.record_failure(error)
            await consume_event(self._status_received)

    async def _download_generation(self, manifest: Manifest) -> None:
        self._download_number = manifest.number
        self._state.handle_download_start(manifest.number)
        await self._collect_garbage(unfinished=manifest)
        machine_ids = self._list_machine_ids()
        self._context.random.shuffle(machine_ids)
        source = PeerSource(self._transport, machine_ids, self._unreachable_ids)
        history = [entry.tower for entry in self._store.manifests.values()]

        async def fetch_model() -> None:
            self._patched_model = None  # Frees the previous result before the next is allocated.
            self._patched_model = await self._fetcher.fetch_model(source, manifest.tower.spec, history)

        if await self._download_scope.run_operation(fetch_model()):
            self._state.handle_download_finish(manifest.number)

    async def _activate_generation(self, number: int, is_restart: bool) -> None:
        manifest = self._store.manifests[number]
        patched_model, self._patched_model = self._patched_model, None
        try:
            model = await asyncio.to_thread(copy_model, self._blobs, manifest.tower.spec, patched_model)
        except MissingBlobError:
            self._state.handle_model_loss(number)
            raise
        try:
            switch_generation = await self._prepare_generation(manifest, model)
        except AssertionError:
            raise
        except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
            raise InputError(f"cannot load the tower model of generation {number}: {error}") from error
        if not is_restart:
            data = msgspec.msgpack.encode(self._store.signed_manifests[number])
            await asyncio.to_thread(self._context.watermark.write_file, WATERMARK_FILE, data)
        self._state.handle_activation(number)
        self._context.log.emit_event(
            "generation_activated",
            generation=number,
            content_hash=manifest.content_hash,
            spec_sha256=manifest.tower.spec.sha256,
            gates=manifest.gates,
        )
        switch_generation()

    async def _collect_garbage(self, unfinished: Manifest | None) -> None:
        numbers = self._state.evict_models()
        manifests = self._store.manifests
        oldest = max(manifests) - self._context.fleet.distribution.retained_patch_count
        await self._store.prune_manifests(
            lambda number: number > oldest or number in numbers or self._state.is_target(number)
        )
        specs = [manifests[number].tower.spec for number in sorted(numbers) if number in manifests]
        history = [manifest.tower for manifest in manifests.values()]

        def delete_blobs() -> None:
            refs = [ref for spec in specs for ref in list_model_blobs(self._blobs, spec)]
            if unfinished:
                refs += list_download_inputs(self._blobs, unfinished.tower.spec, history)
            self._blobs.collect_garbage(refs)

        await asyncio.to_thread(delete_blobs)
