"""Real worker processes, reached over encrypted UDP."""

import asyncio
import contextlib
import errno
import os
import signal
import socket
import sys
import time
from dataclasses import replace

import msgspec
import numpy as np
import psutil
import pytest

from cellcascade.generation.model_store import load_spec, save_model
from cellcascade.hub.escalation.worker_pool import WorkerPool
from cellcascade.link.datagram.envelope import FIRST_WORKER_CHANNEL, HEADER, SessionUpdate, derive_ciphers
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import Request, decode_response, encode_payload
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.cascade import (
    FEATURE_COUNT,
    HEADS,
    compute_expected,
    create_context,
    create_manifest,
    create_message,
    create_pair,
    decode_answer,
    draw_features,
)
from tests.waiting import wait_until

FEATURES = draw_features(3)
PORT = 17400
FAULTY_WORKER = """
import os, resource, signal
from cellcascade.hub.escalation import worker

load_model = worker.ModelLoader.load_model

def load_faulty_model(self, manifest):
    if manifest.number == 13:
        os.kill(os.getpid(), signal.SIGKILL)
    if manifest.number == 14:
        signal.pause()
    if manifest.number == 15:
        raise MemoryError
    return load_model(self, manifest)

compute_probabilities = worker.ModelCall.compute_probabilities

def compute_faulty_probabilities(self):
    if self.model.generation == 16:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.abort()
    if self.model.generation == 17:
        raise RuntimeError("the model failed")
    if self.model.generation == 18:
        os.kill(os.getpid(), signal.SIGKILL)
    return compute_probabilities(self)

def open_faulty_gpu(device):
    fault = open(os.environ["GPU_FAULT_PATH"]).read()
    if fault == "exception":
        raise RuntimeError("CUDA error: out of memory")
    if fault == "crash":
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.abort()
    return "cpu"

if "GPU_FAULT_PATH" in os.environ:
    from cellcascade.model.serving import runtime
    worker.open_gpu_device = open_faulty_gpu
    runtime._load_gpu_runtime = lambda model, device: runtime.load_runtime(model, True)
worker.ModelLoader.load_model = load_faulty_model
worker.ModelCall.compute_probabilities = compute_faulty_probabilities
worker.main()
"""


