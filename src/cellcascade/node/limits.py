"""The CPU cores and the memory that this process may use."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

_MEMBERSHIP_PATH, _CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")


def count_cores(membership_path: Path = _MEMBERSHIP_PATH, cgroup_root: Path = _CGROUP_ROOT) -> float:
    """Return the size of the affinity mask, or the lowest cgroup quota above this process if that is less."""
    limits: list[float] = [len(os.sched_getaffinity(0))]
    for texts in _read_cgroups(membership_path, cgroup_root, ["cpu.cfs_quota_us", "cpu.cfs_period_us"], ["cpu.max"]):
        quota_us, period_us = " ".join(texts).split()
        limits += [int(quota_us) / int(period_us)] if quota_us.isdigit() else []
    return min(limits)


def measure_available_bytes(membership_path: Path = _MEMBERSHIP_PATH, cgroup_root: Path = _CGROUP_ROOT) -> int:
    """Return the least memory that is free or holds cached files, on the machine and in each cgroup with a limit."""
    sizes_bytes = [1024 * _sum_fields("MemAvailable:", Path("/proc/meminfo").read_text())]
    version_1_names = ["memory.limit_in_bytes", "memory.usage_in_bytes", "memory.stat"]
    for limit_name in ("memory.max", "memory.high"):  # Above `memory.high`, the kernel stalls every allocation.
        version_2_names = [limit_name, "memory.current", "memory.stat"]
        for limit, usage, fields in _read_cgroups(membership_path, cgroup_root, version_1_names, version_2_names):
            cached_bytes = _sum_fields("total_(?:in)?active_file", fields) or _sum_fields("(?:in)?active_file", fields)
            sizes_bytes += [int(limit) - int(usage) + cached_bytes] if limit.isdigit() else []
    return min(sizes_bytes)


def _sum_fields(name_pattern: str, text: str) -> int:
    return sum(map(int, re.findall(rf"^{name_pattern} +(\d+)", text, re.MULTILINE)))


def _read_cgroups(
    membership_path: Path, cgroup_root: Path, version_1_names: list[str], version_2_names: list[str]
) -> Iterator[list[str]]:
    """Yield the contents of the named files, from each cgroup above this process that has them."""
    if not membership_path.exists():  # The kernel has no cgroups.
        return
    for line in membership_path.read_text().splitlines():
        _, controllers, group_path = line.split(":", 2)  # Only a cgroup v1 hierarchy names controllers.
        group, names = Path(group_path.lstrip("/")), version_1_names if controllers else version_2_names
        for directory in (cgroup_root / controllers / path for path in (group, *group.parents)):
            if all((directory / name).exists() for name in names):
                yield [(directory / name).read_text().strip() for name in names]
