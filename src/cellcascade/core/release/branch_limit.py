"""Bounds the number of branch tips without deleting the last generation that contains a delta."""

import asyncio
import contextlib
import dataclasses
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.core.policy.branches import MAX_ARCHIVED_TIP_COUNT, list_contained_tips
from cellcascade.core.polling import repeat_step
from cellcascade.core.store.archive_reader import TIP_DIRECTORY, list_archived_files
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.id_set import get_boot_key
from cellcascade.delta.records import DeltaId
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest
from cellcascade.generation.signing import compute_manifest_hash, decode_signed
from cellcascade.link.rpc import RetryLaterError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import Disk, describe_read_errors

CONDITION_NAME = "branch_limit"
_RESULT_LIFETIME_FACTOR = 10
"""The result of an archive search is reused for this multiple of the search's duration."""


class BranchLimit:
    """Reports an approaching limit, and removes the tips beyond it that are archived or may expire."""

    def __init__(self, context: NodeContext, replica: Replica, leadership: Leadership) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership

    async def run(self) -> None:
        await repeat_step(self._context, self._enforce_limit, "branch_limit_failed")

    async def _enforce_limit(self) -> None:
        context, base = self._context, self._replica.snapshot
        if not self._leadership.can_commit():
            context.set_condition(CONDITION_NAME, None)
            return
        tips, limit = base.state.branch_tips, context.fleet.release.retained_branches
        updated = base.replace_branch_tips(tips)
        if updated.state != base.state:  # Release 0.3 required tips from the hubs that none of them can store.
            await self._replica.commit_state(base, updated.state.update_release())
            return
        unserved_count = len(tips) - 1
        explanation = None
        if 2 * unserved_count > limit and not await _find_removable_tip(context, base):
            effect = "rounds that need another one are held" if unserved_count >= limit else "learning stops there"
            explanation = (
                f"{unserved_count} unserved generations are kept for acknowledged deltas; the limit is {limit}, "
                f"and {effect}; run both sites with --archive, raise release.retained_branches, "
                "or set release.expire_branches"
            )
        context.set_condition(CONDITION_NAME, explanation)
        if unserved_count > limit:
            await _remove_tip(context, self._replica, base)


async def reserve_branch(context: NodeContext, replica: Replica, lineage: int) -> bool:
    """Return whether a round of `lineage` fits the limit. If it would add a tip, an older one may leave."""
    base = replica.snapshot
    tips, parent = base.state.branch_tips, base.find_lineage_heads().get(lineage)
    if parent is None or list_contained_tips(tips, parent, base.build_graph()):
        return True
    while len(base.state.branch_tips) > context.fleet.release.retained_branches:
        if not await _remove_tip(context, replica, base):
            return False
        base = replica.snapshot
    return True


class ArchiveSearch:
    """A search can outlast its caller's timeout. Retries then start no second one, and get its result."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._last_result: tuple[DeltaId, bool] | None = None
        self._expiry_s = 0.0

    async def is_delta_archived(self, archive: Disk, core_ledger: Ledger, delta_id: DeltaId) -> bool:
        loop = asyncio.get_running_loop()
        if self._last_result and self._last_result[0] == delta_id and loop.time() < self._expiry_s:
            return self._last_result[1]
        if self._lock.locked():
            raise RetryLaterError("the core is still searching its archive for an earlier lookup")
        async with self._lock:
            start_s = loop.time()
            is_archived = await asyncio.to_thread(_is_delta_archived, archive, core_ledger, delta_id)
        self._last_result = delta_id, is_archived
        self._expiry_s = loop.time() + _RESULT_LIFETIME_FACTOR * (loop.time() - start_s)
        return is_archived


async def find_branch_state(
    context: NodeContext, replica: Replica, snapshot: Snapshot, delta_id: DeltaId, search: ArchiveSearch
) -> Literal["folded", "archived", "expired", "unknown"]:
    """Return what became of the generations that contain `delta_id`, which is in the core's ledger."""
    state, may_be_forgotten = snapshot.state, False
    for number in dict.fromkeys(reversed((*state.branch_tips, *snapshot.list_used_generations()))):
        ledger = await replica.read_ledger(snapshot, snapshot.manifests[number])
        if delta_id in ledger:
            return "folded"
        sets = ledger.hubs.values()
        starts = [start for ids in sets for start, _, _ in ids.ranges.get(get_boot_key(delta_id), ())]
        # A ledger forgets the lowest sequence numbers of a tower first.
        may_be_forgotten |= any(ids.horizon for ids in sets) and min(starts, default=-1) > delta_id.sequence
    if may_be_forgotten:
        return "unknown"
    if context.archive is None:
        return "expired"
    if await search.is_delta_archived(context.archive, snapshot.ledger, delta_id):
        return "archived"
    is_only_archive = len(context.fleet.site_ids) == 1
    return "expired" if is_only_archive or state.expired_branch_count else "unknown"


