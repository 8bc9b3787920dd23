"""Copies each committed generation to a site's `--archive`."""

import asyncio
import contextlib
import math
from functools import partial

import msgspec

from cellcascade.core.policy.state import STATE_FORMAT_VERSION
from cellcascade.core.polling import repeat_step
from cellcascade.core.store.replicated_blobs import ReplicatedBlobs, list_audit_blobs, list_generation_blobs
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.generation.waiting import SYNC_ERRORS, consume_event
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.disk import describe_read_errors
from cellcascade.storage.record_file import read_record, write_record

QUEUE_DIRECTORY = "unarchived"
"""The manifests that the archive has refused. After a restart, the state may no longer list them."""
UPGRADE_MARKER_FILE = "in-use-before-upgrade"
"""In an archive that had manifests at the site's upgrade. Releases up to 0.5.0 did not write `in-use`."""
MIN_FREE_BYTES = 1 << 30
MIN_FREE_DAY_COUNT = 30
DAY_S = 86400.0
_PENDING_PREFIX = "pending-"


def _format_name(snapshot: Snapshot, number: int) -> str:
    """A fold that may be void is archived only for audits, in a directory that no command reads."""
    state, is_fold = snapshot.state, snapshot.manifests[number].kind == "learned"
    is_pending = is_fold and (number in state.release.pending_folds or not state.has_retained(number))
    prefix = _PENDING_PREFIX if is_pending else ""
    return f"{prefix}{number}.{compute_manifest_hash(snapshot.signed_manifests[number])}"


