"""Assigns a host's processes to its CPUs."""

import os
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from cellcascade.config.fleet import Role
from cellcascade.lab.scenario.plan import Plan


def sort_cpus(cpus: Collection[int], softirqs_path: Path = Path("/proc/softirqs")) -> list[int]:
    """Return `cpus`, starting with those that handle the most disk interrupts, which all nodes of the host cause."""
    if not softirqs_path.exists():  # Some sandboxes hide it.
        return sorted(cpus)
    rows = {line.split()[0]: line.split() for line in softirqs_path.read_text().splitlines()}
    counts = dict(zip(rows["CPU0"], rows["BLOCK:"][1:], strict=True))
    return sorted(cpus, key=lambda cpu: (-int(counts[f"CPU{cpu}"]), cpu))


def assign_reserved_cpus(plan: Plan, host_index: int, cpus: Sequence[int]) -> dict[str, list[int]]:
    """Return each process's reserved CPUs, from the end of `cpus`. Hubs leave half of the rest, or 8 CPUs."""
    assignment = _assign_tower_cpus(plan, host_index, cpus)
    free_cpus = sorted(set(cpus).difference(*assignment.values()), key=cpus.index)
    machine_ids, cpu_count = plan.list_nodes(host_index, Role.HUB), plan.scenario.quotas.hub_cpu_count
    if cpu_count and cpu_count * len(machine_ids) <= max(len(free_cpus) // 2, len(free_cpus) - 8):
        assignment |= {machine_id: [free_cpus.pop() for _ in range(cpu_count)] for machine_id in machine_ids}
    return assignment


def _assign_tower_cpus(plan: Plan, host_index: int, cpus: Sequence[int]) -> dict[str, list[int]]:
    """Return the CPUs of each tower process: one of its own if enough are reserved, and otherwise all reserved ones."""
    names = [process.name for process in plan.list_processes(host_index) if process.role is Role.TOWER]
    reserved_count = min(round(len(cpus) * plan.scenario.quotas.tower_cpu_share), len(cpus) - 1)
    reserved = list(reversed(cpus))[:reserved_count]
    if len(names) <= len(reserved):
        return {name: [cpu] for name, cpu in zip(names, reserved, strict=False)}
    return dict.fromkeys(names, reserved) if reserved else {}


def set_idle_priority(thread_id: int = 0) -> None:
    """Let any other thread preempt `thread_id`, by default the caller, and the threads that it starts."""
    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))


@contextmanager
def restrict_affinity(cpus: Collection[int]) -> Iterator[None]:
    """Run the calling thread on `cpus`. The threads and processes that it starts meanwhile stay there."""
    original_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, original_cpus)
