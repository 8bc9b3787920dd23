"""The certificate authority states its revocations to a core that no hub reaches."""

import shutil

import pytest

from cellcascade.admin.authority import create_authority
from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.revocation_statement import send_revocations
from cellcascade.errors import InputError
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Empty, RejectedError
from cellcascade.settings.encoding import sign_statement
from cellcascade.settings.messages import GET_CORE_SETTINGS, WRITE_REVOCATIONS, RevocationStatement
from tests.settings.settings_fleet import run_fleet
from tests.waiting import wait_until


async def revoke_without_push(fleet, holder_id):
    with open_deployment(fleet.fleet_path) as deployment:
        deployment.revoke_credentials(holder_id)
    credentials = load_credentials(fleet.directory / "credentials" / "operator")
    async with HttpTransport.for_operator(deployment.fleet, credentials) as transport:
        await send_revocations(deployment.fleet, transport, credentials, fleet.directory)
    return deployment.fleet.revoked_certificates


async def test_a_core_node_that_was_down_receives_the_statement_from_a_restarted_peer(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("b")
        serials = await revoke_without_push(fleet, "mobile")
        assert not fleet.contexts["a"].may_lack_revocations
        for core_id in ("a", "witness"):
            await fleet.stop_node(core_id)
            fleet.start_node(core_id)
            assert fleet.contexts[core_id].fleet.revoked_certificates == serials
        fleet.start_node("b")
        await wait_until(lambda: fleet.contexts["b"].fleet.revoked_certificates == serials)
        assert fleet.contexts["b"].may_lack_revocations


async def test_a_replayed_or_foreign_statement_confirms_nothing(tmp_path):
    async with run_fleet(tmp_path / "fleet") as fleet:
        await revoke_without_push(fleet, "mobile")
        await fleet.stop_node("a")
        shutil.rmtree(fleet.directory / "nodes" / "a")
        shutil.copytree(fleet.directory / "credentials" / "a", fleet.directory / "nodes" / "a")
        shutil.copy(fleet.directory / "nodes" / "b" / "fleet.toml", fleet.directory / "nodes" / "a")
        fleet.start_node("a")
        await wait_until(lambda: fleet.contexts["a"].fleet.revoked_certificates)  # A peer has repeated the statement.
        nonce = (await fleet.call_core("a", GET_CORE_SETTINGS, Empty())).nonce
        statement = RevocationStatement(frozenset(), frozenset(), frozenset([nonce]))
        package = sign_statement(statement, create_authority(tmp_path / "foreign").list_private_keys())
        with pytest.raises(RejectedError, match="not signed"):
            await fleet.call_core("a", WRITE_REVOCATIONS, package)
        assert fleet.contexts["a"].may_lack_revocations


async def test_a_statement_cannot_revoke_its_sender(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        with pytest.raises(InputError, match="nothing was sent"):
            await revoke_without_push(fleet, "operator")
        assert not fleet.contexts["a"].fleet.revoked_certificates
