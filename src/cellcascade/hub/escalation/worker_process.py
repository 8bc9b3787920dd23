"""The control process's handle of one worker process."""

import asyncio
import contextlib
import os
import signal
import sys
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable

import msgspec

from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.hub.escalation.worker_messages import (
    CALL_RECORD,
    OPENING_GPU,
    SIZE_PREFIX,
    Command,
    GpuState,
    LoadGeneration,
    LoadResult,
    RepeatGeneration,
    RepeatResult,
    Reply,
    ReportCounters,
    UnloadGeneration,
    WorkerArguments,
    encode_message,
)
from cellcascade.node.memory_file import create_memory_file
from cellcascade.storage.blob_ref import BlobRef

HEARTBEAT_INTERVAL_S = 0.5
_MAX_MISSED_HEARTBEATS = 6
"""Heartbeats are counted instead of timed, so that a pause of the whole machine kills no worker."""
_STARTUP_HEARTBEATS = 60
"""The further heartbeats that a new process may miss, while it imports its libraries and opens its GPU."""
_CRASH_EXIT_CODES = (1, -signal.SIGSEGV, -signal.SIGBUS, -signal.SIGFPE, -signal.SIGILL, -signal.SIGABRT)
"""SIGKILL has external causes, so it is no evidence against a model."""
_WORKER_COMMAND = (sys.executable, "-P", "-m", "cellcascade.hub.escalation.worker")
_WORKER_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    # With these, `free` never unmaps memory, which takes up to 0.4 ms per MB with the interpreter lock held.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 40),
}


