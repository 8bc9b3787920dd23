"""Suspends commits while the core's state may be old, until every hub has reported or an operator has excluded it."""

import asyncio
import contextlib
from collections.abc import Mapping

from msgspec.structs import replace

from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.exclusions import Exclusions
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.core.recovery.hub_reports import (
    CONNECTED_POLL_COUNT,
    HubReports,
    Report,
    list_majority_hubs,
    list_reported_hubs,
)
from cellcascade.core.recovery.numbering import skip_issued_numbers
from cellcascade.core.store.checkpoint import CHECKPOINT_NAME
from cellcascade.core.store.commands import has_newer_command
from cellcascade.core.store.etcd.membership import GET_MEMBER_STATUS, Running
from cellcascade.core.store.etcd.supervisor import STATUS_TIMEOUT_S
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.core.store.state import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import PUBLISH, ROLL_BACK, SET_PAUSED, SET_PINNED, SET_VALIDATION_ROWS
from cellcascade.generation.recovery_messages import (
    DECLARE_NEW_FLEET,
    EXCLUDE_HUBS,
    RESTORE_BACKUP,
    Exclusion,
    NewFleet,
    RecoveryStatus,
)
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Empty, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.settings.messages import REVOCATIONS_UNCONFIRMED
from cellcascade.storage.watermarked_file import Freshness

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
        self._exclusions = Exclusions(context, transport, router)
        self._declaration: NewFleet | None = None
        self._had_watermark = context.watermark.get_size(f"{CHECKPOINT_NAME}.stamp") is not None
        """If so, an empty data directory has replaced one that was in use, and the fleet is not new."""
        self._start_s = asyncio.get_running_loop().time()
        self._incomplete_s = self._start_s
        """The last time at which the epoch changed, no recovery was needed, or a hub was awaited."""
        self._skip_blocked_s = self._start_s
        """The last time at which no skip was pending, or the pending one lacked a report."""
        self._epoch = 0
        self._last_error: str | None = None
        """Why the last attempt of the current recovery failed."""
        self._exclude_epoch: int | None = None
        """The store's epoch at the last `exclude`, which does not apply to a later reboot."""
        leadership.suspension = "the site has just started"
        router.add_handler(DECLARE_NEW_FLEET, self._declare_new_fleet)
        router.add_handler(EXCLUDE_HUBS, self._exclude_hubs)
        for method in (PUBLISH, ROLL_BACK, SET_PAUSED, SET_PINNED, SET_VALIDATION_ROWS, RESTORE_BACKUP):
            router.add_guard(method, self._guard_command)

    async def run(self) -> None:
        await repeat_step(self._context, self._check_state, "commits_suspended")

    async def skip_first_numbers(self, base: Snapshot) -> None:
        """The core and the hubs looked like a new fleet, but the operator may have published to an earlier core."""
        context, time_s = self._context, await self._reports.read_confirmed_time_s()
        reports = await self._reports.collect_reports(base.record.epoch)
        releases = [report.release for report in reports.values()]
        if self._reports.may_be_restored() or any(item.sequence > base.state.release.sequence for item in releases):
            raise RetryLaterError(f"{context.node_id} is comparing its state with the hubs")
        state = skip_issued_numbers(base.state, releases, time_s, context.random)
        absent_ids = tuple(sorted(context.fleet.hubs_by_id.keys() - list_majority_hubs(context.fleet, reports)))
        state = replace(state, excluded_hub_ids=absent_ids, unread_hub_ids=absent_ids)
        await self._replica.commit_state(base, state.update_release())

    async def _check_state(self) -> None:
        if self._reports.needs_recovery():
            await self._recover_if_ready()
        else:
            await self._exclude_hubs_with_missed_commands()
            if self._replica.snapshot.state.excluded_hub_ids:
                await self._readmit_hubs()
        if not self._reports.needs_recovery():
            self._declaration, self._incomplete_s = None, asyncio.get_running_loop().time()
            self._leadership.suspension = self._last_error = None
            await self._exclusions.clear_hubs(self._replica.snapshot.record)
            await self._confirm_after_reboot()

    @property
    def _grace_s(self) -> float:
        return CONNECTED_POLL_COUNT * self._context.fleet.distribution.poll_interval_s

    async def _confirm_after_reboot(self) -> None:
        """A rebooted machine may be a restored image. Let the connected hubs show that before the next generation.

        If none reports, `exclude` skips the numbers that the core may have issued since the image.
        """
        context, base, now_s = self._context, self._replica.snapshot, asyncio.get_running_loop().time()
        if not (base.state.is_skip_pending and self._leadership.can_commit()):
            self._skip_blocked_s = now_s
            context.conditions.pop(HUBS_CONDITION, None)
            return
        time_s = None
        with contextlib.suppress(RetryLaterError):  # If no report follows, only the operator can have confirmed it.
            if self._exclude_epoch == base.record.epoch:
                time_s = await self._reports.read_confirmed_time_s()
        if not (reports := await self._reports.collect_reports(base.record.epoch)) and time_s is None:
            self._skip_blocked_s = now_s
            context.conditions[HUBS_CONDITION] = (
                "the core has rebooted, and no hub has reported; connect one, or run `cellcascade exclude HUB` "
                "on a machine whose clock agrees with the core's"
            )
            return
        for machine_id, report in reports.items():
            if report.release.sequence > base.state.release.sequence:  # It may have reached only the other site.
                base = await self._replica.read_snapshot()
                self._reports.add_report(machine_id, report.release, report.poll)
        is_ready = len(reports) == len(context.fleet.machines_by_id) or now_s > self._skip_blocked_s + self._grace_s
        if is_ready and base.state.is_skip_pending and not self._reports.needs_recovery():
            state = replace(base.state, is_skip_pending=False)
            if not reports:
                assert time_s is not None
                state = replace(
                    skip_issued_numbers(state, [], time_s, context.random),
                    earlier_min_generation=state.loss_min_generation,
                    excluded_hub_ids=tuple(context.fleet.hubs_by_id),
                ).update_release()
            await self._replica.commit_state(base, state)
            context.log.emit_event("core_state_confirmed", head=state.release.head)

    async def _recover_if_ready(self) -> None:
        stale, fleet = await self._replica.read_snapshot(), self._context.fleet
        if not self._reports.needs_recovery():
            return
        await self._exclusions.renew_hubs(stale.record)
        reports = await self._reports.collect_reports(stale.record.epoch)
        now_s = asyncio.get_running_loop().time()
        if stale.record.epoch != self._epoch:
            self._epoch, self._incomplete_s, self._last_error = stale.record.epoch, now_s, None
        is_empty = stale.head is None and not any(report.release.head for report in reports.values())
        if hub_ids := self._context.unlisted_hub_ids:
            self._incomplete_s = now_s
            raise RetryLaterError(
                self._suspend_commits(
                    f"the core's settings lack {', '.join(sorted(hub_ids))}, which may hold a newer generation; run "
                    "`cellcascade fleet push`, or copy the current fleet file to the core nodes"
                )
            )
        reported_ids = list_majority_hubs(fleet, reports)
        is_declared_new = self._declaration is not None and bool(reported_ids or not self._declaration.requires_hub)
        is_declared_new &= not self._had_watermark
        is_declared_new &= now_s > self._start_s + fleet.distribution.poll_interval_s
        is_new_fleet = is_empty and (is_declared_new or len(reported_ids) == len(fleet.hubs))
        is_complete = is_new_fleet or len(reports) == len(fleet.machines_by_id)
        if not is_complete and (awaited_ids := self._list_awaited_hubs(stale, reports)):
            self._incomplete_s = now_s
            reason = self._suspend_commits(
                f"waiting for {', '.join(awaited_ids)}: each hub may hold a newer generation than the core; "
                "connect two of its machines (all three if one has restarted), or run `cellcascade exclude HUB`"
            )
            if self._leadership.get_leader_id() not in (None, self._context.node_id):
                await self._exclusions.copy_from_other_site(stale.record)
            raise RetryLaterError(reason)
        if absent_id := await self._find_awaited_node(stale, reports):
            raise RetryLaterError(
                self._suspend_commits(
                    f"waiting for {absent_id}: hubs hold a newer release than the other core nodes, so it may hold "
                    "newer data; start it, or a replacement with an empty disk"
                )
            )
        failure = f"; the last attempt failed: {self._last_error}" if self._last_error else ""
        self._suspend_commits(f"comparing the core's generations with those of the hubs{failure}")
        if self._leadership.get_leader_id() != self._context.node_id:
            return
        if is_complete or now_s > self._incomplete_s + self._grace_s:
            await self._recover_state(stale, reports, is_complete)

    async def _find_awaited_node(self, stale: Snapshot, reports: Mapping[str, Report]) -> str | None:
        """If a hub shows that other nodes may have continued without these checkpoints, return an absent core node.

        Any newer release disproves checkpoints that match their watermarks. Without watermarks, only a skip of
        numbers counts, with which every other set of core nodes starts.
        """
        fleet, state, freshness = self._context.fleet, stale.state, stale.record.freshness
        newer_ids = {
            fleet.get_hub(key).id
            for key, item in reports.items()
            if item.release.sequence > state.release.sequence
            and (freshness is Freshness.CURRENT or item.release.min_generation > state.min_generation)
        }
        if freshness is not Freshness.OUTDATED and newer_ids.difference(state.excluded_hub_ids):
            for peer_id in list_peer_ids(self._context):
                try:
                    status = (await self._transport.call_method(peer_id, GET_MEMBER_STATUS, Empty())).status
                except CallError:
                    return peer_id
                if not (isinstance(status, Running) and status.has_quorum):
                    return peer_id
        return None

    async def _check_founding_nodes(self) -> None:
        """Raise RetryLaterError unless every core node has offered its checkpoint to the running cluster.

        An absent one may have continued as another core. Only the hubs can show that, and a skip without their reports
        would outrank its state.
        """
        peer_ids = list_peer_ids(self._context)
        absent_ids = set(peer_ids)

        async def check_peer(peer_id: str) -> None:
            with contextlib.suppress(CallError):
                response = await self._transport.call_method(peer_id, GET_MEMBER_STATUS, Empty(), STATUS_TIMEOUT_S)
                if isinstance(status := response.status, Running) and status.has_quorum:
                    # A member without a bootstrap has joined through a quorum of the other two nodes.
                    absent_ids.difference_update((status.bootstrap and status.bootstrap.node_ids) or peer_ids)

        await asyncio.gather(*map(check_peer, peer_ids))
        if absent_ids:
            raise RetryLaterError(
                f"the core has started without {', '.join(sorted(absent_ids))}, which may hold newer data; start it, "
                "or a replacement with an empty disk, before you exclude a hub"
            )

    async def _exclude_hubs_with_missed_commands(self) -> None:
        """Their readmission repeats those commands. The follower commits this too: a hub may reach only that site."""
        base = self._replica.snapshot
        hub_ids = {*base.state.excluded_hub_ids, *self._reports.list_hubs_with_missed_commands(self._grace_s)}
        if hub_ids.difference(base.state.excluded_hub_ids):
            await self._replica.commit_state(base, replace(base.state, excluded_hub_ids=tuple(sorted(hub_ids))))

    async def _readmit_hubs(self) -> None:
        """Once most machines of an excluded hub have reported, apply its newer commands and end its exclusion."""
        base, fleet = self._replica.snapshot, self._context.fleet
        if self._leadership.get_leader_id() != self._context.node_id:
            return
        excluded_ids = [hub_id for hub_id in base.state.excluded_hub_ids if hub_id in fleet.hubs_by_id]
        max_age_s = self._grace_s  # A hub can leave again.
        reports = await self._reports.collect_reports(base.record.epoch, max_age_s, excluded_ids)
        if any(report.release.sequence > base.state.release.sequence for report in reports.values()):
            for machine_id, report in reports.items():  # It may have reached only the other site.
                self._reports.add_report(machine_id, report.release, report.poll)
            return
        returned_ids = list_reported_hubs(fleet, reports, Freshness.UNKNOWN)
        releases = [report.release for key, report in reports.items() if fleet.get_hub(key).id in returned_ids]
        if any(has_newer_command(release, base.state.release) for release in releases):
            self._suspend_commits(f"repeating the operator's commands that only {', '.join(returned_ids)} had stored")
            await self._recover_state(base, await self._reports.collect_reports(base.record.epoch), False)
        elif (
            absent_ids := tuple(key for key in excluded_ids if key not in returned_ids)
        ) != base.state.excluded_hub_ids:
            await self._replica.commit_state(base, replace(base.state, excluded_hub_ids=absent_ids))

    async def _recover_state(self, stale: Snapshot, reports: Mapping[str, Report], is_complete: bool) -> None:
        context, replica, keyring = self._context, self._replica, self._keyring
        excluded_ids, returned_ids = self._list_excluded_hubs(), list_majority_hubs(context.fleet, reports)
        if self._reports.needs_recovery():
            excluded_ids.difference_update(set(returned_ids) - self._exclusions.list_hub_ids(stale.record))
        else:  # Only the returning hubs can hold what the core lacks.
            excluded_ids = context.fleet.hubs_by_id.keys() - excluded_ids.intersection(returned_ids)
        fetcher = GenerationFetcher(context, self._transport, replica, keyring, reports, excluded_ids)
        recovery = HubRecovery(context, replica, keyring, self._reports, fetcher, self._had_watermark)
        try:
            await recovery.recover_state(stale, reports, is_complete)
        except SYNC_ERRORS as error:
            self._last_error = str(error)
            self._suspend_commits(f"cannot continue from the hubs' newest generation yet: {error}")
            raise

    def _suspend_commits(self, reason: str) -> str:
        self._leadership.suspension = self._context.conditions[HUBS_CONDITION] = reason
        return reason

    def _list_awaited_hubs(self, stale: Snapshot, reports: Mapping[str, Report]) -> list[str]:
        """While nothing shows that the core has lost state, a restarted machine counts unless its disk was empty.

        A power loss of the whole fleet would otherwise need all three machines of every hub.
        """
        is_rebooted = stale.record.freshness is Freshness.UNKNOWN and all(
            report.release.sequence <= stale.state.release.sequence for report in reports.values()
        )
        min_freshness = Freshness.UNKNOWN if is_rebooted else Freshness.CURRENT
        known_ids = {*list_reported_hubs(self._context.fleet, reports, min_freshness), *self._list_excluded_hubs()}
        return [hub.id for hub in self._context.fleet.hubs if hub.id not in known_ids]

    def _list_excluded_hubs(self) -> set[str]:
        """An exclusion lasts until its hub returns, or until the core loses state again."""
        snapshot = self._replica.snapshot
        is_current = snapshot.record.freshness is Freshness.CURRENT
        return self._exclusions.list_hub_ids(snapshot.record).union(
            snapshot.state.excluded_hub_ids if is_current else ()
        )

    async def _check_revocations(self) -> None:
        """A restored core accepts a revoked operator's certificate, so that must not suffice to end its recovery."""
        if self._context.may_lack_revocations and self._reports.may_be_restored():
            reports = await self._reports.collect_reports(self._replica.snapshot.record.epoch)
            if not list_majority_hubs(self._context.fleet, reports):
                raise RetryLaterError(REVOCATIONS_UNCONFIRMED)

    async def _guard_command(self) -> None:
        """A core that has only rebooted does not suspend commits."""
        if self._context.may_lack_revocations:
            self._leadership.check_leader()
            if (await self._replica.read_snapshot()).state.is_skip_pending:
                await self._check_revocations()

    async def _declare_new_fleet(self, peer: Peer, request: NewFleet) -> Empty:
        await self._check_revocations()
        self._declaration = request
        return Empty()

    async def _exclude_hubs(self, peer: Peer, exclusion: Exclusion) -> RecoveryStatus:
        self._leadership.check_leader()
        snapshot, fleet = await self._replica.read_snapshot(), self._context.fleet
        if unknown_ids := sorted(set(exclusion.hub_ids) - {hub.id for hub in fleet.hubs}):
            raise InputError(f"the fleet has no hub {', '.join(unknown_ids)}")
        await self._check_revocations()
        if self._reports.may_be_restored() and self._exclude_epoch != snapshot.record.epoch:
            await self._check_founding_nodes()
        self._exclude_epoch = snapshot.record.epoch
        self._reports.operator_clock_offset_s = exclusion.unix_time_s - asyncio.get_running_loop().time()
        if not self._reports.needs_recovery():
            return RecoveryStatus(snapshot.state.is_skip_pending, [])
        if new_ids := sorted(set(exclusion.hub_ids) - self._exclusions.list_hub_ids(snapshot.record)):
            await self._exclusions.add_hubs(snapshot.record, new_ids)
            self._context.log.emit_event("operator_command", operator=peer.node_id, command="exclude", hubs=new_ids)
        reports = await self._reports.collect_reports(snapshot.record.epoch)
        return RecoveryStatus(True, self._list_awaited_hubs(snapshot, reports))
