"""Makes a state that may be old current again, from what the hubs have reported and still store."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.adoption import adopt_generations, adopt_state, extend_chain
from cellcascade.core.recovery.continuation import (
    continue_release,
    find_interrupted_import,
    list_served_generations,
)
from cellcascade.core.recovery.field_rules import RELEASE_RULES, STATE_RULES, Rule, select_fields
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.merge import (
    MAX_SKIPPED_RANGE_COUNT,
    complete_release,
    expand_release,
    merge_shadow_runs,
    merge_states,
)
from cellcascade.core.recovery.second_folds import list_refolded
from cellcascade.core.recovery.survey import Survey
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import list_essential_blobs
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation import commands
from cellcascade.generation.chain import ManifestChain, list_generations_in_force
from cellcascade.generation.jumps import add_jump
from cellcascade.generation.manifest import ReadBack, Release
from cellcascade.generation.quorum import Promise
from cellcascade.link.identity.keyring import Keyring
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

_MANIFESTS_PER_REQUEST = 64
MAX_ORIGIN_TOKEN = (1 << 32) - 1


@dataclasses.dataclass
class Attempt:
    """The attempts to recover from one version of the state share a promise and an epoch, so they use one block."""

    base_version: int
    promise: Promise
    epoch: int = 0
    first_skipped: int = 0
    """If `epoch` is randomly drawn, the lowest one that an unknown core may have claimed."""


class HubRecovery:
    """One attempt. It reads back only the generations of the newest release; hubs offer the others afterwards."""

    def __init__(
        self,
        context: NodeContext,
        replica: Replica,
        keyring: Keyring,
        fetcher: GenerationFetcher,
        survey: Survey,
        claim_epoch: Callable[[], Awaitable[None]],
    ) -> None:
        """`claim_epoch` runs just before the commit, so that an attempt which fails earlier uses no numbers."""
        self._context = context
        self._replica = replica
        self._fetcher = fetcher
        self._survey = survey
        self._claim_epoch = claim_epoch
        self._chain = ManifestChain(keyring)

    async def recover_state(self, stale: Snapshot, attempt: Attempt, backup_sequence: int) -> None:
        """Continue `stale` in a new epoch if it has the newest models. Otherwise continue from the release that has.

        `backup_sequence` is that of a backup whose `restore` waits for this recovery, or 0.
        """
        survey, log, epoch = self._survey, self._context.log, attempt.epoch
        base = dataclasses.replace(stale, record=replace(stale.record, freshness=Freshness.CURRENT))
        own, releases = complete_release(stale.state), list(survey.releases.values())
        others = [expand_release(commands.order_commands_by_time(item, releases)) for item in releases]
        own = replace(own, release=commands.order_commands_by_time(own.release, releases))
        if stale.is_current:
            releases = [state.release for state in others]
            own = replace(own, release=commands.protect_recent_commands(own.release, releases, backup_sequence))

        def compute_rank(state: CoreState) -> tuple[int, bool, int]:
            # A hub that the last recovery excluded can return with the higher numbers of an earlier one.
            is_own = stale.is_current and 1 < own.min_generation == state.release.min_generation
            return commands.get_command_sequence(state.release, commands.MODELS), is_own, state.release.sequence

        newest, release = merge_shadow_runs(max((own, *others), key=compute_rank), (own, *others)), own.release
        if newest is own and survey.highest.sequence == release.sequence and await self._is_intact(stale):
            state = merge_states(own, others, newest, stale.build_graph())
            state = self._enter_epoch(state, attempt, is_intact=True)
            if stale.head:  # A head that is not released yet is not on a lost branch.
                state = replace(state, recovered_release=replace(release, released=release.head, rollout=None))
                state = state.update_release(jumps=add_jump(release.jumps, release.head, epoch))
            await self._claim_epoch()
            await self._replica.commit_state(base, state.update_release())
            if stale.head:
                log.emit_event("jump_confirmed", base_generation=release.head, generation=epoch)
            log.emit_event("core_state_confirmed", head=release.head, epoch=epoch)
        else:
            await self._fetch_manifests()
            # Only a later core can have voided a pending fold, whose deltas may have no other copy.
            is_latest = stale.is_current and survey.highest.sequence == release.sequence
            final = [key for key in extend_chain(self._chain, stale) if is_latest or key not in release.pending_folds]
            state = merge_states(own, others, newest, self._chain.build_graph())
            state = self._enter_epoch(state, attempt, is_intact=False)
            if newest is not own:  # A lost commit may have published or overridden it.
                state = replace(state, queued_import=None)
            head, hub_head = await self._rebuild_state(base, state, newest, final), newest.release.head
            log.emit_event("core_state_recovered", "warning", recovered_head=head, hub_head=hub_head, epoch=epoch)
        self._fetcher.unpin_blobs()

    def _enter_epoch(self, state: CoreState, attempt: Attempt, is_intact: bool) -> CoreState:
        promise, epoch, skipped = attempt.promise, attempt.epoch, state.release.skipped_ranges
        if attempt.first_skipped:
            skipped = (*skipped, (attempt.first_skipped, epoch))[-MAX_SKIPPED_RANGE_COUNT:]
        survey, read_back, unread_ids = self._survey, state.get_read_back(), state.unread_hub_ids
        if survey.is_forced() or not is_intact:
            read_back, unread_ids = _plan_read_back(survey, epoch), tuple(self._context.fleet.hubs_by_id)
        if state.recovered_until >= state.next_generation:  # It counts commits.
            state = replace(state, recovered_until=state.recovered_until + epoch - state.next_generation)
        release = replace(
            commands.migrate_release(state.release),
            sequence=epoch * commands.MAX_RELEASES_PER_GENERATION,
            hub_sets=survey.select_hub_sets(),
            read_back=read_back,
            skipped_ranges=skipped,
            origin_token=survey.highest.origin_token or 1 + promise.token % MAX_ORIGIN_TOKEN,
        )
        return replace(state, release=release, promise=promise, min_generation=epoch, unread_hub_ids=unread_ids)

    async def _is_intact(self, stale: Snapshot) -> bool:
        """Return whether no hub can have served a generation that `stale` lacks.

        Otherwise the core must release a higher number, even for the same models, because no tower may go back.
        """
        if stale.head and (self._survey.is_forced() or not (stale.is_current or self._survey.is_complete())):
            return False
        if stale.head and self._survey.tower_number:
            return False
        # A restored node can hold a commit that the others never used, and whose number they have issued again.
        for signed, release in self._survey.releases.items():
            if release != stale.state.release and (own := stale.signed_manifests.get(release.head)):
                holder_ids = [key for key, item in self._survey.answers.items() if signed in item.records.releases]
                fetched = await self._fetcher.fetch_manifests(holder_ids, release.head, 1)
                if any(manifest.body != own.body for manifest in fetched):
                    return False
        return all([await self._is_complete(stale, number) for number in stale.list_used_generations()])

    async def _is_complete(self, stale: Snapshot, number: int, needs_copy: bool = False) -> bool:
        """Hash what the core serves or may void. Of another generation, hash only the ledger, and compare sizes.

        `Maintenance` hashes those later, and starts another recovery if one that is in use cannot be repaired.
        With `needs_copy`, the fetcher must have seen the generation, because it replicates only those.
        """
        release, manifest, blobs = stale.state.release, stale.manifests[number], self._replica.blobs.local
        is_hashed = needs_copy or number in (release.head, *list_generations_in_force(release), *release.pending_folds)

        def may_be_complete() -> bool:
            has_ledger = not manifest.exact_ledger or blobs.has_blob(manifest.exact_ledger)
            return has_ledger and all(map(blobs.may_have_blob, list_essential_blobs(blobs, manifest)))

        if not is_hashed and await asyncio.to_thread(may_be_complete):
            return True
        return await self._fetcher.fetch_generation(manifest, is_retained=True)

    async def _rebuild_state(self, stale: Snapshot, state: CoreState, source: CoreState, final: list[int]) -> int:
        """Commit `state` with the released models of `source`. Return their generation, or 0 if it is lost.

        `final` are the generations of `stale` that may stay.
        """
        context, replica, manifests, newest = self._context, self._replica, self._chain.manifests, source.release
        kept = [number for number in final if await self._is_complete(stale, number, replica.blobs.has_peers)]
        once_released = [*state.released_generations, *(item.released for item in self._survey.releases.values())]
        once_released += (answer.served_generation for answer in self._survey.answers.values())
        released = await self._fetch_released(newest, once_released)
        release = Release(
            head=released,
            released=released,
            pending_folds=tuple(number for number in state.release.pending_folds if number in kept),
            **select_fields(state.release, RELEASE_RULES, Rule.COMMAND, Rule.UNITED, Rule.EPOCH),
            **select_fields(state, RELEASE_RULES, Rule.COPIED),  # Without a generation, no later step copies them.
            **select_fields(newest, RELEASE_RULES, Rule.FORMAT),
        )
        state = replace(
            state,
            release=replace(release, requests=()),
            recovered_release=replace(newest, released=released, rollout=None),
            **select_fields(CoreState(), STATE_RULES, Rule.ADOPTED),
        )
        base = Snapshot(stale.record, state, None, {}, {}, Ledger()).add_manifests(
            self._chain.signed_manifests.values()
        )
        in_trial = newest.recovery.list_generations() if newest.recovery else []
        named = {*release.pinned, *in_trial, newest.rollback_target, find_interrupted_import(base, newest, released)}
        candidates = sorted(manifests.keys() & {*named, released, newest.get_shadow()} - set(kept))
        fetched = [number for number in candidates if await self._fetcher.fetch_generation(manifests[number])]
        await self._fetcher.replicate_blobs(stale.record.version)
        if released and released not in kept:
            continued = await adopt_generations(context, replica, base, [released])
            refolded = await list_refolded(replica, continued, [*kept, *fetched])
            kept, fetched = ([key for key in numbers if key not in refolded] for numbers in (kept, fetched))
            pending = tuple(key for key in state.release.pending_folds if key in kept)
            base = base.replace_state(replace(state, release=replace(state.release, pending_folds=pending)))
        base = await adopt_state(context, replica, base, stale, kept)
        base = await adopt_generations(context, replica, base, sorted({*fetched, released} - {0, *base.state.retained}))
        cause = "the core recovered from the hubs"
        await self._claim_epoch()
        await continue_release(context, replica, base, source, released, stale.state.release, cause)
        return released

    async def _fetch_manifests(self) -> None:
        """Add the manifests around each generation that a machine names to the chain."""
        holder_ids: dict[int, list[str]] = {}
        for machine_id, answer in self._survey.answers.items():
            numbers = {max(answer.generations, default=0), answer.served_generation}
            for release in map(self._survey.releases.__getitem__, answer.records.releases):
                numbers.update(
                    (release.head, release.released, release.rollback_target or 0, release.get_shadow() or 0)
                )
                numbers.update(release.recovery.list_generations() if release.recovery else ())
            for number in numbers:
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


def _plan_read_back(survey: Survey, epoch: int) -> ReadBack:
    """Only a quorum's newest release names every final fold. Release 0.4.3 made no fold final."""
    highest = survey.highest
    earlier = highest.read_back or ReadBack(epoch, highest.min_generation)
    has_lost_hub = earlier.has_lost_hub or survey.has_lost_hub()
    if survey.is_forced() or survey.has_unknown_epoch() or earlier.is_forced or not highest.hub_sets:
        return ReadBack(epoch, tips=tuple(sorted({*earlier.tips, *highest.branch_tips})), has_lost_hub=has_lost_hub)
    stored = {number for answer in survey.answers.values() for number in answer.generations}
    pending = {*earlier.pending_folds, *highest.pending_folds}
    tips = {*earlier.tips, *highest.branch_tips, *(pending & stored)}
    return ReadBack(epoch, earlier.first_number, tuple(sorted(tips)), tuple(sorted(pending - tips)), has_lost_hub)
