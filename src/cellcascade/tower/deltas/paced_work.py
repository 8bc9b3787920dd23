"""Runs training and scoring beside the decision path, within a share of one core."""

import asyncio
import time
from collections.abc import Generator

import numpy as np

from cellcascade.model.training.update import ResultT

_SLICE_CPU_S = 0.001


async def run_paced_work(work: Generator[None, None, ResultT], cpu_share: float) -> ResultT:
    """Run `work` off the loop in short slices, with pauses that limit it to `cpu_share` of one core."""
    while True:
        result, cpu_s = await asyncio.to_thread(_run_slice, work)
        if result is not None:
            return result
        await asyncio.sleep(cpu_s * (1 / cpu_share - 1))


def _run_slice(work: Generator[None, None, ResultT]) -> tuple[ResultT | None, float]:
    """Advance `work` for about _SLICE_CPU_S. Return its result, if it has finished, and the CPU time used."""
    start_s = time.thread_time()
    try:
        with np.errstate(over="raise", invalid="raise"):
            while time.thread_time() - start_s < _SLICE_CPU_S:
                next(work)
    except StopIteration as stop:
        return stop.value, time.thread_time() - start_s
    return None, time.thread_time() - start_s
