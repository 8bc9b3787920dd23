"""Compares what hub machines store with the core's state, and reads back the generations that the core lacks."""

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.adoption import adopt_generations
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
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
        router.add_handler(REPORT_INVENTORY, self._handle_inventory)

    async def run(self) -> None:
        await repeat_step(self._context, self._adopt_newest_offer, "generation_adoption_failed")

    async def _handle_inventory(self, peer: Peer, inventory: Inventory) -> InventoryStatus:
        self._leadership.check_can_commit()
        replica, hub_id = self._replica, self._context.fleet.get_hub(peer.node_id).id
        snapshot, state, offers = replica.snapshot, replica.snapshot.state, inventory.generations
        if (highest := max([inventory.horizon, *offers])) >= state.next_generation:
            raise InputError(f"generation {highest} is above the head, which is {state.release.head}")
        horizon = max(inventory.horizon, replica.horizons.get(hub_id, 0))
        replica.horizons = replica.horizons | {hub_id: horizon}  # A commit's thread may read the old dictionary.
        known = [number for number in offers if _is_known(snapshot, number)]
        missing_lineages = set(inventory.lineages) - snapshot.find_lineage_heads().keys()
        needed = [number for number, lineage in offers.items() if number not in known or lineage in missing_lineages]
        for number in needed:
            self._holder_ids.setdefault(number, set()).add(peer.node_id)
        blocked = {*missing_lineages, *map(offers.__getitem__, needed)}
        blocked.update(key for key in inventory.lineages if snapshot.head is None or self._intake.is_round_full(key))
        required = state.release.list_required_generations()
        return InventoryStatus(
            snapshot.ledger.get_horizon(hub_id), state.min_generation, required, known, sorted(blocked)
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
        base = await replica.read_snapshot()
        await fetcher.replicate_blobs(base.record.version)
        self._leadership.check_can_commit()
        await replica.commit_snapshot(
            await adopt_generations(context, replica, base.add_manifests(manifests), [number])
        )
        fetcher.unpin_blobs()


def _is_known(snapshot: Snapshot, number: int) -> bool:
    """Return whether the core's ledger lists every delta in generation `number`."""
    if snapshot.state.has_retained(number):
        return True
    tips = snapshot.state.release.branch_tips
    return number in snapshot.manifests and number not in add_branch_tip(tips, number, snapshot.manifests)
