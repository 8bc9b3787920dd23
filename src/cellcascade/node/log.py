"""Structured logging: one JSON object per line."""

import contextlib
import os
import select
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

import msgspec

LogSink = Callable[[dict[str, Any]], None]

MAX_QUEUED_BYTES = 1 << 20
MAX_LINE_BYTES = select.PIPE_BUF
"""A writable pipe accepts this much atomically and without blocking, so no kill or other writer splits a line."""


class LogWriter:
    """Never waits for the log's reader. A line is written at once if possible, so that a crash does not lose it."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLOUT)
        self._executor = ThreadPoolExecutor(1)
        self._lock = threading.Lock()
        self._queued_bytes = 0
        self._dropped_count = 0

    def write_record(self, record: dict[str, Any]) -> None:
        """Add both clocks to `record` and write it. Drop it if MAX_QUEUED_BYTES are already waiting."""
        record = {"time": time.time(), "monotonic_ns": time.monotonic_ns(), **record}
        with self._lock:
            if self._queued_bytes >= MAX_QUEUED_BYTES:
                self._dropped_count += 1
                return
            if self._dropped_count:
                record["dropped_line_count"], self._dropped_count = self._dropped_count, 0
            line = _encode_line(record)
            if not self._queued_bytes and self._poller.poll(0):
                self._write_bytes(line)
            else:
                self._queued_bytes += len(line)
                self._executor.submit(self._write_queued, line)

    def _write_queued(self, data: bytes) -> None:
        self._write_bytes(data)
        with self._lock:
            self._queued_bytes -= len(data)

    def _write_bytes(self, data: bytes) -> None:
        with contextlib.suppress(OSError):  # A full log disk does not stop the node.
            os.write(self._descriptor, data)


def _encode_line(record: dict[str, Any]) -> bytes:
    """Encode `record` in at most MAX_LINE_BYTES, by truncating its longest values."""
    line = msgspec.json.encode(record, enc_hook=str)
    for max_length in range(MAX_LINE_BYTES, 0, -128):
        if len(line) < MAX_LINE_BYTES:
            break
        fields = {name: _truncate_value(value, max_length) for name, value in record.items()}
        line = msgspec.json.encode(fields, enc_hook=str)
    return line + b"\n"


def _truncate_value(value: object, max_length: int) -> object:
    """Keep both ends of a long value: a traceback ends with the exception, and an error message starts with it."""
    if len(text := str(value)) <= max_length:
        return value
    return f"{text[: max_length // 2]} [truncated] {text[-max_length // 2 :]}"


write_to_stderr = LogWriter(2).write_record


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
