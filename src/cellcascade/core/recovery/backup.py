"""Lists what an operator's backup must hold, and makes the generations of a backup restorable again."""

import asyncio

import msgspec
from msgspec.structs import replace

from cellcascade.core.audit import log_command
from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.adoption import adopt_state, extend_chain
from cellcascade.core.recovery.continuation import continue_release
from cellcascade.core.recovery.coordinator import RecoveryCoordinator
from cellcascade.core.recovery.merge import complete_release, merge_states
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.maintenance import list_state_blobs
from cellcascade.core.store.replica import Replica, decode_manifest_list
from cellcascade.core.store.replicated_blobs import Proposal, list_audit_blobs, list_essential_blobs
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.recovery_messages import READ_BACKUP_INDEX, RESTORE_BACKUP, BackupIndex, RestoreProgress
from cellcascade.generation.signing import verify_record
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef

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
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._coordinator = coordinator
        self._keyring = keyring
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
        log_command(self._context.log, peer.node_id, "backup")
        return BackupIndex(snapshot.record.value, generations, list(dict.fromkeys(refs)))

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
            for signed in decode_manifest_list(await blobs.read_blob(state.manifests)):
                verify_record(signed, Manifest, self._keyring)
        except (msgspec.DecodeError, InputError) as error:
            raise InputError(f"this is not a backup of this deployment: {error}") from error
        if missing := await blobs.list_missing(index.blobs):
            return RestoreProgress(missing=missing)
        self._leadership.check_can_commit()
        self._coordinator.require_epoch_above(state.release)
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
        release, own = state.release, commands.protect_recent_commands(base.state.release, [state.release])
        is_released = release.released in numbers and _has_newer_models(release, own, base.state)
        base = base.add_manifests(chain.signed_manifests.values())
        required = {*base.state.retained, *own.pinned, *release.pinned, *base.state.lost_generations}
        required.add(release.released if is_released else 0)
        refolded = await self._list_refolded(base, [number for number in numbers if number not in required])
        omitted |= dict.fromkeys(refolded, "the core has since folded all its deltas into other generations")
        numbers = [number for number in numbers if number not in refolded]
        if not is_released:
            failed = {key: ancestor for key, ancestor in state.failed_ancestors.items() if key in numbers}
            history = tuple(item for item in state.history if item.generation in {*numbers, *failed.values()})
            state = replace(state, history=history, failed_ancestors=failed)
        own_state = replace(base.state, release=own)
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

    async def _list_refolded(self, base: Snapshot, numbers: list[int]) -> list[int]:
        """Return those of `numbers` whose deltas are all in branches that do not extend them.

        Hubs submit the deltas of a final fold again once its only holders have been excluded and removed.
        """
        graph, folded = base.build_graph(), Ledger()
        tips = [*base.state.release.branch_tips, *base.state.release.pending_folds]
        for tip in (graph.manifests[number] for number in tips):
            if not tip.has_superset_ledger:
                folded = folded.merge_ledger(await self._replica.read_ledger(base, tip))
        refolded = []
        for manifest in map(graph.manifests.__getitem__, numbers):
            source = graph.manifests.get(manifest.weights_source)
            parent = graph.manifests.get(source.weights_parent) if source else None
            if not (parent and (ref := manifest.exact_ledger)) or ref == parent.ledger:
                continue  # It adds no delta.
            is_contained = any(graph.may_contain(tip, manifest) for tip in tips)
            if not is_contained and folded.lists_all_deltas(await self._replica.load_ledger(ref, manifest.number)):
                refolded.append(manifest.number)
        return refolded


def _has_newer_models(backup: Release, own: Release, state: CoreState) -> bool:
    backup_sequence, own_sequence = (commands.get_command_sequence(item, commands.MODELS) for item in (backup, own))
    if backup_sequence != own_sequence:
        return backup_sequence > own_sequence
    return backup.released > own.released if own.released else backup.sequence >= state.recovered_release.sequence
