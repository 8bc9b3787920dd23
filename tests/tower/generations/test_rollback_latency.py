import asyncio
from unittest import mock

import pytest

from cellcascade.generation.messages import READ_MANIFESTS, RECORD_ACTIVATION
from cellcascade.lab.faults.specs import Throttle
from cellcascade.link.rpc import UnreachableError
from tests.generation.linked_fleet import LinkedFleet
from tests.generation.sync_cluster import MACHINE_IDS, use_cluster


@use_cluster
async def test_a_rollback_to_the_previous_model_needs_no_background_job(cluster):
    await cluster.advance_generations(2)
    await asyncio.sleep(1)
    with mock.patch("cellcascade.tower.generations.sync.run_job", lambda *_: asyncio.sleep(60)):
        await cluster.wait_for_towers(cluster.core.roll_back(2), 5)


@use_cluster
async def test_a_hub_machine_serves_a_rollback_before_it_collects_garbage(cluster):
    await cluster.advance_generations(2)
    await asyncio.sleep(2)
    for machine_id in MACHINE_IDS:
        await cluster.nodes[machine_id].view.stored.collection_lock.acquire()
    await cluster.wait_for_towers(cluster.core.roll_back(2), 0.5)


@use_cluster
async def test_a_rollback_interrupts_the_load_of_a_canary(cluster):
    await cluster.advance_generations(2)
    cluster.load_delays_s.update(dict.fromkeys(MACHINE_IDS, 25))
    cluster.core.publish_learned(canary_rank_limit=1)
    await asyncio.sleep(5)
    cluster.load_delays_s.clear()
    await cluster.wait_for_towers(cluster.core.roll_back(2), 0.5)
    await cluster.advance_generations(1)


@pytest.mark.parametrize("method", [READ_MANIFESTS, RECORD_ACTIVATION], ids=lambda method: method.name)
def test_a_rollback_does_not_wait_for_the_first_machine_that_it_calls(method):
    async def check_rollback(cluster):
        await cluster.advance_generations(2)
        tower, called_ids = cluster.nodes["tower-0"], []
        send_request = tower.send_request

        async def stall_first_machine(peer_id, name, *arguments):
            if name == method.name:
                called_ids.append(peer_id)
                await asyncio.sleep(3 * (peer_id == called_ids[0]))
            return await send_request(peer_id, name, *arguments)

        tower.send_request = stall_first_machine
        await cluster.wait_for_towers(cluster.core.roll_back(2), 1)
        assert len(called_ids) == 2

    use_cluster(check_rollback)()


@pytest.mark.parametrize("failure_time_s", [1.5, 60], ids=["dead", "endless"])
def test_a_rollback_behind_a_failing_long_poll_is_read_once(failure_time_s):
    """After a failed poll, the other two machines return the release together."""

    async def check_rollback(cluster):
        await cluster.advance_generations(2)
        await asyncio.sleep(5)
        tower, names = cluster.nodes["tower-0"], []
        send_request = tower.send_request

        async def fail_first_call(peer_id, name, *arguments):
            names.append(name)
            if len(names) == 1:
                await asyncio.sleep(failure_time_s)
                raise UnreachableError(f"{peer_id} timed out")
            return await send_request(peer_id, name, *arguments)

        tower.send_request = fail_first_call
        await cluster.wait_until(lambda: names, 2)
        await cluster.wait_for_towers(cluster.core.roll_back(2), 3)
        assert names.count(READ_MANIFESTS.name) == 1

    use_cluster(check_rollback)()


@pytest.mark.parametrize("slow_id", ["hub-1-a", "hub-1-b"])
def test_a_saturated_machine_delays_neither_towers_nor_guests(slow_id):
    """The first machine of a hub also polls the core for the others. One core site and the other hub are lost."""
    topology = {"towers_per_hub": [3, 3], "replicated_core": True}
    load, network = {"decisions_per_s": 8, "outcomes_per_s": 0}, {"tower": {"rate_mbps": 2, "round_trip_ms": 16}}
    with LinkedFleet(topology=topology, load=load, network=network) as fleet:
        fleet.core.max_poll_interval_s, fleet.core.model_bytes = 3, 4000
        for publish in (fleet.core.publish_import, fleet.core.publish_learned):
            assert max(fleet.measure_activations(publish(), 10).values()) < 10
        for letter in "abc":
            fleet.machines[f"hub-0-{letter}"].kill()
        fleet.add_fault(Throttle(targets=(slow_id,), at_s=fleet.now_s, duration_s=100, cores=0.002))
        fleet.advance_time(10)
        times_s = sorted(fleet.measure_activations(fleet.core.roll_back(1), 20).values())
        assert times_s[3] < 0.8 and times_s[-1] < 2
