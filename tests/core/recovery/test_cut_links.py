"""With one link down, or one core node cut off, a site that reaches the hubs leads and recovers."""

import asyncio
import contextlib
import itertools

import pytest

from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import CallError, Empty
from cellcascade.telemetry.summary import GET_FLEET_SUMMARY
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    copy_disks,
    cut_links,
    move_raft_leader,
    restore_disks,
)
from tests.core.recovery.test_isolated_leader import report_to_hub
from tests.core.support import CORE_IDS, MACHINE_IDS, SITE_IDS, build_fleet, build_pair
from tests.core.virtual_core import run_on_core

UNRELAYED_REPORTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the follower relays no reports; journal/hub-outage-seen-by-leader.md"
)
RECOVERY_DURATION_S = 120
CORE_LINKS = list(itertools.combinations(CORE_IDS, 2))
PARTITIONS = [*itertools.combinations(CORE_LINKS, 1), *itertools.combinations(CORE_LINKS, 2)]
HUB_LINKS = [
    tuple((site_id, machine.id) for machine in hub.machines)
    for site_id, hub in itertools.product(SITE_IDS, build_fleet(hub_ids=TWO_HUBS).hubs)
]


async def pause_within(core, timeout_s):
    async with asyncio.timeout(timeout_s):
        while True:
            with contextlib.suppress(CallError):
                return await core.client.set_paused(True)


def format_links(links):
    return links if isinstance(links, str) else ",".join(map("-".join, links))


@pytest.mark.parametrize(
    ("links", "raft_leader_id"),
    [*itertools.product(PARTITIONS, CORE_IDS), *itertools.product(HUB_LINKS, ["witness"])],
    ids=format_links,
)
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_running_core_commits_on_every_connected_node(core, links, raft_leader_id):
    move_raft_leader(core, raft_leader_id)
    cut_links(core, links)

    await pause_within(core, 30)

    await asyncio.sleep(20)
    connected_ids = {core_id for link in CORE_LINKS if link not in links for core_id in link}
    assert {key for key in CORE_IDS if core.nodes[key].context.metrics["store_has_quorum"]} == connected_ids


@pytest.mark.parametrize("links", PARTITIONS + HUB_LINKS, ids=format_links)
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_long_recovery_after_a_reboot_runs_once(core, monkeypatch, links):
    async def recover_slowly(*arguments):
        await asyncio.sleep(RECOVERY_DURATION_S)
        await recover_state(*arguments)

    recover_state = HubRecovery.recover_state
    monkeypatch.setattr(HubRecovery, "recover_state", recover_slowly)
    cut_links(core, links)
    restore_disks(core, copy_disks(core))

    await pause_within(core, RECOVERY_DURATION_S + 60)
    assert core.get_snapshot().state.min_generation == 100_001


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("site_id", SITE_IDS)
@run_on_core(run_simulated_hub)
async def test_site_that_reaches_only_the_witness_loses_the_lead(core, site_id, is_rebooted):
    core.network.add_node("t0", report_to_hub)
    move_raft_leader(core, site_id)
    (other_id,) = set(SITE_IDS) - {site_id}
    cut_links(core, [(site_id, peer_id) for peer_id in (other_id, *MACHINE_IDS)])
    if is_rebooted:
        restore_disks(core, copy_disks(core))
    await asyncio.sleep(40)

    await core.client.set_paused(True)
    assert await core.get_leader_id() == other_id


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_recovery_reads_the_only_copy_through_the_follower(core):
    cut_links(core, itertools.product(CORE_IDS, ("m3", "m4", "m5")))
    await core.client.publish_models(build_pair(1), True, True)
    core.network.blocked_pairs.clear()
    core.triggers["leadership_acquired"] = lambda leader: cut_links(
        core, itertools.product([leader.context.node_id], MACHINE_IDS)
    )

    restore_disks(core)
    await asyncio.sleep(30)

    assert not core.triggers
    assert (await core.client.fetch_models()).hub.spec == build_pair(1).hub.spec


@pytest.mark.parametrize("is_cut", [False, pytest.param(True, marks=UNRELAYED_REPORTS)])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_hub_that_reaches_only_the_follower_is_not_an_outage(core, is_cut):
    leader_id = await core.get_leader_id()
    cut_links(core, itertools.product([leader_id], OTHER_MACHINE_IDS if is_cut else ()))
    await asyncio.sleep(60)

    summary = await core.client.call_leader(GET_FLEET_SUMMARY, Empty())

    assert [hub.id for hub in summary.hubs if hub.is_unreachable] == []
