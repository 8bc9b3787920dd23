"""Serves the release and the manifests to hubs, and detects from their polls that the core has lost commits."""

import asyncio

from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.hub_recovery import recover_from_hubs
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import POLL_CORE, CorePoll, CoreRelease
from cellcascade.generation.signing import verify_record
from cellcascade.generation.transfer import add_manifest_handler
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext

FIRST_START_POLL_COUNT = 5
"""An empty single site takes the fleet to be new if no hub reports a release within this many poll intervals."""


class ReleaseServer:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._leadership = leadership
        self._keyring = keyring
        self._reports: dict[str, Release | None] = {}
        """The release that each hub machine held at its last poll."""
        self._newest_report = replica.snapshot.state.release
        self._first_start_deadline_s = 0.0
        if len(context.fleet.cores) == 1:  # Only the hubs can tell a single site that its disk is old.
            leadership.suspension = "the site has just started"
        router.add_handler(POLL_CORE, self._handle_poll)
        add_manifest_handler(router, lambda number: replica.snapshot.signed_manifests.get(number))

    async def run(self) -> None:
        wait_s = FIRST_START_POLL_COUNT * self._context.fleet.distribution.poll_interval_s
        self._first_start_deadline_s = asyncio.get_running_loop().time() + wait_s
        await repeat_step(self._context, self._reconcile_with_hubs, "commits_suspended")

    async def _handle_poll(self, peer: Peer, poll: CorePoll) -> CoreRelease:
        # The read follows the hub's report, so a newer report proves a lost commit and not a lagging replica.
        snapshot = await self._replica.read_snapshot()
        report = None
        if poll.release is not None:
            is_current = poll.release == snapshot.signed_release
            report = snapshot.state.release if is_current else verify_record(poll.release, Release, self._keyring)
            if report.sequence > self._newest_report.sequence:
                self._newest_report = report
                if self._has_lost_commits():
                    self._suspend_commits(peer.node_id, report)
        self._reports[peer.node_id] = report
        if self._has_lost_commits():
            raise RetryLaterError(f"{self._context.node_id} is recovering: {self._leadership.suspension}")
        return CoreRelease(self._replica.snapshot.signed_release)

    def _has_lost_commits(self) -> bool:
        return self._newest_report.sequence > self._replica.snapshot.state.release.sequence

    def _suspend_commits(self, machine_id: str, report: Release) -> None:
        head = self._replica.snapshot.state.release.head
        self._leadership.suspension = f"{machine_id} holds a release of generation {report.head} that the core lost"
        self._context.log.emit_event("core_state_lost", "error", head=head, hub_head=report.head, machine=machine_id)

    async def _reconcile_with_hubs(self) -> None:
        if self._leadership.suspension is None:
            return
        snapshot = await self._replica.read_snapshot()
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        silent_hub_ids = [
            hub.id
            for hub in fleet.hubs
            if sum(machine.id in self._reports for machine in hub.machines) <= len(hub.machines) // 2
        ]
        newest = self._newest_report
        is_new_fleet = snapshot.head is None and newest.head == 0 and now_s >= self._first_start_deadline_s
        if silent_hub_ids and not is_new_fleet:
            self._leadership.suspension = (
                f"hubs {silent_hub_ids} may hold a newer generation and have not reported since this site started; "
                "start them or remove them from the fleet file"
            )
            raise RetryLaterError(self._leadership.suspension)
        if self._has_lost_commits():
            self._leadership.suspension = f"the site is reading generation {newest.head} back from the hubs"
            machine_ids = [machine_id for machine_id, report in self._reports.items() if report == newest]
            await recover_from_hubs(fleet, self._replica, self._transport, self._keyring, newest, machine_ids)
            self._context.log.emit_event("core_state_recovered", "warning", hub_head=newest.head)
        else:
            self._leadership.suspension = None
