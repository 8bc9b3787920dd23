"""One hub machine's polls of two scripted core sites, in virtual time."""

import asyncio
import itertools
from collections import Counter

import pytest

from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import POLL_CORE, CoreRelease
from cellcascade.hub.generations.release_tracker import ReleaseTracker
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.link.rpc import RetryLaterError
from tests.core.support import MACHINE_IDS, SITE_IDS, build_fleet
from tests.core.virtual_core import run_idle_node
from tests.generation.sync_cluster import KEYRING

DURATION_S = 60
SETTINGS = build_fleet().distribution
MAX_ROUND_S = SETTINGS.poll_interval_s + len(SITE_IDS) * 2 * SETTINGS.poll_timeout_s


async def respond_immediately():
    pass


async def respond_slowly():
    await asyncio.sleep(5 * SETTINGS.poll_timeout_s)


async def withhold_response():
    await asyncio.Event().wait()


async def report_lost_quorum():
    raise RetryLaterError("the site has no quorum")


def run_polls(seed, *behaviours):
    """Return the machine's final state, and the times at which each site received a poll."""
    loop, poll_times = VirtualLoop(seed), {site_id: [] for site_id in SITE_IDS}
    states = []

    async def run_site(node):
        async def handle_poll(peer, poll):
            poll_times[node.context.node_id].append(loop.time())
            await behaviours[SITE_IDS.index(node.context.node_id)]()
            return CoreRelease(None)

        node.router.add_handler(POLL_CORE, handle_poll)

    async def run_machine(node):
        store = ManifestStore(node.disk, KEYRING)
        states.append(HubGenerationState(node.context.node_id, store))
        await ReleaseTracker(node.context, node, node.router, KEYRING, store, states[0], lambda: None).run()

    async def run_network():
        network = VirtualNetwork(loop, build_fleet(), lambda event: None)
        for site_id in SITE_IDS:
            network.add_node(site_id, run_site)
        for machine_id in MACHINE_IDS:
            network.add_node(machine_id, run_machine if machine_id == MACHINE_IDS[0] else run_idle_node)
        await asyncio.sleep(DURATION_S)

    loop.run_coroutine(run_network())
    return states[0], list(poll_times.values())


@pytest.mark.parametrize("seed", range(4))
def test_only_the_responding_site_is_polled(seed):
    state, (silent_times, _) = run_polls(seed, withhold_response, respond_immediately)
    assert len(silent_times) <= 1
    assert state.has_core_link


@pytest.mark.parametrize("seed", range(4))
def test_site_without_quorum_is_polled_before_a_silent_site(seed):
    state, (silent_times, responding_times) = run_polls(seed, withhold_response, report_lost_quorum)
    assert len(silent_times) > DURATION_S / MAX_ROUND_S
    for silent_s in silent_times[1:]:
        assert any(0 < silent_s - responding_s < SETTINGS.poll_interval_s / 4 for responding_s in responding_times)
    assert not state.has_core_link


@pytest.mark.parametrize("seed", range(4))
def test_unanswered_polls_do_not_delay_later_polls(seed):
    state, poll_times = run_polls(seed, withhold_response, withhold_response)
    for times in poll_times:
        assert max(later - earlier for earlier, later in itertools.pairwise([*times, DURATION_S])) < MAX_ROUND_S + 0.1
    assert not state.has_core_link


def test_late_response_confirms_the_release():
    state, _ = run_polls(0, withhold_response, respond_slowly)
    assert state.core_contact_time > DURATION_S - 2 * MAX_ROUND_S


@pytest.mark.parametrize(("max_poll_interval_s", "expected_counts"), [(0, (30, 34)), (10, (3, 4))])
def test_one_machine_polls_for_its_hub_and_the_next_replaces_it(max_poll_interval_s, expected_counts):
    loop, states, poll_counts = VirtualLoop(0), {}, Counter()

    async def run_site(node):
        async def handle_poll(peer, poll):
            poll_counts[peer.node_id] += 1
            return CoreRelease(None, None, max_poll_interval_s)

        node.router.add_handler(POLL_CORE, handle_poll)

    async def run_machine(node):
        store = ManifestStore(node.disk, KEYRING)
        state = states[node.context.node_id] = HubGenerationState(node.context.node_id, store)
        await ReleaseTracker(node.context, node, node.router, KEYRING, store, state, lambda: None).run()

    async def check_polls(polling_id, *other_ids):
        await asyncio.sleep(5)
        poll_counts.clear()
        for _ in range(300):
            await asyncio.sleep(0.1)
            assert all(loop.time() - states[key].core_contact_time < 1.2 for key in other_ids)
        assert poll_counts[polling_id] >= 30
        assert all(expected_counts[0] <= poll_counts[key] <= expected_counts[1] for key in other_ids)

    async def run_network():
        network = VirtualNetwork(loop, build_fleet(), lambda event: None)
        for site_id in SITE_IDS:
            network.add_node(site_id, run_site)
        first, *_ = [network.add_node(machine_id, run_machine) for machine_id in MACHINE_IDS]
        await check_polls(*MACHINE_IDS)
        first.power_off()
        await check_polls(*MACHINE_IDS[1:])

    loop.run_coroutine(run_network())
