"""Starts and supervises the background process, and gives it jobs."""

import asyncio
import contextlib
import gc
import itertools
import os
import pkgutil
import signal
import socket
import sys
import traceback
from collections import deque
from contextvars import ContextVar
from typing import Any

from cellcascade.background.channel import Call, Channel, Packet
from cellcascade.background.shared_memory import is_sharing_enabled
from cellcascade.background.worker import serve_jobs
from cellcascade.node.log import EventLog

_HEARTBEAT_INTERVAL_S = 5.0
_MAX_MISSED_HEARTBEATS = 24
"""Heartbeats are counted instead of timed, so that a pause of the whole machine kills no process."""
_RESTART_DELAY_S = 1.0

current_process = ContextVar["BackgroundProcess | None"]("current_process", default=None)


class BackgroundProcess:
    """Runs the jobs of the current context. If the process dies, its jobs fail, and a new process takes later ones."""

    def __init__(self, core_count: float, can_fork: bool) -> None:
        """`core_count` covers both processes. A fork, which is safe only without threads, shares the imported code."""
        self._core_count = core_count
        self._job_ids = itertools.count()
        self._jobs: dict[int, tuple[str, asyncio.Future[Any]]] = {}
        self._unsent = deque[Packet]()
        self._start_child(self._open_channel(), can_fork)
        current_process.set(self)
        is_sharing_enabled.set(True)

    async def run(self, log: EventLog) -> None:
        loop = asyncio.get_running_loop()
        while True:
            log.emit_event("background_process_started", pid=self.pid)
            loop.add_reader(descriptor := self._channel.socket.fileno(), self._receive_result)
            try:
                await self._wait_for_failure()
            finally:
                os.kill(self.pid, signal.SIGKILL)
                loop.remove_reader(descriptor)
                loop.remove_writer(descriptor)
                self._channel.socket.close()
                self._unsent.clear()
                for job_id in list(self._jobs):
                    self._finish_job(job_id, ["the background process has ended"], "builtins:ChildProcessError")
            child_socket = self._open_channel()
            _, status = await asyncio.to_thread(os.waitpid, self.pid, 0)
            log.emit_event("background_process_exited", "error", exit_code=os.waitstatus_to_exitcode(status))
            while child_socket.fileno() >= 0:
                await asyncio.sleep(_RESTART_DELAY_S)
                try:
                    await asyncio.to_thread(self._start_child, child_socket, can_fork=False)
                except OSError as error:
                    log.emit_event("background_process_start_failed", "error", error=str(error))

    def submit_job(self, call: Call, cpu_share: float) -> asyncio.Future[Any]:
        job_id, future = next(self._job_ids), asyncio.get_running_loop().create_future()
        released_ids = [self._channel.released_ids.pop() for _ in self._channel.released_ids.copy()]
        self._unsent += self._channel.encode_packets((job_id, call, cpu_share, released_ids))
        self._jobs[job_id] = call[0], future
        self._send_packets()
        return future

    def _open_channel(self) -> socket.socket:
        parent_socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        parent_socket.setblocking(False)
        child_socket.set_inheritable(True)
        self._channel, self._failed = Channel(parent_socket), asyncio.Event()
        return child_socket

    def _start_child(self, child_socket: socket.socket, can_fork: bool) -> None:
        if can_fork:
            gc.freeze()  # A collection would copy the pages that the processes share.
            self.pid = os.fork()
        else:
            arguments = ["-P", "-m", serve_jobs.__module__, str(child_socket.fileno()), str(self._core_count)]
            self.pid = os.posix_spawn(sys.executable, [sys.executable, *arguments], os.environ)
        if not self.pid:
            try:
                self._channel.socket.close()
                serve_jobs(child_socket.detach(), self._core_count)
            except BaseException:
                traceback.print_exc()
            os._exit(1)
        child_socket.close()

    async def _wait_for_failure(self) -> None:
        """A job that blocks the process, such as a plug-in that never yields, must not stop generations."""
        missed_count, heartbeat = 0, None
        while missed_count < _MAX_MISSED_HEARTBEATS and not self._failed.is_set():
            if heartbeat is None or heartbeat.done():
                missed_count, heartbeat = 0, self.submit_job((f"{__name__}:_answer_heartbeat", {}), 1)
                heartbeat.add_done_callback(asyncio.Future.exception)
            missed_count += 1
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_HEARTBEAT_INTERVAL_S):
                    await self._failed.wait()

    def _send_packets(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            while self._unsent:
                self._channel.send_packet(self._unsent[0])
                self._unsent.popleft()
            loop.remove_writer(self._channel.socket.fileno())
        except BlockingIOError:
            loop.add_writer(self._channel.socket.fileno(), self._send_packets)
        except OSError:
            self._failed.set()

    def _receive_result(self) -> None:
        try:
            self._channel.receive_message(self._finish_job)
        except OSError:
            self._failed.set()

    def _finish_job(self, job_id: int, value: Any, error_class: str | None) -> None:
        name, future = self._jobs.pop(job_id)
        if future.done():
            return
        try:
            if error_class:
                future.set_exception(pkgutil.resolve_name(error_class)(*value))
            else:
                future.set_result(self._channel.convert_result(name, value))
        except Exception as error:
            future.set_exception(error)


def _answer_heartbeat() -> None:
    """The result shows that the process still takes jobs."""
