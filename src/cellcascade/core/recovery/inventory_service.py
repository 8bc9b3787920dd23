"""Compares what hub machines store with the core's state, and reads back the generations that the core lacks."""

import asyncio

from msgspec.structs import replace

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.adoption import adopt_generations
from cellcascade.core.recovery.duplicates import drop_duplicate_branch, find_duplicate_generations
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_reports import list_majority_hubs
from cellcascade.core.store.branches import add_branch_tip
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import Snapshot
from cellcascade.delta.messages import REPORT_INVENTORY, Inventory, InventoryStatus
from cellcascade.errors import InputError
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext

CONDITION_NAME = "reading_generations"
UNREAD_CONDITION_NAME = "hubs_unread"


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
        self._holder_ids: dict[int, set[str]] = {}
        """The machines that have offered each generation that the core needs. They repeat their offers."""
        self._min_generation = 0
        self._min_generation_s = 0.0
        """Identifies the recovery to which the next two fields belong, and the time at which this site saw it."""
        self._read_machine_ids: set[str] = set()
        """The machines whose last inventory was complete, and had no generation that the core needs."""
        self._duplicate_numbers: set[int] = set()
        """The offered generations all of whose deltas the core has folded again."""
        self._checked_recovery: tuple[int, tuple[int, ...]] = (1, ())
        """The `min_generation` and `recovered` of the last state that had no duplicate branch."""
        router.add_handler(REPORT_INVENTORY, self._handle_inventory)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat_step(self._context, self._adopt_newest_offer, "generation_adoption_failed"))
            tasks.create_task(repeat_step(self._context, self._update_unread_hubs, "generation_adoption_failed"))
            tasks.create_task(repeat_step(self._context, self._drop_duplicate_branch, "generation_adoption_failed"))

    async def _drop_duplicate_branch(self) -> None:
        base = self._replica.snapshot
        recovery = base.state.min_generation, base.state.recovered
        if self._leadership.can_commit() and base.state.recovered and recovery != self._checked_recovery:
            if reduced := await drop_duplicate_branch(self._replica, base):
                await self._replica.commit_state(base, reduced.state)
            else:
                self._checked_recovery = recovery

    def _follow_recovery(self) -> None:
        if (min_generation := self._replica.snapshot.state.min_generation) != self._min_generation:
            self._min_generation, self._min_generation_s = min_generation, asyncio.get_running_loop().time()
            self._read_machine_ids, self._duplicate_numbers = set(), set()

    async def _update_unread_hubs(self) -> None:
        """Two machines of a hub store each generation for which it has deleted a delta, so any two offer them all.

        That holds only for two that have lost none, so one that has yet to copy its peers' generations does not count.
        """
        self._follow_recovery()
        base, fleet, state = self._replica.snapshot, self._context.fleet, self._replica.snapshot.state
        read_ids = set(list_majority_hubs(fleet, self._read_machine_ids)).difference(state.excluded_hub_ids)
        unread_ids = tuple(key for key in state.unread_hub_ids if key in fleet.hubs_by_id and key not in read_ids)
        is_late = asyncio.get_running_loop().time() > self._min_generation_s + fleet.release.generation_period_s
        explanation = (
            f"the core has not read back the generations of {', '.join(unread_ids)}; hubs hold the deltas from before "
            f"generation {state.loss_min_generation} until each of them returns, or is removed from the fleet file; "
            "a hub needs all three machines if one has restarted or lost a file while another was down; "
            "an excluded hub gets no release before its return"
        )
        if (lost_pins := state.list_unread_pins()) and not unread_ids:
            explanation = (
                f"the core has lost the pinned generations {lost_pins}; hubs hold the deltas from before generation "
                f"{state.loss_min_generation} until `restore` returns those generations, or `unpin` gives them up"
            )
        is_reported = self._leadership.can_commit() and (
            (is_late or state.excluded_hub_ids) if unread_ids else lost_pins
        )
        self._context.set_condition(UNREAD_CONDITION_NAME, explanation if is_reported else None)
        if self._leadership.can_commit() and unread_ids != state.unread_hub_ids:
            await self._replica.commit_state(base, replace(state, unread_hub_ids=unread_ids))

    async def _handle_inventory(self, peer: Peer, inventory: Inventory) -> InventoryStatus:
        self._leadership.check_can_commit()
        replica, hub_id = self._replica, self._context.fleet.get_hub(peer.node_id).id
        snapshot, state, offers = replica.snapshot, replica.snapshot.state, inventory.generations
        if (highest := max([inventory.horizon, *offers])) >= state.next_generation:
            raise InputError(f"generation {highest} is above the head, which is {state.release.head}")
        horizon = max(inventory.horizon, replica.horizons.get(hub_id, 0))
        replica.horizons = replica.horizons | {hub_id: horizon}  # A commit's thread may read the old dictionary.
        self._follow_recovery()
        known = [number for number in offers if number in self._duplicate_numbers or _is_known(snapshot, number)]
        missing_lineages = set(inventory.lineages) - snapshot.find_lineage_heads().keys()
        needed = [number for number, lineage in offers.items() if number not in known or lineage in missing_lineages]
        for number in needed:
            self._holder_ids.setdefault(number, set()).add(peer.node_id)
        is_read = not (needed or inventory.may_lack_generations)
        (self._read_machine_ids.add if is_read else self._read_machine_ids.discard)(peer.node_id)
        blocked = {*missing_lineages, *map(offers.__getitem__, needed)}
        blocked.update(key for key in inventory.lineages if snapshot.head is None or self._intake.is_round_full(key))
        required = state.release.list_required_generations()
        min_base_generation = state.loss_min_generation if state.unread_hub_ids or state.list_unread_pins() else 0
        return InventoryStatus(
            snapshot.ledger.get_horizon(hub_id),
            state.min_generation,
            required,
            known,
            sorted(blocked),
            min_base_generation,
        )

    async def _adopt_newest_offer(self) -> None:
        self._context.set_condition(CONDITION_NAME, None)
        if not self._holder_ids:
            return
        number = max(self._holder_ids)
        try:
            self._leadership.check_can_commit()
            self._context.set_condition(CONDITION_NAME, f"reading generations {sorted(self._holder_ids)} from hubs")
            await self._adopt_generation(number, sorted(self._holder_ids[number]))
            self._holder_ids.clear()  # It may contain the others.
        finally:
            self._holder_ids.pop(number, None)

    async def _adopt_generation(self, number: int, machine_ids: list[str]) -> None:
        context, replica = self._context, self._replica
        hub_ids = context.fleet.hubs_by_id
        fetcher = GenerationFetcher(context, self._transport, replica, self._keyring, machine_ids, hub_ids)
        manifests = await fetcher.fetch_manifests(machine_ids, number, 1)
        manifest = replica.snapshot.add_manifests(manifests).manifests.get(number)
        if manifest is None or not await fetcher.fetch_generation(manifest):
            raise RetryLaterError(f"{', '.join(machine_ids)} did not return generation {number}")
        base = (await replica.read_snapshot()).add_manifests(manifests)
        has_lineage = any(base.manifests[key].lineage == manifest.lineage for key in base.state.retained)
        if has_lineage and await find_duplicate_generations(replica, base, [number]):
            if base.state.min_generation == self._min_generation:
                self._duplicate_numbers.add(number)
        else:
            await fetcher.replicate_blobs(base.record.version)
            self._leadership.check_can_commit()
            await replica.commit_snapshot(await adopt_generations(context, replica, base, [number]))
        fetcher.unpin_blobs()


def _is_known(snapshot: Snapshot, number: int) -> bool:
    """Return whether the core's ledger lists every delta in generation `number`."""
    if snapshot.state.has_retained(number):
        return True
    tips = snapshot.state.branch_tips
    return number in snapshot.manifests and number not in add_branch_tip(tips, number, snapshot.build_graph())
