"""The loop that each background activity of the core runs."""

import asyncio
from collections.abc import Awaitable, Callable

from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog


async def repeat_step(
    context: NodeContext,
    step: Callable[[], Awaitable[None]],
    failure_event: str,
    wait: Callable[[float], Awaitable[object]] = asyncio.sleep,
) -> None:
    """Run `step` every heartbeat interval until cancelled. `wait` may end an interval early."""
    failures = FailureLog(context.log, failure_event)
    while True:
        try:
            await step()
            failures.record_success()
        except SYNC_ERRORS as error:
            failures.record_failure(error)
        await wait(context.fleet.release.heartbeat_interval_s)
