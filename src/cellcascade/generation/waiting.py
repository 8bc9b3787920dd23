"""Waiting and cancellation in the polling and download loops."""

import asyncio
import contextlib
from collections.abc import Awaitable, Sequence

from cellcascade.errors import InputError
from cellcascade.link.rpc import CallError

SYNC_ERRORS = (CallError, OSError, InputError)
"""The failures that a sync loop survives by retrying."""


async def consume_event(event: asyncio.Event, timeout_s: float | None = None) -> bool:
    """Wait until `event` is set or `timeout_s` has passed, then clear `event`, and return whether it was set."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    was_set = event.is_set()
    event.clear()
    return was_set


async def cancel_tasks(tasks: Sequence[asyncio.Task[object]]) -> None:
    """Cancel `tasks`, wait until they have ended, and discard their results and errors."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class CancelScope:
    """Lets one task abort the operation that another task awaits, without cancelling that task."""

    def __init__(self) -> None:
        self._timeout: asyncio.Timeout | None = None

    async def run_operation(self, operation: Awaitable[None]) -> bool:
        """Await `operation`; return False if `cancel_operation` aborted it."""
        timeout = self._timeout = asyncio.timeout(None)
        try:
            async with timeout:
                await operation
        except TimeoutError:
            if not timeout.expired():
                raise
            return False
        finally:
            self._timeout = None
        return True

    def cancel_operation(self) -> None:
        if self._timeout is not None and self._timeout.when() is None:
            self._timeout.reschedule(asyncio.get_running_loop().time())
