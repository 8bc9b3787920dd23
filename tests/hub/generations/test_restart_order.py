"""A restarted machine serves the release before it hashes its other generations."""

import asyncio

import pytest

from cellcascade.hub.generations import installer
from cellcascade.lab.simulation.loop import CURRENT_PROCESS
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


@pytest.mark.parametrize("slow_name", ["find_intact_models", "_select_complete"])
def test_rollback_does_not_wait_for_the_hashing_of_other_generations(slow_name, monkeypatch):
    async def check_rollback(cluster):
        for _ in range(3):
            await cluster.wait_for_towers(cluster.core.publish_import(), 120)
        await asyncio.sleep(5)
        to_thread, call_count = asyncio.to_thread, 0

        async def run_slowly(function, *arguments):
            nonlocal call_count
            if slow_name in function.__qualname__ and CURRENT_PROCESS.get() is cluster.nodes["hub-a"].process:
                call_count += 1
                if call_count == (2 if slow_name == "find_intact_models" else 1):  # The pass over all manifests.
                    await asyncio.sleep(100)
            return await to_thread(function, *arguments)

        monkeypatch.setattr(asyncio, "to_thread", run_slowly)
        cluster.nodes["hub-c"].lose_power()
        cluster.restart_node("hub-a")
        await asyncio.sleep(10)
        assert 4 in cluster.loaded["hub-a"]

        await cluster.wait_for_towers(number := cluster.core.roll_back(3), 5)

        assert number in cluster.loaded["hub-a"]
        await cluster.wait_until(lambda: cluster.loaded["hub-a"] >= cluster.loaded["hub-b"], 120)

    run_on_cluster(check_rollback)
