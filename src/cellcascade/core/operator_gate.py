"""Keeps operators' calls from a core whose state may be empty or old."""

from collections.abc import Awaitable, Callable
from typing import Any

from cellcascade.config.fleet import Role
from cellcascade.core.store.leadership import Leadership
from cellcascade.generation.operator_messages import GET_STATUS
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, RESTORE_BACKUP
from cellcascade.link.rpc import Method, Peer, RequestT, ResponseT, Router

UNGATED_METHODS = (GET_STATUS, EXCLUDE_HUBS, RESTORE_BACKUP)
"""`status` names the suspension, `exclude` ends it, and `restore` uploads its blobs before it waits."""


class OperatorGate(Router):
    """Adds handlers to `router`. Operators reach them only on a leading site that has recovered."""

    def __init__(self, router: Router, leadership: Leadership) -> None:
        super().__init__()
        self.on_call: Callable[[], None] = lambda: None
        """Runs for each call of an operator that needs a recovered core."""
        self._router = router
        self._leadership = leadership

    def add_handler(
        self, method: Method[RequestT, ResponseT], handler: Callable[[Peer, RequestT], Awaitable[ResponseT]]
    ) -> None:
        async def run_handler(peer: Peer, request: RequestT) -> ResponseT:
            if peer.role is Role.OPERATOR:
                self.on_call()
                self._leadership.check_can_commit()
            return await handler(peer, request)

        self._router.add_handler(method, handler if method in UNGATED_METHODS else run_handler)

    def add_guard(self, method: Method[Any, Any], guard: Callable[[], Awaitable[None]]) -> None:
        self._router.add_guard(method, guard)
