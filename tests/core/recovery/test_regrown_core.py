"""A core of three nodes runs as a single site, and grows again with old or empty disks."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.config.fleet import Role
from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.core.store.etcd.membership import (
    GET_MEMBER_STATUS,
    UNLISTED_NODE_ERROR,
    Bootstrap,
    Running,
    StatusResponse,
)
from cellcascade.core.store.interface import Record
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.link.rpc import CallError, Peer, RejectedError, UnreachableError
from cellcascade.model.format.rows import encode_rows
from tests.core.recovery.support import disconnect_machines, exclude_hub, get_condition
from tests.core.support import CORE_IDS, MACHINE_IDS, build_fleet, build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core


async def run_single_site(core):
    """Shrink the core to `east`, and return a pinned generation that the hubs no longer store."""
    fleet, site = core.network.fleet, core.nodes["east"]
    for core_id in CORE_IDS:
        core.nodes[core_id].process.kill()
    core.network.fleet = replace(fleet, cores=(fleet.cores_by_id["east"],))
    site.restart()
    pinned = await core.client.publish_models(build_pair(1), True, True)
    await core.client.set_pinned(pinned, True)
    for seed in range(2, 9):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(3)
    return pinned


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize(("delay_s", "is_hub_connected"), [(0, True), (60, True), (60, False)])
@run_on_core(run_simulated_hub)
async def test_returning_nodes_continue_from_the_state_of_the_single_site(core, delay_s, is_hub_connected, is_reboot):
    await asyncio.sleep(5)
    fleet, site = core.network.fleet, core.nodes["east"]
    pinned = await run_single_site(core)
    await core.client.set_validation_rows(encode_rows(build_rows(500, 0)))
    retained = core.get_snapshot().state.retained

    site.process.kill()
    core.network.fleet = fleet
    disconnect_machines(core, [] if is_hub_connected else MACHINE_IDS)
    for core_id in CORE_IDS[1:]:
        if is_reboot:
            core.nodes[core_id].power_off()
        core.nodes[core_id].restart()
    await asyncio.sleep(delay_s)
    site.restart()
    await asyncio.sleep(30)
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    assert await get_condition(core, "commands_lost") is None
    assert set(retained) <= set(core.get_snapshot().state.retained)
    assert (await core.client.fetch_models(pinned)).hub.spec == build_pair(1).hub.spec


async def start_former_nodes(core, is_reboot=False):
    """Start only the two nodes that the single site had left, without hubs, and return the site's pinned generation."""
    await asyncio.sleep(5)
    fleet = core.network.fleet
    pinned = await run_single_site(core)
    core.nodes["east"].process.kill()
    core.network.fleet = fleet
    disconnect_machines(core, MACHINE_IDS)
    for core_id in CORE_IDS[1:]:
        if is_reboot:
            core.nodes[core_id].power_off()
        core.nodes[core_id].restart()
    return pinned


@run_on_core(run_simulated_hub)
async def test_returning_nodes_confirm_no_publish_that_the_single_site_would_replace(core):
    pinned = await start_former_nodes(core)
    with pytest.raises(UnconfirmedError, match="not yet stored by a quorum of hubs"):
        await core.client.publish_models(build_pair(9), True, True)

    core.nodes["east"].restart()
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    assert (await core.client.fetch_models()).hub.spec == build_pair(8).hub.spec
    assert (await core.client.fetch_models(pinned)).hub.spec == build_pair(1).hub.spec


@pytest.mark.parametrize("has_watermarks", [False, True])
@run_on_core(run_simulated_hub)
async def test_exclude_lets_no_returning_nodes_outrank_the_single_site(core, has_watermarks):
    for core_id in CORE_IDS:
        core.nodes[core_id].has_persistent_watermark = has_watermarks
    pinned = await start_former_nodes(core, is_reboot=True)
    await asyncio.sleep(30)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
    await asyncio.sleep(30)
    assert "waiting for east:" in (await core.client.get_status()).suspension

    core.nodes["east"].restart()
    await asyncio.sleep(30)
    await exclude_hub(core, "hub")
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    assert await get_condition(core, "commands_lost") is None
    assert (await core.client.fetch_models(pinned)).hub.spec == build_pair(1).hub.spec


