"""A node confirms settings only after it has stored them, and has itself reached its parent with them."""

import asyncio
from types import SimpleNamespace

import pytest

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.errors import InputError
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Router, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from tests.local_fleet import format_host
from tests.settings.settings_fleet import run_fleet
from tests.settings.test_store import FLEET, PUSHED, build_package, create_store
from tests.telemetry.support import run_components
from tests.waiting import wait_until


def test_incoming_call_of_the_core_does_not_confirm_a_wrong_route_to_it(tmp_path):
    create_deployment(tmp_path, FLEET)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        package, loop, router = build_packages(deployment, PUSHED, 2, {})[0], VirtualLoop(0), Router()
    context = NodeContext("east-a", FLEET, None, EventLog("east-a", lambda _: None))
    store = SettingsStore(context, load_credentials(tmp_path / "credentials" / "east-a"), lambda fleet: None)

    async def call_method(peer_id, method, request, timeout_s=0):
        if peer_id in FLEET.site_ids and context.fleet.links == PUSHED.links:
            raise UnreachableError(peer_id)
        return {}

    async def run_machine():
        sync = SettingsSync(context, SimpleNamespace(call_method=call_method), router, store)
        async with run_components(sync):
            await asyncio.sleep(20)
            await sync._accept_package(package)
            for _ in range(35):
                router.call_times["a"] = loop.time()
                await asyncio.sleep(1)

    loop.run_coroutine(run_machine())
    assert context.settings_version == 0 and "no contact with a core" in context.conditions["settings_reverted"]


def test_crash_during_a_trial_restores_the_previous_settings_and_doubles_the_time_to_the_next_trial(tmp_path):
    package, loop = build_package(tmp_path), VirtualLoop(0)

    async def call_method(peer_id, method, request, timeout_s=0):
        return {}

    async def run_until_crash():
        """The process ends as soon as it runs the pushed settings. Return its uptime."""
        (context, store), start_s = create_store(tmp_path), loop.time()
        assert context.fleet.links == FLEET.links and context.fleet.revoked_certificates == {"a"}
        assert "the process ended during their trial" in context.conditions["settings_reverted"]
        async with run_components(SettingsSync(context, SimpleNamespace(call_method=call_method), Router(), store)):
            while context.fleet.links == FLEET.links:
                await asyncio.sleep(0.1)
        return round(loop.time() - start_s)

    async def run_tower():
        _, store = create_store(tmp_path)
        await store.install_package(package, store.verify_package(package))
        return [await run_until_crash() for _ in range(3)]

    assert loop.run_coroutine(run_tower()) == [30, 60, 120]


async def test_tower_that_cannot_store_its_move_confirms_nothing_and_keeps_its_former_hub(tmp_path):
    async with run_fleet(tmp_path, trial_s=4, standby_hub=False) as fleet:
        (blocking_path := tmp_path / "nodes" / "mobile" / "settings").mkdir()
        with pytest.raises(
            InputError, match=r"is in effect, but .* did not confirm it: mobile .*must be able to write"
        ):
            await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        context = fleet.contexts["mobile"]
        assert (context.settings_version, context.fleet.get_hub("mobile").id) == (0, "west")
        assert fleet.stores["east-a"].is_tower_moving("mobile")
        blocking_path.rmdir()
        await wait_until(lambda: context.settings_version == 1 and not context.conditions)


async def test_push_directly_after_a_start_of_the_core_awaits_the_running_nodes(tmp_path):
    async with run_fleet(tmp_path, trial_s=4) as fleet:
        with fleet.edit_fleet_file() as document:
            for machine in document["hubs"][1]["machines"]:
                machine["routes"] = dict.fromkeys("ab", format_host(99))
        node_ids = ["a", "b", "west-a", "west-b", "west-c"]
        for node_id in node_ids:
            await fleet.stop_node(node_id)
        for site_id in "ab":
            fleet.start_node(site_id)
        await asyncio.sleep(0.2)
        push = asyncio.create_task(fleet.push())
        await asyncio.sleep(0.5)
        for node_id in node_ids[2:]:
            fleet.start_node(node_id)
        with pytest.raises(InputError, match=r"was reverted.* west-a"):
            await push
