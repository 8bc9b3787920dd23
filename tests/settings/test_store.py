import asyncio
import shutil
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Router, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.revert import revert_fleet
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from tests.settings.settings_fleet import build_fleet
from tests.telemetry.support import run_components

FLEET = build_fleet(trial_s=30)
PUSHED = replace(FLEET, links=LinkSettings(tower_budget_mbps=3), revoked_certificates=frozenset("a"))


def build_package(directory, change=lambda deployment: None):
    create_deployment(directory, FLEET)
    shutil.copytree(directory / "credentials" / "fixed", directory / "node")
    with open_deployment(directory / "fleet.toml") as deployment:
        change(deployment)
        return build_packages(deployment, PUSHED, 2, {})[0].forwarded[0]


def create_store(directory):
    context = NodeContext("fixed", FLEET, None, EventLog("fixed", lambda _: None))
    return context, SettingsStore(context, load_credentials(directory / "node"), lambda fleet: None)


def test_settings_of_another_authority_or_with_a_changed_body_are_refused(tmp_path):
    package, foreign = build_package(tmp_path / "own"), build_package(tmp_path / "foreign")
    _, store = create_store(tmp_path / "own")
    for invalid in (foreign, replace(package, body=foreign.body), replace(package, signatures=[])):
        with pytest.raises(InputError, match="not signed by"):
            store.verify_package(invalid)


async def test_a_copied_fleet_file_applies_unless_it_is_older_and_never_undoes_a_revocation(tmp_path):
    package = build_package(tmp_path)
    context, store = create_store(tmp_path)
    await store.install_package(package, store.verify_package(package))
    for version, expected_mbps in ((1, 3), (2, 2)):
        store.handle_fleet_file(replace(FLEET, settings_version=version, revoked_certificates=frozenset("b")))
        assert (context.fleet.links.tower_budget_mbps, context.fleet.revoked_certificates) == (
            expected_mbps,
            {"a", "b"},
        )


async def test_a_setting_of_a_newer_version_is_named_and_its_revocations_apply(tmp_path):
    package = build_package(tmp_path)
    context, store = create_store(tmp_path)
    settings = store.verify_package(package)
    await store.install_package(package, replace(settings, fleet=settings.fleet.replace(b"tower_budget", b"future")))
    assert "version mismatch" in context.conditions["settings_reverted"]
    assert context.fleet == replace(FLEET, revoked_certificates=frozenset("a"))


async def test_a_certificate_for_a_new_key_is_reported_and_not_installed(tmp_path):
    package = build_package(tmp_path, lambda deployment: deployment.renew_credentials(["fixed"], replace_keys=True))
    context, store = create_store(tmp_path)
    certificate = store.credentials.read_certificate()
    await store.install_package(package, store.verify_package(package))
    assert store.credentials.read_certificate() == certificate
    assert "copy credentials/fixed" in context.conditions["certificate_not_installed"]
    shutil.copytree(tmp_path / "credentials" / "fixed", tmp_path / "node", dirs_exist_ok=True)
    await SettingsSync(context, None, Router(), store)._maintain_store()
    assert not context.conditions


def test_revoked_towers_do_not_enlarge_the_settings_of_towers(tmp_path, monkeypatch):
    random = Random(0)
    fleet = replace(FLEET, revoked_certificates=frozenset(f"{random.getrandbits(159):x}" for _ in range(20_000)))
    create_deployment(tmp_path, FLEET)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        assert len(build_packages(deployment, fleet, 1, {})[0].forwarded[0].body) > 400_000
        monkeypatch.setattr(deployment, "get_holder_ids", lambda: dict.fromkeys(fleet.revoked_certificates, "removed"))
        assert len(build_packages(deployment, fleet, 1, {})[0].forwarded[0].body) < 2000


