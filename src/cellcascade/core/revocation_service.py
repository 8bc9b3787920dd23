"""Commits the settings version of each revoking push as a command, so that a write quorum of hubs stores it."""

from cellcascade.core.audit import log_command
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.generation import commands
from cellcascade.generation.operator_messages import COMMIT_REVOCATIONS, RevocationRequest
from cellcascade.link.rpc import Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext


class RevocationService:
    def __init__(self, context: NodeContext, router: Router, replica: Replica, leadership: Leadership) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        router.add_handler(COMMIT_REVOCATIONS, self._commit_revocations)

    def has_confirmed_revocations(self) -> bool:
        """Return whether this node has read a state that needs no recovery, and has the revocations that it names."""
        snapshot = self._replica.snapshot
        return snapshot.is_current and self._context.revocations_version >= snapshot.state.release.revocations_version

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
