"""Reads the ledgers of the branch tips that have left the core for an archive.

No hub stores those tips, so the ledger that a recovery rebuilds from the hubs lacks their deltas. A tower or a hub that
still holds such a delta would have it folded a second time.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.core.store.archive_reader import (
    TIP_DIRECTORY,
    ArchiveSource,
    list_archived_files,
    read_archived_manifest,
)
from cellcascade.core.store.archiver import UPGRADE_MARKER_FILE
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation import commands
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.recovery_messages import READ_SIGNED_MANIFEST
from cellcascade.generation.signing import decode_signed
from cellcascade.generation.transfer import BlobUnavailableError
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Method, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.archive_disk import READ_TIMEOUT_S
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.disk import Disk

ArchivedTip = tuple[int, str, BlobRef]
"""The generation, its fleet token and its ledger."""
LIST_TIPS = Method("core.archived_tips.v1", int, list[ArchivedTip], (Role.CORE,))
MAX_TIPS_PER_CALL = 256
MARKER_FILE = "in-use"
"""Written only while no read-back is open. So a read-back finds it in neither a new nor an unmounted archive."""


class LastFolds(msgspec.Struct, frozen=True):
    numbers: list[int]
    """The folds in the site's archive, from the requested number on, that no other one extends."""
    has_marker: bool | None
    """Whether the archive has MARKER_FILE or UPGRADE_MARKER_FILE; None if the site runs without an archive."""


LIST_LAST_FOLDS = Method("core.archived_last_folds.v1", int, LastFolds, (Role.CORE,))


