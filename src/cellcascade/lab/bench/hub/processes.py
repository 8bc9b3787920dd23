"""Starts the servers and load processes of the hub benchmark on disjoint cores."""

import asyncio
import os
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from cellcascade.admin.core_client import connect_core
from cellcascade.config.fleet import load_fleet
from cellcascade.lab.bench.hub.setup import PEER_PORT, System
from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.cluster.shard import build_environment
from cellcascade.lab.scenario.plan import OPERATOR_ID, StoredPair, load_plan
from cellcascade.lab.workload.models import link_model_blobs, load_pair
from cellcascade.link.identity.credentials import load_credentials

MAX_LOAD_CORES = 8
START_TIMEOUT_S = 180.0


class BenchProcesses:
    """The processes of one system. `close` kills them, and so does the exit of this process."""

    def __init__(self, plan_directory: Path, max_server_cores: int) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self.server_cores = cores[: min(max_server_cores, max(1, len(cores) * 3 // 5))]
        self.load_cores = cores[len(self.server_cores) :][:MAX_LOAD_CORES] or cores
        self.servers: list[subprocess.Popen[bytes]] = []
        self.load_processes: list[subprocess.Popen[bytes]] = []
        self._processes: list[subprocess.Popen[bytes]] = []
        self._plan_directory = plan_directory
        self._fleet = load_fleet(plan_directory / "fleet.toml")
        self._log_path = plan_directory.parent / "log"
        self._cleanup = Cleanup()

    def start_system(self, system: System) -> None:
        host = self._fleet.cores[0].host
        if system == "cellcascade":
            self._start_daemon("core", self._fleet.cores[0].id, self.load_cores)
            for index, name in enumerate(machine_ids := self._fleet.machines_by_id):
                cores = self.server_cores[index :: len(machine_ids)] or self.server_cores
                self.servers.append(self._start_daemon("hub", name, cores))
            asyncio.run(self.publish_pair(load_plan(self._plan_directory).first_pair))
        elif system == "mosec":
            options = ("--address", host, "--port", PEER_PORT, "--capacity", 768, "--log-level", "error")
            socket_option = ("--path", self._plan_directory.parent / "mosec")
            self.servers = [self._start_module(".mosec_peer", options + socket_option, self.server_cores)]
        else:
            for index, core in enumerate(self.server_cores):
                self.servers.append(self._start_module(".grpc_peer", [f"{host}:{PEER_PORT + index}"], [core]))
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not self._is_ready(system, host):
            if time.monotonic() > deadline_s or any(process.poll() is not None for process in self._processes):
                raise self._build_error(f"the {system} server did not start")
            time.sleep(0.1)
        for index, core in enumerate(self.load_cores):
            arguments = (system, index, len(self.load_cores), len(self.servers))
            self.load_processes.append(self._start_module(".load", arguments, [core], subprocess.PIPE))
        self.exchange_lines(b"")

    def exchange_lines(self, line: bytes) -> list[bytes]:
        """Send `line` to every load process, and return the next line from each."""
        replies = []
        for process in self.load_processes:
            assert process.stdin is not None
            process.stdin.write(line)
            process.stdin.flush()
        for process in self.load_processes:
            assert process.stdout is not None
            replies.append(process.stdout.readline())
        if not all(replies):
            raise self._build_error("a load process exited")
        return replies

    def close(self) -> None:
        self._cleanup.close()
        for process in self._processes:
            process.communicate()

    def _is_ready(self, system: System, host: str) -> bool:
        if system == "cellcascade":
            return self._log_path.read_bytes().count(b'"generation_loaded"') >= len(self.servers)
        for index in range(len(self.servers)):
            with socket.socket() as probe:
                if probe.connect_ex((host, PEER_PORT + index)):
                    return False
        return True

    async def publish_pair(self, stored: StoredPair) -> None:
        """The nodes find the blobs on their disks, so the hubs load the generation without a download."""
        pair, node_ids = load_pair(self._plan_directory, stored), [self._fleet.cores[0].id, *self._fleet.machines_by_id]
        directories = [self._plan_directory.parent / "data" / node_id for node_id in node_ids]
        link_model_blobs(self._plan_directory, stored.hub, directories)
        credentials = load_credentials(self._plan_directory / "credentials" / OPERATOR_ID)
        async with connect_core(self._fleet, credentials, START_TIMEOUT_S) as client:
            await client.publish_models(pair, skip_validation=True, skip_canary=True)

    def _start_daemon(self, role: str, node_id: str, cores: Sequence[int]) -> subprocess.Popen[bytes]:
        plan = self._plan_directory
        paths = ["--fleet", plan / "fleet.toml", "--credentials", plan / "credentials"]
        paths += ["--data", plan.parent / "data", "--run-directory", plan.parent / "run"]
        return self._start_module("cellcascade", (role, "--id", node_id, *paths), cores)

    def _start_module(
        self, module: str, arguments: Sequence[object], cores: Sequence[int], pipe: int | None = None
    ) -> subprocess.Popen[bytes]:
        own_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cores)  # The child inherits it.
        with self._log_path.open("ab") as log:
            process = subprocess.Popen(
                [sys.executable, "-m", f"{__package__}{module}" if module[0] == "." else module, *map(str, arguments)],
                stdin=pipe or subprocess.DEVNULL,
                stdout=pipe or log,
                stderr=log,
                env=build_environment() | {"PLAN_DIRECTORY": str(self._plan_directory)},
                process_group=0,
            )
        os.sched_setaffinity(0, own_cores)
        self._cleanup.register_resource("process_group", process.pid)
        self._processes.append(process)
        return process

    def _build_error(self, message: str) -> RunError:
        return RunError(f"{message}; the end of the log follows\n{self._log_path.read_text(errors='replace')[-2000:]}")
