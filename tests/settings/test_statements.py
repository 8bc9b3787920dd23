"""A core node that may lack revocations serves only operators who prove the certificate authority's key."""

import shutil

import pytest

from cellcascade.admin.authority import create_authority
from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.revocation_statement import AuthorityTransport
from cellcascade.errors import InputError
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Empty, RejectedError, RetryLaterError
from cellcascade.settings.encoding import sign_statement
from cellcascade.settings.messages import GET_CORE_SETTINGS, GET_NONCE, WRITE_REVOCATIONS, RevocationStatement
from tests.settings.settings_fleet import run_fleet
from tests.waiting import wait_until


async def revoke_without_push(fleet, holder_id):
    with open_deployment(fleet.fleet_path) as deployment:
        deployment.revoke_credentials(holder_id)
    credentials = load_credentials(fleet.directory / "credentials" / "operator")
    async with HttpTransport.for_operator(deployment.fleet, credentials) as transport:
        await AuthorityTransport(transport, deployment.fleet, credentials, fleet.directory).send_statement("a")
    return deployment.fleet.revoked_certificates


async def assert_refused(fleet, core_id, holder_id="operator"):
    fleet.is_core_recovered = False
    with pytest.raises(RetryLaterError, match=r"may lack revocations.*authority/"):
        await fleet.call_core(core_id, GET_CORE_SETTINGS, Empty(), holder_id)


async def test_a_statement_admits_only_its_sender_and_only_to_that_node(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.push(lambda deployment: deployment.add_operator("second"))
        await assert_refused(fleet, "a")

        await revoke_without_push(fleet, "mobile")

        await fleet.call_core("a", GET_CORE_SETTINGS, Empty())
        await assert_refused(fleet, "a", "second")
        await wait_until(lambda: fleet.contexts["b"].fleet.revoked_certificates)
        await assert_refused(fleet, "b")


async def test_a_revoking_push_fails_until_a_quorum_of_hubs_has_confirmed_it(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        fleet.has_hub_quorum = False
        await fleet.push(lambda deployment: deployment.add_operator("second"))
        for change in (lambda deployment: deployment.revoke_credentials("second"), lambda deployment: None):
            with pytest.raises(InputError, match=r"is in effect, but .* may not survive.*waiting for east, west"):
                await fleet.push(change)
        with pytest.raises(RejectedError, match="is revoked"):
            await fleet.call_core("a", GET_CORE_SETTINGS, Empty(), "second")

        fleet.has_hub_quorum = True
        result = await fleet.push()
        await fleet.push()

        assert fleet.confirmed_versions == [result.version]


async def test_a_core_node_that_was_down_receives_the_statement_from_a_restarted_peer(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("b")
        serials = await revoke_without_push(fleet, "mobile")
        await wait_until(lambda: fleet.contexts["witness"].fleet.revoked_certificates == serials)
        for core_id in ("a", "witness"):
            await fleet.stop_node(core_id)
            fleet.start_node(core_id)
            assert fleet.contexts[core_id].fleet.revoked_certificates == serials
        fleet.start_node("b")
        await wait_until(lambda: fleet.contexts["b"].fleet.revoked_certificates == serials)
        await assert_refused(fleet, "b")


async def test_a_replayed_or_foreign_statement_confirms_nothing(tmp_path):
    async with run_fleet(tmp_path / "fleet") as fleet:
        await revoke_without_push(fleet, "mobile")
        await wait_until(lambda: fleet.contexts["b"].fleet.revoked_certificates)
        await fleet.stop_node("a")
        shutil.rmtree(fleet.directory / "nodes" / "a")
        shutil.copytree(fleet.directory / "credentials" / "a", fleet.directory / "nodes" / "a")
        shutil.copy(fleet.directory / "nodes" / "b" / "fleet.toml", fleet.directory / "nodes" / "a")
        fleet.start_node("a")
        await wait_until(lambda: fleet.contexts["a"].fleet.revoked_certificates)  # A peer has repeated the statement.
        nonce = await fleet.call_core("a", GET_NONCE, Empty())
        statement = RevocationStatement(frozenset(), frozenset(), frozenset([nonce]))
        package = sign_statement(statement, create_authority(tmp_path / "foreign").list_private_keys())
        with pytest.raises(RejectedError, match="not signed"):
            await fleet.call_core("a", WRITE_REVOCATIONS, package)
        await assert_refused(fleet, "a")


async def test_a_statement_cannot_revoke_its_sender(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        with pytest.raises(InputError, match="nothing was sent"):
            await revoke_without_push(fleet, "operator")
        assert not fleet.contexts["a"].fleet.revoked_certificates
