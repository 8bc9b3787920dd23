"""No revocation waits for a write."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.core import settings_service
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Router, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.messages import READ_SETTINGS
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from tests.settings.settings_fleet import run_fleet
from tests.settings.test_store import FLEET
from tests.telemetry.support import run_components


def test_each_revocation_applies_while_a_write_hangs_and_is_stored_afterwards(tmp_path):
    create_deployment(tmp_path, FLEET)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        packages = {
            version: build_packages(deployment, replace(FLEET, revoked_certificates=frozenset(serials)), version, {})[0]
            for version, serials in ((2, "a"), (3, "ab"))
        }
    read_versions, offered_version = [], 0

    def create_store():
        context = NodeContext("east-a", FLEET, None, EventLog("east-a", lambda _: None))
        return context, SettingsStore(context, load_credentials(tmp_path / "credentials" / "east-a"), lambda _: None)

    async def call_method(peer_id, method, request, timeout_s=0):
        if method is not READ_SETTINGS:
            return {"east": offered_version}
        read_versions.append(offered_version)
        return packages[offered_version]

    async def run_machine():
        nonlocal offered_version
        (context, store), is_writable = create_store(), asyncio.Event()
        save_state = store._save_state

        async def save_when_writable():
            await is_writable.wait()
            await save_state()

        store._save_state = save_when_writable
        async with run_components(SettingsSync(context, SimpleNamespace(call_method=call_method), Router(), store)):
            for offered_version, expected in ((2, {"a"}), (3, {"a", "b"})):  # noqa: B007
                await asyncio.sleep(10)
                assert (context.fleet.revoked_certificates, context.settings_version) == (expected, 0)
            assert read_versions == [2, 3]
            is_writable.set()
            await asyncio.sleep(20)
        assert context.settings_version == 3

    VirtualLoop(0).run_coroutine(run_machine())
    assert create_store()[0].fleet.revoked_certificates == {"a", "b"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site offers a hub only the package that it has stored")
async def test_sites_that_cannot_write_pass_a_revocation_to_the_hubs(tmp_path, monkeypatch):
    async with run_fleet(tmp_path) as fleet:
        monkeypatch.setattr(settings_service, "write_record", mock.Mock(side_effect=OSError("No space left")))
        with pytest.raises(UnreachableError):
            await fleet.push(lambda deployment: deployment.revoke_credentials("fixed"))
        await asyncio.sleep(3)

        assert fleet.contexts["east-a"].fleet.revoked_certificates