class WorkerProcess:
    def __init__(
        self, process: asyncio.subprocess.Process, metrics: defaultdict[str, float], call_descriptor: int
    ) -> None:
        self.pid = process.pid
        self.reports: dict[int, LoadReport] = {}
        """The generations that the process serves."""
        self.spec_refs: dict[int, BlobRef] = {}
        """The hub model of each of those generations."""
        self.repeated_specs: dict[int, BlobRef] = {}
        """Likewise for the generations whose RepeatGeneration has no reply yet."""
        self.on_repeat_result: Callable[[], None] = lambda: None
        self._refused_numbers: set[int] = set()
        self.crashed_generation = 0
        """The generation whose model call has ended the process, or 0."""
        self.gpu: GpuState | None = None
        """None until the process has reported it."""
        self.has_ended_opening_gpu = False
        self._call_descriptor = call_descriptor
        self._is_loading = False
        self._process = process
        self._metrics = metrics
        self._missed_heartbeat_count = -_STARTUP_HEARTBEATS
        self._busy_samples: deque[tuple[float, float]] = deque(maxlen=5)
        """The time of each recent heartbeat, and its `busy_seconds_total`."""
        self._load_reports = asyncio.Queue[LoadReport | None]()
        self.exit_code = asyncio.create_task(self._read_replies())

    def is_responsive(self) -> bool:
        return 0 <= self._missed_heartbeat_count <= 2 and not self.exit_code.done()

    def compute_utilization(self) -> float | None:
        """Return the share of the last 2 s in which the worker was busy, or None if it does not respond."""
        if len(self._busy_samples) < 2 or not self.is_responsive():
            return None
        (start_s, start_busy_s), *_, (end_s, end_busy_s) = self._busy_samples
        return min((end_busy_s - start_busy_s) / max(end_s - start_s, HEARTBEAT_INTERVAL_S), 1)

    def describe_exit(self) -> str:
        code = self.exit_code.result()
        return f"signal {-code}, {signal.strsignal(-code)}" if code < 0 else f"exit status {code}"

    def send_command(self, command: Command) -> None:
        assert self._process.stdin is not None
        if not self._process.stdin.is_closing():
            self._process.stdin.write(encode_message(command))

    async def load_generation(self, manifest: Manifest, timeout_s: float) -> LoadReport | None:
        """Return None if the process ends first. Only one load may be in progress."""
        self._is_loading = True
        self.send_command(LoadGeneration(manifest))
        try:
            report = await asyncio.wait_for(self._load_reports.get(), timeout_s)
        except TimeoutError:
            self.kill_process()
            await asyncio.wait([self.exit_code])
            return LoadReport(f"loading the hub model took more than {timeout_s:.0f} s")
        if report and not report.error:
            self.reports[manifest.number], self.spec_refs[manifest.number] = report, manifest.hub.spec
        return report

    def repeat_generation(self, manifest: Manifest) -> None:
        """Start to serve `manifest` if the process serves its hub model. After a failure, only a load can."""
        number, spec_ref = manifest.number, manifest.hub.spec
        is_new = number not in {*self.reports, *self.repeated_specs, *self._refused_numbers}
        if is_new and spec_ref in self.spec_refs.values():
            self.repeated_specs[number] = spec_ref
            self.send_command(RepeatGeneration(manifest))

    def _handle_repeat_result(self, result: RepeatResult) -> None:
        spec_ref = self.repeated_specs.pop(result.number)
        if result.report.error:
            self._refused_numbers.add(result.number)
        else:
            self.reports[result.number], self.spec_refs[result.number] = result.report, spec_ref
        self.on_repeat_result()

    async def unload_generation(self, number: int) -> None:
        """Return when its memory is free, or the process has ended."""
        del self.reports[number], self.spec_refs[number]
        self.send_command(UnloadGeneration(number))
        await self._load_reports.get()

    def kill_process(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()

    async def send_heartbeats(self) -> None:
        """Kill a process that does not reply, which also bounds the commands that are buffered for it."""
        while self._missed_heartbeat_count < _MAX_MISSED_HEARTBEATS:
            self._missed_heartbeat_count += 1
            self.send_command(ReportCounters())
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        self.kill_process()

    async def _read_replies(self) -> int:
        reader, decoder = self._process.stdout, msgspec.msgpack.Decoder(Reply)
        assert reader is not None
        previous_totals: dict[str, float] = {}
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                (size_bytes,) = SIZE_PREFIX.unpack(await reader.readexactly(SIZE_PREFIX.size))
                reply = decoder.decode(await reader.readexactly(size_bytes))
                if isinstance(reply, GpuState):
                    self.gpu = reply
                    continue
                if isinstance(reply, RepeatResult):
                    self._handle_repeat_result(reply)
                    continue
                if isinstance(reply, LoadResult):
                    self._is_loading = False
                    self._load_reports.put_nowait(reply.report)
                    continue
                for name, total in reply.totals.items():
                    self._metrics[name] += total - previous_totals.get(name, 0)
                self._busy_samples.append((time.monotonic(), reply.totals["busy_seconds_total"]))
                previous_totals, self._missed_heartbeat_count = reply.totals, 0
        exit_code = await self._process.wait()
        (record,) = CALL_RECORD.unpack(os.pread(self._call_descriptor, CALL_RECORD.size, 0))
        if record == OPENING_GPU:
            self.has_ended_opening_gpu = True
        elif exit_code in _CRASH_EXIT_CODES and not self._is_loading:
            self.crashed_generation = record
        self._load_reports.put_nowait(None)
        return exit_code


@contextlib.asynccontextmanager
async def start_worker(arguments: WorkerArguments, metrics: defaultdict[str, float]) -> AsyncIterator[WorkerProcess]:
    """Yield a new process whose counters are added to `metrics`, and kill it on exit."""
    with open(create_memory_file("call-record"), "r+b") as call_file:
        call_file.truncate(CALL_RECORD.size)
        arguments = msgspec.structs.replace(arguments, call_descriptor=call_file.fileno())
        process = await asyncio.create_subprocess_exec(
            *_WORKER_COMMAND,
            msgspec.json.encode(arguments),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            pass_fds=[item for item in (arguments.socket_descriptor, arguments.call_descriptor) if item is not None],
            env=os.environ | _WORKER_ENVIRONMENT,
        )
        worker = WorkerProcess(process, metrics, arguments.call_descriptor)
        heartbeats = asyncio.create_task(worker.send_heartbeats())
        try:
            yield worker
        finally:
            heartbeats.cancel()
            worker.kill_process()
            await worker.exit_code
