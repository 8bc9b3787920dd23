import shutil

import pytest
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.store import SettingsStore
from tests.settings.settings_fleet import build_fleet

FLEET = build_fleet(trial_s=30)
PUSHED = replace(FLEET, links=LinkSettings(tower_budget_mbps=3), revoked_certificates=frozenset("a"))


def build_package(directory, change=lambda deployment: None):
    create_deployment(directory, FLEET)
    shutil.copytree(directory / "credentials" / "fixed", directory / "node")
    with open_deployment(directory / "fleet.toml") as deployment:
        change(deployment)
        return build_packages(deployment, PUSHED, 2, {})[0]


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
