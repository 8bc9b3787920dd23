"""Sends open-loop load to a running tower with unmodified tritonclient, and prints the latency and the tower's CPU."""

import argparse
import asyncio
import gc
import json
import time
from collections import Counter

import numpy as np
import psutil
import tritonclient.http.aio as triton
import uvloop

from cellcascade.admin.training_data.radio import RadioSimulator


async def measure_tower(options: argparse.Namespace) -> dict[str, object]:
    request_count = int(options.duration_s * options.decisions_per_s / options.rows)
    features = RadioSimulator().draw_evaluation_rows(request_count * options.rows, seed=0).features
    latencies_ms: dict[str, list[float]] = {"local": [], "escalated": []}
    source_counts: Counter[str] = Counter()
    tower = psutil.Process(options.pid)

    async def send_request(rows: np.ndarray, scheduled_s: float) -> None:
        tensor = triton.InferInput("features", list(rows.shape), "FP32").set_data_from_numpy(rows)
        sources = [source.decode() for source in (await client.infer("handoff", [tensor])).as_numpy("source")]
        latencies_ms["local" if set(sources) == {"local"} else "escalated"].append(
            1000 * (time.monotonic() - scheduled_s)
        )
        source_counts.update(sources)

    gc.freeze()
    async with triton.InferenceServerClient(options.address) as client, asyncio.TaskGroup() as tasks:
        start_s, start_cpu_s = time.monotonic(), sum(tower.cpu_times()[:2])
        for index, rows in enumerate(features.reshape(request_count, options.rows, -1)):
            scheduled_s = start_s + index * options.rows / options.decisions_per_s
            while (delay_s := scheduled_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            tasks.create_task(send_request(rows, scheduled_s))
    elapsed_s = time.monotonic() - start_s
    return {
        "decisions_per_s": round(source_counts.total() / elapsed_s),
        "sources": source_counts,
        "p50_p999_ms": {
            name: np.percentile(values, [50, 99.9]).round(1).tolist() for name, values in latencies_ms.items() if values
        },
        "tower_cpu_cores": round((sum(tower.cpu_times()[:2]) - start_cpu_s) / elapsed_s, 3),
        "tower_resident_mb": round(tower.memory_info().rss / 1e6),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid", type=int, required=True, help="process ID of the tower")
    parser.add_argument("--address", default="127.0.0.1:8000")
    parser.add_argument("--decisions-per-s", type=float, default=2000)
    parser.add_argument("--rows", type=int, default=1, help="rows per request")
    parser.add_argument("--duration-s", type=float, default=10)
    print(json.dumps(uvloop.run(measure_tower(parser.parse_args()))))