@pytest.mark.parametrize("bootstrap", [None, Bootstrap(("nonce",), Record(1), ("east", "witness"))])
@run_on_core(run_simulated_hub)
async def test_node_that_reports_the_quorum_of_another_cluster_is_still_awaited(core, bootstrap):
    async def report_quorum(peer, request):
        return StatusResponse(Running(True, bootstrap))

    async def run_outdated_member(node):
        node.router.add_handler(GET_MEMBER_STATUS, report_quorum)
        await asyncio.Event().wait()

    await start_former_nodes(core, is_reboot=True)
    await asyncio.sleep(30)
    core.network.add_node("east", run_outdated_member)

    disconnect_machines(core, [])
    await asyncio.sleep(30)

    assert "waiting for east:" in core.nodes["west"].context.conditions["awaiting_hubs"]


@pytest.mark.parametrize("stop_delay_s", [0, 10])  # Before and after the others have read its manifests.
@run_on_core(run_simulated_hub)
async def test_growing_core_waits_for_the_only_node_that_holds_its_generations(core, stop_delay_s):
    fleet, site = core.network.fleet, core.nodes["east"]
    pinned = await run_single_site(core)

    core.network.fleet = fleet
    disconnect_machines(core, MACHINE_IDS)
    core.events.clear()
    for core_id in CORE_IDS[1:]:
        core.nodes[core_id].disk.restore_files({})
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
    await wait_until(lambda: len(core.list_events("etcd_started")) == 3)
    await asyncio.sleep(stop_delay_s)
    site.process.kill()
    disconnect_machines(core, [])
    await asyncio.sleep(60)
    site.restart()
    await asyncio.sleep(60)

    assert (await core.client.fetch_models(pinned)).hub.spec == build_pair(1).hub.spec


@pytest.mark.parametrize("is_reboot", [False, True])
@run_on_core(run_simulated_hub)
async def test_removed_nodes_form_no_second_core_beside_the_single_site(core, is_reboot):
    await asyncio.sleep(5)
    fleet = core.network.fleet
    for node in map(core.nodes.get, CORE_IDS):
        node.power_off() if is_reboot else node.process.kill()
    core.network.fleet = replace(fleet, cores=(fleet.cores_by_id["east"],))
    core.nodes["east"].restart()
    core.network.fleet = fleet
    core.network.blocked_pairs.update((machine_id, "east") for machine_id in MACHINE_IDS)
    core.events.clear()

    for core_id in CORE_IDS[1:]:
        core.nodes[core_id].restart()
    await asyncio.sleep(30)
    core.nodes["east"].process.kill()
    await asyncio.sleep(30)

    assert not core.list_events("etcd_started")
    assert "of east does not list this node" in core.nodes["west"].context.conditions["awaiting_core_nodes"]
    core.network.blocked_pairs.clear()
    core.nodes["east"].restart()
    await core.client.publish_models(build_pair(1), True, True)
    assert (await core.client.fetch_models()).hub.spec == build_pair(1).hub.spec


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize(
    "site_phase",
    [
        "awaits_hubs",
        "reads_hubs",
        "reads_a_lagging_machine",
        "recovered",
        "has_the_only_hub_link",
    ],
)
def test_publish_to_removed_nodes_that_cannot_reach_the_site_fails_or_survives(site_phase, is_reboot, monkeypatch):
    @run_on_core(run_simulated_hub)
    async def run_test(core):
        await asyncio.sleep(5)
        is_published, recover_state = asyncio.Event(), HubRecovery.recover_state

        async def recover_slowly(recovery, *arguments):
            if site_phase.startswith("reads") and recovery._context.node_id == "east":
                await is_published.wait()
            await recover_state(recovery, *arguments)

        monkeypatch.setattr(HubRecovery, "recover_state", recover_slowly)
        for node in map(core.nodes.get, CORE_IDS):
            node.power_off() if is_reboot else node.process.kill()
        disconnect_machines(core, MACHINE_IDS if site_phase == "awaits_hubs" else [], ["east"])
        restart_with_cores(core, "east", ["east"])
        await asyncio.sleep(20)
        if site_phase == "has_the_only_hub_link":
            disconnect_machines(core, MACHINE_IDS, CORE_IDS[1:])
        core.network.blocked_pairs.update((node_id, "east") for node_id in (*CORE_IDS[1:], "admin"))
        for core_id in CORE_IDS[1:]:
            core.nodes[core_id].restart()
        await asyncio.sleep(20)

        is_fenced = site_phase.startswith("reads") and not is_reboot  # They still run the epoch that the site has read.
        if is_fenced or site_phase in ("recovered", "has_the_only_hub_link"):
            with pytest.raises(CallError, match="another core has recovered" if is_fenced else None):
                await core.client.publish_models(build_pair(1), True, True)
            is_published.set()
            await assert_site_continues(core)
            return
        if site_phase == "reads_a_lagging_machine":  # Only m2 reaches the site, and it reaches no other node.
            for node_id in ("m0", "m1", *CORE_IDS[1:]):
                core.network.blocked_pairs.update([(node_id, "m2"), ("m2", node_id), (node_id, "east")])
        await core.client.publish_models(build_pair(1), True, True)
        await asyncio.sleep(10)
        is_published.set()
        await asyncio.sleep(10)
        for core_id in CORE_IDS[1:]:
            core.nodes[core_id].process.kill()
        disconnect_machines(core, MACHINE_IDS)
        await asyncio.sleep(5)
        disconnect_machines(core, [])
        await asyncio.sleep(30)
        assert (await core.client.fetch_models()).hub.spec == build_pair(1).hub.spec
        await assert_site_continues(core)

    run_test()


