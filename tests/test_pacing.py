import asyncio
from types import SimpleNamespace

import pytest

from cellcascade import pacing


class FakeClock:
    def __init__(self):
        self.cpu_s = self.wall_s = self.other_cpu_share = 0.0
        self.sleeps_s = []

    def thread_time(self):
        return self.cpu_s

    def process_time(self):
        return self.cpu_s + self.other_cpu_share * sum(self.sleeps_s)

    def monotonic(self):
        return self.wall_s

    def sleep(self, *arguments):
        self.sleeps_s.append(arguments[-1])
        self.wall_s += arguments[-1]

    def use_cpu(self, item_count):
        for _ in pacing.iterate_paced(range(item_count)):
            self.cpu_s += 0.0006
            self.wall_s += 0.0006


@pytest.fixture
def clock(monkeypatch):
    clock = FakeClock()
    monkeypatch.setattr(pacing, "time", clock)
    monkeypatch.setattr(pacing, "select", SimpleNamespace(select=clock.sleep))
    return clock


async def test_only_long_work_in_worker_threads_of_an_enabled_task_pauses(clock):
    await asyncio.to_thread(clock.use_cpu, 100)
    pacing.enable_pacing(tower_count=1)
    clock.use_cpu(100)
    await asyncio.to_thread(clock.use_cpu, 1)
    assert clock.sleeps_s == []
    await asyncio.to_thread(clock.use_cpu, 100)
    assert clock.sleeps_s == pytest.approx([3 * 0.0012] * 50)


async def test_nested_loops_pause_once_for_the_same_work(clock):
    pacing.enable_pacing(tower_count=1)
    await asyncio.to_thread(lambda: [clock.use_cpu(10) for _ in pacing.iterate_paced(range(10))])
    assert clock.cpu_s / clock.wall_s == pytest.approx(0.25)


@pytest.mark.parametrize(
    ("tower_count", "other_cpu_share", "expected_share"), [(2, 0, 0.5), (15, 0, 0.6), (1, 0.5, 0.15), (1, 1, 1 / 19)]
)
async def test_paced_work_yields_to_the_rest_of_the_process_but_never_stops(
    clock, tower_count, other_cpu_share, expected_share
):
    pacing.enable_pacing(tower_count)
    clock.other_cpu_share = other_cpu_share
    await asyncio.to_thread(clock.use_cpu, 100)
    assert clock.cpu_s / clock.wall_s == pytest.approx(expected_share, rel=0.05)


async def test_bytes_are_sliced_only_if_pacing_is_enabled():
    data = bytes(range(256)) * 2049
    assert list(pacing.iterate_paced_slices(data)) == [data]
    pacing.enable_pacing(tower_count=1)
    slices = list(pacing.iterate_paced_slices(data))
    assert len(slices) == 3 and b"".join(slices) == data
