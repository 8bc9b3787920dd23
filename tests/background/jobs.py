"""Jobs for the tests of the background process, which imports this module by name."""

import itertools
import os
import time
from collections.abc import Generator
from pathlib import Path

import numpy as np

from cellcascade.background.objects import BackgroundObject
from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.model.spec import Floats
from cellcascade.storage import archive_disk
from cellcascade.storage.disk import Disk


def get_process_state() -> tuple[int, int]:
    return os.getpid(), os.nice(0)


def count_mappings() -> int:
    return Path("/proc/self/maps").read_text().count("memfd:cellcascade")


def double_values(values: Floats) -> Floats:
    result = allocate_buffers([values.nbytes])[0].view("float32")
    result[:] = 2 * values
    return result


class Reader:
    def __init__(self, values: Floats) -> None:
        self.values, self.indices = values, itertools.count()


def read_next_value(reader: BackgroundObject[Reader]) -> float:
    return float(reader.value.values[next(reader.value.indices)])


def use_cpu(duration_s: float) -> None:
    end_s = time.thread_time() + duration_s
    while time.thread_time() < end_s:
        pass


def use_cpu_in_steps(step_count: int) -> Generator[None, None, int]:
    for _ in range(step_count):
        use_cpu(0.001)
        yield
    return 1 // (step_count % 2)


def read_archive_file(archive: Disk | None, name: str, timeout_s: float) -> bytes:
    archive_disk.READ_TIMEOUT_S = timeout_s
    return archive.read_file(name)


def run_with_error_state(started_path: str) -> Generator[None, None, None]:
    with np.errstate(over="raise"):
        Path(started_path).touch()
        while True:
            yield
