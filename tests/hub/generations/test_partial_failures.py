"""Generations reach a tower although a machine or a site between it and the leader cannot do its part."""

import asyncio

from msgspec.structs import replace

from cellcascade.config.fleet import CoreNode
from cellcascade.core.relay import add_relay_handlers
from cellcascade.generation.messages import POLL_CORE, WATCH_CORE, CoreRelease
from cellcascade.generation.transfer import add_blob_handler, add_manifest_handler
from cellcascade.link.relay import RELAY_CALL
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import MACHINE_IDS, use_cluster


def add_follower(cluster, run_follower):
    cores = [CoreNode(id=name, host=name, witness=name == "witness") for name in ("core", "follower", "witness")]
    cluster.network.fleet = replace(cluster.network.fleet, cores=tuple(cores))
    cluster.network.add_node("follower", run_follower)
    for node in cluster.nodes.values():
        node.context.set_fleet(cluster.network.fleet)


@use_cluster
async def test_machines_watch_a_site_that_is_added_while_they_run(cluster):
    async def handle_watch(peer, sequence):
        watcher_ids.add(peer.node_id)
        return await asyncio.sleep(10, sequence)

    async def run_follower(node):
        node.router.add_handler(WATCH_CORE, handle_watch)

    watcher_ids = set()
    add_follower(cluster, run_follower)
    await cluster.wait_until(lambda: watcher_ids == set(MACHINE_IDS), 10)


@use_cluster
async def test_towers_wait_only_for_the_load_timeout_for_a_machine_whose_own_calls_are_dropped(cluster):
    async def drop_request(*_):
        await asyncio.Event().wait()

    await asyncio.sleep(5)
    cluster.nodes["hub-c"].send_request = drop_request
    cluster.partition_nodes(["hub-c"], ["core"])
    number = cluster.core.publish_learned()
    await asyncio.sleep(25)
    assert number not in cluster.active.values()
    await cluster.wait_for_towers(number, 15)


@use_cluster
async def test_tower_that_reaches_only_a_full_machine_gets_the_generation(cluster):
    cluster.partition_nodes(["tower-0"], ["hub-b", "hub-c"])
    cluster.nodes["hub-a"].disk.is_full = True
    await cluster.wait_for_towers(cluster.core.publish_import(), 90)


def add_follower_without_blobs(cluster):
    async def run_follower(node):
        async def handle_poll(peer, poll):
            return CoreRelease(cluster.core.signed_release)

        node.router.add_handler(POLL_CORE, handle_poll)
        add_blob_handler(node.router, BlobStore(node.disk))
        add_manifest_handler(node.router, cluster.core.chain.signed_manifests.get)
        add_relay_handlers(node.context, node, node.router)

    add_follower(cluster, run_follower)
    add_relay_handlers((core := cluster.nodes["core"]).context, core, core.router)


@use_cluster
async def test_hub_that_reaches_only_a_follower_without_the_blobs_gets_the_generation(cluster):
    add_follower_without_blobs(cluster)
    cluster.partition_nodes(["core"], MACHINE_IDS)
    await cluster.wait_for_towers(cluster.core.publish_import(), 120)


@use_cluster
async def test_hub_reads_directly_from_a_site_that_has_returned(cluster):
    async def record_call(peer, call):
        relayed_calls.append(call)
        return await handle_call(peer, call)

    add_follower_without_blobs(cluster)
    cluster.partition_nodes(["core"], MACHINE_IDS)
    await cluster.wait_for_towers(cluster.core.publish_import(), 120)
    cluster.heal_partitions()
    await asyncio.sleep(30)
    routes, relayed_calls = cluster.nodes["follower"].router._routes, []
    method, handle_call = routes[RELAY_CALL.name]
    routes[RELAY_CALL.name] = method, record_call

    await cluster.wait_for_machines(cluster.core.publish_import(), 60)
    assert not relayed_calls


@use_cluster
async def test_download_follows_a_changed_chunk_size(cluster):
    def limit_chunks(transport):
        send_request, transport.chunk_bytes = transport.send_request, 256

        async def send_limited_request(peer_id, *arguments):
            response = await send_request(peer_id, *arguments)
            if peer_id == "core" and arguments[0] == "blob.read.v1":
                sizes_bytes.append(len(response))
            return response

        transport.send_request = send_limited_request

    sizes_bytes = []
    for machine_id in MACHINE_IDS:
        limit_chunks(cluster.nodes[machine_id].view._transport)
    await cluster.wait_for_machines(cluster.core.publish_import(), 60)
    assert 256 <= max(sizes_bytes) < 300
