"""Counts the CPU cores that this process may use."""

import os
from pathlib import Path


def count_cores(membership_path: Path = Path("/proc/self/cgroup"), cgroup_root: Path = Path("/sys/fs/cgroup")) -> float:
    """Return the size of the affinity mask, or the lowest cgroup v2 quota above this process if that is less."""
    group = Path(membership_path.read_text().partition("0::/")[2].partition("\n")[0])
    paths = [cgroup_root / directory / "cpu.max" for directory in (group, *group.parents)]
    limits = [path.read_text().split() for path in paths if path.exists()]
    quotas = [int(quota_us) / int(period_us) for quota_us, period_us in limits if quota_us != "max"]
    return min([len(os.sched_getaffinity(0)), *quotas])
