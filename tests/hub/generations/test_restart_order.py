"""A restarted machine serves the release before it hashes its other generations."""

import asyncio

from cellcascade.hub.generations import installer
from tests.generation.sync_cluster import run_on_cluster


def test_release_is_loaded_before_other_models_are_hashed(monkeypatch):
    async def check_order(cluster):
        for _ in range(5):
            await cluster.wait_for_towers(cluster.core.publish_import(), 120)
        await cluster.wait_for_machines(5, 120)
        await asyncio.sleep(5)
        previous_numbers, early_specs, has_model = cluster.loaded["hub-a"], set(), installer.has_model

        def record_check(blobs, spec):
            if not cluster.loaded.get("hub-a"):
                early_specs.add(spec)
            return has_model(blobs, spec)

        monkeypatch.setattr(installer, "has_model", record_check)
        cluster.restart_node("hub-a")
        await cluster.wait_until(lambda: cluster.loaded.get("hub-a") == previous_numbers, 10)

        hub_specs = {number: cluster.core.chain.manifests[number].hub.spec for number in range(1, 6)}
        early_numbers = {number for number, spec in hub_specs.items() if spec in early_specs}
        assert 5 in early_numbers and early_numbers <= {4, 5} and len(previous_numbers) > 2

    run_on_cluster(check_order)
