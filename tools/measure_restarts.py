"""Restarts one tower under open-loop load, and prints what its client saw: `python -m tools.measure_restarts`.

The tower has the CPU quota of its systemd unit, which needs root. The load has its own protocol code.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import multiprocessing
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np

from cellcascade.admin.core_client import connect_core
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.config.fleet import load_fleet
from cellcascade.lab.cluster.quotas import create_run_cgroup
from cellcascade.lab.workload.dense_model import create_dense_model
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.model.serving.int8_runtime import select_int8_runtime
from cellcascade.model.spec import DecisionType, Head, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.pair import train_model_pair
from tests.local_fleet import LocalFleet, format_host
from tests.waiting import block_until

ROWS = RadioSimulator().draw_evaluation_rows(6000, seed=0)
HTTP_ADDRESS, HTTP_CONNECTION_COUNT = (format_host(100), 18000), 32
RESTART_AT_S = 2.0


class Load:
    """`answers` has the time of each row's first answer, whether it is uncertain, and whether a hub answered it."""

    def __init__(self, socket_path: Path, is_http: bool) -> None:
        self.answers: dict[int, tuple[float, bool, bool]] = {}
        self._address = HTTP_ADDRESS if is_http else str(socket_path)
        self._is_http = is_http
        self._buffers: dict[socket.socket, bytearray] = {}
        self._row_indices: dict[socket.socket, int] = {}
        """Of the HTTP connections that await a response."""

    def send_row(self, index: int, issued_s: float) -> bool:
        """Return False if the row must wait for a connection. A row that cannot be sent is lost."""
        features, connection = ROWS.features[index % len(ROWS)], None
        idle = [item for item in self._buffers if item not in self._row_indices]
        if not idle and len(self._buffers) >= HTTP_CONNECTION_COUNT:
            return False
        try:
            if (connection := idle[0] if idle else None) is None:
                connection = socket.socket(socket.AF_INET if self._is_http else socket.AF_UNIX)
                self._buffers[connection] = bytearray()
                connection.connect(self._address)
            if self._is_http:
                tensor = {
                    "name": "features",
                    "datatype": "FP32",
                    "shape": [1, len(features)],
                    "data": features.tolist(),
                }
                body, self._row_indices[connection] = json.dumps({"inputs": [tensor]}).encode(), index
                head = b"POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\nContent-Length: %d\r\n\r\n" % len(
                    body
                )
                connection.sendall(head + body)
            else:
                header = 2, 1, len(features), 20 + features.nbytes, index, int(issued_s * 1e9), 0
                connection.sendall(struct.pack("<BBHIQqB3x", *header) + features.tobytes())
        except OSError:
            self._close_connection(connection)
        return True

    def read_responses(self, timeout_s: float) -> None:
        for connection in select.select(list(self._buffers), [], [], timeout_s)[0]:
            data = b""
            with contextlib.suppress(OSError):
                data = connection.recv(1 << 20)
            if not data:
                self._close_connection(connection)
                continue
            self._buffers[connection] += data
            (self._parse_http if self._is_http else self._parse_frames)(connection, self._buffers[connection])

    def _parse_http(self, connection: socket.socket, buffer: bytearray) -> None:
        if buffer.endswith(b"}"):
            index, is_escalated = self._row_indices.pop(connection), b'["escalated"]' in buffer
            is_uncertain = is_escalated or (b'["local_fallback"]' in buffer and b'["local_deadline"]' not in buffer)
            if buffer.startswith(b"HTTP/1.1 200"):
                self.answers[index] = time.monotonic(), is_uncertain, is_escalated
            buffer.clear()

    def _parse_frames(self, connection: socket.socket, buffer: bytearray) -> None:
        while len(buffer) >= 8 and len(buffer) >= 8 + (header := struct.unpack_from("<BBHI", buffer))[3]:
            for offset in range(8, 8 + header[3], 24 + 4 * header[2]) if header[1] == 2 else ():
                index, error, source, flags = struct.unpack_from("<Q8xBB4xB", buffer, offset)
                if not error:
                    first_s, is_uncertain, _ = self.answers.get(index, (time.monotonic(), bool(flags & 1), False))
                    self.answers[index] = first_s, is_uncertain, source == 2
            del buffer[: 8 + header[3]]

    def _close_connection(self, connection: socket.socket | None) -> None:
        if connection:
            connection.close()
            del self._buffers[connection]
            self._row_indices.pop(connection, None)


