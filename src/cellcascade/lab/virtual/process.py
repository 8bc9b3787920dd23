"""The virtual clock, and single-threaded processes that spend CPU time under a quota."""

import asyncio
import itertools
import math
from collections.abc import Callable, Coroutine
from heapq import heappop, heappush
from typing import Any

from cellcascade.lab.cluster.quotas import compute_period_us

TIMER_LATENCY_S = 0.0001


class Clock:
    """An event runs to its end at once. `now_s` advances by its CPU time, and then returns to the next event's time."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self.process: Process
        """The process whose event is running."""
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._event_ids = itertools.count()

    def schedule_event(self, time_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        heappush(self._events, (time_s, next(self._event_ids), callback, arguments))

    def run_until(self, end_s: float) -> None:
        events = self._events
        while events and events[0][0] <= end_s:
            self.now_s, _, callback, arguments = heappop(events)
            callback(*arguments)
        self.now_s = end_s


class Quota:
    """The CPU limit of a node's processes. Like the lab's cgroups, it can carry over one period."""

    def __init__(self, cores: float | None, phase_s: float) -> None:
        self.cores = cores
        self._refill_s = phase_s
        self._remaining_s = 0.0

    def spend_cpu(self, start_s: float, cpu_s: float) -> float:
        """Return when work of `cpu_s` that starts at `start_s` ends."""
        if self.cores is None:
            return start_s + cpu_s
        while start_s + cpu_s > self._refill_s or cpu_s > self._remaining_s:
            used_s = max(0, min(self._remaining_s, self._refill_s - start_s))
            period_s = compute_period_us(self.cores) / 1e6
            start_s, cpu_s = max(start_s, self._refill_s), cpu_s - used_s
            elapsed_s = period_s * (1 + (start_s - self._refill_s) // period_s)
            self._remaining_s = min(self._remaining_s - used_s + self.cores * elapsed_s, 2 * self.cores * period_s)
            self._refill_s += elapsed_s
        self._remaining_s -= cpu_s
        return start_s + cpu_s


class Handle:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        self.callback: Callable[..., object] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.callback = None


class Descriptor:
    """Anything that an event loop can wait for. It is its own descriptor number."""

    def __init__(self, process: "Process") -> None:
        self.process = process
        self.reader: Callable[[], object] | None = None
        self._wake_up_s = math.inf
        self._wake_up: Handle | None = None

    def fileno(self) -> "Descriptor":
        return self

    def get_readable_s(self) -> float:
        raise NotImplementedError

    def wake_reader(self, time_s: float) -> None:
        if self.reader and time_s < self._wake_up_s:
            if self._wake_up:
                self._wake_up.cancel()
            self._wake_up_s, self._wake_up = time_s, self.process.schedule_callback(time_s, self._run_reader)

    def _run_reader(self) -> None:
        self._wake_up_s = math.inf
        if self.reader and self.get_readable_s() <= self.process.clock.now_s:
            self.reader()
        if self.reader:
            self.wake_reader(self.get_readable_s())


class Process(asyncio.BaseEventLoop):
    """The event loop of one process. A callback waits while the process is busy, throttled or paused."""

    def __init__(self, clock: Clock, node_id: str, quota: Quota, wake_up_us: float, datagram_us: float) -> None:
        super().__init__()
        self.close()  # It holds no resources.
        self.clock, self.node_id = clock, node_id
        self.datagram_s = datagram_us / 1e6
        self.cpu_s = 0.0
        self.is_alive = True
        self.pauses: list[tuple[float, float]] = []
        """A heap of the start and the end of each future pause."""
        self._quota = quota
        self._wake_up_s = wake_up_us / 1e6
        self._idle_s = clock.now_s
        self.tasks: dict[asyncio.Task[Any], None] = {}

    def spend_cpu(self, cpu_s: float) -> None:
        self.cpu_s += cpu_s
        start_s = self.clock.now_s
        end_s = self._quota.spend_cpu(start_s, cpu_s)
        while self.pauses and self.pauses[0][0] <= end_s:
            pause_start_s, pause_end_s = heappop(self.pauses)
            end_s += max(0, pause_end_s - max(start_s, pause_start_s))
        self.clock.now_s = end_s

    def spawn_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Start a task that `kill` cancels, and whose exception ends the run."""
        task = self.create_task(coroutine)
        self.tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def kill(self) -> None:
        """Cancel the tasks. The network ignores what they do while they unwind."""
        self.is_alive, self._idle_s, self._wake_up_s = False, self.clock.now_s, 0
        self.pauses.clear()
        for task in self.tasks:
            task.cancel()

    def schedule_callback(self, time_s: float, callback: Callable[..., object], *arguments: Any) -> Handle:
        self.clock.schedule_event(time_s, self._run_handle, handle := Handle(callback, arguments))
        return handle

    def time(self) -> float:
        return self.clock.now_s

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.schedule_callback(self.clock.now_s, callback, *args)

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        """Round `delay` to milliseconds, as uvloop does."""
        delay = round(delay, 3) + TIMER_LATENCY_S if delay >= 0.0005 else 0
        return self.schedule_callback(self.clock.now_s + delay, callback, *args)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.call_later(when - self.clock.now_s, callback, *args)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        return asyncio.Task(coro, loop=self, **options)

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        future = self.create_future()
        future.set_result(func(*args))
        return future

    def add_reader(self, fd: Any, callback: Any, *args: Any) -> None:  # type: ignore[override]
        fd.reader = (lambda: callback(*args)) if args else callback
        fd.wake_reader(max(fd.get_readable_s(), self.clock.now_s))

    def remove_reader(self, fd: Any) -> bool:
        fd.reader = None
        return True

    def remove_writer(self, fd: Any) -> bool:
        return False

    def _run_handle(self, handle: Handle) -> None:
        clock = self.clock
        if handle.callback is None or not (self.is_alive or self.tasks):
            return
        if clock.now_s > self._idle_s:
            ready_s = clock.now_s + self._wake_up_s
            self.spend_cpu(self._wake_up_s)
            self._idle_s = clock.now_s
            if clock.now_s > ready_s + 1e-9:  # After a pause, it must see what the others have sent meanwhile.
                clock.now_s = ready_s
        if clock.now_s < self._idle_s:
            clock.schedule_event(self._idle_s, self._run_handle, handle)
            return
        clock.process = self
        asyncio._set_running_loop(self)
        handle.callback(*handle.arguments)
        self._idle_s = clock.now_s

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        del self.tasks[task]
        if not task.cancelled() and (error := task.exception()):
            raise error
