"""The releases that hub machines hold. They show whether the core has lost commits."""

import asyncio
import contextlib
import math
from collections.abc import Container, Mapping

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet, Role
from cellcascade.core.recovery.numbering import MAX_CLOCK_DIFFERENCE_S, select_confirmed_time_s
from cellcascade.core.store.commands import has_newer_command
from cellcascade.core.store.etcd.store import CHECKPOINT_STATE, CheckpointRequest
from cellcascade.core.store.interface import Record
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import CorePoll
from cellcascade.generation.recovery_messages import CONFIRM_REQUEST, Confirmation
from cellcascade.link.rpc import CallError, Empty, Method, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

CONNECTED_POLL_COUNT = 3
"""A connected machine reports within this many poll intervals."""
SITE_TIMEOUT_S = 1.0


class Report(msgspec.Struct, frozen=True):
    release: Release
    poll: CorePoll
    """Its `unix_time_s` is extrapolated to the time of the query."""


class ReportQuery(msgspec.Struct, frozen=True):
    epoch: int
    max_age_s: float
    hub_ids: list[str] | None = None
    """None selects all hubs."""


LIST_REPORTS = Method("core.reports.v2", ReportQuery, dict[str, Report], (Role.CORE,))


def list_majority_hubs(fleet: Fleet, machine_ids: Container[str]) -> list[str]:
    """Return the hubs of which most machines are in `machine_ids`."""
    return [
        hub.id for hub in fleet.hubs if 2 * sum(node.id in machine_ids for node in hub.machines) > len(hub.machines)
    ]


def list_reported_hubs(fleet: Fleet, reports: Mapping[str, Report], min_freshness: Freshness) -> list[str]:
    """Return the hubs whose `reports` include every release that two of their machines have stored.

    A machine below `min_freshness` may have lost one, so it counts only if its whole hub has reported. A hub most of
    whose machines have no release at all is new.
    """
    fresh_ids = {key for key, report in reports.items() if report.poll.release_freshness >= min_freshness}
    empty_ids = {key for key, report in reports.items() if not report.release.sequence}
    hub_ids = {*list_majority_hubs(fleet, fresh_ids), *list_majority_hubs(fleet, empty_ids)}
    return [hub.id for hub in fleet.hubs if hub.id in hub_ids or all(node.id in reports for node in hub.machines)]


