"""Polls sockets once per tick. A wake-up for each packet would cost more than the packet, and preempt a daemon."""

import select
import time
from collections.abc import Callable

TICK_NS = 1_000_000


class Ticker:
    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}

    def add_reader(self, descriptor: int, handler: Callable[[], None]) -> None:
        self._handlers[descriptor] = handler
        self.epoll.register(descriptor, select.EPOLLIN)

    def remove_reader(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self.epoll.unregister(descriptor)

    def poll_readers(self) -> bool:
        """Call the handler of each ready descriptor once, and return whether there was one."""
        events = self.epoll.poll(0)
        for descriptor, _ in events:
            if handler := self._handlers.get(descriptor):
                handler()
        return bool(events)


def sleep_until_tick() -> None:
    time.sleep((TICK_NS - time.monotonic_ns() % TICK_NS) / 1e9)
