"""A core that has lost its disks reads the released hub model back at a small share of a hub's budget."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from cellcascade.config.links import LinkSettings
from cellcascade.core.store.hub_source import HubSource, compute_read_rate
from cellcascade.generation.messages import READ_BLOB, BlobChunk
from cellcascade.generation.transfer import download_blob
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import UnreachableError
from cellcascade.model.spec import ModelPair
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from tests.core.recovery.support import OTHER_MACHINE_IDS, TWO_HUBS, disconnect_machines, restore_disks
from tests.core.support import MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core, run_register

SLOW_READ = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="2 GB take 53 minutes at 5% of 100 Mbps")


@pytest.mark.parametrize(("model_mb", "hub_count"), [(40, 1), pytest.param(2000, 1, marks=SLOW_READ), (2000, 3)])
def test_recovering_core_commits_a_rollback_within_30_minutes(monkeypatch, model_mb, hub_count):
    hub_ids = ("hub", "second", "third")[:hub_count]
    run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=hub_ids)(assert_rollback_in_time)(
        monkeypatch=monkeypatch, model_mb=model_mb
    )


async def assert_rollback_in_time(core, monkeypatch, model_mb):
    await core.client.publish_models(pair := build_pair(1), True, True)
    await asyncio.sleep(5)
    sizes = {tensor.blob.sha256: tensor.blob.size_bytes for tensor in pair.hub.spec.tensors}
    delay_s_per_byte = model_mb * 1e6 / sum(sizes.values()) / compute_read_rate(core.network.fleet, "m0")
    read_chunk = HubSource.read_chunk

    async def read_scaled_chunk(source, request):
        """Take as long for the tensors of generation 2 as for `model_mb`."""
        await asyncio.sleep(request.length * delay_s_per_byte * (request.sha256 in sizes))
        return await read_chunk(source, request)

    monkeypatch.setattr(HubSource, "read_chunk", read_scaled_chunk)
    monkeypatch.setattr(HubSource, "chunk_bytes", min(sizes.values()) // 4)  # A large tensor has many chunks.
    restore_disks(core)

    number = 0
    async with asyncio.timeout(1800):
        while not number:
            with contextlib.suppress(UnreachableError):
                number = await core.client.roll_back(1)
    assert core.get_snapshot().manifests[number].restores == 1


@pytest.mark.parametrize(
    ("holder_ids", "speedup"), [(MACHINE_IDS, 1), ((*MACHINE_IDS, "m3"), 1), ((*MACHINE_IDS, *OTHER_MACHINE_IDS), 2)]
)
@run_on_core(run_register, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_concurrent_reads_keep_their_share_of_each_hub_budget(core, holder_ids, speedup):
    fleet = replace(core.network.fleet, links=LinkSettings(hub_core_budget_mbps=1))
    data, loop, reads = Random(0).randbytes(500_000), asyncio.get_running_loop(), defaultdict(list)

    async def read_blob(machine_id, peer, request):
        if machine_id not in holder_ids:
            return BlobChunk(None)
        reads[fleet.get_hub(machine_id).id].append((loop.time(), request.length))
        return BlobChunk(data[request.offset : request.offset + request.length])

    for machine_id in fleet.machines_by_id:
        core.nodes[machine_id].router.add_handler(READ_BLOB, partial(read_blob, machine_id))
    source, start_s = HubSource(fleet, core.nodes["east"], fleet.machines_by_id), loop.time()
    await download_blob(BlobStore(VirtualDisk()), source, compute_blob_ref(data))

    bytes_per_s = compute_read_rate(fleet, "m0")
    for hub_reads in reads.values():
        for (time_s, length), (next_s, _) in itertools.pairwise(hub_reads):
            assert next_s - time_s >= length / bytes_per_s
    assert loop.time() - start_s < 1.2 * len(data) / bytes_per_s / speedup


@pytest.mark.parametrize(("empty_ids", "reader_id"), [((), "m3"), (MACHINE_IDS, "m3"), (OTHER_MACHINE_IDS, "m0")])
@run_on_core(run_register, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_each_hub_is_read_at_its_own_budget(core, empty_ids, reader_id):
    slow, fast = core.network.fleet.hubs
    hubs = replace(slow, core_budget_mbps=0.1), replace(fast, core_budget_mbps=1)
    fleet, loop = replace(core.network.fleet, hubs=hubs), asyncio.get_running_loop()
    data = Random(0).randbytes(50_000)

    async def read_blob(machine_id, peer, request):
        if machine_id in empty_ids:
            return BlobChunk(None)
        assert request.length <= compute_read_rate(fleet, machine_id)
        return BlobChunk(data[request.offset : request.offset + request.length])

    for machine_id in fleet.machines_by_id:
        core.nodes[machine_id].router.add_handler(READ_BLOB, partial(read_blob, machine_id))
    source, start_s = HubSource(fleet, core.nodes["east"], fleet.machines_by_id), loop.time()
    await download_blob(BlobStore(VirtualDisk()), source, compute_blob_ref(data))

    assert 1 <= (loop.time() - start_s) * compute_read_rate(fleet, reader_id) / len(data) < 1.3


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_hub_that_lacks_the_released_generation_supplies_its_hub_model(core, monkeypatch):
    source_ids, read_chunk = defaultdict(set), HubSource.read_chunk

    async def record_sources(source, request):
        source_ids[request.sha256].update(source._peer_ids)
        return await read_chunk(source, request)

    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS, ["east"])
    pair = ModelPair(build_pair(1).tower, build_pair().hub, build_pair(1).gates)
    await core.client.publish_models(pair, True, True)
    monkeypatch.setattr(HubSource, "read_chunk", record_sources)
    restore_disks(core)
    disconnect_machines(core, [])

    await core.get_leader_id()

    assert all(source_ids[tensor.blob.sha256] >= set(MACHINE_IDS) for tensor in pair.hub.spec.tensors)
