"""Collects the hubs' horizons for the next ledger, and the folded IDs that a recovered core has lost."""

import asyncio

from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.ledger import UNKNOWN_HUB
from cellcascade.core.store.replica import Replica
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.delta.messages import REPORT_FOLDED, LedgerStatus
from cellcascade.errors import InputError
from cellcascade.link.rpc import Peer, Router
from cellcascade.node.context import NodeContext

LOSS_CONDITION = "updates_lost"
LOSS_CONDITION_DURATION_S = 86_400


class LedgerService:
    def __init__(self, context: NodeContext, router: Router, replica: Replica, leadership: Leadership) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._lost_counts: dict[str, int] = {}
        router.add_handler(REPORT_FOLDED, self._handle_report)

    async def _handle_report(self, peer: Peer, folded: DeltaIdSet) -> LedgerStatus:
        self._leadership.check_can_commit()
        replica, hub_id = self._replica, self._context.fleet.get_hub(peer.node_id).id
        ledger, state = replica.snapshot.ledger, replica.snapshot.state
        if folded.horizon > state.release.head:
            raise InputError(f"horizon {folded.horizon} is above the head, which is {state.release.head}")
        update = replica.ledger_updates.get(hub_id, DeltaIdSet()).copy()
        if folded.ranges:
            known = DeltaIdSet(dict(ledger.hubs.get(UNKNOWN_HUB, DeltaIdSet()).ranges))
            for ids in (ledger.hubs.get(hub_id, DeltaIdSet()), update, DeltaIdSet(horizon=folded.horizon)):
                known.update(ids)
            known_count = known.count_ids()
            known.update(folded)
            if lost_count := known.count_ids() - known_count:
                self._report_loss(hub_id, lost_count)
        update.update(folded)
        replica.ledger_updates = replica.ledger_updates | {hub_id: update}  # A commit's thread may read the old one.
        return LedgerStatus(ledger.get_horizon(hub_id), state.min_generation)

    def _report_loss(self, hub_id: str, lost_count: int) -> None:
        context = self._context
        context.log.emit_event("updates_lost", "error", hub=hub_id, delta_count=lost_count)
        context.metrics["deltas_lost_total"] += lost_count
        self._lost_counts[hub_id] = self._lost_counts.get(hub_id, 0) + lost_count
        counts = ", ".join(f"{count} of {key}" for key, count in self._lost_counts.items())
        context.conditions[LOSS_CONDITION] = f"deltas were folded into generations that the core lost: {counts}"
        asyncio.get_running_loop().call_later(LOSS_CONDITION_DURATION_S, context.conditions.pop, LOSS_CONDITION, None)
