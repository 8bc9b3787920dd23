"""Keeps a core node's disk equal to the committed state: repair, scrubbing, archiving and garbage collection."""

import asyncio
import contextlib
import dataclasses

import msgspec

from cellcascade.core.polling import repeat_step
from cellcascade.core.store.archiver import Archiver
from cellcascade.core.store.interface import StoreUnavailableError
from cellcascade.core.store.leadership import MIN_TAKEOVER_FREE_BYTES
from cellcascade.core.store.replica import LOST_VALIDATION_ROWS, Replica, encode_manifest_list
from cellcascade.core.store.replicated_blobs import list_audit_blobs, list_essential_blobs, list_generation_blobs
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.transfer import BlobUnavailableError
from cellcascade.link.rpc import CallError, RetryLaterError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.disk import describe_read_errors
from cellcascade.storage.watermarked_file import Freshness

SCRUB_INTERVAL_S = 6 * 3600
MAX_CONCURRENT_FETCHES = 6


class Maintenance:
    def __init__(self, context: NodeContext, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._blobs = replica.blobs
        self._completed_inputs: tuple[int, ...] | None = None
        """The state version and the change counters of the last pass that left nothing missing."""
        self._archiver = Archiver(context, replica.blobs)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                repeat_step(self._context, self._synchronize_disk, "core_sync_failed", self._wait_for_commit)
            )
            tasks.create_task(repeat_step(self._context, self._scrub_blobs, "scrub_failed"))
            tasks.create_task(self._archiver.run())

    async def _wait_for_commit(self, timeout_s: float) -> None:
        """Archive a generation at once, so that a loss of the core's disks leaves no gap in the archive."""
        version = self._replica.snapshot.record.version
        await self._replica.snapshot_changed.wait_until(
            lambda: self._replica.snapshot.record.version > version, timeout_s
        )

    async def _synchronize_disk(self) -> None:
        self._report_full_disk()
        await self._blobs.expire_imports()
        await self._retry_unreadable_blobs()
        try:
            snapshot = await self._replica.read_snapshot()
        except StoreUnavailableError:  # The store may lack space for its checkpoint or its log.
            await self._blobs.reclaim_space()
            raise
        counters = self._blobs.pin_count, self._blobs.local.lost_blob_count, self._archiver.finished_count
        inputs, is_collected = (snapshot.record.version, *counters), True
        if inputs == self._completed_inputs or (snapshot.head and snapshot.record.freshness is not Freshness.CURRENT):
            return
        if snapshot.head is not None:  # Without a head, the blobs on disk are pre-seeded or await a recovery.
            await self._collect_garbage(snapshot)
            await self._repair_blobs(snapshot)
            is_collected = await self._collect_garbage(snapshot)
        self._context.set_condition("commands_lost", "; ".join(await self._list_lost_commands(snapshot)) or None)
        if self._completed_inputs is None:
            self._context.log.emit_event("recovery_finished", generation=snapshot.state.release.head)
        self._completed_inputs = inputs if is_collected else ()

    def _report_full_disk(self) -> None:
        with contextlib.suppress(OSError):
            is_full = self._blobs.local.get_free_bytes() < MIN_TAKEOVER_FREE_BYTES
            explanation = f"the data disk has less than {MIN_TAKEOVER_FREE_BYTES:,} bytes free, so commits can fail"
            self._context.set_condition("disk_full", explanation if is_full else None)

    async def _retry_unreadable_blobs(self) -> None:
        local = self._blobs.local
        if local.read_errors:
            await asyncio.to_thread(local.retry_unreadable_blobs)
        self._context.set_condition("blobs_unreadable", describe_read_errors(local.read_errors.values(), "blobs"))

    async def _list_lost_commands(self, snapshot: Snapshot) -> list[str]:
        """Describe the operator's commands whose data the core has lost with its disks."""
        state, problems = snapshot.state, []
        if snapshot.head is None and state.recovered_release.head:
            problems.append("the released models are lost; run `cellcascade restore`, `rollback --to` or `publish`")
        if state.validation_rows and await self._fetch_missing([state.validation_rows]):
            problems.append(LOST_VALIDATION_ROWS)
        if numbers := [number for number in state.release.pinned if await self._is_lost(snapshot, number)]:
            problems.append(f"the pinned generations {numbers} are lost; run `cellcascade restore` or `unpin`")
        if (number := state.interrupted_import) and number not in state.retained:
            problems.append(f"the import of generation {number} is lost; run `cellcascade restore` or `publish`")
        return problems

    async def _is_lost(self, snapshot: Snapshot, number: int) -> bool:
        """Return whether generation `number` cannot be restored although the repair has finished."""
        if number not in snapshot.state.retained:
            return True
        refs = await asyncio.to_thread(list_essential_blobs, self._blobs.local, snapshot.manifests[number])
        return bool(await self._blobs.list_missing(refs))

    async def _collect_garbage(self, snapshot: Snapshot) -> bool:
        """Return whether the next pass may omit the collection.

        The tensors of a missing or unreadable spec look unreferenced, so the blobs that may be among them stay.
        """
        retained = [snapshot.manifests[number] for number in snapshot.state.retained]
        manifests = retained + await self._archiver.track_generations(snapshot)
        lost_blob_count, retained_specs = self._blobs.local.lost_blob_count, _list_specs(retained)
        unresolved_keys = list(self._archiver.unreadable_names)
        unresolved_keys += [
            ref.sha256
            for ref in await self._blobs.list_missing(_list_specs(manifests))
            if ref in retained_specs or self._blobs.local.has_file(ref.sha256)
        ]
        refs = await asyncio.to_thread(
            lambda: [ref for manifest in manifests for ref in list_generation_blobs(self._blobs.local, manifest)]
        )
        refs += snapshot.state.queued_import.blobs if snapshot.state.queued_import else ()
        if self._blobs.local.lost_blob_count != lost_blob_count:
            return False
        refs += list_state_blobs(snapshot)
        return await self._blobs.collect_garbage(snapshot.record.version, refs, unresolved_keys)

    async def _repair_blobs(self, snapshot: Snapshot) -> None:
        """Fetch every missing blob, newest generation first."""
        missing = await self._fetch_missing(list_state_blobs(snapshot))
        if missing:
            for ref in await asyncio.to_thread(self._rewrite_state_blobs, snapshot, set(missing)):
                del missing[ref]
        unavailable_refs: set[BlobRef] = set()
        retained = [snapshot.manifests[number] for number in reversed(snapshot.state.retained)]
        history = [model for manifest in retained for model in (manifest.tower, manifest.hub)]
        for manifest in retained:
            await self._fetch_missing([manifest.tower.spec, manifest.hub.spec])
            refs = await asyncio.to_thread(list_generation_blobs, self._blobs.local, manifest)
            if refs := await self._blobs.list_missing(refs):
                await self._fetch_missing(list_audit_blobs(manifest))
                await self._blobs.derive_models((manifest.tower, manifest.hub), history)
            failed = await self._fetch_missing(refs)
            optional = list_audit_blobs(manifest) if manifest.number < snapshot.state.min_generation else []
            missing |= {ref: error for ref, error in failed.items() if ref not in optional}
            unavailable_refs.update(failed)
            self._archiver.update_requested.set()
        self._archiver.unavailable_refs = unavailable_refs
        if queued := snapshot.state.queued_import:
            missing |= await self._fetch_missing(list(queued.blobs))
        self._context.metrics["missing_blobs"] = len(missing)
        if missing and await self._replica.read_snapshot() is not snapshot:
            raise RetryLaterError("a commit replaced the state, so the peers may have collected the missing blobs")
        for error in missing.values():
            if not self._blobs.is_loss(error):
                if not self._blobs.has_peers:  # The hubs' copy may replace an unreadable file.
                    await self._recover_models(snapshot)
                raise RetryLaterError(f"cannot fetch {len(missing)} blobs of retained generations: {error}")
        restored_count = await asyncio.to_thread(self._blobs.restore_archived_blobs, missing) if missing else 0
        if restored_count:
            await self._repair_blobs(snapshot)  # A restored spec can name further missing tensors.
        elif missing:
            self._context.log.emit_event("blobs_lost", "warning", blob_count=len(missing))
            await self._recover_models(snapshot)

    def _rewrite_state_blobs(self, snapshot: Snapshot, missing: set[BlobRef]) -> list[BlobRef]:
        """Write those of `missing` that equal the encoded manifests or ledger of `snapshot`, and return them."""
        manifests = [signed for _, signed in sorted(snapshot.signed_manifests.items())]
        written = []
        for data in (encode_manifest_list(manifests), msgspec.msgpack.encode(snapshot.ledger)):
            if compute_blob_ref(data) in missing:
                with contextlib.suppress(OSError):  # The blob stays missing, and the repair of the others continues.
                    written.append(self._blobs.local.write_blob(data))
        return written

    async def _recover_models(self, snapshot: Snapshot) -> None:
        """If a model in use cannot be fetched, let recovery select the generations that the hubs do hold."""
        try:
            for number in snapshot.list_used_generations():
                await self._blobs.fetch_generation(snapshot.manifests[number])
        except BlobUnavailableError:
            if await self._replica.read_snapshot() is snapshot:  # Otherwise the peers may have collected the blob.
                record = msgspec.structs.replace(snapshot.record, freshness=Freshness.OUTDATED)
                self._replica.snapshot = dataclasses.replace(snapshot, record=record)

    async def _fetch_missing(self, refs: list[BlobRef]) -> dict[BlobRef, CallError | OSError]:
        """Return the errors of the failed fetches. Small blobs go first: hubs are waiting for patches."""
        missing, failed = sorted(await self._blobs.list_missing(refs), key=lambda ref: -ref.size_bytes), {}

        async def fetch_blobs() -> None:
            while missing:
                try:
                    await self._blobs.fetch_blob(ref := missing.pop())
                except (CallError, OSError) as error:
                    failed[ref] = error

        async with asyncio.TaskGroup() as tasks:
            for _ in range(min(len(missing), MAX_CONCURRENT_FETCHES)):
                tasks.create_task(fetch_blobs())
        return failed

    async def _scrub_blobs(self) -> None:
        await asyncio.sleep(SCRUB_INTERVAL_S)
        for sha256 in await asyncio.to_thread(self._context.disk.list_files, "blobs"):
            await asyncio.to_thread(self._blobs.local.verify_blob, sha256)


def _list_specs(manifests: list[Manifest]) -> set[BlobRef]:
    return {model.spec for manifest in manifests for model in (manifest.tower, manifest.hub)}


def list_state_blobs(snapshot: Snapshot) -> list[BlobRef]:
    state, named = snapshot.state, snapshot.state.get_validation_schema()
    refs = state.manifests, snapshot.ledger_ref, state.samples, state.validation_rows, named.schema if named else None
    return [ref for ref in refs if ref]
