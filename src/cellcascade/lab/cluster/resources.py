"""Measures the CPU time, memory, descriptors and disk space of process groups."""

import contextlib
import os
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import psutil

from cellcascade.config.fleet import Role
from cellcascade.lab.history import ResourceSample

_MEMORY_FIELD = re.compile(r"^(VmRSS|VmHWM|RssFile|Pss|Pss_File):\s+(\d+) kB", re.MULTILINE)


def list_process_groups() -> defaultdict[int, list[int]]:
    """Return the process IDs of the machine by process group ID."""
    groups = defaultdict(list)
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            groups[os.getpgid(pid)].append(pid)
    return groups


def is_process_running(pid: int) -> bool:
    """Return whether the process can still hold files. A zombie can, until the last of its threads has exited."""
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


class ResourceMeter:
    """The resources of one process and its children, across restarts. Methods block and are thread-safe."""

    def __init__(self, name: str, role: str, directories: Sequence[Path] = (), group_id: int | None = None) -> None:
        self.group_id = group_id
        """The current process group, or None while the process is stopped."""
        self._name = name
        self.role = role
        self._directories = directories
        self._cpu_seconds_by_group: dict[int, float] = {}
        self._lock = threading.Lock()

    def select_pids(self, groups: defaultdict[int, list[int]]) -> list[int]:
        return groups[group_id] if (group_id := self.group_id) else []

    def update_cpu_seconds(self, pids: Iterable[int]) -> float:
        """Read the CPU time of `pids` and of their exited children, and return the total across restarts."""
        with self._lock:
            totals: defaultdict[int, float] = defaultdict(float)
            for pid in pids:
                with contextlib.suppress(psutil.Error, ProcessLookupError):
                    times = psutil.Process(pid).cpu_times()
                    totals[os.getpgid(pid)] += times.user + times.system + times.children_user + times.children_system
            for group_id, total in totals.items():
                self._cpu_seconds_by_group[group_id] = max(total, self._cpu_seconds_by_group.get(group_id, 0))
            return sum(self._cpu_seconds_by_group.values())

    def take_sample(self, pids: Sequence[int], reads_page_tables: bool) -> ResourceSample:
        """Only with `reads_page_tables`, which takes milliseconds, does a page that `pids` share count once."""
        sizes_bytes = defaultdict[str, list[int]](list)
        descriptor_count = 0
        for pid in pids:
            with contextlib.suppress(OSError):
                descriptor_count += len(os.listdir(f"/proc/{pid}/fd"))
                for name in ("status", "smaps_rollup") if reads_page_tables else ("status",):
                    for field, size_kib in _MEMORY_FIELD.findall(Path(f"/proc/{pid}/{name}").read_text()):
                        sizes_bytes[field].append(int(size_kib) << 10)
        totals = Counter({field: sum(sizes) for field, sizes in sizes_bytes.items()})
        resident_bytes = totals["VmRSS"]
        if totals["Pss_File"]:  # Other nodes of the host map the same libraries, which reduces that field.
            resident_bytes = totals["Pss"] - totals["Pss_File"] + max(sizes_bytes["RssFile"])
        return ResourceSample(
            time_ns=time.monotonic_ns(),
            process=self._name,
            role=self.role,
            cpu_seconds=self.update_cpu_seconds(pids),
            resident_bytes=resident_bytes,
            peak_resident_bytes=resident_bytes + totals["VmHWM"] - totals["VmRSS"],
            proportional_bytes=totals["Pss"],
            descriptor_count=descriptor_count,
            disk_bytes=sum(map(_measure_directory_bytes, self._directories)),
        )


def sample_resources(meters: Sequence[ResourceMeter]) -> list[ResourceSample]:
    """Read the page tables of hub machines, and of a host's only tower process."""
    groups = list_process_groups()
    roles = [Role.HUB, Role.TOWER] if sum(meter.role == Role.TOWER for meter in meters) == 1 else [Role.HUB]
    return [meter.take_sample(pids, meter.role in roles) for meter in meters if (pids := meter.select_pids(groups))]


def sum_cpu_seconds(meters: Iterable[ResourceMeter]) -> float:
    groups = list_process_groups()
    return sum(meter.update_cpu_seconds(meter.select_pids(groups)) for meter in meters)


def _measure_directory_bytes(directory: Path) -> int:
    size_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += os.lstat(f"{parent}/{name}").st_size
    return size_bytes
