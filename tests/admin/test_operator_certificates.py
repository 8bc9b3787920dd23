"""An operator's role stays in force through renewals, other copies of the directory, and release 0.4.3."""

import ssl
import subprocess

import msgspec
import pytest

from cellcascade.admin.deployment import open_deployment
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.link.rpc import OperatorRole, Peer
from cellcascade.settings.messages import CORE_SCOPE
from tests.upgrade.old_release import install_old_release

OLD_RELEASE_SCRIPT = """
import pathlib, ssl, sys, msgspec
from cellcascade.admin.deployment import Deployment
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.settings.encoding import decode_settings
from cellcascade.settings.messages import Package

def parse_peer(holder_id):
    return PeerCertificate.parse_fields(ssl._ssl._test_decode_cert(f"credentials/{holder_id}/identity.pem")).peer.role

settings = decode_settings(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Package))
print(sorted(record.id for record in settings.issued))
for function, argument in [*((parse_peer, key) for key in sys.argv[1:]), (Deployment, pathlib.Path("fleet.toml"))]:
    try:
        print(function(argument))
    except Exception as error:
        print(type(error).__name__, "viewer" in str(error) or "publisher" in str(error))
"""


def read_peer(directory, holder_id):
    fields = ssl._ssl._test_decode_cert(str(directory / "credentials" / holder_id / "identity.pem"))
    return PeerCertificate.parse_fields(fields).peer


@pytest.mark.parametrize("role", OperatorRole)
async def test_renewal_keeps_the_role_also_in_a_pulled_directory_and_after_a_revocation(core, role):
    await core.push()
    other = core.copy_directory("other")
    await core.push(lambda deployment: deployment.add_operator("ana", role=role))
    await core.pull(other)

    for directory in (core.directory, other):
        with open_deployment(directory / "fleet.toml") as deployment:
            deployment.renew_credentials(["ana"])
            assert read_peer(directory, "ana") == Peer("ana", Role.OPERATOR, role)
            deployment.revoke_credentials("ana")
            deployment.renew_credentials(["ana"])
            assert read_peer(directory, "ana") == Peer("ana", Role.OPERATOR, role)


def test_existing_id_cannot_get_another_role(core):
    with open_deployment(core.directory / "fleet.toml") as deployment:
        deployment.add_operator("ana")
        with pytest.raises(InputError, match="already in use, with role administrator"):
            deployment.add_operator("ana", may_exist=True, role=OperatorRole.VIEWER)


async def test_old_release_reads_the_settings_and_takes_no_other_role_for_an_administrator(core, tmp_path):
    for role in OperatorRole:
        await core.push(lambda deployment, role=role: deployment.add_operator(role.value, role=role))
    command = [install_old_release(tmp_path / "old"), "-c", OLD_RELEASE_SCRIPT, *OperatorRole]

    output = subprocess.check_output(
        command, cwd=core.directory, input=msgspec.msgpack.encode(core.packages[CORE_SCOPE])
    )

    assert output.decode().splitlines() == [
        "['administrator', 'core-1', 'operator']",
        "RejectedError True",
        "RejectedError True",
        "operator",
        "InputError True",
    ]