def _is_delta_archived(archive: Disk, core_ledger: Ledger, delta_id: DeltaId) -> bool:
    """Search the ledgers of the archived branch tips from the horizon of `delta_id` on. This blocks."""
    horizon = min(ids.horizon for ids in core_ledger.hubs.values() if delta_id in ids)
    blobs, covered_numbers = BlobStore(archive, is_archive=True), set()
    for number, name in reversed(list_archived_files(archive, "manifests", horizon)):
        with contextlib.suppress(InputError, FileNotFoundError, *DECODE_ERRORS):
            manifest = msgspec.msgpack.decode(decode_signed(archive.read_file(f"manifests/{name}")).body, type=Manifest)
            if manifest.ledger:
                if number not in covered_numbers and delta_id in decode_ledger(
                    blobs.read_blob(manifest.ledger), number
                ):
                    return True
                covered_numbers.add(manifest.weights_parent)
    if problem := describe_read_errors(blobs.read_errors.values(), "ledgers in the archive"):
        raise OSError(problem)  # One of them may contain the delta.
    return False


async def _remove_tip(context: NodeContext, replica: Replica, base: Snapshot) -> bool:
    if (removable := await _find_removable_tip(context, base)) is None:
        return False
    number, is_archived = removable
    if is_archived and context.archive:
        try:
            await asyncio.to_thread(context.archive.write_file, f"{TIP_DIRECTORY}/{_format_name(base, number)}", b"")
        except OSError:  # The archiver reports it. It must not stop the rounds of other lineages.
            is_archived = False
    if not (is_archived or context.fleet.release.expire_branches):
        return False
    base = base.replace_branch_tips([tip for tip in base.state.branch_tips if tip != number])
    state = base.state.update_release()
    if is_archived and base.manifests[number].exact_ledger not in (None, EMPTY_LEDGER):
        tips = (*(tip for tip in state.release.archived_tips if tip != number), number)[-MAX_ARCHIVED_TIP_COUNT:]
        covered = tuple(tip for tip in tips if tip == number or tip in state.covered_archived_tips)
        state = replace(state, covered_archived_tips=covered).update_release(archived_tips=tips)
    if is_archived:  # Logged first, because the process may end just after the commit.
        context.log.emit_event("branch_archived", generation=number)
    else:
        base = dataclasses.replace(base, expired_tips=(number,))
        state = replace(state, expired_branch_count=state.expired_branch_count + 1)
    await replica.commit_state(base, state)
    return True


async def _find_removable_tip(context: NodeContext, base: Snapshot) -> tuple[int, bool] | None:
    """Return the least recently used tip that may leave, and whether this site's archive has it."""
    release, archive = base.state.release, context.archive
    manifests = base.build_graph().manifests
    heads = map(manifests.__getitem__, filter(None, (release.released, release.head)))
    served = {(manifest.lineage, manifest.weights_source) for manifest in heads}
    for number in base.state.branch_tips:
        if (manifests[number].lineage, manifests[number].weights_source) not in served:
            name = f"manifests/{_format_name(base, number)}"
            is_archived = False
            with contextlib.suppress(OSError):  # A failing archive must not stop the rounds of other lineages.
                is_archived = archive is not None and await asyncio.to_thread(archive.get_size, name) is not None
            if is_archived or context.fleet.release.expire_branches:
                return number, is_archived
    return None


def _format_name(base: Snapshot, number: int) -> str:
    return f"{number}.{compute_manifest_hash(base.signed_manifests[number])}"
