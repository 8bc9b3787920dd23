"""A node's revocations, keys and certificate only move forward, and a restart passes no trial."""

import asyncio
import shutil
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.fleet import load_fleet
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Router, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from tests.certificates import read_certificate
from tests.settings.settings_fleet import build_fleet
from tests.storage.support import inject_read_error
from tests.telemetry.support import run_components

FLEET = build_fleet(trial_s=30)
LINKS = LinkSettings(tower_budget_mbps=3)


@pytest.fixture
def deployment(tmp_path):
    create_deployment(tmp_path, FLEET)
    shutil.copytree(tmp_path / "credentials", tmp_path / "nodes")
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        yield deployment


def start_node(deployment, node_id):
    context = NodeContext(node_id, FLEET, None, EventLog(node_id, lambda _: None), Random(0))
    credentials = load_credentials(deployment.fleet_path.parent / "nodes" / node_id)
    return context, SettingsStore(context, credentials, lambda fleet: None)


def build_package(deployment, node_id, version, former_hubs=None, **changes):
    """Return the package that a node of the hub `east` gets."""
    package = build_packages(deployment, replace(deployment.fleet, **changes), version, former_hubs or {})[0]
    return next(part for part in (package, *package.forwarded) if node_id in part.certificates)


async def install_package(store, package):
    await store.install_package(package, store.verify_package(package))


@pytest.mark.parametrize("has_missed_revocation", [False, True])
async def test_a_tower_that_reverts_a_move_keeps_the_revocations_of_its_hub(deployment, has_missed_revocation):
    context, store = start_node(deployment, "mobile")
    deployment.revoke_credentials("east-a")
    if not has_missed_revocation:
        await install_package(store, build_package(deployment, "mobile", 1))
        await store.confirm_settings()
    deployment.rehome_tower("mobile", "west")
    await install_package(store, build_package(deployment, "mobile", 2, {"mobile": {"east"}}))
    await store.revert_settings("no contact", set())
    for fleet in (context.fleet, start_node(deployment, "mobile")[0].fleet):
        assert (fleet.get_hub("mobile").id, fleet.revoked_certificates) == (
            "east",
            deployment.fleet.revoked_certificates,
        )


async def test_an_older_fleet_file_undoes_no_revocation_of_a_copied_one(deployment):
    context, store = start_node(deployment, "east-a")
    store.handle_fleet_file(replace(FLEET, revoked_certificates=frozenset("a")))
    store.handle_fleet_file(FLEET)
    assert context.fleet.revoked_certificates == {"a"} and store.has_unsaved_changes()
    await store.save_changes()
    assert start_node(deployment, "east-a")[0].fleet.revoked_certificates == {"a"}


async def test_a_node_starts_without_its_revocations_neither_after_a_read_error_nor_corruption(deployment, monkeypatch):
    _, store = start_node(deployment, "east-a")
    await install_package(store, build_package(deployment, "east-a", 1, revoked_certificates=frozenset("a")))
    path = store.credentials.directory / "settings"
    with monkeypatch.context() as patch, pytest.raises(InputError, match="settings, which holds revocations"):
        inject_read_error(patch, path)
        SettingsStore(NodeContext("east-a", FLEET, None, None), store.credentials, lambda fleet: None)
    path.write_bytes(b"corrupt")
    assert start_node(deployment, "east-a")[0].fleet.revoked_certificates == {"a"}


async def test_settings_are_stored_once_the_directory_is_writable_again(deployment):
    context, store = start_node(deployment, "east-a")
    (blocking_path := store.credentials.directory / "settings").mkdir()
    await install_package(store, build_package(deployment, "east-a", 1))
    assert "settings_not_stored" in context.conditions
    blocking_path.rmdir()
    await SettingsSync(context, None, Router(), store)._maintain_store()
    assert not context.conditions and start_node(deployment, "east-a")[1].get_version() == 1


async def test_a_higher_version_with_older_keys_restores_no_key(deployment):
    _, store = start_node(deployment, "east-a")
    old_package = build_package(deployment, "east-a", 9)
    deployment.add_key(KeyKind.SIGNING)
    deployment.activate_new_keys()
    deployment.retire_old_keys(5, 9)
    deployment.add_key(KeyKind.CA)
    await install_package(store, build_package(deployment, "east-a", 1))
    await install_package(store, old_package)
    credentials = load_credentials(store.credentials.directory)
    assert credentials.keyring.verify_keys == store.credentials.keyring.verify_keys
    assert credentials.keyring.verify_keys == deployment.authority.list_verify_keys()
    assert credentials.ca_path.read_bytes() == deployment.authority.encode_certificates()


