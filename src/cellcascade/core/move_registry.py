"""Tells each hub which of its towers another hub lists since a move (journal/bug-restored-moved-tower-goes-back.md)."""

import asyncio
from collections import Counter

from cellcascade.generation.messages import ACTIVATION_QUORUM, MOVE_REPORT_LIFETIME_S, REPORT_MOVES, MoveStatus
from cellcascade.link.rpc import Peer, Router
from cellcascade.node.context import NodeContext


def add_move_handler(context: NodeContext, router: Router) -> None:
    """The reports are only in memory. After a restart, the responses are incomplete until the hubs repeat them."""
    report_times: dict[str, float] = {}
    reported_counts: dict[str, dict[str, int]] = {}

    async def handle_report(peer: Peer, counts: dict[str, int]) -> MoveStatus:
        fleet, now = context.fleet, asyncio.get_running_loop().time()
        report_times[peer.node_id] = now
        reported_counts[peer.node_id] = {tower_id: count for tower_id, count in counts.items() if count}
        highest = {key: fleet.towers_by_id[key].rehome_count for key in counts if key in fleet.towers_by_id}
        machine_counts = Counter[str]()
        for hub in fleet.hubs:
            machine_ids = [machine.id for machine in hub.machines if machine.id in report_times]
            current_ids = [key for key in machine_ids if now - report_times[key] < MOVE_REPORT_LIFETIME_S]
            machine_counts[hub.id] = len(current_ids)
            # A quorum supersedes a dead machine's report, which may list a move that has been reverted.
            for machine_id in current_ids if len(current_ids) >= ACTIVATION_QUORUM else machine_ids:
                reported = reported_counts[machine_id]
                for tower_id in reported.keys() & counts.keys():
                    highest[tower_id] = max(highest.get(tower_id, 0), reported[tower_id])
        other_hub_ids = fleet.hubs_by_id.keys() - {fleet.get_hub(peer.node_id).id}
        return MoveStatus(
            {tower_id: count for tower_id, count in highest.items() if count > counts[tower_id]},
            is_complete=all(machine_counts[hub_id] >= ACTIVATION_QUORUM for hub_id in other_hub_ids),
        )

    router.add_handler(REPORT_MOVES, handle_report)
