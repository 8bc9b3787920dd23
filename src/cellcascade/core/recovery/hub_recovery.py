"""Makes a state that may be old current again, from what the hubs have reported and still store."""

import asyncio
import dataclasses
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from cellcascade.core.recovery.hub_reports import list_majority_hubs
from cellcascade.core.recovery.hub_source import HubSource
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.interface import Record
from cellcascade.core.store.ledger import decode_ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import Proposal, list_audit_blobs, list_peer_ids
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.delta.records import MAX_STALENESS
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.messages import READ_BLOB, READ_MANIFESTS, BlobRequest, ManifestRequest
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.generation.transfer import download_blob
from cellcascade.generation.upload import compute_disk_timeout_s
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, RetryLaterError, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.watermarked_file import Freshness

MIN_SKIPPED_GENERATIONS = 1_000_000
"""More than a fleet commits in 25 years at the default period."""
MAX_RELEASES_PER_GENERATION = 1000
_PIN_ID = "hub-recovery"
_MANIFESTS_PER_REQUEST = 64


def skip_issued_numbers(state: CoreState, record: Record, newest: Release) -> CoreState:
    """Continue above every generation and release number that a lost commit after `newest` can have issued.

    A lost commit may itself have skipped numbers. The epoch counts seconds, so it has since grown past those too.
    """
    lowest = max(newest.head + 1, state.next_generation)
    min_generation = MIN_SKIPPED_GENERATIONS + record.epoch
    if min_generation <= lowest:  # The clock is behind, or this epoch has already skipped numbers.
        has_every_commit = not record.is_first_of_epoch and lowest == state.next_generation
        min_generation = lowest if has_every_commit else lowest + MIN_SKIPPED_GENERATIONS
    min_generation = max(min_generation, lowest + MAX_STALENESS)  # A hub takes a smaller gap for missing manifests.
    release = replace(state.release, sequence=max(newest.sequence, min_generation * MAX_RELEASES_PER_GENERATION))
    return replace(state, release=release, min_generation=min_generation)


def list_abandoned_generations(chain: ManifestChain, head: int) -> set[int]:
    """Return the generations after `head`, and those that an earlier recovery skipped. Its ledger omits them."""
    numbers_by_hash = {compute_manifest_hash(signed): number for number, signed in chain.signed_manifests.items()}
    abandoned, max_ancestor = set(), head
    for number in sorted(chain.manifests, reverse=True):
        if number > max_ancestor:
            abandoned.add(number)
        else:
            max_ancestor = numbers_by_hash.get(chain.manifests[number].parent_hash or "", number)
    return abandoned


