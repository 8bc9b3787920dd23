"""Lists what an operator's backup must hold, and makes the generations of a backup restorable again."""

import asyncio
import dataclasses

import msgspec
from msgspec.structs import replace

from cellcascade.core.recovery.hub_recovery import skip_issued_numbers
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.maintenance import list_state_blobs
from cellcascade.core.store.replica import Replica, decode_manifest_list, encode_manifest_list
from cellcascade.core.store.replicated_blobs import Proposal, list_audit_blobs, list_pair_blobs
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.recovery_messages import READ_BACKUP_INDEX, RESTORE_BACKUP, BackupIndex, RestoreProgress
from cellcascade.generation.signing import verify_record
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import compute_blob_ref

REPLICATION_STEP_S = 10.0
PINNED_VERSION_COUNT = 100
"""The other node keeps a backup's blobs for this many commits, because the fleet continues during the transfer."""
_PIN_ID = "backup"


class BackupService:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._keyring = keyring
        router.add_handler(READ_BACKUP_INDEX, self._read_index)
        router.add_handler(RESTORE_BACKUP, self._restore_backup)

    async def _read_index(self, peer: Peer, request: Empty) -> BackupIndex:
        self._leadership.check_can_commit()
        snapshot, blobs = await self._replica.read_snapshot(), self._replica.blobs
        if snapshot.head is None:
            raise InputError("the core has no generation yet")
        refs, generations = list_state_blobs(snapshot), []
        for manifest in map(snapshot.manifests.__getitem__, snapshot.state.retained):
            pair_refs = await asyncio.to_thread(list_pair_blobs, blobs.local, manifest)
            missing = await blobs.list_missing(all_refs := pair_refs + list_audit_blobs(manifest))
            if not set(missing) & set(pair_refs):
                refs += [ref for ref in all_refs if ref not in missing]
                generations.append(manifest.number)
            elif blobs.has_peers or manifest is snapshot.released:
                raise RetryLaterError(f"{self._context.node_id} is still fetching generation {manifest.number}")
        return BackupIndex(snapshot.record.value, generations, list(dict.fromkeys(refs)))

    async def _restore_backup(self, peer: Peer, index: BackupIndex) -> RestoreProgress:
        """The upload may precede the recovery from the hubs, which then need not download the same blobs."""
        self._leadership.check_leader()
        blobs = self._replica.blobs
        try:
            state = msgspec.msgpack.decode(index.state, type=CoreState)
            if state.manifests is None or state.manifests not in index.blobs:
                raise InputError("it lists no manifests")
            await blobs.pin_import(_PIN_ID, index.blobs)
            if await blobs.list_missing([state.manifests]):
                return RestoreProgress(missing=[state.manifests])
            for signed in decode_manifest_list(await blobs.read_blob(state.manifests)):
                verify_record(signed, Manifest, self._keyring)
        except (msgspec.DecodeError, InputError) as error:
            raise InputError(f"this is not a backup of this deployment: {error}") from error
        if missing := await blobs.list_missing(index.blobs):
            return RestoreProgress(missing=missing)
        self._leadership.check_can_commit()
        try:
            async with asyncio.timeout(REPLICATION_STEP_S):
                last_version = self._replica.snapshot.record.version + PINNED_VERSION_COUNT
                await blobs.replicate_proposal(Proposal(last_version, frozenset(index.blobs)))
        except TimeoutError:  # The next request resumes the transfer.
            return RestoreProgress()
        base = await self._replica.read_snapshot()
        backup = await self._replica.build_snapshot(base.record, replace(state, retained=tuple(index.generations)))
        generations = await self._merge_backup(base, backup)
        blobs.unpin_import(_PIN_ID)
        self._context.log.emit_event("operator_command", operator=peer.node_id, command="restore")
        return RestoreProgress(generations)

    async def _merge_backup(self, base: Snapshot, backup: Snapshot) -> list[int]:
        """Retain the backup's generations, and return them. Release its models only if the core has nothing newer."""
        manifests = dict(sorted((backup.manifests | base.manifests).items()))
        generations = [number for number in backup.state.retained if manifests[number] == backup.manifests[number]]
        state, is_newer = base.state, backup.state.release.head > base.state.release.head
        if base.head is None:
            release = replace(backup.state.release, sequence=state.release.sequence)
            state, base = replace(backup.state, release=release, min_generation=state.min_generation), backup
        if is_newer:
            state = skip_issued_numbers(state, base.record, backup.state.release)
        state = replace(
            state,
            retained=tuple(sorted({*state.retained, *generations})),
            recovered=tuple(generations),
            recovered_until=state.next_generation + self._context.fleet.release.retained_generations,
        )
        signed_manifests = dict(sorted((backup.signed_manifests | base.signed_manifests).items()))
        if is_newer:
            base = dataclasses.replace(base, state=state, manifests=manifests, signed_manifests=signed_manifests)
            await commit_rollback(self._replica, base, backup.state.release.released, "an operator restored a backup")
            return generations
        data, blobs = encode_manifest_list(list(signed_manifests.values())), self._replica.blobs
        proposal = Proposal(base.record.version, frozenset([compute_blob_ref(data)]))
        await blobs.pin_proposal(proposal)
        state = replace(state, manifests=await asyncio.to_thread(blobs.local.write_blob, data))
        await blobs.replicate_proposal(proposal)
        await self._replica.commit_state(base, state)
        return generations
