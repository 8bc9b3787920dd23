"""Compares what hub machines store with the core's state, and reads back the generations that the core lacks."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Container, Iterable
from typing import Literal

from msgspec.structs import replace

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.policy.branches import add_branch_tip
from cellcascade.core.policy.state import CoreState
from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.adoption import adopt_generations
from cellcascade.core.recovery.archived_ledgers import ArchivedLedgers
from cellcascade.core.recovery.archived_lineages import ArchivedLineages
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.second_folds import list_refolded
from cellcascade.core.store.archive_reader import ArchiveSource
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.messages import REPORT_INVENTORY, Inventory, InventoryStatus
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, ReadBack, Signed
from cellcascade.generation.quorum import has_recovery_quorum
from cellcascade.generation.recovery_messages import CONFIRM_REMOVAL
from cellcascade.generation.signing import verify_record
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext

CONDITION_NAME = "reading_generations"
UNREAD_CONDITION_NAME = "hubs_unread"

_Verdict = Literal["needed", "new deltas", "redundant", "declined", "doubtful base", "refolded base"]
"""Hubs delete a redundant offer, and keep a declined one. For the last two, the core prefers an archived generation."""


class InventoryService:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        intake: BatchIntake,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._leadership = leadership
        self._intake = intake
        self._keyring = keyring
        self._archives = ArchivedLineages(context, transport, router, replica, keyring)
        self.archived_tips = ArchivedLedgers(context, transport, router, replica, keyring)
        self._holder_ids: dict[int, set[str]] = {}
        """The machines that have offered each generation that the core needs. They repeat their offers."""
        self._min_generation = 0
        self._min_generation_s = 0.0
        """Identifies the recovery to which the next four fields belong, and the time at which this site saw it."""
        self._needed_offers: dict[str, list[int]] = {}
        """For each machine whose last inventory was complete, the generations in it that the core needs."""
        self._redundant_numbers: set[int] = set()
        """The offered folds that have no delta which the core lacks."""
        self._declined_heads: dict[int, int] = {}
        """For each declined offer, the head at that time. A later fold may make it redundant."""
        self._has_rebuilt_hub = False
        """Whether an unread hub has reported that it may have lost its disks."""
        self._missing_lineages: dict[str, set[int]] = {}
        """By machine, the lineages of its deltas of which the core had no generation."""
        router.add_handler(REPORT_INVENTORY, self._handle_inventory)
        router.add_guard(CONFIRM_REMOVAL, self._check_all_read)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for step in (self.archived_tips.mark_tips, self.archived_tips.mark_archive, self._forget_lost_tips):
                tasks.create_task(repeat_step(self._context, step, "archive_failed"))
            for step in (self._adopt_newest_offer, self._adopt_archived_base, self._update_unread_hubs):
                tasks.create_task(repeat_step(self._context, step, "generation_adoption_failed"))

    async def _forget_lost_tips(self) -> None:
        if self._leadership.can_commit():
            await self.archived_tips.forget_lost_tips(self._replica.snapshot)

    async def _check_all_read(self) -> None:
        """A hub that is about to be removed may have the only copy of a generation that the core has yet to read."""
        if self._leadership.can_commit() and (self._replica.snapshot.state.get_read_back() or self._holder_ids):
            raise RetryLaterError(
                "the core has yet to read generations back; wait until `cellcascade status` shows neither "
                f"{CONDITION_NAME} nor {UNREAD_CONDITION_NAME}"
            )

    def _follow_recovery(self) -> None:
        if (min_generation := self._replica.snapshot.state.min_generation) != self._min_generation:
            self._min_generation, self._min_generation_s = min_generation, asyncio.get_running_loop().time()
            self._needed_offers, self._redundant_numbers, self._declined_heads = {}, set(), {}
            self._has_rebuilt_hub = False

    async def _update_unread_hubs(self) -> None:
        """Two machines of a hub store each generation for which it has deleted a delta, so any two offer them all.

        That holds only for two that have lost none, so one that has yet to copy its peers' generations does not count.
        """
        self._follow_recovery()
        base, fleet, state = self._replica.snapshot, self._context.fleet, self._replica.snapshot.state
        if not (self._leadership.can_commit() and (read_back := state.get_read_back())):
            self._context.set_condition(UNREAD_CONDITION_NAME, None)
            return
        is_hub_lost = self._has_rebuilt_hub or not fleet.hubs_by_id.keys() >= set(state.unread_hub_ids)
        if is_hub_lost and read_back.is_forced and not read_back.has_lost_hub:
            await self._replica.commit_state(
                base, state.update_release(read_back=replace(read_back, has_lost_hub=True))
            )
            return
        unread_ids = self._list_unread_hubs(state, {key for key, numbers in self._needed_offers.items() if not numbers})
        if not unread_ids or self._has_read_final_folds(base, read_back, unread_ids):
            await self._finish_read_back(base, read_back)
            return
        is_late = asyncio.get_running_loop().time() > self._min_generation_s + fleet.release.generation_period_s
        absent_ids = self._list_unread_hubs(state, self._needed_offers) or unread_ids
        explanation = (
            f"the core has not read back the generations of {', '.join(absent_ids)}; hubs hold the deltas from before "
            f"generation {read_back.end_number} until each of them returns, or is removed from the fleet file; "
            "a hub needs all three machines if one has restarted or lost a file while another was down"
        )
        self._context.set_condition(UNREAD_CONDITION_NAME, explanation if is_late or read_back.is_forced else None)
        if unread_ids != state.unread_hub_ids:
            await self._replica.commit_state(base, replace(state, unread_hub_ids=unread_ids))

    async def _finish_read_back(self, base: Snapshot, read_back: ReadBack) -> None:
        """An archive that cannot be read holds deltas back only if a tip has left the core, or a hub is lost."""
        folds = []
        try:
            archived = await self.archived_tips.read_ledger(base)
            has_all_tips = all(self._is_known(base, number) for number in read_back.tips)
            if read_back.is_forced or read_back.has_lost_hub or not has_all_tips:
                # A core that has recovered no generation has no base for the deltas that it would fold again.
                is_required = read_back.has_lost_hub and base.state.recovered_release.released > 0
                folds = await self.archived_tips.list_unmarked_folds(base, is_required)
        except RetryLaterError as error:
            explanation = f"{error}; hubs hold the deltas from before generation {read_back.end_number}"
            self._context.set_condition(UNREAD_CONDITION_NAME, explanation)
            raise
        await self._adopt_archived_folds(read_back, folds)
        if (base := self._replica.snapshot).state.get_read_back() != read_back:  # Another recovery has followed.
            return
        state = replace(base.state, unread_hub_ids=(), covered_archived_tips=base.state.release.archived_tips)
        base = base.replace_state(state.update_release(read_back=None))
        if archived.hubs:
            ledger = await asyncio.to_thread(base.ledger.merge_ledger, archived)
            await self._replica.commit_snapshot(dataclasses.replace(base, ledger=ledger))
        else:
            await self._replica.commit_state(base, base.state)
        self._context.log.emit_event("read_back_finished")

    async def _adopt_archived_folds(self, read_back: ReadBack, folds: list[tuple[Signed, str]]) -> None:
        """Read the final folds that only lost hubs and an archive have, before their deltas are folded again."""
        context, replica = self._context, self._replica
        for signed, site_id in folds:
            source = ArchiveSource(context, self._transport, site_id)
            with contextlib.suppress(InputError):  # It is damaged, or from another deployment.
                manifest, released = verify_record(signed, Manifest, self._keyring), replica.snapshot.released
                is_own_fleet = released and released.provenance.fleet_token == manifest.provenance.fleet_token
                if manifest.number >= read_back.end_number or not is_own_fleet:
                    continue
                fetcher = GenerationFetcher(context, replica, self._keyring, (), source)
                if not self._is_known(replica.snapshot, manifest.number) and await fetcher.fetch_ledger(manifest):
                    verdict = await self._examine_generation(replica.snapshot.add_manifests([signed]), manifest)
                    if verdict == "new deltas" and await fetcher.fetch_generation(manifest):
                        await self._read_generation(fetcher, manifest, [signed], verdict)

    def _list_unread_hubs(self, state: CoreState, machine_ids: Container[str]) -> tuple[str, ...]:
        """Return the hubs of the open read-back that have fewer than two of `machine_ids`."""
        hubs = (hub for hub in self._context.fleet.hubs if hub.id in state.unread_hub_ids)
        return tuple(hub.id for hub in hubs if sum(node.id in machine_ids for node in hub.machines) < 2)

    def _omit_deferred(self, state: CoreState, numbers: Iterable[int]) -> list[int]:
        """A fold that may be void waits for every hub's offers. Its refold then has a higher number, and is first."""
        is_hub_absent = self._list_unread_hubs(state, self._needed_offers)
        return [number for number in numbers if not (is_hub_absent and _may_be_void(state, number))]

    def _has_read_final_folds(self, base: Snapshot, read_back: ReadBack, unread_ids: tuple[str, ...]) -> bool:
        if read_back.is_forced or not all(self._is_known(base, number) for number in read_back.tips):
            return False
        read_ids = self._context.fleet.hubs_by_id.keys() - unread_ids
        has_quorum = all(has_recovery_quorum(hub_ids, read_ids) for hub_ids in base.state.release.hub_sets)
        return has_quorum or all(self._is_known(base, number) for number in read_back.pending_folds)

    def _is_known(self, snapshot: Snapshot, number: int) -> bool:
        """Return whether the core has every delta in generation `number`, and needs it as no lineage's only tip."""
        if snapshot.state.has_retained(number) or number in self._redundant_numbers:
            return True
        if number not in snapshot.manifests or snapshot.lacks_lineage_tip(number):
            return False
        return number not in add_branch_tip(snapshot.state.branch_tips, number, snapshot.build_graph())

    def _is_needed(self, snapshot: Snapshot, number: int, is_base: bool) -> bool:
        """Return whether to examine an offer. `is_base` tells that deltas wait for the lineage of `number`."""
        if self._declined_heads.get(number) == snapshot.state.release.head:
            return False
        if number in snapshot.state.list_missing_generations():
            return True
        if is_base or self._is_known(snapshot, number):
            return is_base
        if read_back := snapshot.state.get_read_back():
            return number >= read_back.first_number or number in (*read_back.tips, *read_back.pending_folds)
        return True  # A recovery that counted old images, or missed a forced epoch, has not read every final fold.

    async def _handle_inventory(self, peer: Peer, inventory: Inventory) -> InventoryStatus:
        self._leadership.check_can_commit()
        replica, hub_id = self._replica, self._context.fleet.get_hub(peer.node_id).id
        snapshot, state, offers = replica.snapshot, replica.snapshot.state, inventory.generations
        if (highest := max([inventory.horizon, *offers])) >= state.next_generation:
            raise InputError(f"generation {highest} is above the head, which is {state.release.head}")
        horizon = max(inventory.horizon, replica.horizons.get(hub_id, 0))
        replica.horizons = replica.horizons | {hub_id: horizon}  # A commit's thread may read the old dictionary.
        self._follow_recovery()
        self._has_rebuilt_hub |= inventory.first_head >= state.min_generation and hub_id in state.unread_hub_ids
        heads, read_back = snapshot.find_lineage_heads(), state.get_read_back()
        missing_lineages = self._missing_lineages[peer.node_id] = set(inventory.lineages) - heads.keys()
        awaited = self._list_awaited_lineages()
        needed = [key for key, lineage in offers.items() if self._is_needed(snapshot, key, lineage in awaited)]
        known = [key for key in offers if self._is_known(snapshot, key)]
        for number in needed:
            self._holder_ids.setdefault(number, set()).add(peer.node_id)
        self._needed_offers[peer.node_id] = needed
        if inventory.may_lack_generations:
            del self._needed_offers[peer.node_id]
        blocked = {*missing_lineages, *(offers[number] for number in self._omit_deferred(state, needed))}
        blocked.update(key for key in inventory.lineages if snapshot.head is None or self._intake.is_round_full(key))
        required = state.release.list_required_generations()
        return InventoryStatus(
            snapshot.ledger.get_horizon(hub_id),
            state.min_generation,
            required,
            known,
            sorted(blocked),
            read_back.end_number if read_back else 0,
            {lineage: heads[lineage] for lineage in inventory.lineages if lineage in heads},
            self._intake.reports.list_retaining_towers(hub_id, inventory.first_head) if inventory.first_head else [],
        )

    def _list_awaited_lineages(self) -> set[int]:
        return set[int]().union(*self._missing_lineages.values()) - self._replica.snapshot.find_lineage_heads().keys()

    async def _adopt_archived_base(self) -> None:
        """Read a generation of an awaited lineage that no hub offers."""
        is_idle = self._leadership.can_commit() and not (
            self._holder_ids or self._replica.snapshot.state.get_read_back()
        )
        if is_idle and (lineages := sorted(self._list_awaited_lineages())):
            # One that the archives lack must not block the others.
            await self._read_archived_base(self._context.random.choice(lineages))

    async def _read_archived_base(self, lineage: int) -> None:
        signed, archive = await self._archives.find_generation(lineage)
        fetcher = GenerationFetcher(self._context, self._replica, self._keyring, (), archive)
        await self._read_generation(fetcher, verify_record(signed, Manifest, self._keyring), [signed])

    async def _adopt_newest_offer(self) -> None:
        self._context.set_condition(CONDITION_NAME, None)
        if not (numbers := sorted(self._omit_deferred(self._replica.snapshot.state, self._holder_ids))):
            return
        holder_ids = sorted(self._holder_ids[number := numbers[-1]])
        try:
            self._leadership.check_can_commit()
            self._context.set_condition(CONDITION_NAME, f"reading generations {numbers} from hubs")
            await self._adopt_generation(number, holder_ids)
            snapshot = self._replica.snapshot  # The generation may contain the others.
            self._holder_ids = {
                key: ids for key, ids in self._holder_ids.items() if self._is_needed(snapshot, key, False)
            }
        except SYNC_ERRORS:
            self._needed_offers = {key: item for key, item in self._needed_offers.items() if key not in holder_ids}
            raise
        finally:
            self._holder_ids.pop(number, None)

    async def _adopt_generation(self, number: int, machine_ids: list[str]) -> None:
        """Decide from the ledger of the offered generation `number` whether to download its models."""
        replica = self._replica
        fetcher = GenerationFetcher(self._context, replica, self._keyring, machine_ids)
        manifests = await fetcher.fetch_manifests(machine_ids, number, 1)
        manifest = replica.snapshot.add_manifests(manifests).manifests.get(number)
        if manifest is None or not await fetcher.fetch_ledger(manifest):
            raise RetryLaterError(f"the nodes that offer generation {number} did not return its ledger")
        base = (await replica.read_snapshot()).add_manifests(manifests)
        verdict = await self._examine_generation(base, manifest)
        if verdict in ("doubtful base", "refolded base"):
            try:
                await self._read_archived_base(manifest.lineage)
                return
            except RetryLaterError:
                if verdict == "refolded base" and not self._context.fleet.release.expire_branches:
                    raise
        if verdict in ("redundant", "declined"):
            self._record_verdict(base, number, verdict)
            fetcher.unpin_blobs()
        else:
            await self._read_generation(fetcher, manifest, manifests, verdict)

    async def _examine_generation(self, base: Snapshot, manifest: Manifest) -> _Verdict:
        state, number, read_back = base.state, manifest.number, base.state.get_read_back()
        is_base = base.lacks_lineage_tip(number) or (
            manifest.lineage not in base.find_lineage_heads()
            and bool(read_back or base.head is None or manifest.lineage in self._list_awaited_lineages())
        )
        ledger = await self._replica.load_ledger(manifest.ledger, number) if manifest.ledger else base.ledger
        manifests = base.build_graph().manifests
        is_ledger_exact = not any(manifests[key].has_superset_ledger for key in state.retained)
        has_new_deltas = not (is_ledger_exact and base.ledger.lists_all_deltas(ledger))
        adopted: _Verdict = "new deltas" if has_new_deltas else "needed"
        is_missing, is_late = number in state.list_missing_generations(), base.head is not None and not read_back
        # Only its manifest, which is not committed, may show that a branch tip contains it.
        is_redundant = self._is_known(base, number) or ((is_late or manifest.kind == "learned") and not has_new_deltas)
        if is_redundant and not (is_base or is_missing):
            return "redundant"
        if number in (*state.lost_generations, state.interrupted_import, *(read_back.tips if read_back else ())):
            return adopted
        if is_ledger_exact and await list_refolded(self._replica, base, [number]):
            return "refolded base" if is_base and is_late else "declined"
        if is_late and not (is_missing or state.has_retained(number) or base.ledger.lacks_any_delta(ledger)):
            # It may be a void fold whose second fold is archived, or whose IDs the ledger has forgotten.
            return "doubtful base" if is_base else "declined"
        return adopted

    def _record_verdict(self, base: Snapshot, number: int, verdict: _Verdict) -> None:
        if base.state.min_generation != self._min_generation:
            return
        if verdict == "redundant":
            self._redundant_numbers.add(number)
            return
        if number not in self._declined_heads:
            self._context.log.emit_event("generation_declined", "warning", generation=number)
        self._declined_heads[number] = base.state.release.head

    async def _read_generation(
        self, fetcher: GenerationFetcher, manifest: Manifest, manifests: list[Signed], verdict: _Verdict | None = None
    ) -> None:
        """`verdict` is that of an offer before the download. An archive has only final folds, which need none."""
        context, replica, number = self._context, self._replica, manifest.number
        if not await fetcher.fetch_generation(manifest):
            raise RetryLaterError(f"the nodes that offer generation {number} did not return it")
        base = (await replica.read_snapshot()).add_manifests(manifests)
        current = await self._examine_generation(base, manifest)
        if verdict and current != verdict:
            raise RetryLaterError(f"a commit has changed whether the core needs generation {number}")
        await fetcher.replicate_blobs(base.record.version)
        self._leadership.check_can_commit()
        is_base = base.lacks_lineage_tip(number) or manifest.lineage not in base.find_lineage_heads()
        if self._is_needed(base, number, is_base):
            base = await adopt_generations(context, replica, base, [number])
            if current in ("new deltas", "refolded base"):  # Perhaps only this hub stores it.
                pending = (*base.state.release.pending_folds, number)
                base = base.replace_state(base.state.update_release(pending_folds=pending))
            await replica.commit_snapshot(base)
        fetcher.unpin_blobs()


def _may_be_void(state: CoreState, number: int) -> bool:
    """After `exclude`, the core cannot tell whether an earlier recovery has voided a fold that no release lists."""
    if not ((read_back := state.release.read_back) and read_back.is_forced):
        return False
    return number not in (*read_back.tips, *state.list_missing_generations())
