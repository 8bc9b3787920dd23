"""Counts the CPU cores that this process may use."""

import os
from pathlib import Path


def count_cores(membership_path: Path = Path("/proc/self/cgroup"), cgroup_root: Path = Path("/sys/fs/cgroup")) -> float:
    """Return the size of the affinity mask, or the lowest cgroup quota above this process if that is less."""
    limits: list[float] = [len(os.sched_getaffinity(0))]
    for line in membership_path.read_text().splitlines():
        _, controllers, group_path = line.split(":", 2)  # Only a cgroup v1 hierarchy names controllers.
        group = Path(group_path.lstrip("/"))
        names = ["cpu.cfs_quota_us", "cpu.cfs_period_us"] if controllers else ["cpu.max"]
        for directory in (cgroup_root / controllers / path for path in (group, *group.parents)):
            if (directory / names[0]).exists():
                quota_us, period_us = " ".join((directory / name).read_text() for name in names).split()
                limits += [int(quota_us) / int(period_us)] if quota_us.isdigit() else []
    return min(limits)
