"""Request IDs that differ between processes, so that an ID names one decision (journal/decision-log.md)."""

import os
import threading

MIN_UNIQUE_ID = 1 << 32
"""A lower ID comes from a client that counts from 0, and so repeats the IDs of other connections."""
_RANDOM_BYTES = 6
"""IDs stay below 10**15, which JavaScript and spreadsheets represent exactly."""


class _Counter:
    def __init__(self) -> None:
        self.restart()
        os.register_at_fork(after_in_child=self.restart)

    def restart(self) -> None:
        self._lock = threading.Lock()
        self._next_id = MIN_UNIQUE_ID + int.from_bytes(os.urandom(_RANDOM_BYTES))

    def allocate_ids(self, count: int) -> range:
        with self._lock:
            self._next_id += count
            return range(self._next_id - count, self._next_id)


allocate_request_ids = _Counter().allocate_ids