class ArchivedLedgers:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, replica: Replica, keyring: Keyring
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._keyring = keyring
        self._marked_numbers: set[int] = set()
        self._marked_head = 0
        """The head at which `mark_archive` last ran. The volume may be replaced while the site runs."""
        self._next_copy_s = 0.0
        """When to ask the other site for the marks of release 0.5.0."""
        self._checked_tips: object = None
        """The release's records of archived tips that `forget_lost_tips` has last found in the archives."""
        router.add_handler(LIST_TIPS, self._handle_listing)
        router.add_handler(LIST_LAST_FOLDS, self._handle_last_folds)

    async def read_ledger(self, base: Snapshot) -> Ledger:
        """Return the union of both sites' ledgers. Raise RetryLaterError if one that the release records is missing.

        An empty directory may be an unmounted volume, so only `release.expire_branches` lets the core go without it.
        """
        ledger, state, read_refs = Ledger(), base.state, set[BlobRef]()
        tips, problems = await self.list_tips()
        for site_id, (number, fleet_token, ref) in tips:
            try:
                source = ArchiveSource(self._context, self._transport, site_id)
                if ref not in read_refs and (data := await _read_blob(source, ref)):
                    tip_ledger = decode_ledger(data, number)
                    if base.released and base.released.provenance.fleet_token != fleet_token:
                        # The horizons of a lost fleet may be above the numbers of this one. Its IDs are unique.
                        tip_ledger = Ledger({key: DeltaIdSet(ids.ranges) for key, ids in tip_ledger.hubs.items()})
                    ledger = await asyncio.to_thread(ledger.merge_ledger, tip_ledger)
                    read_refs.add(ref)
            except (CallError, OSError) as error:
                problems[site_id] = f"{site_id}: {error}"
        read_numbers = {number for _, (number, _, ref) in tips if ref in read_refs}
        known_numbers = {*state.covered_archived_tips, *state.retained, *read_numbers}
        unread = sorted(set(state.release.archived_tips) - known_numbers)
        may_lack_unnamed_tips = commands.has_unnamed_tips(state.release) and bool(problems or not read_numbers)
        if (unread or may_lack_unnamed_tips) and not self._context.fleet.release.expire_branches:
            cause = "; ".join(problems.values()) or f"no site has generations {unread or 'that have left the core'}"
            raise RetryLaterError(
                f"cannot read the branches in the archive ({cause}); mount it, run `cellcascade restore`, or set "
                "release.expire_branches if it is lost"
            )
        return ledger

    async def list_tips(self) -> tuple[list[tuple[str, ArchivedTip]], dict[str, str]]:
        """Return the tips in both archives, each with its site, and the errors by site."""
        found: list[tuple[str, ArchivedTip]] = []
        problems = {}
        for site_id in sorted(self._context.fleet.site_ids, key=self._context.node_id.__ne__):
            try:
                found += [(site_id, tip) for tip in await self._list_site_tips(site_id)]
            except (CallError, OSError) as error:
                problems[site_id] = f"{site_id}: {error}"
        return found, problems

    async def list_unmarked_folds(self, base: Snapshot, is_required: bool) -> list[tuple[Signed, str]]:
        """Return the last fold of each archived branch that has not left the core, with its site; newest first.

        With `is_required`, raise RetryLaterError unless one site has an archive from before the recovery, or none has
        an archive. The other site is otherwise skipped if it is down, because it may be destroyed.
        """
        context, call_method, timeout_s = self._context, self._transport.call_method, 2 * READ_TIMEOUT_S
        min_number = min(base.ledger.get_horizon(hub.id) for hub in context.fleet.hubs)
        departed = {number for _, (number, _, _) in (await self.list_tips())[0]}
        markers = dict.fromkeys(context.fleet.site_ids, False) | {context.node_id: await self._read_marker()}
        own_folds = await self._read_own_folds(min_number)
        found = [(key, signed, context.node_id) for key, signed in own_folds.items() if key not in departed]
        for site_id in set(context.fleet.site_ids) - {context.node_id}:
            with contextlib.suppress(CallError):
                folds = await call_method(site_id, LIST_LAST_FOLDS, min_number, timeout_s)
                for number in sorted(set(folds.numbers) - departed - own_folds.keys()):
                    with contextlib.suppress(RejectedError):  # Its manifest is damaged.
                        signed = await call_method(site_id, READ_SIGNED_MANIFEST, number, timeout_s)
                        found.append((number, signed, site_id))
                markers[site_id] = folds.has_marker
        if is_required and set(markers.values()) - {None} == {False} and not context.fleet.release.expire_branches:
            raise RetryLaterError(
                "a lost hub may have had the only copy of a fold, and no reachable site has an archive from before the "
                "recovery; mount one, or if they are lost, run `cellcascade restore` with the newest backup and then "
                "set release.expire_branches"
            )
        return [(signed, site_id) for _, signed, site_id in sorted(found, key=lambda item: -item[0])]

    async def _handle_last_folds(self, peer: Peer, min_number: int) -> LastFolds:
        has_marker = await self._read_marker()
        return LastFolds(list(await self._read_own_folds(min_number)), has_marker)

    async def _read_marker(self) -> bool | None:
        if not (archive := self._context.archive):
            return None
        names = MARKER_FILE, UPGRADE_MARKER_FILE
        return await asyncio.to_thread(any, (archive.get_size(name) is not None for name in names))

    async def mark_archive(self) -> None:
        """Write MARKER_FILE, and the marks that release 0.5.0 has written only at the leading site, or has lost."""
        archive, snapshot = self._context.archive, self._replica.snapshot
        head = snapshot.state.release.head
        if not (archive and snapshot.is_current and head != self._marked_head) or snapshot.state.get_read_back():
            return
        has_marker = await asyncio.to_thread(archive.get_size, MARKER_FILE) is not None
        if commands.has_unnamed_tips(snapshot.state.release) and not has_marker:
            folds, snapshot = await self._read_own_folds(0), self._replica.snapshot
            if not snapshot.is_current or snapshot.state.get_read_back():
                return
            retained = [snapshot.manifests[number] for number in snapshot.state.retained]
            kept = {number for item in retained for number in (item.weights_source, item.weights_parent)}
            await asyncio.to_thread(_write_marks, archive, folds.keys() - kept)
        if not has_marker:
            await asyncio.to_thread(archive.write_file, MARKER_FILE, b"")
        self._marked_head = head

    async def _read_own_folds(self, min_number: int) -> dict[int, Signed]:
        archive = self._context.archive
        return await asyncio.to_thread(_read_last_folds, archive, min_number, lambda manifest: True) if archive else {}

    async def mark_tips(self) -> None:
        """Mark the tips that have left the core in this site's archive, whichever site has led at that time."""
        context, release = self._context, self._replica.snapshot.state.release
        if not (archive := context.archive):
            return
        if (numbers := set(release.archived_tips)) - self._marked_numbers:
            await asyncio.to_thread(_write_marks, archive, numbers)
            self._marked_numbers = numbers
        if commands.has_unnamed_tips(release) and (now_s := asyncio.get_running_loop().time()) >= self._next_copy_s:
            with contextlib.suppress(CallError):  # The other site is down.
                other_ids = set(context.fleet.site_ids) - {context.node_id}
                numbers = {number for key in other_ids for number, _, _ in await self._list_site_tips(key)}
                if numbers:
                    await asyncio.to_thread(_write_marks, archive, numbers)
                # An archive without tips may be unmounted.
                self._next_copy_s = math.inf if numbers else now_s + context.fleet.release.generation_period_s

    async def forget_lost_tips(self, base: Snapshot) -> None:
        """With `release.expire_branches`, remove the tips that no archive has from the release."""
        state, release = base.state, base.state.release
        records = release.archived_tips, commands.has_unnamed_tips(release)
        if not self._context.fleet.release.expire_branches:
            self._checked_tips = None
        elif any(records) and records != self._checked_tips:
            tips, problems = await self.list_tips()
            numbers = {number for _, (number, _, _) in tips}
            release = replace(release, archived_tips=tuple(key for key in release.archived_tips if key in numbers))
            if commands.has_unnamed_tips(release) and not numbers:
                release = commands.record_command(release, commands.ARCHIVE_LOSS, state.min_generation)
            if release == state.release:
                self._checked_tips = records
            elif not problems:
                await self._replica.commit_state(base, replace(state, release=release).update_release())

    async def _list_site_tips(self, site_id: str) -> list[ArchivedTip]:
        found: list[ArchivedTip] = []
        with contextlib.suppress(RejectedError):  # Release 0.4.3 lists no tips.
            while tips := await self._fetch_tips(site_id, found[-1][0] + 1 if found else 0):
                found += tips
        return found

    async def _fetch_tips(self, site_id: str, min_number: int) -> list[ArchivedTip]:
        if site_id == self._context.node_id:
            return await self._handle_listing(None, min_number)
        return await self._transport.call_method(site_id, LIST_TIPS, min_number, 2 * READ_TIMEOUT_S)

    async def _handle_listing(self, peer: Peer | None, min_number: int) -> list[ArchivedTip]:
        archive = self._context.archive
        return await asyncio.to_thread(self._list_tips, archive, min_number) if archive else []

    def _list_tips(self, archive: Disk, min_number: int) -> list[ArchivedTip]:
        """No command can restore a tip whose manifest or ledger is damaged, so its deltas may be folded again."""
        tips: list[ArchivedTip] = []
        numbers = {number for number, _ in list_archived_files(archive, TIP_DIRECTORY, min_number)}
        old_tips = _read_last_folds(archive, 0, lambda manifest: not manifest.height)  # Release 0.4.3 marked no tip.
        numbers |= {*self._replica.snapshot.state.release.archived_tips, *old_tips}
        for number in sorted(number for number in numbers if number >= min_number):
            with contextlib.suppress(InputError):
                manifest, _ = read_archived_manifest(archive, self._keyring, self._replica.snapshot, number)
                if manifest.exact_ledger and not manifest.has_superset_ledger:
                    tips.append((number, manifest.provenance.fleet_token, manifest.exact_ledger))
            if len(tips) == MAX_TIPS_PER_CALL:
                break
        return tips


