"""Core daemons as real processes on loopback addresses, with real etcd members."""

import asyncio
import contextlib
import shutil
import signal
from pathlib import Path

from cellcascade.admin.core_client import connect_core
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from tests.core.support import build_fleet, wait_until


class ProcessCore(CoreProcesses):
    def get_data_directory(self, core_id):
        return self.directory / "data" / core_id

    def copy_disk(self, core_id):
        self.signal_node(core_id, signal.SIGSTOP)
        copy = self.directory / f"{core_id}.copy"
        shutil.copytree(self.get_data_directory(core_id), copy, ignore=shutil.ignore_patterns("*:?"))
        self.signal_node(core_id, signal.SIGCONT)
        return copy

    def damage_disk(self, core_id, damage, old_disk=None):
        directory = self.get_data_directory(core_id)
        if damage in ("empty", "old"):
            shutil.rmtree(directory)
        if damage == "old":
            old_disk.rename(directory)
        if damage == "corrupt":
            for path in filter(Path.is_file, directory.rglob("*")):
                with path.open("r+b") as file:
                    file.seek(40)
                    file.write(b"\xff" * 300)

    async def wait_for_recovery(self):
        await wait_until(lambda: all(self.list_events(core_id, "recovery_finished") for core_id in self.processes))


@contextlib.asynccontextmanager
async def run_process_core(directory, core_ids):
    with reserve_address_block() as address_block:
        core = ProcessCore(directory, build_fleet(core_ids, address_prefix=f"127.{address_block}.0"))
        try:
            core.start_nodes(*core_ids)
            async with core.run_stub_hubs(), connect_core(core.fleet, core.load_credentials(), 60) as core.client:
                await core.wait_for_recovery()
                yield core
        finally:
            core.kill_nodes(*core.processes)
            for core_id in core_ids:
                print((directory / f"{core_id}.log").read_text())
            await asyncio.to_thread(shutil.rmtree, directory / "data", ignore_errors=True)
