"""What hubs and towers have reported about the deltas that the core has not received."""

import asyncio
import itertools
from collections import OrderedDict
from dataclasses import dataclass

from cellcascade.config.fleet import Fleet, Tower
from cellcascade.core.fleet_status import DISCONNECT_INTERVAL_COUNT, FleetStatus
from cellcascade.delta.records import DeltaId, Refusal, RefusalReason
from cellcascade.generation.operator_messages import DeltaReport
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.node_reports import NodeReports

MAX_REPORTED_DELTA_COUNT = 50_000
MAX_LISTED_TOWER_COUNT = 3
MIN_FIRST_OFFER_TIMEOUT_S = 20.0
"""A restarted machine offers its deltas within this time, plus 3% of the generation period."""


@dataclass(frozen=True, slots=True)
class _Offer:
    holder_ids: tuple[str, ...]
    time_s: float
    head: int
    """The delta's base generation is not above this."""


class DeltaReports:
    def __init__(self, context: NodeContext, status: FleetStatus) -> None:
        self._context = context
        self._status = status
        self._entries: OrderedDict[DeltaId, _Offer | RefusalReason] = OrderedDict()
        """Overflow drops the oldest."""
        self._moved_towers: tuple[Fleet | None, list[Tower]] = None, []

    def add_offer(self, delta_id: DeltaId, holder_ids: tuple[str, ...], head: int) -> None:
        """A delta becomes saved with two holders, and stays so while one of them remains."""
        previous = self._entries.get(delta_id)
        if len(holder_ids) >= (1 if isinstance(previous, _Offer) else 2):
            first_head = previous.head if isinstance(previous, _Offer) else head
            self._set_entry(delta_id, _Offer(tuple(sorted(holder_ids)), asyncio.get_running_loop().time(), first_head))

    def add_refusal(self, refusal: Refusal) -> None:
        self._set_entry(refusal.id, refusal.reason)

    def list_refusals(self, delta_ids: list[DeltaId]) -> list[Refusal]:
        return [Refusal(key, entry) for key in delta_ids if isinstance(entry := self._entries.get(key), RefusalReason)]

    def list_saved_ids(self, delta_ids: list[DeltaId]) -> list[DeltaId]:
        return [key for key in delta_ids if isinstance(self._entries.get(key), _Offer)]

    def remove_entry(self, delta_id: DeltaId) -> None:
        self._entries.pop(delta_id, None)

    def build_report(self, delta_id: DeltaId) -> DeltaReport:
        """A holder that is disconnected, or has just restarted, proves neither that the delta is saved nor lost."""
        entry = self._entries.get(delta_id)
        if not isinstance(entry, _Offer):
            return DeltaReport("refused", reason=entry) if entry else DeltaReport("unknown")
        fleet, connected = self._context.fleet, self._status.get_connected_nodes()
        holders = [connected.get(key) for key in entry.holder_ids if key in fleet.machines_by_id]
        offer_age_s = asyncio.get_running_loop().time() - entry.time_s
        is_recent = offer_age_s < DISCONNECT_INTERVAL_COUNT * fleet.telemetry.report_interval_s
        if any(_get_start_time_s(holder) <= entry.time_s if holder else is_recent for holder in holders):
            return DeltaReport("saved", machine_ids=entry.holder_ids)
        timeout_s = MIN_FIRST_OFFER_TIMEOUT_S + 0.03 * fleet.release.generation_period_s
        are_copies_lost = all(
            holder and holder.uptime_ms > 1000 * timeout_s and not holder.newest.conditions for holder in holders
        )
        tower = connected.get(delta_id.tower_id)
        is_tower_copy_lost = delta_id.tower_id not in fleet.towers_by_id or (
            tower is not None and not 0 < tower.oldest_retained_base <= entry.head
        )
        return DeltaReport("lost" if are_copies_lost and is_tower_copy_lost else "unknown")

    def list_retaining_towers(self, hub_id: str, max_base: int) -> list[str]:
        """Return the first towers that may retain a delta which `hub_id` has acknowledged, on a base up to `max_base`.

        A report counts only if it names a later generation, and so follows each such acknowledgement.
        """
        reports = self._status.get_known_nodes()

        def may_retain_delta(tower_id: str) -> bool:
            item = reports.get(tower_id)
            return not item or item.generation <= max_base or 0 < item.oldest_retained_base <= max_base

        if (fleet := self._context.fleet) is not self._moved_towers[0]:
            self._moved_towers = fleet, [tower for tower in fleet.towers if tower.rehome_count]
        moved = (tower for tower in self._moved_towers[1] if tower.hub != hub_id)
        tower_ids = (tower.id for tower in itertools.chain(fleet.towers_by_hub_id.get(hub_id, ()), moved))
        return list(itertools.islice(filter(may_retain_delta, tower_ids), MAX_LISTED_TOWER_COUNT))

    def _set_entry(self, delta_id: DeltaId, entry: _Offer | RefusalReason) -> None:
        self._entries[delta_id] = entry
        if len(self._entries) > MAX_REPORTED_DELTA_COUNT:
            self._entries.popitem(last=False)


def _get_start_time_s(reports: NodeReports) -> float:
    return reports.received_s - reports.uptime_ms / 1000