def test_a_revert_keeps_the_address_of_a_replaced_machine_and_a_changed_address_is_reported(tmp_path):
    create_deployment(tmp_path, FLEET)
    context = NodeContext("east-a", FLEET, None, EventLog("east-a", lambda _: None))
    store = SettingsStore(context, load_credentials(tmp_path / "credentials" / "east-a"), lambda fleet: None)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        deployment.replace_machine("east-a", "127.0.0.99")
    store.handle_fleet_file(revert_fleet(FLEET, deployment.fleet, ()))
    assert not context.conditions
    store.handle_fleet_file(revert_fleet(FLEET, deployment.fleet, ["east-a"]))
    assert "now have host 127.0.0.99" in context.conditions["restart_required"]


@pytest.mark.parametrize("has_valid_settings", [True, False])
def test_a_trial_is_repeated_after_each_outage_and_rarely_for_settings_that_cut_the_node_off(
    tmp_path, has_valid_settings
):
    create_deployment(tmp_path, FLEET)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        package, loop, events = build_packages(deployment, PUSHED, 2, {})[0], VirtualLoop(0), []
    context = NodeContext("east-a", FLEET, None, EventLog("east-a", events.append), Random(0))
    store = SettingsStore(context, load_credentials(tmp_path / "credentials" / "east-a"), lambda fleet: None)

    async def call_method(peer_id, method, request, timeout_s=0):
        """The LAN peers always answer. The core has two outages."""
        is_cut_off = context.fleet.links == PUSHED.links and not has_valid_settings
        if peer_id in FLEET.site_ids and (is_cut_off or 20 < loop.time() < 55 or 75 < loop.time() < 400):
            raise UnreachableError(peer_id)
        return {}

    async def run_machine():
        sync = SettingsSync(context, SimpleNamespace(call_method=call_method), Router(), store)
        async with run_components(sync):
            await asyncio.sleep(20)
            await sync._accept_package(package)
            await asyncio.sleep(450)
            assert context.settings_version == 2 * has_valid_settings
            events.clear()
            await asyncio.sleep(4000)

    loop.run_coroutine(run_machine())
    assert context.settings_version == 2 * has_valid_settings and len(events) <= 7


@pytest.mark.parametrize("reverted_count", [0, 2])
@pytest.mark.parametrize("is_former_hub_down", [False, True])
def test_the_trial_of_a_reverted_move_to_the_standby_is_not_repeated(tmp_path, is_former_hub_down, reverted_count):
    """Version 1 moves the tower from east to its standby, west. Version 2 reverts that, with count 0 in 0.4.3."""
    create_deployment(tmp_path, FLEET)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        deployment.rehome_tower("fixed", "west")
        packages, reverted = [], revert_fleet(FLEET, deployment.fleet, ())
        towers = tuple(replace(tower, rehome_count=reverted_count) for tower in reverted.towers)
        for version, fleet in enumerate((deployment.fleet, replace(reverted, towers=towers)), start=1):
            trial_ids = {"fixed"} if version == 2 and reverted_count else set()
            former_hubs = {"fixed": {"east", "west"}}
            west_package = build_packages(deployment, fleet, version, former_hubs, standby_trial_ids=trial_ids)[1]
            packages.append(next(package for package in west_package.forwarded if "fixed" in package.certificates))
    context = NodeContext("fixed", FLEET, None, EventLog("fixed", lambda _: None), Random(0))
    store = SettingsStore(context, load_credentials(tmp_path / "credentials" / "fixed"), lambda fleet: None)

    async def call_method(peer_id, method, request, timeout_s=0):
        if is_former_hub_down and FLEET.get_hub(peer_id).id == "east":
            raise UnreachableError(peer_id)
        return {}

    async def count_seconds_on_trial(duration_s):
        """Also select the parent once a second, as generation polls would."""
        trial_seconds = 0
        for _ in range(duration_s):
            await asyncio.sleep(1)
            context.is_parent_standby = is_former_hub_down and context.fleet.get_hub("fixed").id == "east"
            trial_seconds += store.needs_trial()
        return trial_seconds

    async def run_tower():
        sync = SettingsSync(context, SimpleNamespace(call_method=call_method), Router(), store)
        async with run_components(sync):
            for package in packages:
                await count_seconds_on_trial(1)
                await sync._accept_package(package)
                await count_seconds_on_trial(40)
            return await count_seconds_on_trial(300)

    assert VirtualLoop(0).run_coroutine(run_tower()) == 0