@pytest.mark.parametrize("validity_days", [-1, 10])
@pytest.mark.parametrize("replace_keys", [False, True])
async def test_a_missed_push_does_not_replace_a_copied_certificate(deployment, validity_days, replace_keys):
    context, store = start_node(deployment, "fixed")
    deployment.renew_credentials(["fixed"], validity_days)
    package = build_package(deployment, "fixed", 1)
    deployment.renew_credentials(["fixed"], replace_keys=replace_keys)
    source = deployment.fleet_path.parent / "credentials" / "fixed"
    shutil.copytree(source, store.credentials.directory, dirs_exist_ok=True)
    await install_package(store, package)
    assert store.credentials.read_certificate() == read_certificate(source) and not context.conditions


@pytest.mark.parametrize(("validity_days", "is_installed"), [(10, True), (-1, False)])
async def test_a_renewal_with_a_shorter_validity_is_installed_unless_expired(deployment, validity_days, is_installed):
    _, store = start_node(deployment, "fixed")
    certificate = store.credentials.read_certificate()
    deployment.renew_credentials(["fixed"], validity_days)
    await install_package(store, build_package(deployment, "fixed", 1))
    assert (store.credentials.read_certificate() != certificate) == is_installed


@pytest.mark.parametrize("node_id", ["east-b", "fixed"])
async def test_a_revert_keeps_the_address_of_a_machine_that_a_missed_version_replaced(deployment, node_id):
    context, store = start_node(deployment, node_id)
    deployment.replace_machine("east-a", "127.0.0.99")
    await install_package(store, build_package(deployment, node_id, 2, links=LINKS))
    await store.revert_settings("no contact", set())
    assert (context.fleet.get_node("east-a").host, context.fleet.links) == ("127.0.0.99", FLEET.links)


async def test_settings_of_another_deployment_stop_the_start(deployment, tmp_path):
    _, store = start_node(deployment, "east-a")
    await install_package(store, build_package(deployment, "east-a", 1))
    create_deployment(tmp_path / "new", FLEET)
    shutil.copytree(tmp_path / "new" / "credentials", tmp_path / "nodes", dirs_exist_ok=True)
    with pytest.raises(InputError, match="nodes/east-a holds files of another deployment"):
        start_node(deployment, "east-a")


@pytest.mark.parametrize(("package_s", "restart_s"), [(20, 25), (20, 60), (0, 100)])
def test_a_restart_confirms_no_settings_that_cut_a_machine_off(deployment, package_s, restart_s):
    """The restart is during the trial or after the revert. At 0 s, the machine has not reached the core yet."""
    package = build_package(deployment, "east-a", 1, links=LINKS)

    async def run_process(duration_s, delivery_s=None):
        context, store = start_node(deployment, "east-a")
        initial_links = context.fleet.links

        async def call_method(peer_id, method, request, timeout_s=0):
            if peer_id in FLEET.site_ids and context.fleet.links == LINKS:
                raise UnreachableError(peer_id)
            return {}

        sync = SettingsSync(context, SimpleNamespace(call_method=call_method), Router(), store)
        async with run_components(sync):
            if delivery_s is not None:
                await asyncio.sleep(delivery_s)
                await sync._accept_package(package)
            await asyncio.sleep(duration_s)
        assert context.settings_version == 0
        return initial_links

    async def run_machine():
        await run_process(restart_s - package_s, package_s)
        assert await run_process(200) == FLEET.links

    VirtualLoop(0).run_coroutine(run_machine())


async def test_a_site_keeps_its_key_until_it_has_confirmed_that_it_is_the_witness(deployment):
    _, store = start_node(deployment, "b")
    cores = tuple(replace(core, witness=core.id == "b") for core in FLEET.cores)
    await install_package(store, build_packages(deployment, replace(FLEET, cores=cores), 1, {})[-1])
    await store.record_trial(set())
    assert load_credentials(store.credentials.directory).keyring.signing_key
    await store.confirm_settings()
    assert not load_credentials(store.credentials.directory).keyring.signing_key


async def test_a_hub_serves_a_moving_tower_after_its_file_is_copied(deployment):
    context, store = start_node(deployment, "east-a")
    deployment.rehome_tower("mobile", "west")
    for version, former_hubs in ((1, {"mobile": {"east"}}), (2, {})):
        await install_package(store, build_package(deployment, "east-a", version, former_hubs))
        deployment.set_settings_version(version)
        store.handle_fleet_file(load_fleet(deployment.fleet_path.parent / "hubs" / "east.toml"))
        assert context.fleet.is_tower_of_hub("mobile", "east") == bool(former_hubs)
