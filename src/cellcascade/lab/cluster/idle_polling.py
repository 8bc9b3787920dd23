"""Keeps a host's CPUs from halting, like the kernel parameter `idle=poll` but without privileges.

A halted virtual CPU waits for the hypervisor at its next wake-up, at times for longer than a deadline.
"""

import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

from cellcascade.lab.cluster.placement import set_idle_priority


@contextmanager
def poll_idle_cpus(cpus: Iterable[int]) -> Iterator[None]:
    """Run a busy loop on each of `cpus`. Any other thread preempts it, and it ends if this process dies."""
    program = f"import os\nwhile os.getppid() == {os.getpid()}: os.sched_yield()"
    with ExitStack() as stack:
        for cpu in cpus:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-S", "-c", program], process_group=0))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [cpu])
            set_idle_priority(process.pid)
        yield
