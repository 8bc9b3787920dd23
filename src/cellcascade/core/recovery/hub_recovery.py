"""Makes a state that may be old current again, from what the hubs have reported and still store."""

import dataclasses
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from cellcascade.core.recovery.adoption import adopt_generations, adopt_state, extend_chain
from cellcascade.core.recovery.continuation import (
    adopt_commands,
    continue_release,
    find_interrupted_import,
    list_served_generations,
)
from cellcascade.core.recovery.duplicates import find_duplicate_generations
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_reports import HubReports, Report, list_majority_hubs
from cellcascade.core.recovery.numbering import skip_issued_numbers
from cellcascade.core.store import commands
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.jumps import add_jump
from cellcascade.generation.manifest import Release
from cellcascade.link.identity.keyring import Keyring
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

_MANIFESTS_PER_REQUEST = 64


class HubRecovery:
    """One attempt. It reads back only the generations of the newest release; hubs offer the others afterwards."""

    def __init__(
        self,
        context: NodeContext,
        replica: Replica,
        keyring: Keyring,
        reports: HubReports,
        fetcher: GenerationFetcher,
        has_lost_state: bool,
    ) -> None:
        """`has_lost_state` tells that an empty core is not new."""
        self._has_lost_state = has_lost_state
        self._context = context
        self._replica = replica
        self._reports = reports
        self._fetcher = fetcher
        self._chain = ManifestChain(keyring)

    async def recover_state(self, stale: Snapshot, reports: Mapping[str, Report], has_all_reports: bool) -> None:
        """Confirm `stale` if nothing suggests a lost commit. Otherwise continue from the newest release."""
        state, freshness = stale.state, stale.record.freshness
        base = dataclasses.replace(stale, record=replace(stale.record, freshness=Freshness.CURRENT))
        own = replace(state.update_release().release, sequence=state.release.sequence)
        others = [report.release for report in reports.values()]
        if is_current := freshness is Freshness.CURRENT:
            own = commands.protect_recent_commands(own, others)

        def compute_rank(release: Release) -> tuple[int, bool, int]:
            # A hub that the last recovery excluded can return with the higher numbers of an earlier one.
            is_own = is_current and 1 < state.min_generation == release.min_generation
            return commands.get_command_sequence(release, commands.MODELS), is_own, release.sequence

        newest = max((own, *others), key=compute_rank)
        is_intact = has_all_reports and all(
            report.release.sequence <= state.release.sequence
            and report.poll.newest_manifest < state.next_generation
            and not commands.has_newer_command(report.release, own)
            for report in reports.values()
        )
        for number in stale.list_used_generations():
            is_intact = is_intact and freshness is Freshness.UNKNOWN and await self._is_complete(stale, number)
        if is_intact:
            last, known = state.release.head, [report.poll.newest_manifest for report in reports.values()]
            is_last = last > 0 and all(number <= last for number in (*known, *(item.head for item in others)))
            if stale.head or self._has_lost_state:  # A commit that no hub has seen may have used the next number.
                state = await self._skip_numbers(state, [own, *others])
                if state.list_unread_pins() or (stale.head is None and state.recovered_release.head):
                    # An earlier loss still awaits `restore`.
                    state = replace(state, earlier_min_generation=stale.state.loss_min_generation)
                else:  # A head that is not released yet is not on a lost branch.
                    state = replace(state, recovered_release=replace(stale.state.release, released=state.release.head))
                jumps = state.release.jumps
                state = state.update_release(jumps=add_jump(jumps, last, state.min_generation) if is_last else jumps)
            await self._replica.commit_state(base, state)
            if is_last:
                self._context.log.emit_event("jump_confirmed", base_generation=last, generation=state.min_generation)
            self._context.log.emit_event("core_state_confirmed", head=newest.head)
        else:
            await self._fetch_manifests(reports)
            state = adopt_commands(await self._skip_numbers(state, [own, *others]), own, others)
            fleet = self._context.fleet
            absent_ids = fleet.hubs_by_id.keys() - list_majority_hubs(fleet, reports)
            if is_current and max(release.sequence for release in (own, *others)) == own.sequence:
                absent_ids &= set(state.excluded_hub_ids)  # The core has lost nothing that the other hubs hold.
            state = replace(state, excluded_hub_ids=tuple(sorted(absent_ids)), unread_hub_ids=tuple(fleet.hubs_by_id))
            if newest is not own:  # A lost commit may have published or overridden it.
                state = replace(state, queued_import=None)
            head = await self._rebuild_state(base, state, newest, others)
            self._context.log.emit_event("core_state_recovered", "warning", recovered_head=head, hub_head=newest.head)
        self._fetcher.unpin_blobs()

    async def _skip_numbers(self, state: CoreState, releases: list[Release]) -> CoreState:
        return skip_issued_numbers(state, releases, await self._reports.read_confirmed_time_s(), self._context.random)

    async def _is_complete(self, stale: Snapshot, number: int) -> bool:
        return await self._fetcher.fetch_generation(stale.manifests[number], is_retained=True)

    async def _rebuild_state(self, stale: Snapshot, state: CoreState, newest: Release, releases: list[Release]) -> int:
        """Commit `state` with the released models of `newest`. Return their generation, or 0 if it is lost."""
        context, replica, manifests = self._context, self._replica, self._chain.manifests
        kept = [number for number in extend_chain(self._chain, stale) if await self._is_complete(stale, number)]
        released = await self._fetch_released(
            newest, [*state.released_generations, *(item.released for item in releases)]
        )
        release = state.release
        state = replace(
            state,
            release=Release(
                sequence=release.sequence,
                head=released,
                released=released,
                pinned=release.pinned,
                recovery=release.recovery,
                fleet_format=newest.fleet_format,
            ),
            retained=(),
            recovered=(),
            recovered_release=replace(newest, released=released),
            lineage_heads={},
            inexact_tips=(),
            ledger=None,
        )
        base = Snapshot(stale.record, state, None, {}, {}, Ledger()).add_manifests(
            self._chain.signed_manifests.values()
        )
        in_trial = newest.recovery.list_generations() if newest.recovery else []
        named = {*release.pinned, *in_trial, newest.rollback_target, find_interrupted_import(base, newest, released)}
        candidates = sorted(manifests.keys() & {*named, released} - set(kept))
        fetched = [number for number in candidates if await self._fetcher.fetch_generation(manifests[number])]
        await self._fetcher.replicate_blobs(stale.record.version)
        if newest.min_generation != stale.state.min_generation:  # An earlier recovery continued without this disk.
            other = await adopt_generations(context, replica, base, {*fetched, released} - {0})
            holder_ids = context.fleet.hubs_by_id.keys() - state.excluded_hub_ids
            duplicates = await find_duplicate_generations(replica, other, set(kept) - named, holder_ids)
            kept = [number for number in kept if number not in duplicates]
        base = await adopt_state(context, replica, base, stale, kept)
        base = await adopt_generations(context, replica, base, sorted({*fetched, released} - {0, *base.state.retained}))
        cause = "the core recovered from the hubs"
        own = stale.state.release
        await continue_release(context, replica, base, newest, released, own.head, own.released, cause)
        return released

    async def _fetch_manifests(self, reports: Mapping[str, Report]) -> None:
        """Add the manifests around each generation that a report names to the chain."""
        holder_ids: dict[int, list[str]] = {}
        for machine_id, report in reports.items():
            release = report.release
            in_trial = release.recovery.list_generations() if release.recovery else []
            numbers = {release.head, release.released, release.rollback_target or 0, report.poll.stored_generation}
            for number in numbers.union(in_trial):
                holder_ids.setdefault(number, []).append(machine_id)
        for number in sorted(holder_ids.keys() - {0}):
            for signed in await self._fetcher.fetch_manifests(holder_ids[number], number, _MANIFESTS_PER_REQUEST):
                self._chain.add_manifest(signed)

    async def _fetch_released(self, newest: Release, once_released: Iterable[int]) -> int:
        """Return the released generation or, if no node stores it, the newest that towers served before it.

        Nothing takes the place of the weights to which an operator rolled back.
        """
        manifests, baseline = self._chain.manifests, newest.recovery.trial_baseline if newest.recovery else None
        rollbacks = [number for number, manifest in manifests.items() if manifest.kind == "rollback"]
        named = [newest.released, newest.rollback_target, baseline, *once_released, *rollbacks]
        graph = self._chain.build_graph()
        for number in sorted(list_served_generations(graph, named), reverse=True):
            if not graph.is_rolled_back(number, newest.released):
                if await self._fetcher.fetch_generation(manifest := manifests[number]):
                    return number
                if manifest.kind == "rollback" and manifest.lineage == number:
                    break
        return 0
