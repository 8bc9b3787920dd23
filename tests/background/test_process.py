import asyncio
import contextlib
import errno
import os
import resource
import signal
import time
from pathlib import Path

import numpy as np
import pytest

from cellcascade.background import process as process_module
from cellcascade.background.jobs import run_job, run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.background.process import BackgroundProcess
from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.generation.model_store import copy_model, save_model
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import compute_all_logits, quantize_model
from cellcascade.node.log import EventLog
from cellcascade.storage.archive_disk import open_archive
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.file_disk import FileDisk
from tests.background import jobs
from tests.generation.sync_cluster import HEADS
from tests.waiting import wait_until


@pytest.fixture(autouse=True)
def export_test_modules(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


@contextlib.asynccontextmanager
async def start_process(core_count=4):
    process = BackgroundProcess(core_count, can_fork=False)
    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        supervisor = tasks.create_task(process.run(EventLog("tower", lambda record: None)))
        await run_job(jobs.get_process_state)
        yield process
        supervisor.cancel()
    os.waitpid(process.pid, 0)


async def measure_duration_s(job):
    start_s = time.monotonic()
    await job
    return time.monotonic() - start_s


async def test_arrays_of_any_size_arrive_and_their_memory_is_released():
    initial_count = jobs.count_mappings()
    async with start_process() as process:
        assert await run_job(jobs.get_process_state) == (process.pid, min(os.nice(0) + 10, 19))
        arrays = [np.arange(size, dtype=np.float32)[::-1] for size in [0, 3, 10**6, *[20_000] * 50]]
        results = await asyncio.gather(*(run_job(jobs.double_values, array) for array in arrays))
        np.testing.assert_equal(results, [2 * array for array in arrays])
        assert not results[2].flags.writeable and jobs.count_mappings() > initial_count
        values = allocate_buffers([5, 10**6])[1].view(np.float32)[7:]
        reader = BackgroundObject(jobs.Reader, values)
        assert await run_job(jobs.read_next_value, reader) == 0
        values[1] = 5
        assert await run_job(jobs.read_next_value, reader) == 5
        del results, values, reader
        while await run_job(jobs.count_mappings) or jobs.count_mappings() > initial_count:
            await asyncio.sleep(0.01)


async def test_large_result_is_copied_if_shared_memory_cannot_be_allocated():
    async with start_process() as process:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
        assert (await run_job(jobs.double_values, np.ones(10**6, np.float32))).sum() == 2 * 10**6


async def test_model_is_verified_and_quantized_with_the_same_result_and_errors(tmp_path):
    blobs, model = BlobStore(FileDisk(tmp_path)), replace_spec(create_mlp((8, 300, 300), HEADS, 1), precision="int8")
    rows = np.random.default_rng(0).standard_normal((5, 8), np.float32)
    async with start_process():
        quantized = await run_job(quantize_model, await run_job(copy_model, blobs, save_model(blobs, model)))
        np.testing.assert_array_equal(compute_all_logits(quantized, rows), compute_all_logits(model, rows))
        with pytest.raises(MissingBlobError):
            await run_job(blobs.read_blob, compute_blob_ref(b"absent"))
        (tmp_path / "partial" / "directory").mkdir(parents=True)
        with pytest.raises(OSError) as caught:
            await run_job(blobs.repair_partial, "directory", 0, data=b"")
        assert caught.value.errno == errno.EISDIR
        with pytest.raises(ChildProcessError, match="ZeroDivisionError"):
            await run_long_job(1, jobs.use_cpu_in_steps, 10)


@pytest.mark.parametrize("is_killed", [True, False])
async def test_dead_or_blocked_process_fails_its_jobs_and_is_replaced(monkeypatch, is_killed):
    monkeypatch.setattr(process_module, "_HEARTBEAT_INTERVAL_S", 0.01)
    monkeypatch.setattr(process_module, "_MAX_MISSED_HEARTBEATS", 10**6)
    async with start_process() as process:
        reader, first_pid = BackgroundObject(jobs.Reader, np.float32([3, 4])), process.pid
        assert await run_job(jobs.read_next_value, reader) == 3
        blocked_job = run_job(jobs.use_cpu, 1000.0)
        with monkeypatch.context() as patch, pytest.raises(ChildProcessError, match="has ended"):
            if is_killed:
                os.kill(first_pid, signal.SIGKILL)
            else:
                patch.setattr(process_module, "_MAX_MISSED_HEARTBEATS", 5)
            await blocked_job
        assert await run_job(jobs.read_next_value, reader) == 3
        assert process.pid != first_pid


async def test_job_that_never_yields_gets_three_quarters_of_the_cpu_that_the_tower_leaves():
    async with start_process(core_count=0.5):
        assert await measure_duration_s(run_job(jobs.use_cpu, 0.1)) > 0.9 * 0.1 / 0.375
        start_s, start_cpu_s, job = time.monotonic(), time.process_time(), run_job(jobs.use_cpu, 0.2)
        while not job.done():
            jobs.use_cpu(0.002)
            await asyncio.sleep(0.005)
        spare_cpu_s = 0.5 * (time.monotonic() - start_s) - (time.process_time() - start_cpu_s)
        assert spare_cpu_s > 0.8 * 0.2 / 0.75


async def test_job_advances_on_a_cpu_that_the_tower_saturates():
    cpus = os.sched_getaffinity(0)
    async with start_process() as process:
        try:
            for pid in (0, process.pid):
                os.sched_setaffinity(pid, [min(cpus)])
            start_cpu_s, job = time.thread_time(), run_job(jobs.use_cpu, 0.05)
            while not job.done():
                await asyncio.sleep(0)
        finally:
            os.sched_setaffinity(0, cpus)
    assert time.thread_time() - start_cpu_s < 100 * 0.05  # The weights of SCHED_IDLE would give a factor of 341.


async def test_long_job_keeps_its_share_and_lets_other_jobs_run():
    async with start_process():
        long_job = asyncio.create_task(measure_duration_s(run_long_job(0.1, jobs.use_cpu_in_steps, 101)))
        for _ in range(5):
            await run_job(jobs.get_process_state)
        assert not long_job.done()
        assert await long_job > 0.9


async def test_hanging_archive_blocks_no_later_job(tmp_path):
    os.mkfifo(tmp_path / "fifo")  # Its `open` blocks.
    archive = open_archive(tmp_path)
    async with start_process() as process:
        for message in ("not answered for 1 s", "not answered an earlier call"):
            with pytest.raises(OSError, match=message):
                await run_job(jobs.read_archive_file, archive, "fifo", 1.0)
        assert (await run_job(jobs.get_process_state))[0] == process.pid


async def test_process_whose_tower_has_ended_during_a_job_logs_nothing(tmp_path, capfd):
    process, started_path = BackgroundProcess(4, can_fork=False), tmp_path / "started"
    job = run_long_job(1, jobs.run_with_error_state, str(started_path))
    await wait_until(started_path.exists, timeout_s=60)

    process._channel.socket.close()
    await asyncio.to_thread(os.waitpid, process.pid, 0)

    job.cancel()
    assert capfd.readouterr().err == ""