def _write_marks(archive: Disk, numbers: set[int]) -> None:
    """Mark those of `numbers` that `archive` has. This blocks."""
    marked = set(archive.list_files(TIP_DIRECTORY))
    for number, name in list_archived_files(archive, "manifests", 0):
        if number in numbers and name not in marked:
            archive.write_file(f"{TIP_DIRECTORY}/{name}", b"")


def _read_last_folds(archive: Disk, min_number: int, is_in_range: Callable[[Manifest], bool]) -> dict[int, Signed]:
    """Return the folds that no other one extends, from `min_number` up to the first manifest out of range."""
    manifests, signed_manifests = {}, {}
    for number, name in list_archived_files(archive, "manifests", min_number):
        with contextlib.suppress(InputError, *DECODE_ERRORS):
            signed = decode_signed(archive.read_file(f"manifests/{name}"))
            if not is_in_range(manifest := msgspec.msgpack.decode(signed.body, type=Manifest)):
                break
            manifests[number], signed_manifests[number] = manifest, signed
    folds = [item for item in GenerationGraph(manifests, signed_manifests).manifests.values() if item.kind == "learned"]
    parents = {fold.weights_parent for fold in folds}
    return {fold.number: signed_manifests[fold.number] for fold in folds if fold.number not in parents}


async def _read_blob(source: ArchiveSource, ref: BlobRef) -> bytes | None:
    """Return None if the blob is missing or damaged."""
    data = b""
    with contextlib.suppress(BlobUnavailableError):
        while length := min(source.chunk_bytes, ref.size_bytes - len(data)):
            data += await source.read_chunk(BlobRequest(ref.sha256, len(data), length))
    return data if compute_blob_ref(data) == ref else None
