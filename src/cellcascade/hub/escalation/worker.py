"""An escalation worker process: one UDP port and one blocking loop. WorkerPool starts it as a module."""

import contextlib
import gc
import importlib
import os
import select
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.config.cascade import CascadeSettings
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_spec
from cellcascade.hub.escalation.datagram_batch import DatagramBatchSocket
from cellcascade.hub.escalation.engine import EscalationEngine
from cellcascade.hub.escalation.worker_messages import (
    SIZE_PREFIX,
    Command,
    Counters,
    LoadGenerations,
    LoadResult,
    Reply,
    ReportCounters,
    UpdateSessions,
    encode_message,
)
from cellcascade.link.datagram.envelope import FIRST_WORKER_CHANNEL, ReplyState, SessionTable
from cellcascade.model.format.tensors import assemble_model
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import MIN_MAPPED_BYTES, BlobStore
from cellcascade.storage.file_disk import FileDisk

_THREAD_SWITCH_INTERVAL_S = 0.0002
_NICENESS_INCREMENT = -10
"""Gives escalations precedence over the control process and over model loading when CPU time is short."""
_PAGE_BYTES = 4096
_PERIOD_GROWTH_POLLS = 3
"""Saves 2 to 4% of the CPU time beyond 45,000 datagrams/s, for 3 ms of p99 latency (journal/hub-datagram-cost.md)."""


class ModelLoader:
    """Loads hub models from the blob store. Generations that have a tensor in common share one mapping of it."""

    def __init__(self, data_directory: Path, calibrate_model: Callable[[ServedModel], object]) -> None:
        self._calibrate_model = calibrate_model
        self._disk = FileDisk(data_directory)
        self._blobs = BlobStore(self._disk)
        self._mappings: WeakValueDictionary[BlobRef, NDArray[np.uint8]] = WeakValueDictionary()
        self._models: dict[int, ServedModel] = {}

    def load_models(self, manifests: list[Manifest]) -> tuple[list[ServedModel], str | None]:
        """Return the models of `manifests` that can be loaded, and the last error."""
        models, last_error = {}, None
        for manifest in manifests:
            try:
                models[manifest.number] = self._models.get(manifest.number) or self._load_model(manifest)
            except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
                last_error = f"cannot load the hub model of generation {manifest.number}: {error}"
        self._models = models
        return list(models.values()), last_error

    def _load_model(self, manifest: Manifest) -> ServedModel:
        spec = load_spec(self._blobs, manifest.hub.spec)
        model = assemble_model(spec, {ref: self._map_blob(ref) for ref in spec.list_blobs()})
        served_model = ServedModel(manifest.number, manifest.feature_count, manifest.gates, model, for_hub=True)
        self._calibrate_model(served_model)
        return served_model

    def _map_blob(self, ref: BlobRef) -> memoryview:
        """The control process has verified the blob, so a large one is not hashed again in every worker."""
        if ref.size_bytes < MIN_MAPPED_BYTES:
            return memoryview(self._blobs.read_blob(ref))
        mapping = self._mappings.get(ref)
        if mapping is None:
            mapping = self._mappings[ref] = np.frombuffer(self._disk.map_file(f"blobs/{ref.sha256}"), np.uint8)
            mapping[::_PAGE_BYTES].max()  # Take the page faults here, not on the request path.
        return mapping.data


