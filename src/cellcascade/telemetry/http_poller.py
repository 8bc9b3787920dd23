"""Waits for the sockets of an HTTP listener with one epoll instance, which a busy tower reads only at its ticks."""

import asyncio
import select
import socket
from collections.abc import Callable
from functools import cached_property
from typing import Protocol

_MAX_EVENT_COUNT = 2048
"""Above the number of sockets, so that a socket without an event was empty at the time of the poll."""
_MAX_CREDIT, _INITIAL_CREDIT = 16, -64
_MIN_TICK_REQUESTS = 2


class ReadClock(Protocol):
    def start(self) -> None: ...

    def get_read_bound_ns(self) -> int:
        """Return a time after which the data that wakes a reader has arrived. It advances only after `start`."""


SchedulePoll = Callable[[Callable[[], None]], None]
"""Runs its argument once, at the next tick."""


class HttpPoller:
    """A wake-up costs more than a request, so overlapping requests earn credit for polls (journal/http-api.md).

    Without credit, each event is handled at once. The credit ends as soon as waiting could slow a client: when a
    tick has few requests, when every connection awaits a response, or when a message needs several system calls.
    """

    def __init__(
        self, get_time_ns: Callable[[], int], read_clock: ReadClock | None, schedule_poll: SchedulePoll | None
    ) -> None:
        self.get_time_ns = get_time_ns
        self.read_clock = read_clock
        self.read_bound_ns = 0
        """The sockets that were registered at this time had none of the data of the current events."""
        self.connection_count = self.busy_count = self.request_count = 0
        """The connections keep these. `request_count` restarts at each poll."""
        self._schedule_poll = schedule_poll
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._credit = _INITIAL_CREDIT
        self._poll_ns = 0
        self._has_reader = self._is_scheduled = False

    @cached_property
    def _epoll(self) -> select.epoll:
        return select.epoll()

    def set_events(self, sock: socket.socket, events: int, handle_events: Callable[[int], None]) -> None:
        """Set `events` to 0 before closing `sock`, which stays registered while another process has it."""
        if self._handlers.pop(descriptor := sock.fileno(), None):
            self._epoll.unregister(descriptor)
        if events:
            self._handlers[descriptor] = handle_events
            self._epoll.register(descriptor, events)
        self._set_reader(bool(self._handlers) and not self._is_scheduled)

    def cancel_credit(self) -> None:
        self._credit = _INITIAL_CREDIT

    def _poll_sockets(self) -> None:
        self.read_bound_ns, self._poll_ns = self._poll_ns, self.get_time_ns()
        if self.read_clock and not self._is_scheduled:
            self.read_bound_ns = max(self.read_bound_ns, self.read_clock.get_read_bound_ns())
        self.request_count = 0
        try:
            for descriptor, events in self._epoll.poll(0, _MAX_EVENT_COUNT):
                if handle_events := self._handlers.get(descriptor):
                    handle_events(events)
        finally:
            self._plan_next_poll()

    def _plan_next_poll(self) -> None:
        if self._is_scheduled:
            self._credit = min(self._credit + self.request_count - _MIN_TICK_REQUESTS, _MAX_CREDIT)
            if self._credit <= 0 or self.busy_count == self.connection_count:
                self.cancel_credit()
        elif 1 < self.busy_count < self.connection_count:
            self._credit = min(self._credit + self.request_count, _MAX_CREDIT)
        self._is_scheduled = self._credit > 0 and self._schedule_poll is not None
        if self._is_scheduled and self._schedule_poll:
            self._schedule_poll(self._poll_sockets)
        self._set_reader(bool(self._handlers) and not self._is_scheduled)

    def _set_reader(self, needs_reader: bool) -> None:
        if needs_reader and not self._has_reader:
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._poll_sockets)
        elif self._has_reader and not needs_reader:
            asyncio.get_running_loop().remove_reader(self._epoll.fileno())
        self._has_reader = needs_reader
