import asyncio
from random import Random

import pytest

from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop


def test_power_loss_keeps_synced_data_and_may_lose_the_rest():
    outcomes = []
    for seed in range(40):
        disk = VirtualDisk()
        disk.write_file("log", b"synced")
        disk.append_file("log", b"12")
        disk.write_file("deleted", b"x")
        disk.delete_file("deleted")
        disk.lose_power(Random(seed))
        outcomes.append(disk.files)
    assert {files["log"] for files in outcomes} == {b"synced", b"synced1", b"synced12"}
    assert {files.get("deleted") for files in outcomes} == {None, b"x"}


def test_paused_process_continues_late_and_killed_process_writes_nothing():
    loop, disk, wake_times_s = VirtualLoop(seed=0), VirtualDisk(), []

    async def record_wake_times():
        try:
            while True:
                await asyncio.sleep(2)
                wake_times_s.append(loop.time())
        finally:
            disk.write_file("cleanup", b"x")

    async def control_process():
        process = loop.create_process()
        process.spawn_task(record_wake_times())
        for action in (process.pause, process.resume, process.kill):
            await asyncio.sleep(3)
            action()
        await asyncio.sleep(10)

    loop.run_coroutine(control_process())
    assert wake_times_s == [2, 6, 8]
    assert disk.files == {}


def test_exception_in_any_process_ends_the_run():
    loop = VirtualLoop(seed=0)

    async def violate_invariant():
        raise AssertionError("invariant")

    loop.create_process().spawn_task(violate_invariant())
    with pytest.raises(AssertionError, match="invariant"):
        loop.run_coroutine(asyncio.sleep(10))


def test_run_ends_although_a_cancelled_task_starts_a_process():
    loop, started_tasks = VirtualLoop(0), []

    async def start_process_when_cancelled():
        try:
            await asyncio.sleep(100)
        finally:
            started_tasks.append(loop.create_process().spawn_task(asyncio.sleep(100)))

    async def run_main():
        loop.create_process().spawn_task(start_process_when_cancelled())
        await asyncio.sleep(1)

    loop.run_coroutine(run_main())
    assert started_tasks[0].cancelled()