class HubRecovery:
    """One attempt. Methods raise CallError, InputError or OSError; the next attempt resumes the downloads."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        replica: Replica,
        keyring: Keyring,
        reports: Mapping[str, Release],
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._reports = reports
        self._chain = ManifestChain(keyring)
        self._excluded_ids: Collection[str] = ()
        self._pinned_refs: set[BlobRef] = set()
        self._failed_ids: set[str] = set()
        self._holder_ids: list[str] = []
        """Some holders of the last blob, which probably hold the next one too."""

    async def recover_state(self, stale: Snapshot, excluded_ids: Collection[str], has_all_reports: bool) -> None:
        """Confirm `stale` if nothing suggests a lost commit. Otherwise continue from the newest stored generation."""
        self._excluded_ids = excluded_ids
        base = dataclasses.replace(stale, record=replace(stale.record, freshness=Freshness.CURRENT))
        newest = max([stale.state.release, *self._reports.values()], key=lambda release: release.sequence)
        is_intact = has_all_reports and newest.sequence == stale.state.release.sequence
        if is_intact and stale.head is not None:
            manifests = [stale.manifests[number] for number in (newest.released, newest.head)]
            is_intact = stale.record.freshness is Freshness.UNKNOWN and await self._fetch_models(manifests)
        if is_intact:
            await self._replica.commit_state(base, base.state)
            self._context.log.emit_event("core_state_confirmed", head=newest.head)
        else:
            head = await self._rebuild_state(base, newest)
            self._context.log.emit_event("core_state_recovered", "warning", recovered_head=head, hub_head=newest.head)
        self._replica.blobs.unpin_import(_PIN_ID)

    async def _rebuild_state(self, base: Snapshot, newest: Release) -> int:
        """Commit a rollback whose parent is the newest generation with a stored ledger and models; return that parent.

        A hub deletes a delta only once it stores such a generation that folded it, so the hubs submit the deltas of
        any later generation again.
        """
        chain, blobs = self._chain, self._replica.blobs
        for signed in base.signed_manifests.values():
            chain.add_manifest(signed)
        numbers = sorted({*await self._fetch_manifests(), *base.state.retained}, reverse=True)
        state = skip_issued_numbers(base.state, base.record, newest)
        release = Release(sequence=state.release.sequence, head=0, released=0, paused=newest.paused)
        if (head := await self._fetch_newest(numbers, needs_ledger=True)) is None or head.ledger is None:
            state = CoreState(release=release, paused=newest.paused, min_generation=state.min_generation)
            await self._replica.commit_state(base, state)
            return 0
        abandoned = list_abandoned_generations(chain, head.number)
        # Abandoned weights may contain deltas that hubs submit again. A lineage's first generation has none of its own.
        usable = {key for key, manifest in chain.manifests.items() if key not in abandoned or key == manifest.lineage}
        ancestors = [number for number in numbers if number not in abandoned]
        candidates = [number for number in ancestors if number <= newest.released and not chain.is_rolled_back(number)]
        released = (await self._fetch_newest(candidates) or head).number
        optional = {*state.retained, *newest.pinned, newest.rollback_target or 0} & usable
        earlier = [chain.manifests[number] for number in numbers if number in usable]
        for lineage in sorted({manifest.lineage for manifest in earlier}):  # Hubs may hold its unfolded deltas.
            if lineage_head := await self._fetch_newest(item.number for item in earlier if item.lineage == lineage):
                optional.add(lineage_head.number)
        retained = [
            number
            for number in sorted({*optional, released, head.number})
            if await self._fetch_models([chain.manifests[number]])
        ]
        for ref in list_audit_blobs(head):  # The core may have failed before it archived this generation.
            await self._fetch_blobs([ref])
        once_released = {*state.released_generations, newest.rollback_target, released} - abandoned
        state = replace(
            state,
            release=replace(
                release,
                head=head.number,
                released=released,
                pinned=tuple(number for number in newest.pinned if number in retained),
            ),
            retained=tuple(retained),
            released_generations=tuple(number for number in retained if number in once_released),
            lineage_heads={},
            paused=state.paused if newest is base.state.release else newest.paused,
            validation_rows=state.validation_rows if await self._fetch_blobs([state.validation_rows]) else None,
        )
        kept = sorted(usable)
        base = dataclasses.replace(
            base,
            state=state,
            manifests={number: chain.manifests[number] for number in kept},
            signed_manifests={number: chain.signed_manifests[number] for number in kept},
            ledger=decode_ledger(await blobs.read_blob(head.ledger), head.number),
        )
        stored_refs = self._pinned_refs - set(await blobs.list_missing(self._pinned_refs))
        await blobs.replicate_proposal(Proposal(base.record.version, frozenset(stored_refs)))
        await commit_rollback(self._replica, base, released, "the core recovered from the hubs")
        return head.number

    async def _fetch_manifests(self) -> set[int]:
        """Add the manifests around each generation that a report names to the chain; return their numbers."""
        numbers: set[int] = set()
        for release in dict.fromkeys(self._reports.values()):
            machine_ids = [machine_id for machine_id, report in self._reports.items() if report == release]
            pending = {release.head, release.released, release.rollback_target or 0} - {0}
            while pending:
                pending.remove(number := max(pending))
                if number not in numbers:
                    new_numbers = await self._fetch_range(machine_ids, number) - numbers
                    numbers |= new_numbers
                    # Only `restores` leads across an earlier skip of numbers.
                    pending |= {self._chain.manifests[item].restores or 0 for item in new_numbers} - {0}
        return numbers

    async def _fetch_range(self, machine_ids: list[str], number: int) -> set[int]:
        """Add the manifests around generation `number`, from the first machine that holds it."""
        request = ManifestRequest(max(1, number - _MANIFESTS_PER_REQUEST // 2), _MANIFESTS_PER_REQUEST)
        numbers: set[int] = set()
        failed_ids = set()
        for machine_id in machine_ids:
            try:
                response = await self._transport.call_method(machine_id, READ_MANIFESTS, request)
            except CallError:
                failed_ids.add(machine_id)
                continue
            numbers |= {self._chain.add_manifest(signed).number for signed in response.manifests}
            if number in numbers:
                return numbers
        self._check_majorities(self._reports.keys() - failed_ids)
        return numbers

    async def _fetch_newest(self, numbers: Iterable[int], needs_ledger: bool = False) -> Manifest | None:
        """Return the first generation of `numbers` whose blobs can be fetched."""
        for manifest in map(self._chain.manifests.__getitem__, numbers):
            if await self._fetch_blobs([manifest.ledger] * needs_ledger) and await self._fetch_models([manifest]):
                return manifest
        return None

    async def _fetch_models(self, manifests: Iterable[Manifest]) -> bool:
        for spec in [model.spec for manifest in manifests for model in (manifest.hub, manifest.tower)]:
            if not await self._fetch_blobs([spec]):
                return False
            await self._replica.blobs.fetch_blob(spec)
            if not await self._fetch_blobs(await asyncio.to_thread(list_model_blobs, self._replica.blobs.local, spec)):
                return False
        return True

    async def _fetch_blobs(self, optional_refs: Iterable[BlobRef | None]) -> bool:
        """Download from the hubs the blobs that no core node holds. Return False if no hub holds one of them."""
        blobs, refs = self._replica.blobs, [ref for ref in optional_refs if ref]
        self._pinned_refs.update(refs)
        await blobs.pin_import(_PIN_ID, self._pinned_refs)
        peer_ids = list_peer_ids(self._context)
        missing = await blobs.list_missing(refs)
        all_answers = await asyncio.gather(*(self._probe_nodes(peer_ids, ref) for ref in missing))
        for ref, peer_answers in zip(missing, all_answers, strict=True):
            if any(peer_answers.values()):
                continue
            if not any((answers := await self._probe_nodes(self._holder_ids[:3], ref)).values()):
                answers = await self._probe_nodes(self._reports, ref)
            self._holder_ids = [machine_id for machine_id in answers if answers[machine_id]]
            if not self._holder_ids:
                if peer_ids and not peer_answers:
                    raise RetryLaterError("no other core node answers")
                self._check_majorities(answers)
                return False
            await download_blob(blobs.local, HubSource(self._context.fleet, self._transport, self._holder_ids), ref)
        return True

    async def _probe_nodes(self, node_ids: Iterable[str], ref: BlobRef) -> dict[str, bool]:
        """Return, for each node that answers, whether it holds `ref`. A node that fails once is not asked again."""
        answers, request = {}, BlobRequest(ref.sha256, 0, 1)

        async def probe_node(node_id: str) -> None:
            try:
                timeout_s = compute_disk_timeout_s(ref.size_bytes)
                chunk = await self._transport.call_method(node_id, READ_BLOB, request, timeout_s)
                answers[node_id] = chunk.data is not None
            except CallError:
                self._failed_ids.add(node_id)

        await asyncio.gather(*(probe_node(node_id) for node_id in node_ids if node_id not in self._failed_ids))
        return answers

    def _check_majorities(self, answered_ids: Collection[str]) -> None:
        """Something counts as lost only if most machines of every hub that is not excluded lack it."""
        fleet = self._context.fleet
        sufficient_ids = {*self._excluded_ids, *list_majority_hubs(fleet, answered_ids)}
        if awaited_ids := [hub.id for hub in fleet.hubs if hub.id not in sufficient_ids]:
            raise RetryLaterError(f"waiting for {', '.join(awaited_ids)} to answer")
