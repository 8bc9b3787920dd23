"""An escalation worker process: one UDP port and one serving loop. WorkerProcess starts it as a module."""

import contextlib
import gc
import mmap
import os
import select
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import msgspec
import numpy as np

from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.hub.escalation.model_call import ModelCall
from cellcascade.hub.escalation.model_loader import LoadedModel, ModelLoader
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.escalation.serving_loop import ServingLoop, WorkerHost
from cellcascade.hub.escalation.worker_messages import (
    CALL_RECORD,
    OPENING_GPU,
    SIZE_PREFIX,
    AnnounceStop,
    Command,
    Counters,
    GpuState,
    LoadGeneration,
    LoadResult,
    RepeatGeneration,
    RepeatResult,
    Reply,
    ReportCounters,
    UnloadGeneration,
    UpdateSessions,
    WorkerArguments,
    encode_message,
)
from cellcascade.model.gpu.device import open_gpu_device
from cellcascade.model.spec import Floats
from cellcascade.node.limits import count_cores
from cellcascade.node.priority import raise_priority, restrict_to_cpu_share
from cellcascade.node.process import trim_heap
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS

_THREAD_SWITCH_INTERVAL_S = 0.0002
_MAX_ITERATION_S = 1.0


class _RecordingHost(WorkerHost):
    """Tells the control process which generation's call has ended the worker."""

    def __init__(self, udp_socket: socket.socket, call_descriptor: int) -> None:
        super().__init__(udp_socket)
        self._call_record = mmap.mmap(call_descriptor, CALL_RECORD.size)

    def run_call(self, call: ModelCall) -> tuple[Floats, float]:
        CALL_RECORD.pack_into(self._call_record, 0, call.model.generation)
        result = super().run_call(call)
        CALL_RECORD.pack_into(self._call_record, 0, 0)  # An exception leaves the record, and ends the process.
        return result


class Worker:
    """One thread serves escalations, and another reads commands. The main thread loads and frees models.

    Only its malloc arena can hold a matrix of any size, and trimming that arena then blocks no other thread.
    """

    def __init__(self, arguments: WorkerArguments) -> None:
        _send_reply(gpu := _open_gpu(arguments))
        # The socket of a trial process is not bound, so it receives nothing.
        descriptor = arguments.socket_descriptor
        udp_socket = socket.socket(type=socket.SOCK_DGRAM) if descriptor is None else socket.socket(fileno=descriptor)
        udp_socket.setblocking(False)
        core_count = count_cores()
        if descriptor is not None:
            restrict_to_cpu_share(arguments.index, arguments.worker_count)
        self._server = RequestServer(arguments.index, min(core_count / arguments.worker_count, 1), time.monotonic())
        has_spare_core = core_count >= 2 * arguments.worker_count
        host = _RecordingHost(udp_socket, arguments.call_descriptor)
        self.loop = ServingLoop(self._server, host, has_spare_core or gpu.device is not None)
        self._loader = ModelLoader(
            Path(arguments.data_directory), arguments.worker_count, core_count, gpu.device, gpu.error
        )
        self._loader_tasks = SimpleQueue[Callable[[], None]]()
        self._models: dict[int, LoadedModel] = {}
        self._models_lock = threading.Lock()
        self.has_sessions = threading.Event()

    def read_commands(self) -> None:
        """Return when standard input closes, which includes the death of the control process."""
        decoder = msgspec.msgpack.Decoder(Command)
        commands = os.fdopen(0, "rb")
        while prefix := commands.read(SIZE_PREFIX.size):
            self._handle_command(decoder.decode(commands.read(SIZE_PREFIX.unpack(prefix)[0])))

    def serve_requests(self) -> None:
        raise_priority()  # Over the control process and over model loading.
        self.has_sessions.wait()  # The socket may already hold requests.
        self.loop.serve_forever()

    def run_loader(self) -> None:
        while True:
            self._loader_tasks.get()()

    def _handle_command(self, command: Command) -> None:
        match command:
            case UpdateSessions(updates):
                for update in updates:
                    self._server.sessions.apply_update(update)
                self.has_sessions.set()
            case LoadGeneration(manifest):
                self._loader_tasks.put(partial(self._load_generation, manifest))
            case RepeatGeneration(manifest):
                _send_reply(RepeatResult(manifest.number, self._add_model(manifest)))
            case UnloadGeneration(number):
                self._loader_tasks.put(partial(self._unload_generation, number))
            case AnnounceStop():
                self._server.is_stopping = True
            case ReportCounters() if time.monotonic() - self.loop.busy_since_s < _MAX_ITERATION_S:
                _send_reply(Counters(self.loop.get_totals()))

    def _load_generation(self, manifest: Manifest) -> None:
        report = self._add_model(manifest)
        trim_heap()
        _send_reply(LoadResult(report))

    def _add_model(self, manifest: Manifest) -> LoadReport:
        try:
            loaded = self._loader.load_model(manifest)
        except Exception as error:  # The errors of the runtimes have no narrower common base.
            return LoadReport(str(error) or type(error).__name__)
        with self._models_lock:
            self._models[manifest.number] = loaded
            self._serve_models()
        _, cost, rows_per_s = loaded
        return LoadReport(None, 1e3 * cost.predict_duration_s(1), rows_per_s, 1e3 * cost.row_s)

    def _unload_generation(self, number: int) -> None:
        with self._models_lock:
            loaded = self._models.pop(number)
            self._serve_models()
        # Its queued requests expire, so that this thread frees it. `time.sleep` fails under libfaketime.
        select.select([], [], [], ESCALATED_DEADLINE_NS / 1e9)
        del loaded
        trim_heap()
        _send_reply(LoadResult(LoadReport()))

    def _serve_models(self) -> None:
        self._server.set_models({loaded.model: loaded.cost for loaded in self._models.values()})


def _open_gpu(arguments: WorkerArguments) -> GpuState:
    """A broken PyTorch or GPU disables only the models that need it."""
    if arguments.gpu_device is None:
        return GpuState(error=arguments.gpu_error)
    os.pwrite(arguments.call_descriptor, CALL_RECORD.pack(OPENING_GPU), 0)
    try:
        return GpuState(open_gpu_device(arguments.gpu_device))
    except Exception as error:  # The errors of imports and of CUDA have no narrower common base.
        return GpuState(error=f"cannot open {arguments.gpu_device}: {error!r}")
    finally:
        os.pwrite(arguments.call_descriptor, CALL_RECORD.pack(0), 0)


def _send_reply(reply: Reply) -> None:
    sys.stdout.buffer.write(encode_message(reply))
    sys.stdout.buffer.flush()


def _run_and_exit(function: Callable[[], None]) -> None:
    """The process ends with any of its threads."""
    try:
        with contextlib.suppress(BrokenPipeError), np.errstate(all="ignore"):
            function()
    except Exception:
        traceback.print_exc()
        os._exit(1)
    finally:
        os._exit(0)


def main() -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # The control process stops its workers.
        signal.signal(signal_number, signal.SIG_IGN)
    arguments = msgspec.json.decode(sys.argv[1], type=WorkerArguments)
    if arguments.socket_descriptor is None:
        with contextlib.suppress(OSError):  # If the model exhausts the memory, the kernel kills this process first.
            Path("/proc/self/oom_score_adj").write_text("1000")
    worker = Worker(arguments)
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    gc.freeze()  # A full collection over the imported modules would stall the loop.
    for function in (worker.read_commands, worker.serve_requests):
        threading.Thread(target=_run_and_exit, args=(function,)).start()
    worker.run_loader()


if __name__ == "__main__":
    _run_and_exit(main)
