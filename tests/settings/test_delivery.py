"""Signed settings reach every node that has a path to them, at any size."""

import asyncio
import shutil
from random import Random
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.fleet import Tower
from cellcascade.config.links import LinkSettings
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.datagram.frames import MAX_MESSAGE_BYTES
from cellcascade.link.rpc import RejectedError, Router
from cellcascade.settings.messages import LIST_SETTINGS, WRITE_SETTINGS
from cellcascade.settings.sync import SettingsSync
from tests.settings.settings_fleet import SettingsFleet, build_fleet, run_fleet
from tests.settings.test_store import build_package, create_store
from tests.telemetry.support import run_components
from tests.waiting import wait_until

HOME_IDS = ("east-a", "east-b", "east-c")


async def test_tower_takes_the_revocation_of_its_running_parent_from_its_standby(tmp_path):
    async with run_fleet(tmp_path, trial_s=4) as fleet:
        push = asyncio.create_task(fleet.push(lambda deployment: list(map(deployment.revoke_credentials, HOME_IDS))))
        towers = [fleet.contexts["mobile"], fleet.contexts["fixed"]]
        await wait_until(lambda: all(len(context.fleet.revoked_certificates) == 6 for context in towers), 30)
        for context in towers:
            context.is_parent_standby = True  # As after the generation polls of the revoked machines have failed.
        assert (await push).disconnected_ids == []
        assert fleet.contexts["east-a"].settings_version == 0


async def test_package_of_1200_towers_and_11000_revocations_travels_both_ways_on_the_minimum_core_budget(tmp_path):
    random, base = Random(0), build_fleet(trial_s=60)
    towers = tuple(Tower(id=f"t{index}", hub=("east", "west")[index % 2]) for index in range(1200))
    links = LinkSettings(hub_core_budget_mbps=3, hub_access_budget_mbps=3000, tower_budget_mbps=20)
    create_deployment(tmp_path, replace(base, towers=towers, links=links))
    serials = frozenset(f"{random.getrandbits(158) | 1 << 158:x}" for _ in range(11_000))
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        package = build_packages(deployment, replace(deployment.fleet, revoked_certificates=serials), 1, {})[0]
    assert len(msgspec.msgpack.encode(package)) > 1_000_000 and len(package.forwarded[0].body) > MAX_MESSAGE_BYTES
    fleet = SettingsFleet(tmp_path)
    try:
        for node_id in ("a", "east-a", "t0"):
            fleet.start_node(node_id)
        await wait_until(lambda: "a" in fleet.statuses)
        await asyncio.sleep(0.5)
        await fleet.call_core("a", WRITE_SETTINGS, package)
        await wait_until(lambda: fleet.stores["east-a"].package == package, 120)
        await fleet.stop_node("a")
        shutil.rmtree(tmp_path / "nodes" / "a")
        fleet.start_node("a")
        await wait_until(lambda: all(fleet.contexts[key].fleet.revoked_certificates for key in ("a", "t0")), 180)
        assert fleet.contexts["t0"].fleet.revoked_certificates == serials
    finally:
        for node_id in list(fleet._tasks):
            await fleet.stop_node(node_id)


def test_failed_fetch_is_logged_and_is_a_condition_until_the_settings_arrive(tmp_path):
    package, (context, store), events, loop = build_package(tmp_path), create_store(tmp_path), [], VirtualLoop(0)
    context.settings_offers, context.log.emit_event = {"east-a": 2}, lambda name, *_, **fields: events.append(name)

    async def call_method(peer_id, method, request, timeout_s=0):
        if method is LIST_SETTINGS:
            return {"east": 2}
        if loop.time() < 10:
            raise RejectedError("injected")
        return package

    async def run_tower():
        transport = SimpleNamespace(call_method=call_method, chunk_bytes=1024)
        async with run_components(SettingsSync(context, transport, Router(), store)):
            await asyncio.sleep(5)
            assert context.conditions == {"settings_fetch_failed": "settings version 2 from east-a: injected"}
            assert "settings_sync_failed" in events
            await asyncio.sleep(15)
            assert context.settings_version == 2 and not context.conditions

    loop.run_coroutine(run_tower())