def apply_load(socket_path: Path, is_http: bool, rate: float, duration_s: float) -> dict[str, float]:
    gc.disable()
    load, waiting = Load(socket_path, is_http), deque(range(int(rate * duration_s)))
    issued_s = time.monotonic() + np.arange(len(waiting)) / rate
    while time.monotonic() < issued_s[-1] + 0.5:
        while waiting and issued_s[waiting[0]] <= time.monotonic() and load.send_row(waiting[0], issued_s[waiting[0]]):
            waiting.popleft()
        load.read_responses(0.0003)
    answered_s, is_uncertain, is_escalated = map(np.array, zip(*load.answers.values(), strict=True))
    latencies_ms = 1000 * (answered_s - issued_s[list(load.answers)])
    return {
        "lost": len(issued_s) - len(load.answers),
        "over_20_ms": int((latencies_ms[~is_uncertain] > 20).sum()),
        "over_60_ms": int((latencies_ms > 60).sum()),
        "missed_escalations": int((is_uncertain & ~is_escalated).sum()),
        "gap_ms": round(1000 * np.diff(np.sort(answered_s)).max()),
    }


def create_pair(is_dense: bool) -> ModelPair:
    heads = tuple(Head(kind, int(ROWS.labels[ROWS.decision_types == kind].max()) + 1) for kind in DecisionType)
    pair = train_model_pair(ROWS, heads, 16, step_count=500, seed=0)
    if is_dense:
        tower = select_int8_runtime(create_dense_model(pair.tower, 576, ROWS.features, 0), ROWS.features)[0]
        pair = ModelPair(tower, pair.hub, calibrate_gates(tower, pair.hub, ROWS, 0.05))
    return pair


async def publish_pair(directory: Path, pair: ModelPair) -> None:
    credentials = load_credentials(directory / "credentials/operator")
    async with connect_core(load_fleet(directory / "fleet.toml"), credentials, 60) as client:
        await client.publish_models(pair, skip_validation=True, skip_canary=True)


def restart_tower(fleet: LocalFleet, method: str, restart_delay_s: float) -> None:
    process = fleet.processes["tower"]
    if method in ("stop", "crash"):
        process.send_signal(signal.SIGTERM if method == "stop" else signal.SIGKILL)
        process.wait()
        time.sleep(restart_delay_s if method == "crash" else 0)
        fleet.start_node("tower")
    elif method == "take-over":
        fleet.start_node("tower", "--take-over")
        assert process.wait(60) == 0


def start_fleet(fleet: LocalFleet, pair: ModelPair) -> None:
    """Start all nodes except the tower, and publish `pair`."""
    fleet.initialize(["core"], {"hub": ["tower"]}, {"links": {"tower_budget_mbps": 100}})
    with fleet.edit_fleet_file() as document:
        document["towers"][0].update(http_host=HTTP_ADDRESS[0], http_port=HTTP_ADDRESS[1])
    fleet.run_command("fleet", "split")
    fleet.start_nodes("core", "hub")
    asyncio.run(publish_pair(fleet.directory, pair))


def measure_restarts(fleet: LocalFleet, options: argparse.Namespace) -> None:
    start_fleet(fleet, create_pair(options.dense))
    cgroup = create_run_cgroup()
    cgroup.set_quota(1)
    for name in ("cpu.max.burst", "cpu.cfs_burst_us"):  # systemd sets no burst.
        if (cgroup.path / name).exists():
            (cgroup.path / name).write_text("0")
    fleet.callback(lambda: block_until(lambda: not (cgroup.path / "cgroup.procs").read_text()) and cgroup.path.rmdir())
    pinning = ("taskset", "-c", options.tower_cpus) if options.tower_cpus else ()
    script = f'echo $$ > {cgroup.path}/cgroup.procs; exec "$@"'
    fleet.command = ("sh", "-c", script, "sh", *pinning, options.tower_python, "-m", "cellcascade")
    fleet.start_node("tower")
    fleet.request_decisions("tower", 0, ROWS.features[:1])
    with multiprocessing.get_context("fork").Pool(1) as pool:
        for interface in options.interfaces * options.repeats:
            for method in options.methods:
                time.sleep(2)
                arguments = fleet.directory / "run/tower.sock", interface == "http", options.rate, options.duration_s
                result, start_s = pool.apply_async(apply_load, arguments), time.monotonic() + RESTART_AT_S
                time.sleep(RESTART_AT_S)
                restart_tower(fleet, method, options.restart_delay_s)
                fields = {"interface": interface, "method": method, "seconds": round(time.monotonic() - start_s, 1)}
                print(json.dumps(fields | result.get()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dense", action="store_true", help="serve the dense 40 MB model in int8")
    parser.add_argument("--methods", nargs="+", default=["none", "take-over", "stop", "crash"])
    parser.add_argument("--interfaces", nargs="+", default=["socket", "http"])
    parser.add_argument("--rate", type=float, default=2000, help="decisions per second")
    parser.add_argument("--duration-s", type=float, default=8)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--tower-python", default=sys.executable, help="the interpreter of the tower's installation")
    parser.add_argument("--tower-cpus", help="as CPUAffinity of the unit")
    parser.add_argument("--restart-delay-s", type=float, default=0, help="as RestartSec of the unit")
    options = parser.parse_args()
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # An installation has compiled modules.
    with tempfile.TemporaryDirectory() as directory, LocalFleet(Path(directory, "fleet")) as fleet:
        measure_restarts(fleet, options)


if __name__ == "__main__":
    main()
