"""The background process. One thread runs all jobs; those that are generators take turns."""

import contextlib
import contextvars
import heapq
import inspect
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from cellcascade.background.channel import Call, Channel
from cellcascade.background.pacing import Pacer, lower_priority
from cellcascade.background.shared_memory import is_sharing_enabled
from cellcascade.errors import InputError

_TURN_CPU_S = 0.004


class _Job(NamedTuple):
    resume_s: float
    id: int
    cpu_share: float
    steps: Generator[None, None, Any]
    context: contextvars.Context
    """Keeps a job's `np.errstate` from applying to the others."""


class _Worker:
    def __init__(self, channel: Channel, pacer: Pacer) -> None:
        self._channel = channel
        self._pacer = pacer
        self._jobs: list[_Job] = []

    def run_jobs(self) -> NoReturn:
        poller = select.poll()
        poller.register(self._channel.socket, select.POLLIN)
        while True:
            has_message = poller.poll(1e3 * max(self._jobs[0].resume_s - time.monotonic(), 0) if self._jobs else None)
            with self._pacer.limit_cpu():
                if has_message:
                    self._channel.receive_message(self._add_job)
                else:
                    self._run_turn(heapq.heappop(self._jobs))

    def _add_job(self, job_id: int, call: Call, cpu_share: float, released_ids: list[int]) -> None:
        for object_id in released_ids:
            del self._channel.objects[object_id]
        steps = _iterate_steps(self._channel.convert_call(*call))
        heapq.heappush(self._jobs, _Job(time.monotonic(), job_id, cpu_share, steps, contextvars.copy_context()))

    def _run_turn(self, job: _Job) -> None:
        start_s, start_cpu_s = time.monotonic(), time.thread_time()
        try:
            while (used_cpu_s := time.thread_time() - start_cpu_s) < _TURN_CPU_S:
                job.context.run(next, job.steps)
        except StopIteration as stop:
            self._send_result(job.id, stop.value, None)
        except Exception as error:
            self._send_result(job.id, *_describe_error(error))
        else:
            resume_s = start_s + used_cpu_s / min(job.cpu_share, 1)
            heapq.heappush(self._jobs, job._replace(resume_s=resume_s))

    def _send_result(self, job_id: int, value: object, error_class: str | None) -> None:
        for packet in self._channel.encode_packets((job_id, value, error_class)):
            self._channel.send_packet(packet)


def _iterate_steps(function: Callable[[], Any]) -> Generator[None, None, Any]:
    return (yield from result) if inspect.isgenerator(result := function()) else result


def _describe_error(error: Exception) -> tuple[list[object], str]:
    """Return the arguments and the class of the exception that the tower raises."""
    if isinstance(error, OSError) and error.errno:
        return [error.errno, error.strerror, error.filename and str(error.filename)], "builtins:OSError"
    if isinstance(error, FileNotFoundError | InputError | AssertionError):
        return [str(error)], f"{type(error).__module__}:{type(error).__qualname__}"
    return [repr(error)], "builtins:ChildProcessError"


def serve_jobs(descriptor: int, core_count: float) -> NoReturn:
    """Exit when the tower closes its end of the socket `descriptor`."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    lower_priority()
    is_sharing_enabled.set(True)
    with contextlib.suppress(OSError):  # If training exhausts the memory, the kernel kills this process first.
        Path("/proc/self/oom_score_adj").write_text("1000")
    try:
        # Once the tower has ended, its successor may already use the data directory.
        pacer = Pacer(core_count, os.getppid(), on_process_exit=lambda: os._exit(0))
        _Worker(Channel(socket.socket(fileno=descriptor)), pacer).run_jobs()
    except ConnectionError:
        os._exit(0)  # A job that is finalized outside its context prints a traceback if it is inside `np.errstate`.


if __name__ == "__main__":
    serve_jobs(int(sys.argv[1]), float(sys.argv[2]))