class Archiver:
    """Runs beside repair and garbage collection, so that a failing or hanging archive delays neither."""

    def __init__(self, context: NodeContext, blobs: ReplicatedBlobs) -> None:
        self.finished_count = 0
        """Rises when a generation stops being pending, so that its blobs may be garbage."""
        self.update_requested = asyncio.Event()
        self.unreadable_names: set[str] = set()
        """The files in QUEUE_DIRECTORY that are not loaded yet, because they cannot be read."""
        self.unavailable_refs: set[BlobRef] = set()
        """The blobs of retained generations that the last repair could not fetch."""
        self._context = context
        self._blobs = blobs
        is_witness = context.fleet.cores_by_id[context.node_id].witness
        self._archive = None if is_witness or not context.archive else BlobStore(context.archive, is_archive=True)
        self._pending: dict[str, Signed] = {}
        """By the file name of the manifest in the archive."""
        self._listed_names: set[str] = set()
        self._retained_numbers: set[int] = set()
        self._is_upgrade_unmarked = False
        """Whether this process has started with an earlier release's state, and has yet to examine the archive."""
        self._written_bytes = 0
        """Since `_checked_s`."""
        self._checked_s = -math.inf
        self._bytes_per_day = 0.0
        """The bytes written, with an exponential decay of one day."""

    async def run(self) -> None:
        if self._archive:
            step, wait = partial(self._archive_pending, self._archive), partial(consume_event, self.update_requested)
            await repeat_step(self._context, step, "archive_failed", wait)

    async def track_generations(self, snapshot: Snapshot) -> list[Manifest]:
        """Queue the new generations of `snapshot`, and return all those whose blobs the archive may still need."""
        if self._archive is None:
            return []
        signed_manifests = {_format_name(snapshot, number): item for number, item in snapshot.signed_manifests.items()}
        if not self._listed_names:
            self._is_upgrade_unmarked = snapshot.state.format_version < STATE_FORMAT_VERSION
            self.unreadable_names = set(await asyncio.to_thread(self._context.disk.list_files, QUEUE_DIRECTORY))
            await self._load_queue()
        # A generation that was incomplete when it expired can be retained again, for example by a restore.
        new_numbers = set(snapshot.state.retained) - self._retained_numbers
        for number, (name, signed) in zip(snapshot.signed_manifests, signed_manifests.items(), strict=True):
            if name not in self._listed_names or number in new_numbers:
                self._pending[name] = signed
        self._listed_names, self._retained_numbers = set(signed_manifests), set(snapshot.state.retained)
        self.update_requested.set()
        return [msgspec.msgpack.decode(signed.body, type=Manifest) for signed in self._pending.values()]

    async def _load_queue(self) -> list[str]:
        """Read the files in `unreadable_names`, and return the errors."""
        errors = []
        for name in sorted(self.unreadable_names):
            try:
                if signed := await asyncio.to_thread(
                    read_record, self._context.disk, f"{QUEUE_DIRECTORY}/{name}", Signed
                ):
                    self._pending[name] = signed
                self.unreadable_names.discard(name)
            except OSError as error:
                errors.append(str(error))
        return errors

    async def _archive_pending(self, archive: BlobStore) -> None:
        read_errors = await self._load_queue()
        for name, signed in reversed(list(self._pending.items())):
            try:
                if await asyncio.to_thread(self._archive_generation, archive, name, signed):
                    del self._pending[name]
                    self.finished_count += 1
            except SYNC_ERRORS as error:
                problem = f"{len(self._pending)} generations stay on this disk until they are archived: {error}"
                self._context.set_condition("archive_failed", problem)
                await asyncio.to_thread(self._write_queue, dict(self._pending))
                raise
        self._context.set_condition("archive_failed", describe_read_errors(read_errors, "queued manifests"))
        await self._check_free_space(archive)

    async def _check_free_space(self, archive: BlobStore) -> None:
        now_s = asyncio.get_running_loop().time()
        self._bytes_per_day = self._bytes_per_day * math.exp((self._checked_s - now_s) / DAY_S) + self._written_bytes
        self._checked_s, self._written_bytes = now_s, 0
        with contextlib.suppress(FileNotFoundError):  # The first write creates the directory.
            free_bytes = await asyncio.to_thread(archive.get_free_bytes)
            is_low = free_bytes < MIN_FREE_BYTES + MIN_FREE_DAY_COUNT * self._bytes_per_day
            explanation = (
                f"the archive's disk has {free_bytes / 1e6:,.0f} MB free, and the archive grows by about "
                f"{self._bytes_per_day / 1e6:,.0f} MB a day; enlarge the disk or move the archive"
            )
            self._context.set_condition("archive_space_low", explanation if is_low else None)

    def _write_queue(self, pending: dict[str, Signed]) -> None:
        disk = self._context.disk
        with contextlib.suppress(OSError):  # The next attempt repeats the write.
            for name in sorted(pending.keys() - set(disk.list_files(QUEUE_DIRECTORY))):
                write_record(disk, f"{QUEUE_DIRECTORY}/{name}", pending[name])

    def _archive_generation(self, archive: BlobStore, name: str, signed: Signed) -> bool:
        """Return False while the generation awaits a blob. Nothing fetches the blobs of one that is not retained.

        A receipt or patch that no repair will fetch does not delay the manifest, because a rollback needs neither.
        """
        if self._is_upgrade_unmarked and archive.disk.list_files("manifests"):  # This process has not written them.
            archive.disk.write_file(UPGRADE_MARKER_FILE, b"")
        self._is_upgrade_unmarked = False
        local, manifest = self._blobs.local, msgspec.msgpack.decode(signed.body, type=Manifest)
        refs, audit_refs = list_generation_blobs(local, manifest), list_audit_blobs(manifest)
        missing = {ref for ref in refs if not local.has_blob(ref)}
        is_retained = manifest.number in self._retained_numbers  # Read once: the event loop replaces the set.
        if missing.issubset(audit_refs) and (not is_retained or missing <= self.unavailable_refs):
            directory = "pending-manifests" if name.startswith(_PENDING_PREFIX) else "manifests"
            path = f"{directory}/{name.removeprefix(_PENDING_PREFIX)}"
            if archive.disk.get_size(path) is None:
                if refs != list_generation_blobs(local, manifest):  # A spec has just arrived.
                    return False
                self._copy_blobs(archive, manifest, [ref for ref in refs if ref not in missing])
                archive.disk.write_file(path, msgspec.msgpack.encode(signed))
            late_refs = [ref for ref in audit_refs if ref not in missing and not archive.has_file(ref.sha256)]
            self._copy_blobs(archive, manifest, late_refs)
        if any(is_retained or local.has_file(ref.sha256) for ref in missing):
            return False
        with contextlib.suppress(OSError):  # A damaged inode must not delay the other generations.
            self._context.disk.delete_file(f"{QUEUE_DIRECTORY}/{name}")
        return True

    def _copy_blobs(self, archive: BlobStore, manifest: Manifest, refs: list[BlobRef]) -> None:
        local = self._blobs.local
        for ref in refs:
            if not archive.has_blob(ref):
                if not local.verify_blob(ref.sha256):
                    raise MissingBlobError(f"blob {ref.sha256} of generation {manifest.number} is damaged")
                archive.write_blob(local.map_blob(ref))
                self._written_bytes += ref.size_bytes
