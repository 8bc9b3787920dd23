"""A node whose credential directory is restored from before `fleet rotate ca`."""

import shutil
import ssl
from contextlib import suppress

import pytest

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.cli.options import open_operator_credentials
from cellcascade.link.identity.credentials import format_server_name, load_credentials
from cellcascade.link.rpc import UnreachableError
from tests.settings.test_store import FLEET


@pytest.fixture
def directory(tmp_path):
    """`image` has the tower's credentials from before the rotation."""
    create_deployment(tmp_path, FLEET)
    shutil.copytree(tmp_path / "credentials" / "fixed", tmp_path / "image")
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        deployment.add_key(KeyKind.CA)
        deployment.activate_new_keys()
    return tmp_path


@pytest.mark.parametrize(
    "name",
    [
        "credentials/fixed",
        pytest.param(
            "image",
            marks=pytest.mark.xfail(
                strict=True, raises=ssl.SSLCertVerificationError, reason="its ca.pem lacks the new authority"
            ),
        ),
    ],
)
def test_tower_connects_to_its_hub_after_a_rotation(directory, name):
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    client_context = load_credentials(directory / name).get_client_context()
    client = client_context.wrap_bio(responses, requests, server_hostname=format_server_name("east-a"))
    server = load_credentials(directory / "credentials/east-a").get_server_context().wrap_bio(requests, responses, True)

    for endpoint in (client, server) * 3:
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()

    assert client.getpeercert() and server.getpeercert()


def test_refused_handshake_names_the_remedy_for_a_restored_site(directory):
    with (
        pytest.raises(UnreachableError, match=r"restored from before that rotation, copy .*ca\.pem"),
        open_operator_credentials(FLEET, directory / "fleet.toml", None),
    ):
        raise UnreachableError("TLSV1_ALERT_UNKNOWN_CA")
