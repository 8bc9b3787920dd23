"""Lists what an operator's backup must hold, and makes the generations of a backup restorable again."""

import asyncio

import msgspec
from msgspec.structs import replace

from cellcascade.core.audit import log_command
from cellcascade.core.policy.branches import MAX_ARCHIVED_TIP_COUNT
from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.adoption import adopt_state, extend_chain
from cellcascade.core.recovery.archived_ledgers import ArchivedLedgers
from cellcascade.core.recovery.continuation import continue_release
from cellcascade.core.recovery.coordinator import RecoveryCoordinator
from cellcascade.core.recovery.merge import complete_release, merge_shadow_runs, merge_states
from cellcascade.core.recovery.second_folds import list_refolded
from cellcascade.core.store.archive_reader import TIP_DIRECTORY, get_archive
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.maintenance import list_state_blobs
from cellcascade.core.store.replica import Replica, decode_manifest_list
from cellcascade.core.store.replicated_blobs import Proposal, list_audit_blobs, list_essential_blobs
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.recovery_messages import (
    READ_BACKUP_INDEX,
    RESTORE_BACKUP,
    RESTORE_BRANCH,
    ArchivedBranch,
    BackupIndex,
    RestoreProgress,
)
from cellcascade.generation.signing import compute_manifest_hash, verify_record
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore

REPLICATION_STEP_S = 10.0
PINNED_VERSION_COUNT = 100
"""The other node keeps a backup's blobs for this many commits, because the fleet continues during the transfer."""


