"""Sends open-loop HTTP load to a running tower, and prints the latency and the tower's CPU use."""

import argparse
import gc
import json
import time

import msgspec
import psutil
import uvloop

from cellcascade.lab.bench.http_load import send_http_load

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid", type=int, required=True, help="process ID of the tower")
    parser.add_argument("--address", default="127.0.0.1:8000")
    parser.add_argument("--decisions-per-s", type=float, default=2000)
    parser.add_argument("--rows", type=int, default=1, help="rows per request")
    parser.add_argument("--duration-s", type=float, default=10)
    options = parser.parse_args()
    tower = psutil.Process(options.pid)
    gc.freeze()
    start_s, start_cpu_s = time.monotonic(), sum(tower.cpu_times()[:2])
    load = uvloop.run(send_http_load(options.address, options.decisions_per_s, options.rows, options.duration_s))
    usage = {
        "tower_cpu_cores": round((sum(tower.cpu_times()[:2]) - start_cpu_s) / (time.monotonic() - start_s), 3),
        "tower_resident_mb": round(tower.memory_info().rss / 1e6),
    }
    print(json.dumps(msgspec.to_builtins(load) | usage))
