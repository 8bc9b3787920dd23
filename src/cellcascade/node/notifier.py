"""Waiting for a condition on shared state, without polling."""

import asyncio
from collections.abc import Callable


class Notifier:
    """Unlike `asyncio.Condition`, it is notified without a lock, and wakes only the tasks whose predicate holds."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Event, Callable[[], bool]] = {}

    def notify_waiters(self) -> None:
        for event, predicate in self._waiters.items():
            if predicate():
                event.set()

    async def wait_until(self, predicate: Callable[[], bool], timeout_s: float) -> bool:
        """Return the value of `predicate` once a notification has found it true, or after `timeout_s`."""
        if timeout_s > 0 and not predicate():
            event = asyncio.Event()
            timer = asyncio.get_running_loop().call_later(timeout_s, event.set)
            self._waiters[event] = predicate
            try:
                await event.wait()
            finally:
                timer.cancel()
                del self._waiters[event]
        return predicate()
