"""The releases that hub machines hold. They show whether the core has lost commits."""

import asyncio
import contextlib
from collections.abc import Container

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.core.store.replica import Replica
from cellcascade.generation.manifest import Release
from cellcascade.generation.recovery_messages import CONFIRM_REQUEST
from cellcascade.link.rpc import CallError, Empty, Method, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

NO_RELEASE = Release(sequence=0, head=0, released=0)
CONNECTED_POLL_COUNT = 3
"""A connected machine reports within this many poll intervals."""
SITE_TIMEOUT_S = 1.0


class ReportQuery(msgspec.Struct, frozen=True):
    epoch: int
    max_age_s: float


LIST_REPORTS = Method("core.reports.v1", ReportQuery, dict[str, Release], (Role.CORE,))


def list_majority_hubs(fleet: Fleet, machine_ids: Container[str]) -> list[str]:
    """Return the hubs of which most machines are in `machine_ids`."""
    return [
        hub.id for hub in fleet.hubs if 2 * sum(node.id in machine_ids for node in hub.machines) > len(hub.machines)
    ]


class HubReports:
    def __init__(self, context: NodeContext, transport: Transport, router: Router, replica: Replica) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._reports: dict[str, tuple[int, float, Release]] = {}
        """By machine ID: the store's epoch, the time and the release at its last poll."""
        self._newest_sequence = 0
        router.add_handler(LIST_REPORTS, self._handle_query)
        router.add_handler(CONFIRM_REQUEST, self._confirm_request)

    def add_report(self, machine_id: str, release: Release) -> None:
        """Record a poll. A quorum read must follow its arrival, so that a newer release proves a lost commit."""
        snapshot = self._replica.snapshot
        if release.sequence > max(self._newest_sequence, snapshot.state.release.sequence):
            if not self.needs_recovery():
                self._reports.clear()
            head, log = snapshot.state.release.head, self._context.log
            log.emit_event("core_state_lost", "error", head=head, hub_head=release.head, machine=machine_id)
        self._newest_sequence = max(self._newest_sequence, release.sequence)
        self._reports[machine_id] = snapshot.record.epoch, asyncio.get_running_loop().time(), release

    def needs_recovery(self) -> bool:
        """Return whether the core has lost commits, or cannot prove that it has not."""
        snapshot = self._replica.snapshot
        is_current = snapshot.record.version and snapshot.record.freshness is Freshness.CURRENT
        return not is_current or self._newest_sequence > snapshot.state.release.sequence

    async def collect_reports(self, epoch: int, max_age_s: float) -> dict[str, Release]:
        """Return each machine's newest report in `epoch`, to this site or to the other."""
        query = ReportQuery(epoch, max_age_s)
        reports: list[tuple[str, Release]] = []
        for site_id in self._context.fleet.site_ids:
            if site_id != self._context.node_id:
                with contextlib.suppress(CallError):
                    reports += (await self._transport.call_method(site_id, LIST_REPORTS, query, SITE_TIMEOUT_S)).items()
        reports += self._select_reports(query).items()
        return dict(sorted(reports, key=lambda item: item[1].sequence))

    def _select_reports(self, query: ReportQuery) -> dict[str, Release]:
        oldest_s = asyncio.get_running_loop().time() - query.max_age_s
        return {
            machine_id: release
            for machine_id, (epoch, time_s, release) in self._reports.items()
            if epoch == query.epoch and time_s >= oldest_s and machine_id in self._context.fleet.machines_by_id
        }

    async def _handle_query(self, peer: Peer, query: ReportQuery) -> dict[str, Release]:
        return self._select_reports(query)

    async def _confirm_request(self, peer: Peer, request_id: str) -> Empty:
        snapshot, fleet = await self._replica.read_snapshot(), self._context.fleet
        if self.needs_recovery():
            raise RetryLaterError(f"{self._context.node_id} is comparing its state with the hubs")
        if snapshot.state.get_request_result(request_id) is None:
            raise RejectedError("the core lost state during the command; check its effect with `cellcascade status`")
        max_age_s = CONNECTED_POLL_COUNT * fleet.distribution.poll_interval_s
        reports = await self.collect_reports(snapshot.record.epoch, max_age_s)

        def has_witness(sequence: int) -> bool:
            return bool(list_majority_hubs(fleet, {key for key in reports if reports[key].sequence >= sequence}))

        if has_witness(1) and not has_witness(snapshot.state.release.sequence):
            raise RetryLaterError("the command is committed, but no hub has stored its release yet")
        return Empty()
