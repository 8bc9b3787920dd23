import asyncio

from msgspec.structs import replace

from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster


def test_superseded_generation_that_a_peer_keeps_is_not_copied_again():
    async def check_copies(cluster):
        fleet = cluster.network.fleet
        cluster.network.fleet = replace(fleet, distribution=replace(fleet.distribution, retained_patch_count=4))
        for machine_id in MACHINE_IDS:
            cluster.restart_node(machine_id)
        await asyncio.sleep(5)
        peer, stored = (cluster.nodes[machine_id].view.stored for machine_id in ("hub-a", "hub-b"))
        peer.drop_redundant = lambda: None  # As if its workers still served them.
        fetched_numbers, complete_generation = [], stored._complete_generation

        async def record_fetch(number):
            fetched_numbers.append(number)
            await complete_generation(number)

        stored._complete_generation = record_fetch
        await cluster.advance_generations(1)
        for _ in range(12):
            cluster.core.publish_learned(canary_rank_limit=1)
            await asyncio.sleep(10)

        assert 1 in peer.get_lineages() and 1 not in stored.get_lineages()
        assert 14 in fetched_numbers and 1 not in fetched_numbers[fetched_numbers.index(3) :]

    run_on_cluster(check_copies)
