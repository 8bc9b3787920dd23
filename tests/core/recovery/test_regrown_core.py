"""A core of three nodes runs as a single site, and grows again with old or empty disks."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.core.store.etcd.membership import UNLISTED_NODE_ERROR
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.link.rpc import Peer, RejectedError
from cellcascade.model.format.rows import encode_rows
from tests.core.recovery.test_core_loss import disconnect_machines
from tests.core.recovery.test_delta_survival import get_condition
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a newer hub, it equals the loss of one node")
@run_on_core(run_simulated_hub)
async def test_publish_to_the_returning_nodes_outlasts_the_return_of_the_single_site(core):
    await asyncio.sleep(5)
    fleet, site = core.network.fleet, core.nodes["east"]
    await run_single_site(core)
    site.process.kill()
    core.network.fleet = fleet
    disconnect_machines(core, MACHINE_IDS)
    for core_id in CORE_IDS[1:]:
        core.nodes[core_id].restart()
    await core.client.publish_models(build_pair(9), True, True)

    site.restart()
    disconnect_machines(core, [])
    await asyncio.sleep(60)

    assert (await core.client.fetch_models()).hub.spec == build_pair(9).hub.spec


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
@pytest.mark.parametrize(
    "is_site_reachable",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="it equals the loss of one of three nodes")),
    ],
)
@run_on_core(run_simulated_hub)
async def test_removed_nodes_form_no_second_core_beside_the_single_site(core, is_reboot, is_site_reachable):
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
        core.network.blocked_pairs[core_id, "east"] = int(not is_site_reachable)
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


def test_site_refuses_a_removed_node_with_the_error_that_the_supervisor_expects():
    certificate = PeerCertificate(Peer("west", Role.CORE), "1", math.inf, "authority", "west.0")
    with pytest.raises(RejectedError, match=f"^{UNLISTED_NODE_ERROR.format('west')}$"):
        certificate.check_membership(build_fleet(core_ids=("east",)))
