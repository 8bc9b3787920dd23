"""The core daemons of a fleet as local processes, with stub hubs and no towers."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import msgspec

from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.stub_hub import serve_stub_register
from cellcascade.link.identity.credentials import Credentials, load_credentials
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog

OPERATOR_ID = "admin"


class CoreProcesses:
    def __init__(self, directory: Path, fleet: Fleet) -> None:
        self.directory = directory
        self.fleet = fleet
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (directory / "fleet.toml").write_bytes(msgspec.toml.encode(fleet))
        authority = create_authority(directory / "authority")
        authority.issue_fleet_credentials(fleet, directory / "credentials")
        authority.issue_credentials(directory / "credentials" / OPERATOR_ID, OPERATOR_ID, Role.OPERATOR)

    def load_credentials(self, node_id: str = OPERATOR_ID) -> Credentials:
        return load_credentials(self.directory / "credentials" / node_id)

    @contextlib.asynccontextmanager
    async def run_stub_hubs(self) -> AsyncIterator[None]:
        """Serve the register of each hub machine in this process."""
        tasks = []
        for machine_id in self.fleet.machines_by_id:
            context = NodeContext(machine_id, self.fleet, VirtualDisk(), EventLog(machine_id, lambda event: None))
            context.volatile = VirtualDisk()
            tasks.append(asyncio.create_task(serve_stub_register(context, self.load_credentials(machine_id))))
        try:
            yield
        finally:
            await cancel_tasks(tasks)

    def start_nodes(self, *core_ids: str) -> None:
        for core_id in core_ids:
            arguments = f"-m cellcascade core --fleet fleet.toml --id {core_id} --data data --credentials credentials"
            arguments += " --run-directory run"
            with (self.directory / f"{core_id}.log").open("wb") as log:
                self.processes[core_id] = subprocess.Popen(
                    [sys.executable, *arguments.split()], cwd=self.directory, stderr=log, process_group=0
                )

    def signal_node(self, core_id: str, signal_number: int) -> None:
        """Signal the daemon and its etcd member."""
        os.killpg(self.processes[core_id].pid, signal_number)

    def kill_nodes(self, *core_ids: str) -> None:
        for core_id in core_ids:
            with contextlib.suppress(ProcessLookupError):
                self.signal_node(core_id, signal.SIGKILL)
        for core_id in core_ids:
            self.processes.pop(core_id).wait()

    def list_events(self, core_id: str, name: str) -> list[dict[str, Any]]:
        """Return the events called `name` since the node's last start; raise InputError if the node has exited."""
        text = (self.directory / f"{core_id}.log").read_text()
        if self.processes[core_id].poll() is not None:
            raise InputError(f"core node {core_id} exited: {text[-2000:]}")
        events = [msgspec.json.decode(line) for line in text.split("\n")[:-1] if line.startswith("{")]
        return [event for event in events if event["event"] == name]
