"""Runs a fleet on one machine, each node in a network namespace, and records its commands and faults.

The calling process must own its network, mount and PID namespaces. It is the router and the operator's machine.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Collection, Iterable
from pathlib import Path

ROUTER_HOST = "10.0.0.254"
COMMAND_TIMEOUT_S = 240
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]


def enter_namespaces() -> None:
    """Execute this program again as process 1 of new namespaces, so that no node outlives it."""
    if os.getpid() != 1:
        os.execvp("unshare", [*NAMESPACE_COMMAND, sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run_ip("link set lo up", f"address add {ROUTER_HOST}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def run_ip(*lines: str, prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Deployment:
    """A node's ID starts with the initial of its role. `machines/ID/disk` is what an image of the node contains."""

    def __init__(self, directory: Path, executable: str) -> None:
        self.directory, self.executable = directory, executable
        self.fleet_path = directory / "deployment" / "fleet.toml"
        self.operator_directory = directory / "record" / ROUTER_HOST
        self.hosts: dict[str, str] = {}
        self.executables: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.interrupt_s: float | None = None
        """The next command gets SIGTERM after this time."""
        self._namespace_prefixes: dict[str, list[str]] = {}
        self._open_faults: set[tuple[str, str]] = set()
        self._clock = {"time": time.time(), "monotonic_ns": time.monotonic_ns()}
        self._create_record_directory(ROUTER_HOST)

    def _create_record_directory(self, host: str) -> None:
        (self.directory / "record" / host).mkdir(parents=True)
        (self.directory / "record" / host / "clock.json").write_text(json.dumps(self._clock))

    def create_host(self, node_id: str) -> str:
        """Give `node_id` a new address and namespace. The interfaces segment TCP, so the capture sees all headers."""
        index = len(self._namespace_prefixes) + 1
        host = self.hosts[node_id] = f"10.0.0.{index}"
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        prefix = self._namespace_prefixes[host] = ["nsenter", "--net", f"--target={holder.pid}"]
        run_ip(f"link add v{index} up type veth peer eth0 netns {holder.pid}", f"route add {host} dev v{index}")
        lines = ["link set lo up", "link set eth0 up gso_max_segs 1", f"address add {host}/32 dev eth0"]
        run_ip(*lines, f"route add default via {ROUTER_HOST} dev eth0 onlink", prefix=prefix)
        self._create_record_directory(host)
        return host

    def get_record_directory(self, node_id: str) -> Path:
        return self.directory / "record" / self.hosts[node_id]

    def get_path(self, node_id: str, name: str) -> Path:
        return self.directory / "machines" / node_id / name

    def read_fleet(self) -> dict:
        return tomllib.loads(self.fleet_path.read_text())

    def get_tower(self, tower_id: str) -> dict:
        return next(tower for tower in self.read_fleet()["towers"] if tower["id"] == tower_id)

    def record_event(self, event: str, **fields: object) -> dict:
        record = {"event": event, "monotonic_ns": time.monotonic_ns(), **fields}
        with (self.operator_directory / "faults.jsonl").open("a") as file:
            file.write(json.dumps(record) + "\n")
        return record

    def print_progress(self, *words: object) -> None:
        print(f"{(time.monotonic_ns() - self._clock['monotonic_ns']) / 1e9:7.1f}", *words)

    def run_command(self, *arguments: object, expected_status: int | None = None, **fields: object) -> dict:
        """Run one command with `--json`, and record it. An `expected_status` of None admits 0 and 2."""
        words, interrupt_s, self.interrupt_s = list(map(str, arguments)), self.interrupt_s, None
        command = ["timeout", str(interrupt_s or COMMAND_TIMEOUT_S), self.executable, *words, "--json"]
        working_directory = self.fleet_path.parent if self.fleet_path.exists() else self.directory
        result = subprocess.run(command, cwd=working_directory, capture_output=True, text=True)
        output = None
        with contextlib.suppress(ValueError):
            output = json.loads(result.stdout)
        if result.returncode or words[0] not in ("status", "generations", "export", "delta"):
            summary = result.stderr.strip().rpartition("\n")[2] if result.returncode else json.dumps(output)[:200]
            self.print_progress(" ".join(words).replace(f"{self.directory}/", ""), "->", result.returncode, summary)
        fields |= {"words": words, "interrupt_s": interrupt_s, "output": output, "error": result.stderr}
        return self.record_event(
            "command_finished", status=result.returncode, expected_status=expected_status, **fields
        )

    def install_node(self, node_id: str) -> None:
        """Copy the node's fleet file and credentials from the deployment directory."""
        hub_id = self.get_tower(node_id)["hub"] if node_id[0] == "t" else node_id[:-1]
        name = "fleet.toml" if node_id[0] == "c" else f"hubs/{hub_id}.toml"
        self.install_credentials(node_id)
        shutil.copy(self.fleet_path.parent / name, self.get_path(node_id, "disk/fleet.toml"))

    def install_credentials(self, node_id: str) -> None:
        source = self.fleet_path.parent / "credentials" / node_id
        shutil.copytree(source, self.get_path(node_id, f"disk/credentials/{node_id}"), dirs_exist_ok=True)

    def start_recorder(self, script: str, *arguments: object) -> subprocess.Popen:
        command = [sys.executable, Path(__file__).parent / script, *map(str, arguments)]
        with (self.operator_directory / f"{Path(script).stem}.jsonl").open("ab") as output:
            return subprocess.Popen(command, stdout=output, env=os.environ | {"PYTHONPATH": str(Path(__file__).parent)})

    def launch_node(self, node_id: str, *options: str) -> subprocess.Popen:
        role, record_directory = {"c": "core", "h": "hub", "t": "tower"}[node_id[0]], self.get_record_directory(node_id)
        paths = {"fleet": "disk/fleet.toml", "data": "disk/data", "credentials": "disk/credentials"}
        paths["run-directory"] = "run"
        if role != "tower" or "watermark_directory" in self.get_tower(node_id):
            paths["watermark-directory"] = "watermark"
        command = [self.executables.get(node_id, self.executable), role, f"--id={node_id}", *options]
        command += [f"--{option}={self.get_path(node_id, name)}" for option, name in paths.items()]
        command += [] if role == "hub" else [f"--archive={record_directory}/archive/{node_id}"]
        with (record_directory / f"{node_id}.jsonl").open("ab") as log:
            prefix = self._namespace_prefixes[self.hosts[node_id]]
            return subprocess.Popen([*prefix, *command], stderr=log, start_new_session=True)

    def start_nodes(self, node_ids: Iterable[str]) -> None:
        for node_id in node_ids:
            self.processes[node_id] = self.launch_node(node_id)
            self.end_fault(node_id, "kill")
            self.end_fault(node_id, "terminate")

    def start_fault(self, node_id: str, kind: str) -> None:
        self._open_faults.add((node_id, kind))
        self.record_event("fault_started", node=node_id, kind=kind)

    def end_fault(self, node_id: str, kind: str) -> None:
        if (node_id, kind) in self._open_faults:
            self._open_faults.remove((node_id, kind))
            self.record_event("fault_ended", node=node_id, kind=kind)

    def signal_node(self, node_id: str, signal_number: int) -> None:
        process_ids = [self.processes[node_id].pid]
        for process_id in process_ids:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{process_id}/task").glob("*/children"):
                    process_ids += map(int, path.read_text().split())
                os.kill(process_id, signal_number)

    def stop_nodes(self, node_ids: Iterable[str], kind: str = "kill") -> None:
        """Stop the running nodes among `node_ids`. `kind` is `kill` or `terminate`."""
        self.record_exits()
        running_ids = [node_id for node_id in node_ids if node_id in self.processes]
        for node_id in running_ids:
            self.start_fault(node_id, kind)
            if kind == "kill":
                self.signal_node(node_id, signal.SIGKILL)
            else:
                self.processes[node_id].terminate()
        for node_id in running_ids:
            self.processes.pop(node_id).wait()

    def record_exits(self) -> None:
        for node_id, process in list(self.processes.items()):
            if process.poll() is not None:
                self.print_progress(node_id, "exited with", process.returncode)
                self.record_event("daemon_exited", node=node_id, status=self.processes.pop(node_id).returncode)

    @contextlib.contextmanager
    def pause_nodes(self, node_ids: list[str]):
        for node_id in node_ids:
            self.start_fault(node_id, "pause")
            self.signal_node(node_id, signal.SIGSTOP)
        yield
        for node_id in node_ids:
            self.signal_node(node_id, signal.SIGCONT)
            self.end_fault(node_id, "pause")

    def save_images(self, node_ids: list[str]) -> None:
        with self.pause_nodes(node_ids):
            for node_id in node_ids:
                shutil.rmtree(self.get_path(node_id, "image"), ignore_errors=True)
                subprocess.run(
                    ["cp", "-a", self.get_path(node_id, "disk"), self.get_path(node_id, "image")], check=True
                )

    def damage_nodes(self, node_ids: Collection[str], kind: str) -> None:
        """Kill the nodes. Each `kind` but `kill` clears the run directory: `reboot`, `wipe`, `image`, `destroy`."""
        self.stop_nodes(node_ids)
        lost_names = {"kill": [], "reboot": ["run"], "wipe": ["run", "disk/data"]}.get(
            kind, ["run", "disk", "watermark"]
        )
        for node_id in node_ids:
            for name in lost_names:
                shutil.rmtree(self.get_path(node_id, name), ignore_errors=True)
            if kind == "image":
                subprocess.run(
                    ["cp", "-a", self.get_path(node_id, "image"), self.get_path(node_id, "disk")], check=True
                )
            if kind == "destroy" and (archive := self.get_record_directory(node_id) / "archive" / node_id).exists():
                archive.rename(f"{archive}-{time.monotonic_ns()}")  # The node loses it, and the record keeps it.

    @contextlib.contextmanager
    def partition_nodes(self, node_ids: list[str], peer_ids: list[str], *, is_one_way: bool = False):
        pairs = [(self.hosts[node], self.hosts[peer]) for node in node_ids for peer in peer_ids if peer not in node_ids]
        pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
        rules = [f"from {source} to {destination} blackhole" for source, destination in pairs]
        run_ip(*(f"rule add {rule}" for rule in rules))
        for node_id in node_ids:
            self.start_fault(node_id, "partition")
        yield
        run_ip(*(f"rule delete {rule}" for rule in rules))
        for node_id in node_ids:
            self.end_fault(node_id, "partition")

    def has_logged(self, node_id: str, event: str, since_ns: int) -> bool:
        lines = (self.get_record_directory(node_id) / f"{node_id}.jsonl").read_text().splitlines()
        return any(json.loads(line)["monotonic_ns"] > since_ns for line in lines if f'"{event}"' in line)
