"""Structured logging: one JSON object per line."""

import contextlib
import os
import time
from collections.abc import Callable
from typing import Any, Literal

import msgspec

LogSink = Callable[[dict[str, Any]], None]


def write_to_stderr(record: dict[str, Any]) -> None:
    """Add both clocks to `record` and write it with one system call. A full log disk does not stop the node."""
    line = msgspec.json.encode({"time": time.time(), "monotonic_ns": time.monotonic_ns(), **record}, enc_hook=str)
    with contextlib.suppress(OSError):
        os.write(2, line + b"\n")


class EventLog:
    def __init__(self, node_id: str, sink: LogSink = write_to_stderr) -> None:
        self._node_id = node_id
        self._sink = sink

    def emit_event(self, event: str, level: Literal["info", "warning", "error"] = "info", **fields: object) -> None:
        self._sink({"level": level, "node": self._node_id, "event": event, **fields})


class FailureLog:
    """Logs the first failure of a repeated operation, then the 2nd, 4th, 8th and so on until it succeeds."""

    def __init__(self, log: EventLog, event: str) -> None:
        self._log = log
        self._event = event
        self._failure_count = 0

    def record_failure(self, error: Exception, **fields: object) -> None:
        self._failure_count += 1
        if self._failure_count.bit_count() == 1:
            self._log.emit_event(self._event, "warning", error=str(error), failure_count=self._failure_count, **fields)

    def record_success(self) -> None:
        self._failure_count = 0
