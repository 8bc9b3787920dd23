"""Supervises the escalation workers of one hub machine, and gives them the generations that are safe to load."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from cellcascade.errors import InputError
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_spec
from cellcascade.hub.escalation.model_needs import estimate_load_bytes, get_structure
from cellcascade.hub.escalation.worker_messages import AnnounceStop, UpdateSessions, WorkerArguments
from cellcascade.hub.escalation.worker_process import HEARTBEAT_INTERVAL_S, WorkerProcess, start_worker
from cellcascade.link.datagram.envelope import SessionUpdate
from cellcascade.link.sockets import bind_socket
from cellcascade.node.context import NodeContext
from cellcascade.node.limits import count_cores, measure_available_bytes
from cellcascade.node.listen_host import select_listen_host
from cellcascade.protocol.escalation import DRAIN_TIME_S
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import is_resource_error

_RESTART_DELAY_S = 0.2
_RESOURCE_RETRY_DELAY_S = 1.0
_MAX_RETRY_DELAY_S = 900
_CRASH_FAILURE_COUNT = 4
"""Added to the number of crashes in a generation's calls, so that the second one suspends it for 64 s."""
_MAX_GPU_EXIT_COUNT = 2
"""After this many consecutive exits during the GPU's initialization, a worker starts without the GPU."""
_MIN_LOAD_TIMEOUT_S = 60.0
_MIN_LOAD_BYTES_PER_S = 10e6


class SessionSource(Protocol):
    def subscribe_sessions(self, callback: Callable[[SessionUpdate], None], /) -> None: ...

    def list_sessions(self) -> list[SessionUpdate]: ...


@dataclass
class _Generation:
    manifest: Manifest
    admission: asyncio.Task[None] | None = None
    is_admitted: bool = False
    """Whether serving workers may load it."""
    structure: Hashable = None
    load_timeout_s: float = _MIN_LOAD_TIMEOUT_S
    load_bytes: int = 0
    tables: set[BlobRef] = field(default_factory=set)
    failure_count: int = 0
    crash_count: int = 0
    """The workers that its model calls have ended while another generation was released."""
    error: str | None = None


