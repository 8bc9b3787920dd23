"""Print each time that a CPU does not run a real-time process on schedule, as JSON lines. Needs CAP_SYS_NICE.

No daemon can delay this process, so a stall is the kernel's or the hypervisor's. It explains a late decision, but
does not exempt it.
"""

import argparse
import json
import os
import time

INTERVAL_S = 0.002
MIN_STALL_MS = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cpu", type=int)
    os.sched_setaffinity(0, {parser.parse_args().cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        start_ns = time.monotonic_ns()
        time.sleep(INTERVAL_S)
        if (duration_ms := (time.monotonic_ns() - start_ns) / 1e6 - INTERVAL_S * 1000) > MIN_STALL_MS:
            event = {"event": "stall", "monotonic_ns": start_ns, "duration_ms": duration_ms}
            os.write(1, f"{json.dumps(event)}\n".encode())  # One write, because all CPUs' recorders share a file.


if __name__ == "__main__":
    main()