class HubUnderTest:
    def __init__(self, data_directory, udp_socket):
        self.events = []
        self._host = socket.inet_ntoa((127 << 24 | 1 << 23 | os.getpid()).to_bytes(4))
        self._socket = udp_socket
        self._blobs = BlobStore(FileDisk(data_directory))
        self._session = SessionUpdate(1 << 24, "tower", b"s" * 32, time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
        self._counter = 0
        self.context = create_context("a", PORT, 2, self._host, self.events)
        self.context.disk = FileDisk(data_directory)
        self.released = 1
        self.pool = WorkerPool(self.context, self, data_directory, lambda: self.released)

    def subscribe_sessions(self, callback):
        pass

    def list_sessions(self):
        return [self._session]

    def save_generation(self, generation, hub_model=None):
        pair = replace(create_pair(generation), hub=hub_model or create_pair(generation).hub)
        save_model(self._blobs, pair.hub)
        return create_manifest(generation, pair)

    def list_worker_pids(self):
        return [event["pid"] for event in self.events if event["event"] == "worker_started"]

    def send_request(self, worker_index, generation):
        request_cipher, response_cipher = derive_ciphers(self._session.secret, FIRST_WORKER_CHANNEL + worker_index)
        self._counter += 1
        header = HEADER.pack(self._session.session_id, self._counter, 2**30)
        request = header + request_cipher.encrypt(
            header, encode_payload(Request(generation, [create_message(self._counter, FEATURES)])), None
        )
        for datagram in (b"", request[:-1], bytes(9000), request):
            self._socket.sendto(datagram, (self._host, PORT + 1 + worker_index))
        return response_cipher

    async def crash_worker(self, manifests, generation):
        """End worker 0 with a call of `generation`, and return the pool's reports after its replacement."""
        await self.pool.set_generations(manifests)
        start_count = len(self.list_worker_pids())
        self.send_request(0, generation)
        await wait_until(lambda: len(self.list_worker_pids()) > start_count, 60)
        return await self.pool.set_generations(manifests)

    async def is_serving(self, worker_index, generation, content=None):
        response_cipher = self.send_request(worker_index, generation)
        response = await asyncio.wait_for(asyncio.get_running_loop().sock_recv(self._socket, 2048), 60)
        response = decode_response(response_cipher.decrypt(response[:12], response[12:], None))
        if response.reason == FallbackReason.GENERATION_UNAVAILABLE:
            return False
        np.testing.assert_allclose(
            decode_answer(*response.answers),
            compute_expected(create_pair(content or generation).hub, FEATURES),
            atol=1e-4,
        )
        return True


@pytest.fixture
async def hub(tmp_path, monkeypatch):
    command = (sys.executable, "-c", FAULTY_WORKER)
    monkeypatch.setattr("cellcascade.hub.escalation.worker_process._WORKER_COMMAND", command)
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.setblocking(False)
        hub = HubUnderTest(tmp_path, udp_socket)
        task = asyncio.create_task(hub.pool.run())
        yield hub
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
    assert not any(map(psutil.pid_exists, hub.list_worker_pids()))


async def test_workers_serve_exactly_the_generations_that_they_could_load(hub):
    first, second = hub.save_generation(1), hub.save_generation(2)
    for report in (await hub.pool.set_generations([first, second])).values():
        assert report.error is None and report.min_latency_ms > 0 and report.rows_per_s > 0
    assert all([await hub.is_serving(index, generation) for index in (0, 1) for generation in (1, 2)])
    reports = await hub.pool.set_generations([create_manifest(3, create_pair(3)), hub.save_generation(15), second])
    assert reports[2].error is None and "missing or corrupt" in reports[3].error
    assert reports[15].error == "MemoryError"
    assert [await hub.is_serving(1, generation) for generation in (1, 2, 3)] == [False, True, False]


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the test needs a CPU for each of two workers")
async def test_workers_divide_the_cpus_of_the_machine(hub):
    await hub.pool.set_generations([hub.save_generation(1)])
    assert await hub.is_serving(0, 1) and await hub.is_serving(1, 1)
    first_cpus, second_cpus = (
        set().union(*(os.sched_getaffinity(thread.id) for thread in psutil.Process(pid).threads()))
        for pid in hub.list_worker_pids()
    )
    assert first_cpus.isdisjoint(second_cpus) and first_cpus | second_cpus == os.sched_getaffinity(0)


@pytest.fixture
def gpu_fault_path(tmp_path, monkeypatch, request):
    (path := tmp_path / "gpu-fault").write_text(request.param)
    monkeypatch.setenv("GPU_FAULT_PATH", str(path))
    return path


@pytest.mark.parametrize(
    ("gpu_fault_path", "cause"), [("exception", "CUDA error"), ("crash", "signal 6")], indirect=["gpu_fault_path"]
)
async def test_broken_gpu_disables_only_gpu_models_until_it_works(gpu_fault_path, hub, cause):
    on_cpu, on_gpu = hub.save_generation(1), hub.save_generation(2, replace_spec(create_pair(2).hub, device="gpu"))
    assert (await hub.pool.set_generations([on_cpu]))[1].error is None
    assert await hub.is_serving(0, 1) and await hub.is_serving(1, 1)
    assert cause in hub.context.conditions["gpu_unavailable"]
    assert not [event for event in hub.events if event["event"] == "generation_load_failed"]

    pids = hub.list_worker_pids()
    assert cause in (await hub.pool.set_generations([on_cpu, on_gpu]))[2].error
    assert hub.list_worker_pids() == pids and await hub.is_serving(0, 1)

    gpu_fault_path.write_text("")
    await wait_until(lambda: not hub.context.conditions, 120)
    assert all([await hub.is_serving(index, generation) for index in (0, 1) for generation in (1, 2)])


async def test_killed_worker_is_restarted_with_its_sessions_and_generations(hub):
    await hub.pool.set_generations([hub.save_generation(1)])
    for pid in hub.list_worker_pids():
        os.kill(pid, signal.SIGKILL)
    async with asyncio.timeout(60):
        while len(hub.list_worker_pids()) < 4 or not await hub.is_serving(0, 1):
            await asyncio.sleep(0.05)
    assert [event["exit_code"] for event in hub.events if event["event"] == "worker_exited"] == [-9, -9]


async def test_new_model_that_ends_its_process_interrupts_no_worker(hub):
    first, fatal = hub.save_generation(1), hub.save_generation(13, create_mlp((FEATURE_COUNT, 32), HEADS, 0))
    await hub.pool.set_generations([first])
    assert "signal 9" in (await hub.pool.set_generations([fatal, first]))[13].error
    assert "generation 13" in hub.context.conditions["generation_load_failed"]
    assert len(hub.list_worker_pids()) == 2 and await hub.is_serving(0, 1)
    await hub.pool.set_generations([first])
    assert not hub.context.conditions


async def test_other_generations_are_served_after_a_start_with_a_model_that_ends_the_workers(hub):
    reports = await hub.pool.set_generations([hub.save_generation(13), hub.save_generation(1)])
    assert "signal 9" in reports[13].error and reports[1].error is None
    assert await hub.is_serving(0, 1) and await hub.is_serving(1, 1)
    assert len(hub.list_worker_pids()) <= 4


@pytest.mark.parametrize(("number", "cause"), [(16, "signal 6"), (17, "exit status 1")])
async def test_generation_whose_calls_end_workers_is_suspended_until_it_is_released(hub, number, cause):
    manifests = [hub.save_generation(number), hub.save_generation(1)]  # The installer lists the newest one first.
    assert (await hub.crash_worker(manifests, number))[number].error is None
    assert cause in (await hub.crash_worker(manifests, number))[number].error
    assert not await hub.is_serving(0, number) and await hub.is_serving(0, 1)
    assert f"generation {number}: a call" in hub.context.conditions["generation_load_failed"]
    hub.released = number
    await wait_until(lambda: "generation_load_failed" not in hub.context.conditions, 30)
    assert (await hub.pool.set_generations(manifests))[number].error is None


@pytest.mark.parametrize(
    ("numbers", "released"),
    [((1, 16), 16), ((1, 16), 20), ((1, 18), 1)],
    ids=["released", "released_successor_is_missing", "killed"],
)
async def test_released_generation_and_one_whose_worker_is_killed_stay_in_service(hub, numbers, released):
    manifests, hub.released = [hub.save_generation(number) for number in numbers], released
    for _ in range(2):
        assert not any(report.error for report in (await hub.crash_worker(manifests, max(numbers))).values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/crashing-call-ends-other-generations.md")
async def test_crash_in_a_call_of_the_released_generation_ends_no_process_that_serves_another(hub):
    released, other, hub.released = hub.save_generation(16), hub.save_generation(1), 16
    await hub.pool.set_generations([other])
    serving_pids = hub.list_worker_pids()
    await hub.crash_worker([released, other], 16)
    assert all(map(psutil.pid_exists, serving_pids))


async def test_load_that_never_ends_fails_after_its_timeout(hub, monkeypatch):
    first, endless = hub.save_generation(1), hub.save_generation(14, create_mlp((FEATURE_COUNT, 32), HEADS, 0))
    await hub.pool.set_generations([first])
    monkeypatch.setattr("cellcascade.hub.escalation.worker_pool._MIN_LOAD_TIMEOUT_S", 1)
    assert "more than 1 s" in (await hub.pool.set_generations([endless, first]))[14].error
    assert await hub.is_serving(0, 1)


async def test_generation_without_memory_is_loaded_after_an_eviction_or_if_its_weights_are_resident(hub, monkeypatch):
    first, second, third = map(hub.save_generation, (1, 2, 3))
    await hub.pool.set_generations([second, first])
    with monkeypatch.context() as patch:
        patch.setattr("cellcascade.hub.escalation.worker_pool.measure_available_bytes", lambda: 100)
        reports = await hub.pool.set_generations([hub.save_generation(4, create_pair(1).hub), third, second, first])
    assert reports[3].is_out_of_memory and reports[4].error is None
    assert (await hub.pool.set_generations([third, second]))[3].error is None
    assert len(hub.list_worker_pids()) == 2 and await hub.is_serving(0, 3)


async def test_stopped_worker_is_reported_and_replaced(hub):
    await hub.pool.set_generations([hub.save_generation(1)])
    os.kill(hub.list_worker_pids()[0], signal.SIGSTOP)
    await wait_until(lambda: "does not respond" in hub.context.conditions.get("worker_unavailable", ""), 20)
    await wait_until(lambda: not hub.context.conditions, 20)
    assert len(hub.list_worker_pids()) == 3
    assert await hub.is_serving(0, 1) and await hub.is_serving(1, 1)


async def test_each_worker_has_its_own_utilization_which_is_unknown_while_it_is_paused(hub):
    metrics, keys = hub.context.metrics, [f"worker_utilization_ratio:{index}" for index in range(2)]
    await hub.pool.set_generations([hub.save_generation(1)])
    async with asyncio.timeout(30):
        while not metrics.get(keys[0], 0) > 0.01 + metrics.get(keys[1], 1):
            assert await hub.is_serving(0, 1)
    for pid in hub.list_worker_pids():
        os.kill(pid, signal.SIGSTOP)
    await wait_until(lambda: metrics.keys().isdisjoint(keys))


async def test_lack_of_descriptors_is_no_evidence_against_a_model(hub, monkeypatch):
    errors = [OSError(errno.EMFILE, "Too many open files")]

    def load_spec_after_error(*arguments):
        if errors:
            raise errors.pop()
        return load_spec(*arguments)

    monkeypatch.setattr("cellcascade.hub.escalation.worker_pool.load_spec", load_spec_after_error)
    assert (await hub.pool.set_generations([hub.save_generation(1)]))[1].error is None
    assert not errors


async def test_a_rollback_to_a_served_model_does_not_wait_for_a_load_in_progress(hub):
    first, blocked = hub.save_generation(1), hub.save_generation(14)
    await hub.pool.set_generations([first])
    load = asyncio.create_task(hub.pool.set_generations([first, blocked]))
    await wait_until(lambda: any(worker._is_loading for worker in hub.pool._workers.values()), 60)
    load.cancel()
    rollback = msgspec.structs.replace(first, number=20, kind="rollback", restores=1, parent_hash="0" * 64)

    reports = await asyncio.wait_for(hub.pool.set_generations([rollback, first]), 30)

    assert not reports[20].error and len(hub.list_worker_pids()) == 2
    assert await hub.is_serving(0, 20, content=1) and await hub.is_serving(1, 20, content=1)
