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
                report_lost_deltas(self._context, "updates_lost", lost_count, hub=hub_id)
        update.update(folded)
        replica.ledger_updates = replica.ledger_updates | {hub_id: update}  # A commit's thread may read the old one.
        return LedgerStatus(ledger.get_horizon(hub_id), state.min_generation)


def report_lost_deltas(context: NodeContext, event: str, delta_count: int, **fields: object) -> None:
    context.log.emit_event(event, "error", delta_count=delta_count, **fields)
    context.metrics["deltas_lost_total"] += delta_count
    total_count = int(context.metrics["deltas_lost_total"])
    context.conditions[LOSS_CONDITION] = f"{total_count} deltas were lost with the core's disks; see the {event} events"
    asyncio.get_running_loop().call_later(LOSS_CONDITION_DURATION_S, context.conditions.pop, LOSS_CONDITION, None)
