"""A deployment from `cellcascade init`, with real daemons, under continuous client load."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import threading
from collections import defaultdict

import tomlkit

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import NotReadyError, TowerClient
from cellcascade.config.fleet import load_fleet
from tests.waiting import block_until

SETTINGS = {
    "learning": {"delta_period_s": 1.0},
    "release": {"generation_period_s": 2.0},
    "telemetry": {"report_interval_s": 0.5},
}
WAIT_TIMEOUT_S = 60
COMMAND = [sys.executable, "-m", "cellcascade"]


def format_host(index):
    """The process ID selects a loopback block, so that concurrent test runs do not share ports."""
    return f"127.254.{os.getpid() % 256}.{index}"


class RunningFleet(contextlib.ExitStack):
    """Two hubs, `east` and `west`, and one core site. The towers `mobile` and `fixed` start at `east`."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.processes = {}
        self.results = defaultdict(list)
        """Each tower's decisions and exceptions, from its first decision on."""

    def start_fleet(self):
        machines = [("core", "core", "")] + [
            (f"{hub}-{name}", "hub", hub) for hub in ("east", "west") for name in "abc"
        ]
        rows = [(*machine, format_host(index), "0") for index, machine in enumerate(machines, start=1)]
        rows += [(tower_id, "tower", "east", "", "0") for tower_id in ("mobile", "fixed")]
        inventory_path = self.directory.with_suffix(".csv")
        inventory_path.write_text("\n".join(["id,role,hub,host,http_port", *map(",".join, rows)]))
        self.run_command("init", inventory_path, "--output", ".")
        document = tomlkit.parse((self.directory / "fleet.toml").read_text())
        for table, settings in SETTINGS.items():
            document[table] = {**document.get(table, {}), **settings}
        (self.directory / "fleet.toml").write_text(tomlkit.dumps(document))
        self.run_command("fleet", "split")
        for node_id, role, *_ in rows:
            self.start_node(role, node_id)

    def run_command(self, *arguments):
        """Return the command's JSON output, or raise RuntimeError with its error message."""
        result = subprocess.run([*COMMAND, *arguments, "--json"], cwd=self.directory, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(result.stderr)
        if arguments[0] == "fleet":
            self._distribute_fleet_files()
        return json.loads(result.stdout)

    def start_node(self, role, node_id, data_directory="data"):
        options = [f"--fleet={node_id}.toml", "--credentials=credentials", "--archive=archive", "--run-directory=run"]
        with (self.directory / "log.jsonl").open("a") as log:
            process = subprocess.Popen(
                [*COMMAND, role, "--id", node_id, "--data", data_directory, *options], cwd=self.directory, stderr=log
            )
        self.processes[node_id] = self.enter_context(process)
        self.callback(process.kill)
        if role == "tower":
            stop_requested = threading.Event()
            thread = threading.Thread(target=self._send_load, args=(node_id, stop_requested))
            thread.start()
            self.callback(thread.join)
            self.callback(stop_requested.set)

    def read_events(self, event, node_id=None):
        lines = (self.directory / "log.jsonl").read_text().split("\n")[:-1]
        return [
            record
            for record in map(json.loads, lines)
            if record["event"] == event and node_id in (None, record["node"])
        ]

    def wait_for_event(self, event, node_id):
        """Return the next such event."""
        previous_count = len(self.read_events(event, node_id))
        return block_until(lambda: self.read_events(event, node_id)[previous_count:])[0]

    def wait_for_decision(self, tower_id, predicate):
        previous_count = len(self.results[tower_id])
        block_until(lambda: any(map(predicate, self.results[tower_id][previous_count:])))

    def _distribute_fleet_files(self):
        fleet = load_fleet(self.directory / "fleet.toml")
        for node_id in [*fleet.cores_by_id, *fleet.machines_by_id, *fleet.towers_by_id]:
            source = "fleet.toml" if node_id in fleet.cores_by_id else f"hubs/{fleet.get_hub(node_id).id}.toml"
            shutil.copy(self.directory / source, self.directory / "staged").replace(self.directory / f"{node_id}.toml")

    def _send_load(self, tower_id, stop_requested):
        results, simulator = self.results[tower_id], RadioSimulator()
        with TowerClient(self.directory / "run" / f"{tower_id}.sock", timeout_s=WAIT_TIMEOUT_S) as client:
            while not stop_requested.wait(0.1):
                rows = simulator.draw_evaluation_rows(30, seed=len(results))
                try:
                    results += client.request_decisions(rows.decision_types, rows.features)
                    client.report_outcomes(rows.decision_types, rows.features, rows.labels)
                except (OSError, NotReadyError) as error:
                    if results:
                        results.append(error)