class Worker:
    """The main thread serves escalations. One thread reads commands, and another loads models."""

    def __init__(self, worker_index: int, max_datagram_bytes: int, data_directory: Path) -> None:
        self._max_datagram_bytes = max_datagram_bytes
        self._sessions = SessionTable(FIRST_WORKER_CHANNEL + worker_index)
        self._engine = EscalationEngine(CascadeSettings(), time.monotonic, time.thread_time)
        self._loader = ModelLoader(data_directory, self._engine.costs.calibrate_model)
        self._loader_thread = ThreadPoolExecutor(1)
        self._has_loaded = threading.Event()
        self._rejected_request_count = 0

    def serve_escalations(self, batch_socket: DatagramBatchSocket) -> None:
        self._has_loaded.wait()
        while True:
            batch_socket.wait_until_readable()
            start_s, poll_s = time.monotonic(), self._engine.settings.hub_poll_ms / 1e3
            self._serve_batch(batch_socket, start_s, start_s + self._engine.min_lifetime_s)
            busy_s = time.monotonic() - start_s
            self._engine.record_batch_duration(busy_s)
            if idle_s := compute_idle_time_s(poll_s, busy_s, batch_socket.batch_fill_ratio):
                select.select([], [], [], idle_s)  # time.sleep fails under libfaketime, which the lab uses.

    def read_commands(self) -> None:
        """End the process when standard input closes, which includes the death of the control process."""
        decoder = msgspec.msgpack.Decoder(Command)
        commands = os.fdopen(0, "rb")  # The interpreter aborts at exit if a thread is blocked in sys.stdin.
        try:
            while prefix := commands.read(SIZE_PREFIX.size):
                self._handle_command(decoder.decode(commands.read(SIZE_PREFIX.unpack(prefix)[0])))
        except BrokenPipeError:
            pass
        except Exception:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

    def _serve_batch(self, batch_socket: DatagramBatchSocket, start_s: float, expected_end_s: float) -> None:
        """Answer the requests that outlive `expected_end_s`.

        A refusal spares a tower the timeout, but costs nearly as much as the answer of a small model. Only one chunk's
        expiring requests are therefore refused. The others are dropped without decryption.
        """
        engine, sessions = self._engine, self._sessions
        batch, received_count, has_refused = engine.create_batch(), 0, False
        states: list[ReplyState] = []
        for datagrams in batch_socket.receive_batch():
            payloads, chunk_states = sessions.open_requests(datagrams, expected_end_s, received_count)
            batch.add_requests(payloads)
            states += chunk_states
            if len(payloads) < len(datagrams) and not has_refused:
                # The replay window excludes the requests that are already open.
                payloads, chunk_states = sessions.open_requests(datagrams, start_s, received_count)
                if has_refused := bool(payloads):
                    self._send_responses(batch_socket, chunk_states, engine.refuse_requests(payloads))
            received_count += len(datagrams)
        rejected_count = received_count - len(states)
        self._rejected_request_count += rejected_count
        late_count = rejected_count if has_refused else 0  # Invalid datagrams alone are no overload.
        responses = engine.answer_batch(batch, lambda index: states[index][0].tower_id, late_count)
        self._send_responses(batch_socket, states, responses)

    def _send_responses(
        self, batch_socket: DatagramBatchSocket, states: list[ReplyState], responses: list[bytes]
    ) -> None:
        batch_socket.send_replies(*self._sessions.seal_responses(states, responses, self._max_datagram_bytes))

    def _handle_command(self, command: Command) -> None:
        engine = self._engine
        match command:
            case UpdateSessions(updates):
                for update in updates:
                    self._sessions.apply_update(update)
            case LoadGenerations():
                self._loader_thread.submit(self._load_generations, command)
            case ReportCounters(settings):
                engine.settings = settings
                totals = {
                    "escalations_answered_total": engine.answered_row_count,
                    "escalations_shed_total": engine.shed_row_count,
                    "escalation_requests_rejected_total": self._rejected_request_count,
                    "model_seconds_total": engine.model_time_s,
                }
                _send_reply(Counters(totals))

    def _load_generations(self, command: LoadGenerations) -> None:
        models, error = self._loader.load_models(command.manifests)
        self._engine.set_models(models)
        self._has_loaded.set()
        _send_reply(LoadResult(command.sequence, error))


def compute_idle_time_s(poll_s: float, busy_s: float, fill_ratio: float) -> float:
    """Return how long requests accumulate after a batch that took `busy_s`. It is at most `poll_s`.

    The target period is twice `poll_s`, so a slow model is not delayed further. It grows with the batch's
    `fill_ratio`, because a batch of hundreds of datagrams then needs fewer sends per request.
    """
    period_s = (2 + _PERIOD_GROWTH_POLLS * fill_ratio) * poll_s
    return 0 if fill_ratio == 1 else min(max(period_s - busy_s, 0), poll_s)


def _send_reply(reply: Reply) -> None:
    sys.stdout.buffer.write(encode_message(reply))
    sys.stdout.buffer.flush()


def main() -> None:
    worker_index, socket_descriptor, max_datagram_bytes = map(int, sys.argv[1:4])
    worker = Worker(worker_index, max_datagram_bytes, Path(sys.argv[4]))
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # The control process stops its workers.
        signal.signal(signal_number, signal.SIG_IGN)
    np.seterr(all="ignore")
    importlib.import_module("cellcascade.model.onnx.session")
    gc.freeze()  # A full collection over the imported modules would stall the loop.
    threading.Thread(target=worker.read_commands, daemon=True).start()
    with contextlib.suppress(PermissionError):
        os.nice(_NICENESS_INCREMENT)  # On Linux, this applies to the calling thread only.
    worker.serve_escalations(DatagramBatchSocket(socket.socket(fileno=socket_descriptor), max_datagram_bytes))


if __name__ == "__main__":
    main()