class WorkerPool:
    """A model of a new structure, or one that has failed, is first loaded by a trial process that serves nothing."""

    def __init__(
        self, context: NodeContext, hub_link: SessionSource, data_directory: Path, get_released: Callable[[], int]
    ) -> None:
        """`data_directory` is the root of `context.disk`. `get_released` returns the released generation's number."""
        self._context = context
        self._get_released = get_released
        self._hub_link = hub_link
        self._data_directory = data_directory
        self._machine = context.fleet.machines_by_id[context.node_id]
        self._workers: dict[int, WorkerProcess] = {}
        self._worker_problems: dict[int, str] = {}
        """By worker index, until that worker or its replacement serves again."""
        self._generations: dict[int, _Generation] = {}
        self._load_bytes: dict[WorkerProcess, int] = {}
        """The memory that each load in progress needs."""
        self._changed = asyncio.Event()
        hub_link.subscribe_sessions(self._broadcast_session)

    async def run(self) -> None:
        with contextlib.ExitStack() as stack:
            stack.callback(self._replace_generations, [])
            host = await select_listen_host(self._context)
            sockets = [
                stack.enter_context(bind_socket(socket.SOCK_DGRAM, host, port)) for port in self._machine.udp_ports[1:]
            ]
            async with asyncio.TaskGroup() as tasks:
                for index, udp_socket in enumerate(sockets):
                    tasks.create_task(self._supervise_worker(index, udp_socket))
                while True:
                    await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                    self._resume_released_generation()
                    self._update_conditions()
                    self._update_utilization()
                    for generation in self._generations.values():
                        if generation.admission and generation.admission.done():
                            generation.admission.result()  # An unexpected exception ends the daemon.

    async def drain(self) -> None:
        """Return when the towers have moved to the other machines."""
        for worker in self._workers.values():
            worker.send_command(AnnounceStop())
        if self._hub_link.list_sessions():
            await asyncio.sleep(DRAIN_TIME_S)

    async def set_generations(self, manifests: Sequence[Manifest]) -> dict[int, LoadReport]:
        """Serve exactly those of `manifests` that can be loaded, in that order, and return a report on each."""
        self._replace_generations(manifests)
        while True:
            reports = {number: report for number in self._generations if (report := self._get_report(number))}
            if len(reports) == len(self._generations):
                return reports
            await self._changed.wait()

    def _replace_generations(self, manifests: Sequence[Manifest]) -> None:
        previous, self._generations = self._generations, {}
        dropped_numbers = previous.keys() - {manifest.number for manifest in manifests}
        for manifest in manifests:
            generation = previous.get(manifest.number)
            may_fit = generation and dropped_numbers and LoadReport(generation.error).is_out_of_memory
            if generation and generation.admission and may_fit:
                generation.admission.cancel()
                del previous[manifest.number]
            generation = self._generations[manifest.number] = previous.pop(manifest.number, _Generation(manifest))
            generation.admission = generation.admission or asyncio.create_task(self._admit_generation(generation))
        for generation in previous.values():
            generation.is_admitted = False
            if generation.admission:
                generation.admission.cancel()
        self._notify_change()

    def _get_report(self, number: int) -> LoadReport | None:
        """Return None while a worker has yet to load generation `number`. Interference only lowers a measured rate."""
        reports = [worker.reports[number] for worker in self._workers.values() if number in worker.reports]
        if len(reports) == self._machine.worker_count:
            return max(reports, key=lambda report: report.rows_per_s)
        return LoadReport(error) if (error := self._generations[number].error) else None

    async def _admit_generation(self, generation: _Generation) -> None:
        while not generation.is_admitted:
            if generation.error:
                await asyncio.sleep(min(2**generation.failure_count, _MAX_RETRY_DELAY_S))
            try:
                generation.is_admitted = await self._check_generation(generation)
            except (OSError, InputError) as error:
                if isinstance(error, OSError) and is_resource_error(error):  # No evidence against the model.
                    number = generation.manifest.number
                    self._context.log.emit_event(
                        "generation_load_deferred", "warning", generation=number, error=str(error)
                    )
                    await asyncio.sleep(_RESOURCE_RETRY_DELAY_S)
                else:
                    self._record_failure(generation, str(error))
            self._notify_change()

    async def _check_generation(self, generation: _Generation) -> bool:
        spec = await asyncio.to_thread(load_spec, blobs := BlobStore(self._context.disk), generation.manifest.hub.spec)
        size_bytes = sum(ref.size_bytes for ref in spec.list_blobs())
        generation.load_bytes, generation.tables = await asyncio.to_thread(estimate_load_bytes, blobs, spec)
        generation.structure = get_structure(spec)
        generation.load_timeout_s = _MIN_LOAD_TIMEOUT_S + size_bytes / _MIN_LOAD_BYTES_PER_S
        structures = {other.structure for other in self._generations.values() if other.is_admitted}
        if not generation.failure_count and (not structures or generation.structure in structures):
            return True
        async with self._start_worker(0, None, uses_gpu=spec.device == "gpu") as trial_process:
            is_loaded = await self._load_generation(trial_process, generation)
        if is_loaded and spec.device == "gpu":
            await self._restart_workers_without_gpu()
        return is_loaded

    async def _restart_workers_without_gpu(self) -> None:
        """A worker opens the GPU only at its start, so it must restart once a trial has shown that the GPU works."""
        for worker in list(self._workers.values()):
            if worker.gpu and not worker.gpu.device:
                worker.kill_process()
                await asyncio.wait([worker.exit_code])

    async def _load_generation(self, worker: WorkerProcess, generation: _Generation) -> bool:
        failure_count = generation.failure_count
        report = await self._load_within_limits(worker, generation)
        if report and not report.error:
            return True
        if worker.has_ended_opening_gpu and worker in self._workers.values():  # No evidence against the model.
            return False
        if generation.failure_count == failure_count:  # Workers that fail together count once.
            # The first exit may have another cause, so it is no evidence against the model.
            exit_error = f"loading the hub model ends the process ({worker.describe_exit()})" if not report else None
            self._record_failure(generation, report.error if report else exit_error if failure_count else None)
        return False

    async def _load_within_limits(self, worker: WorkerProcess, generation: _Generation) -> LoadReport | None:
        """Loads run together only on spare cores, and in memory that the kernel need not kill a worker for."""
        resident = [self._generations[number].tables for number in worker.reports if number in self._generations]
        size_bytes = generation.load_bytes + sum(ref.size_bytes for ref in generation.tables.difference(*resident))
        size_bytes = 0 if generation.manifest.hub.spec in worker.spec_refs.values() else size_bytes
        while True:
            available_bytes = measure_available_bytes() - sum(self._load_bytes.values())
            spare_cores = count_cores() - sum(other.compute_utilization() or 0 for other in self._workers.values())
            has_core = len(self._load_bytes) + 1 <= spare_cores or not worker.reports
            if not self._load_bytes or (size_bytes <= available_bytes and has_core):
                break
            await self._changed.wait()
        if size_bytes > max(available_bytes, 0):
            return LoadReport(f"out of memory: a worker needs {size_bytes / 1e6:,.0f} MB to load the hub model")
        with self._reserve_memory(worker, size_bytes):
            return await worker.load_generation(generation.manifest, generation.load_timeout_s)

    @contextlib.contextmanager
    def _reserve_memory(self, worker: WorkerProcess, size_bytes: int) -> Iterator[None]:
        self._load_bytes[worker] = size_bytes
        try:
            yield
        finally:
            del self._load_bytes[worker]
            self._notify_change()

    def _record_failure(self, generation: _Generation, error: str | None) -> None:
        generation.failure_count += 1
        generation.error = error
        if error:
            number = generation.manifest.number
            self._context.log.emit_event("generation_load_failed", "error", generation=number, error=error)

    def _record_crash(self, worker: WorkerProcess) -> None:
        """Suspend a generation whose calls keep ending workers, because they end the other generations too.

        The released one stays: one tower's rows may be the cause, and most towers would then get no answers.
        """
        generation = self._generations.get(worker.crashed_generation)
        if generation is None or generation is self._find_released_generation():
            return
        generation.crash_count += 1
        if generation.crash_count > 1 and generation.admission:
            self._record_failure(generation, f"a call of the hub model ends the process ({worker.describe_exit()})")
            generation.failure_count, generation.is_admitted = _CRASH_FAILURE_COUNT + generation.crash_count, False
            generation.admission.cancel()
            generation.admission = asyncio.create_task(self._admit_generation(generation))

    def _find_released_generation(self) -> _Generation | None:
        """Until the released generation is installed, the towers stay on the newest one before it."""
        released = self._get_released()
        return self._generations.get(max((number for number in self._generations if number <= released), default=0))

    def _resume_released_generation(self) -> None:
        generation = self._find_released_generation()
        if generation and generation.crash_count > 1 and generation.admission:
            generation.admission.cancel()
            generation = self._generations[generation.manifest.number] = _Generation(generation.manifest)
            generation.admission = asyncio.create_task(self._admit_generation(generation))
            self._notify_change()

    async def _supervise_worker(self, index: int, udp_socket: socket.socket) -> None:
        log, gpu_exit_count, gpu_error = self._context.log, 0, None
        while True:
            try:
                async with self._start_worker(index, udp_socket.fileno(), gpu_error=gpu_error) as worker:
                    log.emit_event("worker_started", worker_index=index, pid=worker.pid)
                    worker.send_command(UpdateSessions(self._hub_link.list_sessions()))
                    worker.exit_code.add_done_callback(lambda _: self._notify_change())
                    self._workers[index], worker.on_repeat_result = worker, self._notify_change
                    await self._update_worker(worker)
                log.emit_event("worker_exited", "error", worker_index=index, exit_code=worker.exit_code.result())
                self._worker_problems[index] = f"ended ({worker.describe_exit()}) and is being replaced"
                self._record_crash(worker)
                gpu_exit_count, gpu_error = gpu_exit_count + 1 if worker.has_ended_opening_gpu else 0, None
                if gpu_exit_count >= _MAX_GPU_EXIT_COUNT:
                    gpu_error = f"opening the GPU ends or blocks the process ({worker.describe_exit()})"
            except OSError as error:
                log.emit_event("worker_start_failed", "error", worker_index=index, error=str(error))
                self._worker_problems[index] = f"cannot start: {error}"
            self._workers.pop(index, None)
            self._context.metrics["worker_restarts_total"] += 1
            self._notify_change()
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _update_worker(self, worker: WorkerProcess) -> None:
        """Keep the generations of `worker` equal to the admitted ones, until it ends."""
        while not worker.exit_code.done():
            if dropped_numbers := worker.reports.keys() - self._generations.keys():
                with self._reserve_memory(worker, 0):  # A load that lacks memory waits for this.
                    await worker.unload_generation(min(dropped_numbers))
                continue
            missing = [item for number, item in self._generations.items() if number not in worker.reports]
            missing = [item for item in missing if item.manifest.number not in worker.repeated_specs]
            if (generation := next((item for item in missing if item.is_admitted), None)) is None:
                await self._changed.wait()
                continue
            if not await self._load_generation(worker, generation) and generation.is_admitted:
                generation.is_admitted = False
                generation.admission = asyncio.create_task(self._admit_generation(generation))
            self._notify_change()

    def _start_worker(
        self, index: int, socket_descriptor: int | None, uses_gpu: bool = True, gpu_error: str | None = None
    ) -> AbstractAsyncContextManager[WorkerProcess]:
        arguments = WorkerArguments(
            index,
            socket_descriptor,
            self._machine.worker_count,
            str(self._data_directory),
            self._context.fleet.workers.gpu_device if uses_gpu and not gpu_error else None,
            gpu_error,
        )
        return start_worker(arguments, self._context.metrics)

    def _broadcast_session(self, update: SessionUpdate) -> None:
        for worker in self._workers.values():
            worker.send_command(UpdateSessions([update]))

    def _notify_change(self) -> None:
        for number, generation in self._generations.items():
            if generation.is_admitted and generation.manifest.kind == "rollback":
                for worker in self._workers.values():
                    worker.repeat_generation(generation.manifest)
            if (report := self._get_report(number)) and not report.error:
                generation.failure_count, generation.error = 0, None
        self._update_conditions()
        self._changed.set()
        self._changed.clear()

    def _update_utilization(self) -> None:
        for index in range(self._machine.worker_count):
            self._context.metrics.pop(key := f"worker_utilization_ratio:{index}", None)
            if index in self._workers and (ratio := self._workers[index].compute_utilization()) is not None:
                self._context.metrics[key] = ratio

    def _update_conditions(self) -> None:
        for index, worker in self._workers.items():
            if worker.is_responsive() and (worker.reports or not self._generations):
                self._worker_problems.pop(index, None)
            elif worker.reports:
                self._worker_problems.setdefault(index, "does not respond")
        problems = {
            "gpu_unavailable": sorted(
                {gpu.error for item in self._workers.values() if (gpu := item.gpu) and gpu.error}
            ),
            "worker_unavailable": [f"worker {index} {cause}" for index, cause in sorted(self._worker_problems.items())],
            "generation_load_failed": [
                f"generation {number}: {item.error}" for number, item in self._generations.items() if item.error
            ],
        }
        for name, explanations in problems.items():
            self._context.set_condition(name, "; ".join(explanations) or None)
