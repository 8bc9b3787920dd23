"""A recovery checks the branch tips by their sizes, and the maintenance hashes them afterwards."""

import asyncio

import pytest

from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.storage.blob_store import BlobStore
from tests.core.recovery.test_reboot import cut_power
from tests.core.support import CORE_IDS, build_pair
from tests.core.virtual_core import run_on_core


async def publish_imports(core):
    for seed in (1, 2, 3):
        await core.client.publish_models(build_pair(seed), True, True)
    await asyncio.sleep(20)


def record_hashed_generations(monkeypatch):
    numbers, fetch_generation = set(), GenerationFetcher.fetch_generation

    async def record_fetch(fetcher, manifest, **options):
        numbers.add(manifest.number)
        return await fetch_generation(fetcher, manifest, **options)

    monkeypatch.setattr(GenerationFetcher, "fetch_generation", record_fetch)
    return numbers


@pytest.mark.parametrize("stopped_ids", [(), ("m2",)])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_rebooted_site_hashes_only_the_served_generation_and_repairs_a_tip_later(stopped_ids, is_corrupt, monkeypatch):
    @run_on_core(run_simulated_hub, core_ids=("east",))
    async def run_test(core):
        await publish_imports(core)
        disk = core.nodes["east"].disk
        ref = list_model_blobs(BlobStore(disk), core.get_snapshot().manifests[2].hub.spec)[1]
        assert 2 in core.get_snapshot().list_used_generations()
        if is_corrupt:
            disk.write_file(f"blobs/{ref.sha256}", b"x" * ref.size_bytes)

        numbers = record_hashed_generations(monkeypatch)
        cut_power(core, ["east"], stopped_ids)
        await core.client.set_paused(True)

        assert 4 in numbers and not {1, 2} & numbers
        await asyncio.sleep(60)
        assert BlobStore(disk).has_blob(ref)
        await core.client.roll_back(to=2)

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_archive_repairs_a_generation_that_no_hub_stores(core):
    await publish_imports(core)
    disk, manifest = core.nodes["east"].disk, core.get_snapshot().manifests[2]
    refs = list_model_blobs(BlobStore(disk), manifest.hub.spec)[1:]
    for node in core.nodes.values():
        for ref in refs:
            if node.disk.get_size(f"blobs/{ref.sha256}"):
                node.disk.write_file(f"blobs/{ref.sha256}", b"x" * ref.size_bytes)

    cut_power(core, ["east"], ("m2",))
    await asyncio.sleep(60)

    assert all(map(BlobStore(disk).has_blob, refs)) and 2 in core.get_snapshot().state.retained


@pytest.mark.parametrize(
    "stopped_ids",
    [
        (),
        pytest.param(
            ("m2",), marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rebuild replicates each tip")
        ),
    ],
)
def test_rebooted_core_of_three_nodes_hashes_no_tip(stopped_ids, monkeypatch):
    @run_on_core(run_simulated_hub)
    async def run_test(core):
        await publish_imports(core)
        numbers = record_hashed_generations(monkeypatch)
        cut_power(core, CORE_IDS, stopped_ids)
        await core.client.set_paused(True)

        assert 4 in numbers and not {1, 2} & numbers

    run_test()
