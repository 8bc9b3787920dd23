"""Reports this hub's towers to the core, and learns which of them have moved without a change of its own settings."""

import asyncio
import contextlib
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from cellcascade.config.fleet import Tower
from cellcascade.generation.messages import MOVE_REPORT_LIFETIME_S, REPORT_MOVES
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.link.rpc import MAX_LONG_POLL_S, CallError, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier
from cellcascade.node.site_tasks import run_for_each_site

REPORT_INTERVAL_S = 10.0
MIN_REPORT_INTERVAL_S = 0.2
REPORT_TIMEOUT_S = 6.0
MAX_PLAIN_POLL_WAIT_S = 0.05
"""Half of an INVOKE's hold time. A later response needs a second round trip, which the tower's timeout excludes."""


@dataclass
class _SiteState:
    acknowledged_counts: dict[str, int] = field(default_factory=dict)
    higher_counts: dict[str, int] = field(default_factory=dict)


class MoveTracker:
    def __init__(self, context: NodeContext, transport: Transport, state: HubGenerationState) -> None:
        self._context = context
        self._transport = transport
        self._state = state
        self._sites: dict[str, _SiteState] = {}
        self._counts: dict[str, int] = {}
        """The `rehome_count` of each tower in this machine's settings."""
        self._listing_times: dict[tuple[str, int], float] = {}
        """By item of `_counts`, the time from which every report includes it."""
        self._request_count = 0
        self._completed_request_count = 0
        """The value of `_request_count` at the start of the last report that got a complete response."""
        self._changed = Notifier()

    async def run(self) -> None:
        await run_for_each_site(self._context, self._report_to_site)

    def set_towers(self, towers: Iterable[Tower]) -> None:
        if (counts := {tower.id: tower.rehome_count for tower in towers}) != self._counts:
            now, self._counts = asyncio.get_running_loop().time(), counts
            self._listing_times = {item: self._listing_times.get(item, now) for item in counts.items()}
            self._request_report()

    def get_foreign_count(self, tower_id: str) -> int:
        """Return the tower's `rehome_count` on other nodes if that exceeds this machine's, and otherwise 0."""
        return max((site.higher_counts.get(tower_id, 0) for site in self._sites.values()), default=0)

    def is_move_reported(self, tower_id: str) -> bool:
        """Return whether each site knows the tower's last move, or has no current report that omits it."""
        if not (count := self._context.fleet.towers_by_id[tower_id].rehome_count):
            return True
        age_s = asyncio.get_running_loop().time() - self._listing_times.get((tower_id, count), math.inf)
        return age_s >= MOVE_REPORT_LIFETIME_S + REPORT_TIMEOUT_S or all(
            site_id in self._sites and self._sites[site_id].acknowledged_counts.get(tower_id) == count
            for site_id in self._context.fleet.site_ids
        )

    async def refresh_moves(self, hold_s: float) -> bool:
        """Return whether `get_foreign_count` covers every earlier move, or the hub is cut off from the core.

        Otherwise the core confirms releases, which give a tower a bound that no move invalidates.
        `hold_s` is that of the tower's poll. If it is 0, the wait is too short to show that no site responds.
        """
        settings, request_count = self._context.fleet.distribution, self._request_report()
        timeout_s = min(settings.poll_timeout_s, MAX_LONG_POLL_S) / 2

        def is_complete() -> bool:
            return self._completed_request_count >= request_count

        if not hold_s:
            return await self._changed.wait_until(is_complete, min(timeout_s, MAX_PLAIN_POLL_WAIT_S))
        if await self._changed.wait_until(is_complete, timeout_s) or self._is_cut_off():
            return True
        return await self._changed.wait_until(is_complete, hold_s - timeout_s)

    def _is_cut_off(self) -> bool:
        settings = self._context.fleet.distribution
        silence_s = asyncio.get_running_loop().time() - max(self._state.core_contact_time, self._state.start_time)
        return silence_s > settings.poll_interval_s + 2 * settings.poll_timeout_s

    def _request_report(self) -> int:
        self._request_count += 1
        self._changed.notify_waiters()
        return self._request_count

    async def _report_to_site(self, site_id: str) -> None:
        site = self._sites[site_id] = _SiteState()
        try:
            while True:
                await self._send_report(site_id, site)
        finally:
            del self._sites[site_id]

    async def _send_report(self, site_id: str, site: _SiteState) -> None:
        """Send one report, and wait until the next is due."""
        counts, request_count = self._counts, self._request_count
        with contextlib.suppress(CallError):  # The release tracker reports an unreachable site.
            status = await self._transport.call_method(site_id, REPORT_MOVES, counts, REPORT_TIMEOUT_S)
            site.acknowledged_counts, site.higher_counts = counts, status.rehome_counts
            if status.is_complete:
                self._completed_request_count = max(self._completed_request_count, request_count)
            self._changed.notify_waiters()
        await asyncio.sleep(MIN_REPORT_INTERVAL_S)
        await self._changed.wait_until(lambda: self._request_count > request_count, REPORT_INTERVAL_S)
