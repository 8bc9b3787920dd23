"""Keeps a host's CPUs from halting, like the kernel parameter `idle=poll` but without privileges.

A halted virtual CPU waits for the hypervisor at its next wake-up, at times for longer than a deadline.
"""

import os
import subprocess
import sys
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager

from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.placement import set_idle_priority
from cellcascade.lab.cluster.quotas import Cgroup, create_run_cgroup


@contextmanager
def poll_idle_cpus(cpus: Collection[int], cleanup: Cleanup) -> Iterator[None]:
    """Run a busy loop on each of `cpus`. Any other thread preempts it, and it ends if this process dies."""
    program = f"import os\nwhile os.getppid() == {os.getpid()}: os.sched_yield()"
    cgroup = _create_idle_cgroup(cleanup) if cpus else None
    with ExitStack() as stack:
        for cpu in cpus:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-S", "-c", program], process_group=0))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [cpu])
            set_idle_priority(process.pid)
            if cgroup:
                cgroup.add_process(process.pid)
        yield


def _create_idle_cgroup(cleanup: Cleanup) -> Cgroup | None:
    """A thread's idle priority holds only within its cgroup or session, and the daemons have their own cgroups."""
    try:
        cgroup = create_run_cgroup()
    except OSError:
        return None
    cleanup.register_resource("cgroup", cgroup.path)
    cgroup.set_idle_priority()
    return cgroup
