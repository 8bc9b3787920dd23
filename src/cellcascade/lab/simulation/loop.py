"""An asyncio event loop with virtual time and seeded scheduling, and the simulated processes that run on it."""

import asyncio
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context, ContextVar, copy_context
from random import Random
from typing import Any, TypeVar
from unittest import mock

ResultT = TypeVar("ResultT")

CURRENT_PROCESS: ContextVar["Process"] = ContextVar("CURRENT_PROCESS")
MEAN_THREAD_DELAY_S = 0.001
MAX_CALLBACKS_PER_INSTANT = 1_000_000


class _Callback:
    __slots__ = ("arguments", "context", "function")

    def __init__(self, function: Callable[..., object], arguments: tuple[Any, ...], context: Context | None) -> None:
        self.function: Callable[..., object] | None = function
        self.arguments = arguments
        self.context = copy_context() if context is None else context

    def cancel(self) -> None:
        self.function, self.arguments = None, ()


class _Task(asyncio.Task[Any]):
    """Hashes by creation order, because TaskGroup cancels its tasks in the iteration order of a set."""

    def __init__(self, coroutine: Any, index: int, **options: Any) -> None:
        self._index = index
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._index


class VirtualLoop(asyncio.BaseEventLoop):
    """Advances the clock to the next timer whenever nothing is ready. It has no threads and no sockets."""

    def __init__(self, seed: int) -> None:
        super().__init__()
        self.random = Random(seed)
        self._token_random = Random(f"tokens {seed}")
        self._now_s = 0.0
        self._counter = itertools.count()
        self._runnable: deque[_Callback] = deque()
        self._timers: list[tuple[float, int, _Callback]] = []
        self._processes: list[Process] = []

    def run_coroutine(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        """Run `coroutine`, kill every process and close the loop. An exception in any process is raised here."""
        asyncio._set_running_loop(self)
        try:
            task = self.create_process().spawn_task(coroutine)
            # The operator's request IDs enter manifests, whose hashes order the transfers of blobs.
            with mock.patch("secrets.token_hex", lambda byte_count: self._token_random.randbytes(byte_count).hex()):
                while not task.done():
                    self._run_instant()
            return task.result()
        finally:
            try:
                while any(process.tasks for process in self._processes):
                    for process in self._processes:  # A cancelled fault restarts the nodes that it has stopped.
                        process.kill()
                    self._run_instant()
            finally:
                asyncio._set_running_loop(None)
                self.close()

    def create_process(self) -> "Process":
        self._processes = [process for process in self._processes if process.is_alive or process.tasks]
        self._processes.append(Process(self, self._runnable))
        return self._processes[-1]

    def time(self) -> float:
        return self._now_s

    def call_soon(self, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        self._runnable.append(handle := _Callback(callback, args, context))
        return handle

    def call_at(self, when: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        heapq.heappush(self._timers, (when, next(self._counter), handle := _Callback(callback, args, context)))
        return handle

    def call_later(self, delay: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        return self.call_at(self._now_s + delay, callback, *args, context=context)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        return _Task(coro, next(self._counter), loop=self, **options)

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        """Run `func` after a random delay and deliver its result after another. Cancellation does not stop it."""
        process, future = CURRENT_PROCESS.get(), self.create_future()

        def deliver_outcome(set_outcome: Callable[[Any], None], outcome: Any) -> None:
            if not future.done():
                set_outcome(outcome)

        def run_function() -> None:
            if not process.is_alive:
                future.cancel()
                return
            delay_s = self.random.expovariate(1 / process.mean_thread_delay_s)
            try:
                self.call_later(delay_s, deliver_outcome, future.set_result, func(*args))
            except Exception as error:
                self.call_later(delay_s, deliver_outcome, future.set_exception, error)

        self.call_later(self.random.expovariate(1 / process.mean_thread_delay_s), run_function)
        return future

    def _run_instant(self) -> None:
        if not self._runnable:
            if not self._timers:
                raise RuntimeError(f"deadlock at {self._now_s} s: no callback is scheduled")
            when_s, _, callback = heapq.heappop(self._timers)
            if callback.function is None:
                return
            self._now_s = max(self._now_s, when_s)
            self._runnable.append(callback)
        for _ in range(MAX_CALLBACKS_PER_INSTANT):
            if not self._runnable:
                return
            callback = self._runnable.popleft()
            process = callback.context.get(CURRENT_PROCESS)
            if process and process.is_paused:
                process.deferred_callbacks.append(callback)
            elif callback.function:
                callback.context.run(callback.function, *callback.arguments)
        raise RuntimeError(f"livelock at {self._now_s} s: tasks run without waiting")


class Process:
    """A group of tasks that are paused and killed together. A task belongs to the process that created it."""

    def __init__(self, loop: VirtualLoop, runnable: deque[_Callback]) -> None:
        self.is_alive = True
        self.is_paused = False
        self.pause_count = 0
        self.mean_thread_delay_s = MEAN_THREAD_DELAY_S
        self.tasks: dict[asyncio.Task[Any], None] = {}
        self.deferred_callbacks: list[_Callback] = []
        self._loop = loop
        self._runnable = runnable
        self._context = Context()
        self._context.run(CURRENT_PROCESS.set, self)

    def spawn_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = self._loop.create_task(coroutine, context=self._context.copy())
        self.tasks[task] = None
        task.add_done_callback(self._handle_task_done, context=Context())
        return task

    def pause(self) -> None:
        self.is_paused = self.is_alive
        self.pause_count += 1

    def resume(self) -> None:
        self.is_paused = False
        self._runnable.extend(self.deferred_callbacks)
        self.deferred_callbacks.clear()

    def kill(self) -> None:
        """Cancel the tasks. The virtual disk and network ignore whatever they do while they unwind."""
        if self.is_alive:
            self.is_alive = False
            self.resume()
            for task in self.tasks:
                task.cancel()

    def _handle_task_done(self, task: asyncio.Task[Any]) -> None:
        del self.tasks[task]
        if not task.cancelled() and (error := task.exception()) and self.is_alive:
            raise error


def is_caller_alive() -> bool:
    """Return False in a task of a killed process."""
    process = CURRENT_PROCESS.get(None)
    return process is None or process.is_alive
