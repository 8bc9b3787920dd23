"""Obtains a model as a snapshot, from a package or through a patch chain, whichever needs the fewest bytes."""

import contextlib
import errno
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from cellcascade.background.jobs import run_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.errors import InputError
from cellcascade.generation.manifest import ModelRef, Package
from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.model_package import unpack_records
from cellcascade.generation.model_patch import ModelPatcher, add_patch_chunk, finish_patching
from cellcascade.generation.model_store import list_model_blobs, load_spec
from cellcascade.generation.transfer import BlobUnavailableError, ChunkSource, download_blob
from cellcascade.model.spec import Model
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError


@dataclass(frozen=True)
class DownloadPlan:
    """Download what is missing of the model `base`, or else `package`, then apply `patches` in order."""

    base: BlobRef
    patches: tuple[BlobRef, ...] = ()
    package: Package | None = None

    def list_encodings(self) -> list[BlobRef]:
        return [*([self.package.blob] if self.package else []), *self.patches]

    def list_downloads(self, blobs: BlobStore) -> list[BlobRef]:
        """Return the blobs that the plan reads. Raise MissingBlobError if a spec that it needs is not stored."""
        snapshot_ref = self.package.base if self.package else self.base
        return [*(load_spec(blobs, snapshot_ref).list_blobs() if snapshot_ref else []), *self.list_encodings()]

    def list_files(self, blobs: BlobStore) -> list[BlobRef]:
        """Return the blobs that the plan reads or writes before the patched model, as far as their specs are stored."""
        spec_refs = filter(None, (self.base, self.package.base if self.package else None))
        return [*(ref for spec_ref in spec_refs for ref in list_model_blobs(blobs, spec_ref)), *self.list_encodings()]


class _MeteredSource:
    """Passes the size of each chunk of `source` to `record_chunk`."""

    def __init__(self, source: ChunkSource, record_chunk: Callable[[int], None]) -> None:
        self._record_chunk = record_chunk
        self._source = source
        self.chunk_bytes = source.chunk_bytes
        self.pipeline_depth = source.pipeline_depth

    async def read_chunk(self, request: BlobRequest) -> bytes:
        data = await self._source.read_chunk(request)
        self._record_chunk(len(data))
        return data


def list_plans(spec_ref: BlobRef, history: Sequence[ModelRef]) -> list[DownloadPlan]:
    """Return the snapshot of `spec_ref`, one plan for each ancestor in `history`, and one for each package of these."""
    edges = {
        model.spec: (model.patch_base, model.patch)
        for model in history
        if model.patch and model.patch_base and model.patch_base != model.spec
    }
    plans = [DownloadPlan(spec_ref)]
    while edge := edges.pop(plans[-1].base, None):
        base, patch = edge
        plans.append(DownloadPlan(base, (patch, *plans[-1].patches)))
    packages = {model.spec: model.packages for model in history if model.packages}
    return plans + [replace(plan, package=package) for plan in plans for package in packages.get(plan.base, ())]


class ModelFetcher:
    """Downloads one model at a time into `blobs`."""

    def __init__(self, context: NodeContext, blobs: BlobStore) -> None:
        self.remaining_bytes = 0
        """What the download in progress still expects from the link."""
        self._context = context
        self._blobs = blobs

    async def fetch_model(self, source: ChunkSource, spec_ref: BlobRef, history: Sequence[ModelRef]) -> Model | None:
        """Make the model `spec_ref` complete and durable, and return any patched tensors; raise CallError or OSError.

        Partial downloads count toward a plan, so an interrupted snapshot of an ancestor is finished and then patched.
        """
        plans = list_plans(spec_ref, history)
        await download_blob(self._blobs, source, spec_ref)
        plan, missing_bytes = await run_job(_plan_download, self._blobs, plans, spec_ref)
        if missing_bytes:
            self._context.log.emit_event("transfer_started", size_bytes=missing_bytes, patch_count=len(plan.patches))
        self._reset_progress(missing_bytes)
        try:
            source = _MeteredSource(source, self._record_chunk)
            patched_model = await _derive_model(self._blobs, source, plan, spec_ref)
            await _download_snapshot(self._blobs, source, spec_ref)
            return patched_model
        finally:
            self._reset_progress(0)

    def _reset_progress(self, size_bytes: int) -> None:
        self.remaining_bytes = size_bytes
        self._context.metrics.update(transfer_size_bytes=size_bytes, transfer_received_bytes=0)

    def _record_chunk(self, size_bytes: int) -> None:
        self.remaining_bytes -= size_bytes
        self._context.metrics["transfer_received_bytes"] += size_bytes


