"""CPU quotas through cgroup v1 or v2."""

import errno
import os
import secrets
from dataclasses import dataclass
from pathlib import Path

PERIOD_US = 10_000
"""A process that exhausts its quota stalls until the next period. The default of 100 ms exceeds the deadlines."""
MIN_QUOTA_US = 1_000
"""The kernel's minimum. A smaller share of a core needs a longer period."""


@dataclass(frozen=True)
class Cgroup:
    path: Path
    version: int

    def create_child(self, name: str) -> "Cgroup":
        if self.version == 2 and not _delegates_cpu(self.path):
            (self.path / "cgroup.subtree_control").write_text("+cpu")
        (self.path / name).mkdir()
        return Cgroup(self.path / name, self.version)

    def add_process(self, pid: int) -> None:
        (self.path / "cgroup.procs").write_text(str(pid))

    def set_quota(self, cores: float | None) -> None:
        """Limit the group to `cores`, or remove the limit."""
        quota_us = max(MIN_QUOTA_US, round(cores * PERIOD_US)) if cores else 0
        period_us = compute_period_us(cores) if cores else PERIOD_US
        self._set_burst(0)  # The kernel refuses a quota below the burst.
        if self.version == 2:
            (self.path / "cpu.max").write_text(f"{quota_us or 'max'} {period_us}")
        else:
            (self.path / "cpu.cfs_period_us").write_text(str(period_us))
            try:
                (self.path / "cpu.cfs_quota_us").write_text(str(quota_us or -1))
            except OSError as error:
                if error.errno != errno.EINVAL or not cores:
                    raise
                self.set_quota(None)  # v1 refuses a quota above that of an ancestor, which then is the limit.
                return
        self._set_burst(quota_us)

    def _set_burst(self, burst_us: int) -> None:
        """Let unused quota carry over, which leaves the mean limit unchanged.

        The kernel hands quota to CPUs in slices of 5 ms. Without a reserve, a background thread that wakes on another
        CPU takes a whole period's quota, and the event loop is throttled (journal/fleet-scale.md).
        """
        path = self.path / ("cpu.max.burst" if self.version == 2 else "cpu.cfs_burst_us")
        if path.exists():  # Linux 5.14 and later.
            path.write_text(str(burst_us))

    def set_idle_priority(self) -> None:
        """Let any sibling preempt the group. Kernels before 5.15 lack the setting."""
        if (self.path / "cpu.idle").exists():
            (self.path / "cpu.idle").write_text("1")

    def set_weight(self, process_count: float) -> None:
        """Let the group compete for CPU time as `process_count` processes instead of one."""
        if self.version == 2:
            (self.path / "cpu.weight").write_text(str(min(10_000, int(100 * process_count))))
        else:
            (self.path / "cpu.shares").write_text(str(min(262_144, int(1024 * process_count))))


def compute_period_us(cores: float) -> int:
    return min(1_000_000, max(PERIOD_US, round(MIN_QUOTA_US / cores)))


def create_run_cgroup(proc_directory: Path = Path("/proc/self")) -> Cgroup:
    """Create the parent of a run's cgroups, or raise OSError with the reason why that is not possible."""
    own = _find_own_cgroup(proc_directory)
    name = f"cellcascade-{secrets.token_hex(4)}"
    if own.version == 1:
        return own.create_child(name)
    # A v2 group with processes cannot have children with controllers, so the parent is usually an ancestor.
    for path in (own.path, *own.path.parents):
        if _delegates_cpu(path) and _accepts_children(path):
            return Cgroup(path, 2).create_child(name)
    raise PermissionError(
        f"no writable domain cgroup at or above {own.path} delegates the cpu controller; "
        "prefix the command with `systemd-run --user --scope -p Delegate=cpu` (as root, without `--user`)"
    )


def _accepts_children(path: Path) -> bool:
    """A group with processes that delegates the cpu controller is "domain threaded": no process can join a child."""
    type_path = path / "cgroup.type"
    is_domain = not type_path.exists() or type_path.read_text() == "domain\n"  # The root has no type.
    return is_domain and os.access(path, os.W_OK) and os.access(path / "cgroup.procs", os.W_OK)


def _delegates_cpu(path: Path) -> bool:
    control = path / "cgroup.subtree_control"
    return control.exists() and "cpu" in control.read_text().split()


def _find_own_cgroup(proc_directory: Path) -> Cgroup:
    """Return this process's group in the hierarchy that has the cpu controller. A v1 mount takes it from v2."""
    group_paths: dict[str, str] = {}
    for line in (proc_directory / "cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        group_paths |= dict.fromkeys(controllers.split(","), path)
    version, group_path = (1, group_paths["cpu"]) if "cpu" in group_paths else (2, group_paths.get("", "/"))
    for line in (proc_directory / "mountinfo").read_text().splitlines():
        fields = line.split()
        root, mount_point, file_system, options = fields[3], fields[4], fields[-3], fields[-1].split(",")
        has_cpu = file_system == "cgroup" and "cpu" in options if version == 1 else file_system == "cgroup2"
        if has_cpu and Path(group_path).is_relative_to(root):
            return Cgroup(mount_point / Path(group_path).relative_to(root), version)
    raise FileNotFoundError("no cgroup hierarchy with the cpu controller is mounted")
