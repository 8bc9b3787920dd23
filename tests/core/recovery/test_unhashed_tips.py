"""A recovery checks the branch tips by their sizes, and the maintenance hashes them afterwards."""

import asyncio

import pytest

from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.storage.blob_store import BlobStore
from tests.core.recovery.test_reboot import cut_power
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("stopped_ids", [(), ("m2",)])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_rebooted_site_hashes_only_the_served_generation_and_repairs_a_tip_later(stopped_ids, is_corrupt, monkeypatch):
    @run_on_core(run_simulated_hub, core_ids=("east",))
    async def run_test(core):
        for seed in (1, 2, 3):
            await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(20)
        disk, numbers, fetch_generation = core.nodes["east"].disk, [], GenerationFetcher.fetch_generation
        ref = list_model_blobs(BlobStore(disk), core.get_snapshot().manifests[2].hub.spec)[1]
        assert 2 in core.get_snapshot().list_used_generations()
        if is_corrupt:
            disk.write_file(f"blobs/{ref.sha256}", b"x" * ref.size_bytes)

        async def record_fetch(fetcher, manifest, **options):
            numbers.append(manifest.number)
            return await fetch_generation(fetcher, manifest, **options)

        monkeypatch.setattr(GenerationFetcher, "fetch_generation", record_fetch)
        cut_power(core, ["east"], stopped_ids)
        await core.client.set_paused(True)

        assert 4 in numbers and not {1, 2} & set(numbers)
        await asyncio.sleep(60)
        assert BlobStore(disk).has_blob(ref)
        await core.client.roll_back(to=2)

    run_test()
