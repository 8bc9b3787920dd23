"""Compares a tower's CPU time with that of mosec, on one model and CPU: `python -m tools.measure_tower_peer [--dense]`.

It needs the extra `peers` and four CPUs. Both servers get 2,000 single-row HTTP requests a second from the same client,
in turns. mosec reads only the row at the end of the body, and returns the logits. The tower also validates the request,
applies its gate, escalates 5% of the rows and logs its decisions. Neither learns.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from functools import partial
from pathlib import Path

import mosec
import msgspec
import numpy as np
import psutil
import uvloop

from cellcascade.lab.bench.http_load import send_http_load
from cellcascade.model.litert.marker import set_litert_marker
from cellcascade.model.serving.runtime import Runtime, load_runtime
from tests.local_fleet import LocalFleet
from tests.telemetry.support import find_free_port, is_listening
from tests.waiting import block_until
from tools.measure_restarts import HTTP_ADDRESS, ROWS, apply_load, create_pair, start_fleet

RATE, PATH = 2000, "/v2/models/handoff/infer"
LABELS = [{"name": "source", "data": ["local"]}, {"name": "is_fallback_model", "data": [False]}]


def load_peer_runtime(is_dense: bool, uses_litert: bool) -> Runtime:
    """`create_pair` is deterministic, so each process gets the same model."""
    model = create_pair(is_dense).tower
    return load_runtime(model if uses_litert else set_litert_marker(model, is_set=False))


class PeerWorker(mosec.Worker):
    def __init__(self) -> None:
        super().__init__()
        self._runtime = load_peer_runtime(*json.loads(os.environ["PEER_OPTIONS"])[:2])

    def deserialize(self, data: bytes) -> bytes:
        return data[-ROWS.features[0].nbytes :]

    def forward(self, rows: list[bytes]) -> list[list[float]]:
        return self._runtime.compute_logits(np.frombuffer(b"".join(rows), np.float32).reshape(len(rows), -1)).tolist()

    def serialize(self, logits: list[float]) -> bytes:
        return msgspec.json.encode({"outputs": [{"name": "logits", "data": logits}, *LABELS]})


def start_peer(fleet: LocalFleet, cpu: int, is_dense: bool, uses_litert: bool, wait_ms: int) -> tuple[int, str]:
    """Return the process ID and the address of a server that has given a correct answer."""
    port, environment = find_free_port(), {"PEER_OPTIONS": json.dumps([is_dense, uses_litert, wait_ms])}
    command = ["taskset", "-c", cpu, sys.executable, "-m", __spec__.name, "--address", "127.0.0.1", "--port", port]
    command += ["--log-level", "error", "--timeout", 60_000, "--path", fleet.directory / f"mosec-{port}"]
    process = fleet.enter_context(subprocess.Popen(list(map(str, command)), env=os.environ | environment))
    fleet.callback(process.terminate)
    block_until(lambda: is_listening(port))
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{PATH}", ROWS.features[0].tobytes()) as response:
        expected = load_peer_runtime(is_dense, uses_litert).compute_logits(ROWS.features[:1])[0]
        np.testing.assert_allclose(json.load(response)["outputs"][0]["data"], expected, atol=1e-4)
    return process.pid, f"127.0.0.1:{port}"


def read_cpu_seconds(process_id: int) -> float:
    process = psutil.Process(process_id)
    return sum(sum(item.cpu_times()[:2]) for item in (process, *process.children(recursive=True)))


def compare_servers(fleet: LocalFleet, options: argparse.Namespace) -> None:
    def send_requests(address: str) -> dict[str, object]:
        return msgspec.structs.asdict(uvloop.run(send_http_load(address, RATE, 1, options.duration_s)))

    server_cpu, load_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    start_fleet(fleet, create_pair(options.dense))
    fleet.command = ("taskset", "-c", str(server_cpu), *fleet.command)
    fleet.start_node("tower")
    fleet.request_decisions("tower", 0, ROWS.features[:1])
    tower_id, socket_path = fleet.processes["tower"].pid, fleet.directory / "run/tower.sock"
    cases = {
        "tower, socket": (tower_id, partial(apply_load, socket_path, False, RATE, options.duration_s)),
        "tower, HTTP": (tower_id, partial(send_requests, "{}:{}".format(*HTTP_ADDRESS))),
    }
    for uses_litert in (False, True) if options.dense else (False,):
        for wait_ms in options.wait_ms:
            process_id, address = start_peer(fleet, server_cpu, options.dense, uses_litert, wait_ms)
            name = f"mosec, {wait_ms} ms, LiteRT" if uses_litert else f"mosec, {wait_ms} ms"
            cases[name] = process_id, partial(send_requests, address)
    os.sched_setaffinity(0, [load_cpu])
    for name, (process_id, send_load) in list(cases.items()) * options.repeats:
        time.sleep(0.5)
        start_s, result = read_cpu_seconds(process_id), send_load()
        cpu_cores = round((read_cpu_seconds(process_id) - start_s) / options.duration_s, 3)
        print(json.dumps({"server": name, "cpu_cores": cpu_cores} | result), flush=True)


def main() -> None:
    if peer_options := os.environ.get("PEER_OPTIONS"):
        server, wait_ms = mosec.Server(), json.loads(peer_options)[2]
        server.register_runtime({PATH: [mosec.Runtime(PeerWorker, max_batch_size=128, max_wait_time=wait_ms)]})
        server.run()
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dense", action="store_true", help="serve the dense 40 MB model in int8")
    parser.add_argument("--wait-ms", nargs="+", type=int, default=[2, 6], help="how long mosec collects a batch")
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", ORT_DISABLE_TELEMETRY="1")
    with tempfile.TemporaryDirectory() as directory, LocalFleet(Path(directory, "fleet")) as fleet:
        compare_servers(fleet, options)


if __name__ == "__main__":
    main()
