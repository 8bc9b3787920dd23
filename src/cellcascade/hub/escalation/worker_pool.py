"""Starts and supervises the escalation workers of one hub machine."""

import asyncio
import contextlib
import os
import socket
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from cellcascade.generation.manifest import Manifest
from cellcascade.hub.escalation.worker_messages import (
    SIZE_PREFIX,
    Command,
    LoadGenerations,
    LoadResult,
    Reply,
    ReportCounters,
    UpdateSessions,
    encode_message,
)
from cellcascade.link.datagram.envelope import IP_UDP_HEADER_BYTES, SessionUpdate
from cellcascade.link.sockets import bind_socket
from cellcascade.node.context import NodeContext

_REPORT_INTERVAL_S = 1.0
_MAX_MISSED_REPORTS = 60
_RESTART_DELAY_S = 0.5
_WORKER_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Otherwise glibc returns the arrays of a large batch to the kernel, and the next batch takes their page faults.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(16 << 20),
}


class SessionSource(Protocol):
    def subscribe_sessions(self, callback: Callable[[SessionUpdate], None], /) -> None: ...

    def list_sessions(self) -> list[SessionUpdate]: ...


class WorkerPool:
    def __init__(self, context: NodeContext, hub_link: SessionSource, data_directory: Path) -> None:
        """`data_directory` is the root of `context.disk`."""
        self._context = context
        self._hub_link = hub_link
        self._data_directory = data_directory
        self._machine = context.fleet.machines_by_id[context.node_id]
        self._processes: dict[int, asyncio.subprocess.Process] = {}
        self._missed_report_counts = [0] * self._machine.worker_count
        self._load_command = LoadGenerations(0, [])
        self._load_results = [LoadResult(0, None)] * self._machine.worker_count
        self._load_result_received = asyncio.Event()
        hub_link.subscribe_sessions(lambda update: self._broadcast_command(UpdateSessions([update])))

    async def run(self) -> None:
        with contextlib.ExitStack() as stack:
            sockets = [
                stack.enter_context(bind_socket(socket.SOCK_DGRAM, self._machine.host, port))
                for port in self._machine.udp_ports[1:]
            ]
            async with asyncio.TaskGroup() as tasks:
                for index, udp_socket in enumerate(sockets):
                    tasks.create_task(self._supervise_worker(index, udp_socket))
                while True:
                    await asyncio.sleep(_REPORT_INTERVAL_S)
                    self._request_reports()

    async def set_generations(self, manifests: Iterable[Manifest]) -> None:
        """Return when every worker serves exactly `manifests`, whose blobs the caller has verified.

        If a model cannot be loaded, raise OSError; the workers then serve the other generations.
        """
        command = self._load_command = LoadGenerations(self._load_command.sequence + 1, list(manifests))
        self._broadcast_command(command)
        while any(result.sequence < command.sequence for result in self._load_results):
            self._load_result_received.clear()
            await self._load_result_received.wait()
        for result in self._load_results:
            if result.error:
                raise OSError(result.error)

    async def _supervise_worker(self, index: int, udp_socket: socket.socket) -> None:
        while True:
            try:
                exit_code = await self._run_worker(index, udp_socket)
                self._context.log.emit_event("worker_exited", "error", worker_index=index, exit_code=exit_code)
            except OSError as error:
                self._context.log.emit_event("worker_start_failed", "error", worker_index=index, error=str(error))
            self._context.metrics["worker_restarts_total"] += 1
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _run_worker(self, index: int, udp_socket: socket.socket) -> int | None:
        max_datagram_bytes = self._context.fleet.links.max_ip_packet_bytes - IP_UDP_HEADER_BYTES
        arguments = (index, udp_socket.fileno(), max_datagram_bytes, self._data_directory)
        process = self._processes[index] = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "cellcascade.hub.escalation.worker", *map(str, arguments)),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            pass_fds=[udp_socket.fileno()],
            env=os.environ | _WORKER_ENVIRONMENT,
        )
        self._missed_report_counts[index] = 0
        self._context.log.emit_event("worker_started", worker_index=index, pid=process.pid)
        try:
            _send_command(process, ReportCounters(self._context.fleet.cascade))
            _send_command(process, UpdateSessions(self._hub_link.list_sessions()))
            _send_command(process, self._load_command)
            assert process.stdout is not None
            with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
                await self._read_replies(index, process.stdout)
            await process.wait()
        finally:
            del self._processes[index]
            _kill_process(process)
            await process.wait()
        return process.returncode

    async def _read_replies(self, index: int, reader: asyncio.StreamReader) -> None:
        decoder = msgspec.msgpack.Decoder(Reply)
        previous_totals: dict[str, float] = {}
        while True:
            (size_bytes,) = SIZE_PREFIX.unpack(await reader.readexactly(SIZE_PREFIX.size))
            reply = decoder.decode(await reader.readexactly(size_bytes))
            if isinstance(reply, LoadResult):
                self._load_results[index] = reply
                self._load_result_received.set()
                continue
            for name, total in reply.totals.items():
                self._context.metrics[name] += total - previous_totals.get(name, 0)
            previous_totals = reply.totals
            self._missed_report_counts[index] = 0

    def _request_reports(self) -> None:
        """Also restart a worker that has stopped reading, which bounds the commands that are buffered for it."""
        for index, process in self._processes.items():
            self._missed_report_counts[index] += 1
            if self._missed_report_counts[index] > _MAX_MISSED_REPORTS:
                _kill_process(process)
        self._broadcast_command(ReportCounters(self._context.fleet.cascade))

    def _broadcast_command(self, command: Command) -> None:
        for process in self._processes.values():
            _send_command(process, command)


def _send_command(process: asyncio.subprocess.Process, command: Command) -> None:
    assert process.stdin is not None
    if not process.stdin.is_closing():
        process.stdin.write(encode_message(command))


def _kill_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
