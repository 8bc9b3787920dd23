"""Real daemons on loopback addresses, driven through the command line of any cellcascade installation."""

import contextlib
import json
import os
import shutil
import subprocess
import sys

import tomlkit

from cellcascade.client import NotReadyError, TowerClient
from tests.waiting import block_until

COMMAND = (sys.executable, "-m", "cellcascade")


def format_host(index):
    """The process ID selects a loopback block, so that concurrent test runs do not share ports."""
    return f"127.{200 + os.getpid() // 256 % 55}.{os.getpid() % 256}.{index}"


class LocalFleet(contextlib.ExitStack):
    """`directory` is the deployment directory. Each node has its own fleet file and credentials under `nodes/`."""

    def __init__(self, directory, command=COMMAND):
        super().__init__()
        self.directory = directory
        self.command = command
        self.processes = {}

    def initialize(self, core_ids, tower_ids_by_hub, settings):
        """The third of `core_ids` is the witness. The machines of a hub are HUB-a, HUB-b and HUB-c."""
        machines = [(core_id, "witness" if index == 2 else "core", "") for index, core_id in enumerate(core_ids)]
        machines += [(f"{hub}-{name}", "hub", hub) for hub in tower_ids_by_hub for name in "abc"]
        rows = [(*machine, format_host(index), "0") for index, machine in enumerate(machines, start=1)]
        rows += [(tower_id, "tower", hub, "", "0") for hub, ids in tower_ids_by_hub.items() for tower_id in ids]
        self.directory.mkdir(parents=True, exist_ok=True)
        inventory_path = self.directory.with_suffix(".csv")
        inventory_path.write_text("\n".join(["id,role,hub,host,http_port", *map(",".join, rows)]))
        self.run_command("init", inventory_path, "--output", ".")
        with self.edit_fleet_file() as document:
            for table, values in settings.items():
                document[table] = {**document.get(table, {}), **values}
        self.run_command("fleet", "split")

    @contextlib.contextmanager
    def edit_fleet_file(self):
        document = self.read_fleet_file()
        yield document
        (self.directory / "fleet.toml").write_text(tomlkit.dumps(document))

    def read_fleet_file(self):
        return tomlkit.parse((self.directory / "fleet.toml").read_text())

    def list_nodes(self):
        """Return the role and the hub of each node ID."""
        document = self.read_fleet_file()
        return (
            {core["id"]: ("core", None) for core in document["cores"]}
            | {machine["id"]: ("hub", hub["id"]) for hub in document["hubs"] for machine in hub["machines"]}
            | {tower["id"]: ("tower", tower["hub"]) for tower in document["towers"]}
        )

    def run_command(self, *arguments):
        """Return the command's JSON output, or raise RuntimeError with its error message."""
        command = [*self.command, *arguments, "--json"]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(result.stderr)
        return json.loads(result.stdout)

    def copy_files(self, node_id):
        """Do what an operator's configuration management does."""
        _, hub_id = self.list_nodes()[node_id]
        nodes = self.directory / "nodes"
        shutil.copytree(self.directory / "credentials" / node_id, nodes / node_id, dirs_exist_ok=True)
        source = self.directory / (f"hubs/{hub_id}.toml" if hub_id else "fleet.toml")
        shutil.copy(source, nodes / "staged").replace(nodes / f"{node_id}.toml")

    def start_node(self, node_id, *options):
        if not (self.directory / "nodes" / node_id).exists():
            self.copy_files(node_id)
        role, _ = self.list_nodes()[node_id]
        command = [*self.command, role, f"--id={node_id}", f"--fleet=nodes/{node_id}.toml", "--credentials=nodes"]
        command += ["--data=data", "--archive=archive", "--run-directory=run", *options]
        with (self.directory / "log.jsonl").open("a") as log:
            process = self.processes[node_id] = subprocess.Popen(command, cwd=self.directory, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)

    def start_nodes(self, *roles):
        for node_id, (role, _) in self.list_nodes().items():
            if role in roles:
                self.start_node(node_id)

    def stop_nodes(self, *node_ids):
        for node_id in node_ids:
            self.processes[node_id].terminate()
        assert [self.processes[node_id].wait(30) for node_id in node_ids] == [0] * len(node_ids)

    def read_events(self, event, node_id=None):
        lines = (self.directory / "log.jsonl").read_text().split("\n")[:-1]
        invalid_lines = [line for line in lines if not line.startswith("{")]
        assert not invalid_lines, "a daemon has logged lines that are not JSON:\n" + "\n".join(invalid_lines)
        return [
            record
            for record in map(json.loads, lines)
            if record["event"] == event and node_id in (None, record["node"])
        ]

    def wait_for_event(self, event, node_id):
        """Return the next such event."""
        previous_count = len(self.read_events(event, node_id))
        return block_until(lambda: self.read_events(event, node_id)[previous_count:])[0]

    def connect_tower(self, tower_id):
        return TowerClient(self.directory / "run" / f"{tower_id}.sock", timeout_s=60)

    def request_decisions(self, tower_id, decision_types, features):
        """Wait until the tower is ready."""

        def send_request():
            with contextlib.suppress(OSError, NotReadyError), self.connect_tower(tower_id) as client:
                return client.request_decisions(decision_types, features)

        return block_until(send_request)
