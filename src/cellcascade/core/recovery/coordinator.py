"""Suspends commits while the core's state may be old, until every hub has reported or an operator has excluded it."""

import asyncio

from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.core.recovery.hub_reports import CONNECTED_POLL_COUNT, HubReports, list_majority_hubs
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.errors import InputError
from cellcascade.generation.recovery_messages import DECLARE_NEW_FLEET, EXCLUDE_HUBS, Exclusion, RecoveryStatus
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext

HUBS_CONDITION = "awaiting_hubs"


class RecoveryCoordinator:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        reports: HubReports,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._leadership = leadership
        self._reports = reports
        self._keyring = keyring
        self._excluded_ids: set[str] = set()
        self._is_declared_new = False
        self._start_s = asyncio.get_running_loop().time()
        self._incomplete_s = self._start_s
        """The last time at which the epoch changed, no recovery was needed, or a hub was awaited."""
        self._epoch = 0
        leadership.suspension = "the site has just started"
        router.add_handler(DECLARE_NEW_FLEET, self._declare_new_fleet)
        router.add_handler(EXCLUDE_HUBS, self._exclude_hubs)

    async def run(self) -> None:
        await repeat_step(self._context, self._check_state, "commits_suspended")

    async def _check_state(self) -> None:
        if self._reports.needs_recovery():
            await self._recover_if_ready()
        if not self._reports.needs_recovery():
            self._excluded_ids.clear()
            self._is_declared_new, self._incomplete_s = False, asyncio.get_running_loop().time()
            self._leadership.suspension = None
            self._context.conditions.pop(HUBS_CONDITION, None)

    async def _recover_if_ready(self) -> None:
        stale, fleet = await self._replica.read_snapshot(), self._context.fleet
        if not self._reports.needs_recovery():
            return
        reports = await self._reports.collect_reports(stale.record.epoch)
        now_s, grace_s = asyncio.get_running_loop().time(), CONNECTED_POLL_COUNT * fleet.distribution.poll_interval_s
        if stale.record.epoch != self._epoch:
            self._epoch, self._incomplete_s = stale.record.epoch, now_s
        is_empty = stale.head is None and not any(report.release.head for report in reports.values())
        reported_ids = list_majority_hubs(fleet, reports)
        is_declared_new = self._is_declared_new and now_s > self._start_s + fleet.distribution.poll_interval_s
        is_new_fleet = is_empty and (is_declared_new or len(reported_ids) == len(fleet.hubs))
        is_complete = is_new_fleet or len(reports) == len(fleet.machines_by_id)
        if not is_complete and (awaited_ids := self._list_awaited_hubs(reported_ids)):
            self._incomplete_s = now_s
            raise RetryLaterError(
                self._suspend_commits(
                    f"waiting for {', '.join(awaited_ids)}: each hub may hold a newer generation than the core; "
                    "connect two of its machines, or run `cellcascade exclude HUB`"
                )
            )
        self._suspend_commits("comparing the core's generations with those of the hubs")
        if self._leadership.get_leader_id() != self._context.node_id:
            return
        if is_complete or now_s > self._incomplete_s + grace_s:
            fetcher = GenerationFetcher(
                self._context, self._transport, self._replica, self._keyring, reports, self._excluded_ids
            )
            recovery = HubRecovery(self._context, self._replica, self._keyring, self._reports, fetcher)
            try:
                await recovery.recover_state(stale, reports, is_complete)
            except SYNC_ERRORS as error:
                self._suspend_commits(f"cannot read the newest generation back from the hubs yet: {error}")
                raise

    def _suspend_commits(self, reason: str) -> str:
        self._leadership.suspension = self._context.conditions[HUBS_CONDITION] = reason
        return reason

    def _list_awaited_hubs(self, reported_ids: list[str]) -> list[str]:
        return [hub.id for hub in self._context.fleet.hubs if hub.id not in (*reported_ids, *self._excluded_ids)]

    async def _declare_new_fleet(self, peer: Peer, request: Empty) -> Empty:
        self._is_declared_new = True
        return Empty()

    async def _exclude_hubs(self, peer: Peer, exclusion: Exclusion) -> RecoveryStatus:
        self._leadership.check_leader()
        snapshot, fleet = await self._replica.read_snapshot(), self._context.fleet
        if unknown_ids := sorted(set(exclusion.hub_ids) - {hub.id for hub in fleet.hubs}):
            raise InputError(f"the fleet has no hub {', '.join(unknown_ids)}")
        if not self._reports.needs_recovery():
            return RecoveryStatus(False, [])
        self._reports.operator_clock_offset_s = exclusion.unix_time_s - asyncio.get_running_loop().time()
        if new_ids := sorted(set(exclusion.hub_ids) - self._excluded_ids):
            self._excluded_ids.update(new_ids)
            self._context.log.emit_event("operator_command", operator=peer.node_id, command="exclude", hubs=new_ids)
        reports = await self._reports.collect_reports(snapshot.record.epoch)
        return RecoveryStatus(True, self._list_awaited_hubs(list_majority_hubs(fleet, reports)))
