"""Records the time for which a hypervisor stopped the host's CPUs during the load."""

import asyncio
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
import numpy as np
import psutil

STEAL_TIME_NAME = "steal_time.v1.jsonl"
SAMPLE_INTERVAL_S = 0.25


class StealSample(msgspec.Struct, array_like=True):
    """The steal time since the previous sample. The kernel counts it in ticks of 10 ms."""

    time_s: float
    """From the start of the load."""
    cpu_count: int
    mean_ms: float
    max_ms: float
    """On the CPU with the most."""


async def record_steal_time(host_directory: Path, cpus: Collection[int], start_s: float, duration_s: float) -> None:
    """Sample `cpus` for `duration_s` from the monotonic time `start_s`."""
    await asyncio.sleep(start_s - time.monotonic())
    times_s, totals_ms = [], []
    while (time_s := time.monotonic() - start_s) < duration_s + SAMPLE_INTERVAL_S:
        times_s.append(time_s)
        totals_ms.append([1000 * times.steal for cpu, times in enumerate(psutil.cpu_times(percpu=True)) if cpu in cpus])
        await asyncio.sleep(SAMPLE_INTERVAL_S)
    samples = [
        StealSample(round(time_s, 3), len(cpus), round(float(steal_ms.mean()), 2), round(float(steal_ms.max())))
        for time_s, steal_ms in zip(times_s[1:], np.diff(totals_ms, axis=0), strict=True)
    ]
    (host_directory / STEAL_TIME_NAME).write_bytes(msgspec.json.Encoder().encode_lines(samples))
