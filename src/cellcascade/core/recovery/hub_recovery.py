"""Makes a state that may be old current again, from what the hubs have reported and still store."""

import dataclasses
from collections.abc import Mapping

from msgspec.structs import replace

from cellcascade.core.recovery.adoption import adopt_generations, adopt_state, extend_chain
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_reports import HubReports, Report
from cellcascade.core.recovery.numbering import skip_issued_numbers
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import Snapshot
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Release
from cellcascade.link.identity.keyring import Keyring
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

_MANIFESTS_PER_REQUEST = 64


class HubRecovery:
    """One attempt. It reads back only the generations of the newest release; hubs offer the others afterwards."""

    def __init__(
        self, context: NodeContext, replica: Replica, keyring: Keyring, reports: HubReports, fetcher: GenerationFetcher
    ) -> None:
        self._context = context
        self._replica = replica
        self._reports = reports
        self._fetcher = fetcher
        self._chain = ManifestChain(keyring)

    async def recover_state(self, stale: Snapshot, reports: Mapping[str, Report], has_all_reports: bool) -> None:
        """Confirm `stale` if nothing suggests a lost commit. Otherwise continue from the newest release."""
        state, freshness = stale.state, stale.record.freshness
        base = dataclasses.replace(stale, record=replace(stale.record, freshness=Freshness.CURRENT))
        releases = [replace(state.update_release().release, sequence=state.release.sequence)]
        releases += [report.release for report in reports.values()]
        # A hub that the last recovery excluded can return with the higher numbers of an earlier one.
        own_skip = state.min_generation if freshness is Freshness.CURRENT and state.min_generation > 1 else None
        newest = max(releases, key=lambda release: (release.min_generation == own_skip, release.sequence))
        is_intact = has_all_reports and all(
            report.release.sequence <= state.release.sequence and report.poll.newest_manifest < state.next_generation
            for report in reports.values()
        )
        for number in stale.list_used_generations():
            is_intact = is_intact and freshness is Freshness.UNKNOWN and await self._is_complete(stale, number)
        if is_intact:
            await self._replica.commit_state(base, state)
            self._context.log.emit_event("core_state_confirmed", head=newest.head)
        else:
            await self._fetch_manifests(reports)
            head = await self._rebuild_state(base, newest, releases)
            self._context.log.emit_event("core_state_recovered", "warning", recovered_head=head, hub_head=newest.head)
        self._fetcher.unpin_blobs()

    async def _is_complete(self, stale: Snapshot, number: int) -> bool:
        return await self._fetcher.fetch_generation(stale.manifests[number], needs_ledger=False)

    async def _rebuild_state(self, stale: Snapshot, newest: Release, releases: list[Release]) -> int:
        """Commit a rollback to the released generation of `newest`. Return its number, or 0 if it is lost."""
        context, replica, manifests = self._context, self._replica, self._chain.manifests
        kept = [number for number in extend_chain(self._chain, stale) if await self._is_complete(stale, number)]
        released = await self._fetch_released(newest)
        named = sorted(manifests.keys() & {*newest.pinned, newest.rollback_target, released})
        fetched = [number for number in named if await self._fetcher.fetch_generation(manifests[number])]
        await self._fetcher.replicate_blobs(stale.record.version)
        state = skip_issued_numbers(stale.state, releases, await self._reports.read_confirmed_time_s(), context.random)
        state = replace(
            state,
            release=Release(sequence=state.release.sequence, head=released, released=released, pinned=newest.pinned),
            retained=(),
            recovered=(),
            recovered_release=replace(newest, released=released),
            lineage_heads={},
            paused=newest.paused,
            validation_rows=newest.validation_rows,
        )
        base = Snapshot(stale.record, state, None, {}, {}, Ledger()).add_manifests(
            self._chain.signed_manifests.values()
        )
        base = await adopt_generations(
            context, replica, await adopt_state(context, replica, base, stale, kept), fetched
        )
        once_released = {*state.released_generations, newest.rollback_target, released}
        history = tuple(number for number in base.state.retained if number in once_released and number <= released)
        base = base.replace_state(replace(base.state, released_generations=history))
        for record in base.state.history:
            if record.verdict == "in_trial" and record.generation != released:
                changes = {"verdict": "unverified" if record.generation in history else "replaced"}
                changes["reason"] = "the core lost its state during the trial"
                base = base.replace_state(base.state.update_record(record.generation, **changes))
        if released:
            await commit_rollback(replica, base, released, "the core recovered from the hubs")
        else:
            await replica.commit_snapshot(base)
        return released

    async def _fetch_manifests(self, reports: Mapping[str, Report]) -> None:
        """Add the manifests around each generation that a report names to the chain."""
        holder_ids: dict[int, list[str]] = {}
        for machine_id, report in reports.items():
            release = report.release
            for number in {release.head, release.released, release.rollback_target or 0, report.poll.stored_generation}:
                holder_ids.setdefault(number, []).append(machine_id)
        for number in sorted(holder_ids.keys() - {0}):
            for signed in await self._fetcher.fetch_manifests(holder_ids[number], number, _MANIFESTS_PER_REQUEST):
                self._chain.add_manifest(signed)

    async def _fetch_released(self, newest: Release) -> int:
        """Return the released generation or, if no node stores it, the newest before it that is not rolled back.

        Nothing takes the place of the weights to which an operator rolled back.
        """
        for number, manifest in sorted(self._chain.manifests.items(), reverse=True):
            # The rollback of another recovery, with a larger random skip, can span the released generation.
            if number == newest.released or (number < newest.released and not self._chain.is_rolled_back(number)):
                if await self._fetcher.fetch_generation(manifest):
                    return number
                if manifest.kind == "rollback" and manifest.lineage == number:
                    break
        return 0