class HubReports:
    def __init__(self, context: NodeContext, transport: Transport, router: Router, replica: Replica) -> None:
        self.operator_clock_offset_s = math.inf
        """The wall clock of the last operator who excluded a hub, minus the event loop's time."""
        self._context = context
        self._transport = transport
        self._replica = replica
        self._reports: dict[str, tuple[int, float, Report]] = {}
        """By machine ID: the store's epoch, the time and the content of its last poll."""
        self._newest_sequence = 0
        self._unconnected_since_s: dict[str, float] = {}
        """By request ID: the time since which its confirmation has found no connected hub."""
        router.add_handler(LIST_REPORTS, self._handle_query)
        router.add_handler(CONFIRM_REQUEST, self._confirm_request)

    def add_report(self, machine_id: str, release: Release, poll: CorePoll) -> None:
        """Record a poll. A quorum read must follow its arrival, so that a newer release proves a lost commit."""
        snapshot = self._replica.snapshot
        if release.sequence > max(self._newest_sequence, snapshot.state.release.sequence):
            if not self.needs_recovery():
                self._reports.clear()
            head, log = snapshot.state.release.head, self._context.log
            log.emit_event("core_state_lost", "error", head=head, hub_head=release.head, machine=machine_id)
        self._newest_sequence = max(self._newest_sequence, release.sequence)
        if poll.revocations_version > self._context.revocations_version and self.may_be_restored():
            # A restored core must not accept commands before it has adopted the revocations that the machine holds.
            raise RetryLaterError(f"the core has not received settings version {poll.revocations_version} yet")
        self._reports[machine_id] = snapshot.record.epoch, asyncio.get_running_loop().time(), Report(release, poll)

    def needs_recovery(self) -> bool:
        """Return whether the core has lost commits, or cannot prove that it has not."""
        snapshot = self._replica.snapshot
        is_current = snapshot.record.version and snapshot.record.freshness is Freshness.CURRENT
        return not is_current or self._newest_sequence > snapshot.state.release.sequence

    def has_missed_command(self, release: Release) -> bool:
        """Return whether `release` has a command that reached its hub after the reports of the last recovery.

        Removed core nodes that cannot reach this core can commit one, until the hubs have this core's release.
        """
        state = self._replica.snapshot.state
        is_unseen = (
            release.min_generation < state.min_generation and release.sequence > state.recovered_release.sequence
        )
        return is_unseen and has_newer_command(release, state.release)

    def list_hubs_with_missed_commands(self, max_age_s: float) -> list[str]:
        reports = self._select_reports(ReportQuery(self._replica.snapshot.record.epoch, max_age_s))
        machine_ids = {key for key, report in reports.items() if self.has_missed_command(report.release)}
        return list_majority_hubs(self._context.fleet, machine_ids)

    def may_be_restored(self) -> bool:
        """Like `needs_recovery`, but include a core that has rebooted, because a restored image looks the same."""
        return self.needs_recovery() or self._replica.snapshot.state.is_skip_pending

    async def collect_reports(
        self, epoch: int, max_age_s: float = math.inf, hub_ids: list[str] | None = None
    ) -> dict[str, Report]:
        """Return each machine's newest report in `epoch`, to this site or to the other."""
        query = ReportQuery(epoch, max_age_s, hub_ids)
        reports: list[tuple[str, Report]] = []
        for site_id in self._context.fleet.site_ids:
            if site_id != self._context.node_id:
                with contextlib.suppress(CallError):
                    reports += (await self._transport.call_method(site_id, LIST_REPORTS, query, SITE_TIMEOUT_S)).items()
        reports += self._select_reports(query).items()
        if self.may_be_restored():  # The other site may have adopted revocations that this one still lacks.
            reports = [
                item for item in reports if item[1].poll.revocations_version <= self._context.revocations_version
            ]
        return dict(sorted(reports, key=lambda item: item[1].release.sequence))

    async def read_confirmed_time_s(self) -> float:
        """Return a time on which two of this site, the hub machines and the operator agree, or raise RetryLaterError.

        No other number is both above every lost commit and below those of later recoveries.
        """

        def select_time_s(reports: Mapping[str, Report]) -> float | None:
            times_s = [report.poll.unix_time_s for report in reports.values()]
            times_s.append(asyncio.get_running_loop().time() + self.operator_clock_offset_s)
            return select_confirmed_time_s(self._context.get_unix_time_s(), times_s)

        epoch = self._replica.snapshot.record.epoch
        if time_s := select_time_s(self._select_reports(ReportQuery(epoch, math.inf))):
            return time_s  # A call to a dead site would cost SITE_TIMEOUT_S.
        if time_s := select_time_s(reports := await self.collect_reports(epoch)):
            return time_s
        remedy = "set the clocks of the core and the hub machines" if reports else "connect a hub"
        raise RetryLaterError(
            f"the next generation number needs a second clock: {remedy}, or run `cellcascade exclude HUB` "
            f"on a machine whose clock is within {MAX_CLOCK_DIFFERENCE_S:g} s of that of {self._context.node_id}"
        )

    def _select_reports(self, query: ReportQuery) -> dict[str, Report]:
        hubs = (hub for hub in self._context.fleet.hubs if query.hub_ids is None or hub.id in query.hub_ids)
        now_s, machines = asyncio.get_running_loop().time(), {machine.id for hub in hubs for machine in hub.machines}
        return {
            machine_id: replace(report, poll=replace(report.poll, unix_time_s=report.poll.unix_time_s + now_s - time_s))
            for machine_id, (epoch, time_s, report) in self._reports.items()
            if epoch == query.epoch and now_s - time_s <= query.max_age_s and machine_id in machines
        }

    async def _handle_query(self, peer: Peer, query: ReportQuery) -> dict[str, Report]:
        return self._select_reports(query)

    async def _find_outdated_node(self, record: Record) -> str | None:
        """Return a core node that cannot checkpoint `record`. A state that it commits alone would replace this one."""
        for peer_id in list_peer_ids(self._context):
            try:
                request = CheckpointRequest(record.version)
                await self._transport.call_method(peer_id, CHECKPOINT_STATE, request, SITE_TIMEOUT_S)
            except CallError:
                return peer_id
        return None

    async def _confirm_request(self, peer: Peer, request: Confirmation) -> Empty:
        snapshot, fleet = await self._replica.read_snapshot(), self._context.fleet
        if self.needs_recovery():
            raise RetryLaterError(f"{self._context.node_id} is comparing its state with the hubs")
        if (head := snapshot.state.get_request_result(request.request_id)) is None:
            raise RejectedError("the core has since lost state; check the effect with `cellcascade status`")
        max_age_s = CONNECTED_POLL_COUNT * fleet.distribution.poll_interval_s
        sequence, released = snapshot.state.release.sequence, snapshot.state.released_generations
        sufficient_numbers = {head, *(number for number in released if number > head)}

        def has_weights(poll: CorePoll) -> bool:
            """A later generation that was not released may belong to the lineage that a rollback has abandoned."""
            if poll.stored_generations is None:
                return poll.stored_generation >= head
            return not sufficient_numbers.isdisjoint(poll.stored_generations)

        def is_stored(reports: Mapping[str, Report]) -> bool:
            holder_ids = {
                machine_id
                for machine_id, report in reports.items()
                if report.release.sequence >= sequence
                and report.poll.is_release_saved
                and (not request.awaits_weights or has_weights(report.poll))
            }
            return bool(list_majority_hubs(fleet, holder_ids))

        if is_stored(self._select_reports(ReportQuery(snapshot.record.epoch, max_age_s))):
            return Empty()
        if is_stored(reports := await self.collect_reports(snapshot.record.epoch, max_age_s)):
            return Empty()
        now_s, request_id = asyncio.get_running_loop().time(), request.request_id
        connected_ids = [key for key, report in reports.items() if request.requires_hub or report.release.sequence]
        if list_majority_hubs(fleet, connected_ids):
            self._unconnected_since_s.pop(request_id, None)
        else:
            cause = "no hub is connected"
            if not request.requires_hub:
                if not (request.requires_all_cores and (absent_id := await self._find_outdated_node(snapshot.record))):
                    return Empty()
                cause += f", and {absent_id}, which lacks the commit, may run as another core"
            # After a restart or a failover, the hubs need this long to report.
            since_s = self._unconnected_since_s.setdefault(request_id, now_s)
            recent_ids = dict(snapshot.state.requests)
            self._unconnected_since_s = {
                key: item for key, item in self._unconnected_since_s.items() if key in recent_ids
            }
            if now_s - since_s >= 2 * max_age_s:
                raise RejectedError(cause)
        awaited = f"generation {head}" if request.awaits_weights else "its release"
        raise RetryLaterError(f"no hub has stored {awaited} yet")
