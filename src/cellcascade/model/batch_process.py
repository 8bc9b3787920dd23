"""How a process that only evaluates and trains models, and serves none, handles large ones.

Only the core's child process enables it. It changes no result beyond float32 rounding (journal/hub-model-training.md).
"""

from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from threading import Lock
from typing import Any, TypeVar, cast

ValueT = TypeVar("ValueT")

MIN_SHARED_WEIGHT_COUNT = 1 << 21
"""Threads gain little on a smaller matrix."""
_MAX_RUNTIME_COUNT = 4
"""Both models of two generations."""


class BatchProcess:
    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self.executor = ThreadPoolExecutor(thread_count)
        self._runtimes: dict[Hashable, Any] = {}
        """The most recently used one is last."""
        self._lock = Lock()

    def reuse_runtime(self, key: Hashable, create_runtime: Callable[[], ValueT]) -> ValueT:
        with self._lock:
            if (runtime := self._runtimes.pop(key, None)) is None:
                if len(self._runtimes) == _MAX_RUNTIME_COUNT:
                    del self._runtimes[next(iter(self._runtimes))]
                runtime = create_runtime()
            self._runtimes[key] = runtime
        return cast(ValueT, runtime)


current: BatchProcess | None = None