async def assert_site_continues(core):
    """Stop the removed nodes. The hubs must follow the site's next publish, and no number may have two contents."""
    for core_id in CORE_IDS[1:]:
        core.nodes[core_id].process.kill()
    core.network.blocked_pairs.clear()
    await core.client.publish_models(build_pair(2), True, True)
    await asyncio.sleep(30)

    assert (await core.client.fetch_models()).hub.spec == build_pair(2).hub.spec
    released = (await core.get_release()).released
    assert {core.nodes[machine_id].context.metrics["generation"] for machine_id in MACHINE_IDS} == {released}
    commits = {(event["generation"], event["content_hash"]) for event in core.list_events("generation_committed")}
    assert len(dict(commits)) == len(commits)


def test_site_refuses_a_removed_node_with_the_error_that_the_supervisor_expects():
    certificate = PeerCertificate(Peer("west", Role.CORE), "1", math.inf, "authority", "west.0")
    with pytest.raises(RejectedError, match=f"^{UNLISTED_NODE_ERROR.format('west')}$"):
        certificate.check_membership(build_fleet(core_ids=("east",)))


def restart_with_cores(core, node_id, core_ids):
    fleet = core.network.fleet
    core.network.fleet = replace(fleet, cores=tuple(map(fleet.cores_by_id.get, core_ids)))
    core.nodes[node_id].restart()
    core.network.fleet = fleet


@run_on_core(run_simulated_hub)
async def test_removed_nodes_that_still_have_a_quorum_stop_beside_the_single_site(core):
    await asyncio.sleep(5)
    core.network.blocked_pairs.update((machine_id, "east") for machine_id in MACHINE_IDS)

    restart_with_cores(core, "east", ["east"])
    await asyncio.sleep(10)

    with pytest.raises(UnreachableError):
        await core.client.publish_models(build_pair(1), True, True)
    assert "of east does not list this node" in core.nodes["west"].context.conditions["awaiting_core_nodes"]


@run_on_core(run_simulated_hub)
async def test_refusal_does_not_outlast_a_cluster_with_the_refusing_node(core):
    """Only `west` is refused. `witness` proposes the first cluster of the two, and `west` the last one."""
    await asyncio.sleep(5)
    core.network.blocked_pairs.update([("witness", "east"), *((machine_id, "east") for machine_id in MACHINE_IDS)])
    restart_with_cores(core, "east", ["east"])
    for core_id in ("west", "witness"):
        core.nodes[core_id].restart()
    await asyncio.sleep(10)
    core.network.blocked_pairs.clear()
    core.nodes["east"].restart()
    await asyncio.sleep(60)
    assert all(core.nodes[core_id].context.metrics["store_has_quorum"] for core_id in CORE_IDS)

    core.nodes["east"].power_off()
    core.nodes["witness"].power_off()
    core.nodes["witness"].restart()

    await core.client.set_paused(True)


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_core(run_simulated_hub)
async def test_refusal_by_a_stopped_node_is_logged_with_a_remedy_that_restores_the_quorum(core, is_restarted):
    await asyncio.sleep(5)
    core.network.blocked_pairs.update((machine_id, "east") for machine_id in MACHINE_IDS)
    restart_with_cores(core, "east", ["east"])
    for core_id in CORE_IDS[1:] if is_restarted else ():
        core.nodes[core_id].restart()
    await asyncio.sleep(10)
    core.nodes["east"].process.kill()

    with pytest.raises(UnreachableError):
        await core.client.set_paused(True)

    events = core.list_events("core_node_refused")
    assert sorted(event["node"] for event in events) == ["west", "witness"]
    for event in events:
        assert "of east does not list" in event["reason"] and "stop it and then restart this node" in event["reason"]
        assert event["reason"] in core.nodes[event["node"]].context.conditions["awaiting_core_nodes"]
        core.nodes[event["node"]].restart()
    await core.client.set_paused(True)