def list_download_inputs(blobs: BlobStore, spec_ref: BlobRef, history: Sequence[ModelRef]) -> list[BlobRef]:
    """Return the blobs that garbage collection must keep for the cheapest download of `spec_ref`. This blocks."""
    plan, _ = _select_cheapest_plan(blobs, list_plans(spec_ref, history))
    return plan.list_files(blobs)


async def derive_model(blobs: BlobStore, source: ChunkSource, spec_ref: BlobRef, history: Sequence[ModelRef]) -> None:
    """Like `fetch_model`, but leave the download of a snapshot to the caller. The spec must be stored."""
    plan, _ = await run_job(_plan_download, blobs, list_plans(spec_ref, history), spec_ref)
    await _derive_model(blobs, source, plan, spec_ref)


async def _derive_model(blobs: BlobStore, source: ChunkSource, plan: DownloadPlan, spec_ref: BlobRef) -> Model | None:
    """If the source has dropped part of the plan, or the result is wrong, the snapshot of `spec_ref` must follow."""
    with contextlib.suppress(BlobUnavailableError, MissingBlobError, InputError):
        if plan.package:
            await _download_package(blobs, source, plan.package, plan.base)
        if plan.patches:
            return await _download_patch_chain(blobs, source, plan, spec_ref)
    return None


async def _download_package(blobs: BlobStore, source: ChunkSource, package: Package, spec_ref: BlobRef) -> None:
    record_offset = awaited_bytes = 0

    async def unpack_arrived_records(offset: int, data: bytes) -> None:
        nonlocal record_offset, awaited_bytes
        if offset + len(data) >= awaited_bytes:
            awaited_bytes = package.blob.size_bytes + 1  # After invalid data, only the verified package is read.
            with contextlib.suppress(InputError, MissingBlobError):
                progress = await run_job(unpack_records, blobs, package.blob, spec_ref, record_offset)
                record_offset, awaited_bytes = progress

    await download_blob(blobs, source, spec_ref)
    if package.base:
        await _download_snapshot(blobs, source, package.base)
    await download_blob(blobs, source, package.blob, unpack_arrived_records)
    if await run_job(_list_missing_blobs, blobs, spec_ref):
        await run_job(unpack_records, blobs, package.blob, spec_ref, 0)


async def _download_patch_chain(
    blobs: BlobStore, source: ChunkSource, plan: DownloadPlan, spec_ref: BlobRef
) -> Model | None:
    await _download_snapshot(blobs, source, plan.base)
    for patch in plan.patches[:-1]:
        await download_blob(blobs, source, patch)
    patcher = BackgroundObject(ModelPatcher, blobs, plan.base, plan.patches, spec_ref)
    await download_blob(blobs, source, plan.patches[-1], lambda *chunk: run_job(add_patch_chunk, patcher, *chunk))
    return await run_job(finish_patching, patcher)


def _select_cheapest_plan(blobs: BlobStore, plans: list[DownloadPlan]) -> tuple[DownloadPlan, int]:
    """Among the plans whose specs are stored, return the one with the fewest missing bytes, and that count."""
    missing_bytes: dict[DownloadPlan, int] = {}
    for plan in plans:
        with contextlib.suppress(MissingBlobError):
            missing_bytes[plan] = sum(map(blobs.count_missing_bytes, set(plan.list_downloads(blobs))))
    return min(missing_bytes.items(), key=lambda item: item[1], default=(plans[0], 0))


def _plan_download(blobs: BlobStore, plans: list[DownloadPlan], spec_ref: BlobRef) -> tuple[DownloadPlan, int]:
    """Select a plan, and raise OSError if it would fill the disk, which deltas also need, before it ends."""
    plan, missing_bytes = _select_cheapest_plan(blobs, plans)
    refs = {*plan.list_files(blobs), *list_model_blobs(blobs, spec_ref)}
    required_bytes = sum(map(blobs.count_missing_bytes, refs))
    if required_bytes > max(free_bytes := blobs.get_free_bytes(), 0):
        if plan.package:  # The model may fit without it.
            return _plan_download(blobs, [plan for plan in plans if not plan.package], spec_ref)
        raise OSError(errno.ENOSPC, f"the model needs {required_bytes:,} more bytes; the disk has {free_bytes:,} free")
    return plan, missing_bytes


def _list_missing_blobs(blobs: BlobStore, spec_ref: BlobRef) -> list[BlobRef]:
    return [ref for ref in load_spec(blobs, spec_ref).list_blobs() if not blobs.has_blob(ref)]


async def _download_snapshot(blobs: BlobStore, source: ChunkSource, spec_ref: BlobRef) -> None:
    for ref in await run_job(_list_missing_blobs, blobs, spec_ref):
        await download_blob(blobs, source, ref)
