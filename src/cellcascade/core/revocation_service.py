"""Commits the settings version of each revoking push as a command, so that a write quorum of hubs stores it."""

import asyncio
import contextlib
import math

from cellcascade.core.audit import log_command
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.generation import commands
from cellcascade.generation.operator_messages import COMMIT_REVOCATIONS, RevocationRequest
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.settings.messages import REVOCATIONS_LEASE_S

RETRY_INTERVAL_S = 0.25


class RevocationService:
    def __init__(self, context: NodeContext, router: Router, replica: Replica, leadership: Leadership) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._lease_end_s = -math.inf
        router.add_handler(COMMIT_REVOCATIONS, self._commit_revocations)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            start_s = loop.time()
            with contextlib.suppress(*SYNC_ERRORS):  # `Maintenance` logs the failures of its own reads.
                await self._replica.read_snapshot()
                self._lease_end_s = start_s + REVOCATIONS_LEASE_S
            await asyncio.sleep(REVOCATIONS_LEASE_S / 5 if loop.time() < self._lease_end_s else RETRY_INTERVAL_S)

    def has_confirmed_revocations(self) -> bool:
        """Return whether this node has just read a state that needs no recovery, and has that state's revocations."""
        snapshot = self._replica.snapshot
        is_current = snapshot.is_current and asyncio.get_running_loop().time() < self._lease_end_s
        return is_current and self._context.revocations_version >= snapshot.state.release.revocations_version

    async def _commit_revocations(self, peer: Peer, request: RevocationRequest) -> Empty:
        self._leadership.check_leader()
        base = await self._replica.read_snapshot()
        self._leadership.check_can_commit()
        if request.settings_version > self._context.revocations_version:
            raise RetryLaterError(f"{self._context.node_id} has yet to receive settings {request.settings_version}")
        if base.state.get_request_result(request.request_id) is None:
            version = max(request.settings_version, base.state.release.revocations_version)
            state = base.state.update_release(revocations_version=version)
            await self._replica.commit_state(base, state.add_request(request.request_id, commands.REVOCATIONS))
        log_command(self._context.log, peer.node_id, "revoke", version=request.settings_version)
        return Empty()
