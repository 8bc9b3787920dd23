"""Records where the threads of a lab host spend their time, until SIGTERM. Run it beside `cellcascade lab agent`.

Usage: sample.py OUTPUT_FILE

Disk time needs `sysctl kernel.task_delayacct=1` before the daemons start.
"""

import contextlib
import signal
import sys
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

SAMPLE_INTERVAL_S = 1.0
COUNTERS = ("running_s", "run_queue_s", "kernel_s", "disk_s")
ROLES = {
    "cellcascade core": "core",
    "--listen-peer-urls": "etcd",
    "cellcascade hub": "hub control",
    "cellcascade.hub.escalation.worker": "hub worker",
    "cellcascade tower": "tower",
    "cellcascade.lab.network.relay": "relay",
    "cellcascade.lab.load.generator": "load",
}
"""By a part of the command line."""
_TICKS_PER_S = 100
_MAX_INCREASE_S = 20
"""Some kernels add about the uptime to the disk time of a thread. Larger increases are discarded."""


class ProcessSample(msgspec.Struct, array_like=True):
    """The increase of each of COUNTERS since the previous sample."""

    monotonic_ns: int
    role: str
    pid: int
    main_thread: list[float]
    """The thread with the most CPU time so far."""
    other_threads: list[float]


def find_role(process: psutil.Process) -> str | None:
    """A helper process that a daemon has forked has its parent's command line."""
    command = " ".join(process.cmdline())
    role = next((role for pattern, role in ROLES.items() if pattern in command), None)
    parent = process.parent()
    return f"{role} child" if role and parent and parent.cmdline() == process.cmdline() else role


def read_counters(task_directory: Path) -> np.ndarray:
    running_ns, run_queue_ns, _ = map(int, (task_directory / "schedstat").read_text().split())
    fields = (task_directory / "stat").read_text().rpartition(")")[2].split()
    return np.array([running_ns / 1e9, run_queue_ns / 1e9, *(int(fields[index]) / _TICKS_PER_S for index in (12, 39))])


def sample_process(pid: int, role: str, totals: dict[str, np.ndarray]) -> ProcessSample:
    increases = {}
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            counters = read_counters(directory)
            increase = counters - totals.get(directory.name, 0)
            increases[directory.name] = np.where(increase < _MAX_INCREASE_S, increase, 0)
            totals[directory.name] = counters
    if not increases:
        raise ProcessLookupError(pid)
    main_thread = increases.pop(max(increases, key=lambda thread_id: totals[thread_id][0]))
    other_threads = sum(increases.values(), np.zeros(len(COUNTERS)))
    return ProcessSample(time.monotonic_ns(), role, pid, main_thread.round(4).tolist(), other_threads.round(4).tolist())


def record_samples(output_path: Path) -> None:
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    roles: dict[int, str] = {}
    totals: dict[str, np.ndarray] = {}
    with output_path.open("wb") as output:
        while not stopped.wait(SAMPLE_INTERVAL_S - time.monotonic() % SAMPLE_INTERVAL_S):
            for process in psutil.process_iter():
                with contextlib.suppress(OSError, psutil.Error):
                    if process.pid not in roles and time.time() - process.create_time() > 2 * SAMPLE_INTERVAL_S:
                        roles[process.pid] = find_role(process) or ""
                    if role := roles.get(process.pid):
                        output.write(msgspec.json.encode(sample_process(process.pid, role, totals)) + b"\n")


if __name__ == "__main__":
    record_samples(Path(sys.argv[1]))