class BackupService:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        coordinator: RecoveryCoordinator,
        archives: ArchivedLedgers,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._coordinator = coordinator
        self._archives = archives
        self._keyring = keyring
        router.add_handler(RESTORE_BRANCH, self._restore_branch)
        router.add_handler(READ_BACKUP_INDEX, self._read_index)
        router.add_handler(RESTORE_BACKUP, self._restore_backup)

    async def _read_index(self, peer: Peer, request: Empty) -> BackupIndex:
        self._leadership.check_can_commit()
        snapshot, blobs = await self._replica.read_snapshot(), self._replica.blobs
        if snapshot.head is None:
            raise InputError("the core has no generation yet")
        refs, generations = list_state_blobs(snapshot), []
        awaited: list[BlobRef] = []
        named = snapshot.state.get_validation_schema()
        optional = [ref for ref in (snapshot.state.samples, named.schema if named else None) if ref]
        for ref in await blobs.list_missing(optional):  # The next round replaces them.
            refs.remove(ref)
        if (rows := snapshot.state.validation_rows) and await blobs.list_missing([rows]):
            blobs.check_readable([rows])
            awaited.append(rows)
            refs.remove(rows)
        pending = snapshot.state.release.pending_folds
        for manifest in (snapshot.manifests[number] for number in snapshot.state.retained if number not in pending):
            pair_refs = await asyncio.to_thread(list_essential_blobs, blobs.local, manifest)
            missing = await blobs.list_missing(all_refs := pair_refs + list_audit_blobs(manifest))
            blobs.check_readable(missing)
            if not set(missing) & set(pair_refs):
                refs += [ref for ref in all_refs if ref not in missing]
                generations.append(manifest.number)
            elif manifest is snapshot.released:
                raise RetryLaterError(f"{self._context.node_id} is still fetching generation {manifest.number}")
            else:
                awaited += set(missing) & set(pair_refs)
        if awaited:  # The client names what the index omits, and fails.
            is_lost = all(await asyncio.gather(*map(blobs.is_unavailable, set(awaited))))
            state = (await self._replica.read_snapshot()).state  # After a commit, the peers may have collected them.
            has_expired = not set(snapshot.state.retained) <= {*generations, *state.retained}
            if not is_lost or has_expired or state.validation_rows != rows:
                raise RetryLaterError(f"{self._context.node_id} is still fetching {len(set(awaited))} blobs")
        tips, problems = await self._archives.list_tips()
        listed, release = {number for _, (number, _, _) in tips}, snapshot.state.release
        is_required = not self._context.fleet.release.expire_branches
        absent = set(release.archived_tips if is_required else ()) - listed
        if is_required and commands.has_unnamed_tips(release) and not (listed or problems):
            problems = {"": "no site has the branches that release 0.5.0 has archived"}
        # The release names the last tips. Release 0.5.0 named none, and marked them only at the leading site.
        has_unnamed_tips = commands.has_unnamed_tips(release) or len(release.archived_tips) == MAX_ARCHIVED_TIP_COUNT
        log_command(self._context.log, peer.node_id, "backup")
        return BackupIndex(
            msgspec.msgpack.encode(snapshot.state),
            generations,
            list(dict.fromkeys(refs)),
            archived_tips=sorted(listed.difference(generations)),
            absent_tips=sorted(absent.difference(generations)),
            unlisted_archives=list(problems.values()) if has_unnamed_tips else [],
        )

    async def _restore_branch(self, peer: Peer, branch: ArchivedBranch) -> list[BlobRef]:
        blobs, archive = self._replica.blobs, BlobStore(get_archive(self._context), is_archive=True)
        manifest = verify_record(branch.manifest, Manifest, self._keyring)
        name = f"{manifest.number}.{compute_manifest_hash(branch.manifest)}"
        absent = await asyncio.to_thread(lambda: [ref for ref in branch.blobs if not archive.has_blob(ref)])
        await blobs.pin_import(pin_id := f"branch-{name}", absent)
        if missing := await blobs.list_missing(absent):
            return missing

        def write_branch() -> None:
            for ref in absent:
                archive.write_blob(blobs.local.map_blob(ref))
            if not all(map(archive.has_blob, list_essential_blobs(archive, manifest))):
                raise InputError(f"the backup does not list all blobs of generation {manifest.number}")
            archive.disk.write_file(f"manifests/{name}", msgspec.msgpack.encode(branch.manifest))
            archive.disk.write_file(f"{TIP_DIRECTORY}/{name}", b"")

        await asyncio.to_thread(write_branch)
        blobs.unpin_import(pin_id)
        return []

    async def _restore_backup(self, peer: Peer, index: BackupIndex) -> RestoreProgress:
        """The upload may precede the recovery from the hubs, which then need not download the same blobs."""
        self._coordinator.record_call()
        self._leadership.check_leader()
        blobs = self._replica.blobs
        try:
            state = msgspec.msgpack.decode(index.state, type=CoreState)
            if state.manifests is None or state.manifests not in index.blobs:
                raise InputError("it lists no manifests")
        except (msgspec.DecodeError, InputError) as error:
            raise InputError(f"this is not a backup of a core: {error}") from error
        await blobs.pin_import(pin_id := f"backup-{state.manifests.sha256}", index.blobs)
        if await blobs.list_missing([state.manifests]):
            return RestoreProgress(missing=[state.manifests])
        try:
            signed_manifests = decode_manifest_list(await blobs.read_blob(state.manifests))
            tokens = {verify_record(item, Manifest, self._keyring).provenance.fleet_token for item in signed_manifests}
        except (msgspec.DecodeError, InputError) as error:
            raise InputError(f"this is not a backup of this deployment: {error}") from error
        if missing := await blobs.list_missing(index.blobs):
            return RestoreProgress(missing=missing)
        self._leadership.check_can_commit()
        head, origin_token = self._replica.snapshot.head, self._replica.snapshot.state.release.origin_token
        is_own_fleet = 0 < origin_token == state.release.origin_token or (
            head is not None and head.provenance.fleet_token in tokens
        )
        self._coordinator.require_epoch_above(state.release, is_own_fleet)
        try:
            async with asyncio.timeout(REPLICATION_STEP_S):
                last_version = self._replica.snapshot.record.version + PINNED_VERSION_COUNT
                await blobs.replicate_proposal(Proposal(last_version, frozenset(index.blobs)))
        except TimeoutError:  # The next request resumes the transfer.
            return RestoreProgress()
        base = await self._replica.read_snapshot()
        backup = await self._replica.build_snapshot(base.record, replace(state, retained=tuple(index.generations)))
        progress = await self._merge_backup(base, backup)
        blobs.unpin_import(pin_id)
        log_command(self._context.log, peer.node_id, "restore")
        return progress

    async def _merge_backup(self, base: Snapshot, backup: Snapshot) -> RestoreProgress:
        """Retain the backup's generations, and repeat its newer commands. Release its models only if they are newer."""
        context, replica, chain = self._context, self._replica, ManifestChain(self._keyring)
        extend_chain(chain, base)
        numbers = extend_chain(chain, backup)
        reason = "the core has issued this number, or an earlier one, for other content"
        omitted = {number: reason for number in backup.state.retained if number not in numbers}
        if not numbers:
            raise InputError(
                f"the core has issued the numbers of the backup's generations {list(omitted)} for other content, so it "
                "has restored nothing; restore into a fleet with empty disks before any `publish`"
            )
        state = complete_release(backup.state)
        own = commands.order_commands_by_time(base.state.release, [release := state.release], is_any_unordered=True)
        own = commands.protect_recent_commands(own, [release])
        is_released = release.released in numbers and _has_newer_models(release, own, base.state)
        base = base.add_manifests(chain.signed_manifests.values())
        served = {*base.state.lost_generations, release.released if is_released else 0}
        refolded = [number for number in await list_refolded(replica, base, numbers) if number not in served]
        reason = "the core has since folded deltas of it again; keep the backup, which may alone have its other deltas"
        omitted |= dict.fromkeys(refolded, reason)
        numbers = [number for number in numbers if number not in refolded]
        if not is_released:
            failed = {key: ancestor for key, ancestor in state.failed_ancestors.items() if key in numbers}
            history = tuple(item for item in state.history if item.generation in {*numbers, *failed.values()})
            state = replace(state, history=history, failed_ancestors=failed)
        own_state = replace(base.state, release=own)
        state = merge_shadow_runs(state, [own_state])
        newest = state if is_released else own_state
        base = base.replace_state(merge_states(own_state, [state], newest, base.build_graph()))
        base = await adopt_state(context, replica, base, backup, numbers)
        omitted |= {key: "the backup lacks its ledger" for key in numbers if key not in base.state.retained}
        if is_released and release.released not in omitted:
            await continue_release(
                context, replica, base, state, release.released, own, "an operator restored a backup"
            )
        else:
            await replica.commit_snapshot(base.replace_state(base.state.update_release()))
        return RestoreProgress([number for number in numbers if number not in omitted], omitted=omitted)


def _has_newer_models(backup: Release, own: Release, state: CoreState) -> bool:
    backup_sequence, own_sequence = (commands.get_command_sequence(item, commands.MODELS) for item in (backup, own))
    if backup_sequence != own_sequence:
        return backup_sequence > own_sequence
    return backup.released > own.released if own.released else backup.sequence >= state.recovered_release.sequence
