"""A tower without a watermark reboots while its own link, or that of its hub to the core, has a long round trip."""

import asyncio
from contextvars import Context

import pytest

from cellcascade.generation.registry_messages import READ_REGISTRY
from cellcascade.link.datagram.frames import HOLD_TIMES_S, RequestKind
from cellcascade.link.rpc import Priority, UnreachableError
from tests.generation.second_hub import (
    add_second_hub,
    disconnect_second_hub,
    move_tower_and_advance,
)
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster


def delay_tower_link(cluster, round_trip_s):
    """Apply the rules of `OutgoingCall`: PENDING costs another round trip, and the timeout allows for only one."""
    node = cluster.nodes["tower-0"]
    send_request = node.send_request

    async def send_delayed_request(peer_id, name, body, priority, timeout_s):
        start_time = cluster.loop.time()
        await asyncio.sleep(round_trip_s / 2)
        response = await send_request(peer_id, name, body, priority, timeout_s)
        await asyncio.sleep(round_trip_s / 2)
        hold_s = HOLD_TIMES_S[RequestKind.LONG_INVOKE if priority is Priority.LONG_POLL else RequestKind.INVOKE]
        if cluster.loop.time() - start_time > round_trip_s + hold_s:
            await asyncio.sleep(start_time + hold_s + 2 * round_trip_s - cluster.loop.time())
            if round_trip_s + hold_s > timeout_s:
                raise UnreachableError(f"{peer_id} did not respond after {timeout_s} s")
        return response

    node.send_request = send_delayed_request


def delay_core_link(cluster, round_trip_s):
    send_message = cluster.network.send_message

    def send_delayed_message(source_id, destination_id, deliver):
        def deliver_later():
            cluster.loop.call_later(round_trip_s / 2, deliver, context=Context())

        is_delayed = {source_id, destination_id} <= {"core", *MACHINE_IDS} and "core" in (source_id, destination_id)
        send_message(source_id, destination_id, deliver_later if is_delayed else deliver)

    cluster.network.send_message = send_delayed_message


async def disconnect_core(cluster):
    cluster.partition_nodes(["core"])


async def remove_registry_handler(cluster):
    """A core of release 0.4.3 lacks the method."""
    del cluster.nodes["core"].router._routes[READ_REGISTRY.name]


@pytest.mark.parametrize("round_trip_s", [0.01, 0.7, 1.5])
@pytest.mark.parametrize("apply_fault", [disconnect_core, disconnect_second_hub, remove_registry_handler])
def test_tower_resumes_without_a_complete_report(apply_fault, round_trip_s):
    async def check_reboot(cluster):
        await apply_fault(cluster)
        await asyncio.sleep(5)
        delay_tower_link(cluster, round_trip_s)
        cluster.restart_node("tower-0", keep_watermark=False)
        await cluster.wait_for_towers(1, 3 + 4 * round_trip_s, ["tower-0"])

    run_on_cluster(check_reboot)


@pytest.mark.parametrize("round_trip_s", [0.01, 1.5])
@pytest.mark.parametrize("core_round_trip_s", [0.15, 0.6])
def test_tower_gets_its_record_over_a_slow_core_link(core_round_trip_s, round_trip_s):
    """The target cannot be loaded, so a confirmed release does not let the tower serve."""

    async def check_reboot(cluster):
        await add_second_hub(cluster)
        cluster.unloadable.add(("tower-0", cluster.core.publish_learned()))
        delay_core_link(cluster, core_round_trip_s)
        await asyncio.sleep(10)
        delay_tower_link(cluster, round_trip_s)
        cluster.restart_node("tower-0", keep_watermark=False)
        await cluster.wait_for_towers(1, 4 + 4 * round_trip_s, ["tower-0"])

    run_on_cluster(check_reboot)


@pytest.mark.parametrize("round_trip_s", [0.01, 1.5])
@pytest.mark.parametrize("core_round_trip_s", [0.15, 0.6, 1.5])
def test_moved_tower_does_not_go_back_over_slow_links(core_round_trip_s, round_trip_s):
    """The cluster fails a test in which a tower's generation decreases."""

    async def check_restore(cluster):
        files = await move_tower_and_advance(cluster, MACHINE_IDS)
        delay_core_link(cluster, core_round_trip_s)
        delay_tower_link(cluster, round_trip_s)
        cluster.restart_node("tower-0", files, keep_watermark=False)
        for node_id in MACHINE_IDS:
            cluster.restart_node(node_id)
        await cluster.wait_for_towers(2, 600, ["tower-0"])

    run_on_cluster(check_restore)
