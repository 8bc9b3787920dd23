"""Measure how long one core site on one CPU takes to serve a package to hubs with the default link budgets.

Usage: python tools/measure_core_transfer.py [HUB_COUNT [SIZE_MB]]

Each of two sites serves half of a fleet, so 30 hubs stand for 60. The hub machines are production transports, which
read their third of the chunks and discard them. They run on the other CPUs.
"""

import asyncio
import contextlib
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
import uvloop

from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.hub.generations.chunk_relay import ChunkRelay
from cellcascade.lab.bench.core import build_fleet
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.rpc import CallError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

MAX_FAILURE_COUNT = 100


async def read_chunk(source: PeerSource, request: BlobRequest) -> bytes:
    for _ in range(MAX_FAILURE_COUNT):
        with contextlib.suppress(CallError):
            return await source.read_chunk(request)
        await asyncio.sleep(1)
    return await source.read_chunk(request)


async def read_share(core: CoreProcesses, machine_id: str, ref: BlobRef) -> None:
    context = NodeContext(machine_id, core.fleet, VirtualDisk(), EventLog(machine_id, lambda event: None))
    async with HttpTransport(context, core.load_credentials(machine_id)) as transport:
        source, size = PeerSource(transport, core.fleet.site_ids), transport.chunk_bytes
        offsets = iter(range("abc".index(machine_id[-1]) * size, ref.size_bytes, 3 * size))

        async def read_chunks() -> None:
            for offset in offsets:
                await read_chunk(source, BlobRequest(ref.sha256, offset, min(size, ref.size_bytes - offset)))

        await asyncio.gather(*(read_chunks() for _ in range(ChunkRelay.pipeline_depth // 3)))


def run_machines(core: CoreProcesses, machine_ids: list[str], ref: BlobRef) -> None:
    async def read_shares() -> None:
        await asyncio.gather(*(read_share(core, machine_id, ref) for machine_id in machine_ids))

    uvloop.run(read_shares())


def main(hub_count: int = 30, size_mb: int = 470) -> None:
    site_cpu, *hub_cpus = sorted(os.sched_getaffinity(0))
    with reserve_address_block() as block, tempfile.TemporaryDirectory() as directory:
        fleet = build_fleet(hub_count, block)
        core = CoreProcesses(Path(directory), msgspec.structs.replace(fleet, cores=fleet.cores[:1]))
        ref = BlobStore(FileDisk(Path(directory, "data", "core-a"))).write_blob(os.urandom(size_mb * 10**6))
        os.sched_setaffinity(0, [site_cpu])
        core.start_nodes("core-a")
        try:
            os.sched_setaffinity(0, hub_cpus)
            run_machines(core, ["hub-0-a"], BlobRef(ref.sha256, 1))  # The site starts, and verifies the file.
            site, machine_ids = psutil.Process(core.processes["core-a"].pid), list(fleet.machines_by_id)
            start_s, start_times = time.monotonic(), site.cpu_times()
            shares = [(core, machine_ids[index :: len(hub_cpus)], ref) for index in range(len(hub_cpus))]
            processes = [multiprocessing.get_context("fork").Process(target=run_machines, args=item) for item in shares]
            for process in processes:
                process.start()
            for process in processes:
                process.join()
            user_s, system_s = (end - start for start, end in zip(start_times[:2], site.cpu_times(), strict=False))
            print(
                f"{hub_count} hubs read {size_mb} MB in {time.monotonic() - start_s:.1f} s. The site used "
                f"{user_s:.1f} + {system_s:.1f} CPU-s, or {1000 * (user_s + system_s) / hub_count / size_mb:.2f} ms/MB"
            )
            sys.exit(any(process.exitcode for process in processes))
        finally:
            core.kill_nodes("core-a")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
