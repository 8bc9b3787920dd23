"""A release needs only its own manifests, and no response grows with the number of missed generations."""

import asyncio

import msgspec
import pytest

from cellcascade.generation.messages import READ_MANIFESTS, ManifestList
from cellcascade.link.datagram.frames import MAX_MESSAGE_BYTES
from cellcascade.link.rpc import Priority, RejectedError
from cellcascade.model.spec import Gate
from tests.generation import sync_cluster
from tests.generation.second_hub import add_second_hub
from tests.generation.sync_cluster import TOWER_IDS, RateLimitedTransport, run_on_cluster

TOWER_ID, *OTHER_IDS = TOWER_IDS


def intercept_manifests(monkeypatch, check_response):
    send_request = RateLimitedTransport.send_request

    async def send_checked_request(self, peer_id, name, body, priority, timeout_s):
        response = await send_request(self, peer_id, name, body, priority, timeout_s)
        if name == READ_MANIFESTS.name and self._node.context.node_id == TOWER_ID:
            await check_response(response, priority)
        return response

    monkeypatch.setattr(RateLimitedTransport, "send_request", send_checked_request)


def list_activations(cluster):
    return [event["generation"] for event in cluster.list_events("generation_activated") if event["node"] == TOWER_ID]


def test_tower_catches_up_by_patches_after_missing_large_manifests(monkeypatch):
    async def check_size(response, priority):
        if len(response) > MAX_MESSAGE_BYTES:
            raise RejectedError(f"the response exceeds {MAX_MESSAGE_BYTES} bytes")

    async def scenario(cluster):
        cluster.partition_nodes([TOWER_ID])
        await cluster.advance_generations(12, OTHER_IDS)
        cluster.heal_partitions()
        await cluster.wait_for_towers(13, 60)
        transfers = [event for event in cluster.list_events("transfer_started") if event["node"] == TOWER_ID]
        assert transfers[-1]["patch_count"] == 12

    monkeypatch.setattr(sync_cluster, "Gate", lambda *values: Gate(*values, fallback=bytes(40_000)))
    intercept_manifests(monkeypatch, check_size)
    run_on_cluster(scenario)


def test_rollback_does_not_wait_for_the_manifests_of_missed_generations(monkeypatch):
    async def delay_response(response, priority):
        await asyncio.sleep(len(response) / 300)

    async def scenario(cluster):
        cluster.partition_nodes([TOWER_ID])
        await cluster.advance_generations(30, OTHER_IDS)
        intercept_manifests(monkeypatch, delay_response)
        number = cluster.core.roll_back(1)
        await cluster.wait_for_towers(number, 60, OTHER_IDS)
        cluster.heal_partitions()
        await cluster.wait_for_towers(number, 20)

    run_on_cluster(scenario)


@pytest.mark.parametrize("history_delay_s", [0, 60])
def test_unfinished_target_is_not_activated_after_a_missed_rollback(monkeypatch, history_delay_s):
    async def delay_history(response, priority):
        await asyncio.sleep(history_delay_s * (priority is Priority.SYNC))

    async def scenario(cluster):
        intercept_manifests(monkeypatch, delay_history)
        imported = cluster.core.publish_import()
        await cluster.wait_until(lambda: cluster.downloaded_bytes[TOWER_ID] > 4096, 60)
        cluster.partition_nodes([TOWER_ID])
        await cluster.wait_for_towers(imported, 60, OTHER_IDS)
        await cluster.wait_for_towers(cluster.core.roll_back(1), 60, OTHER_IDS)
        await cluster.advance_generations(3, OTHER_IDS)
        cluster.heal_partitions()
        await cluster.wait_for_towers(cluster.core.release.released, 200)
        assert imported not in list_activations(cluster)

    run_on_cluster(scenario)


@pytest.mark.parametrize("seed", range(3))
def test_tower_that_returns_from_an_outage_fetches_each_manifest_once_and_keeps_its_parent(monkeypatch, seed):
    manifests = []

    async def delay_response(response, priority):
        await asyncio.sleep(2)
        manifests.extend(signed.body for signed in msgspec.msgpack.decode(response, type=ManifestList).manifests)

    async def scenario(cluster):
        await add_second_hub(cluster)
        cluster.partition_nodes([TOWER_ID], set(cluster.nodes) - {TOWER_ID})
        await cluster.advance_generations(3, OTHER_IDS)
        intercept_manifests(monkeypatch, delay_response)
        cluster.events.clear()
        cluster.heal_partitions()
        await cluster.wait_for_towers(4, 60)
        assert len(manifests) == len(set(manifests)) == 3
        assert cluster.list_events("parent_changed") == []

    run_on_cluster(scenario, seed)
