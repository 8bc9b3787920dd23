"""Certificates that only one of two copies of the deployment directory has issued."""

import shutil

import pytest

from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import format_serial, is_revoked
from cellcascade.settings.encoding import decode_settings
from tests.certificates import read_certificate


def renew_holder(directory, holder_id):
    with open_deployment(directory / "fleet.toml") as deployment:
        deployment.renew_credentials([holder_id])
    return read_certificate(directory / "credentials" / holder_id)


def push_without_id(core):
    """Store the packages of release 0.3.0, which has no push state for them."""
    with open_deployment(core.directory / "fleet.toml") as deployment:
        deployment.set_settings_version(1)
        core.packages = {
            decode_settings(package).scope: package for package in build_packages(deployment, deployment.fleet, 1, {})
        }


@pytest.mark.parametrize("is_file_copied", [False, True])
@pytest.mark.parametrize(
    ("holder_id", "change"),
    [
        ("tower-1", lambda deployment: deployment.revoke_credentials("tower-1")),
        ("tower-1", lambda deployment: deployment.remove_tower("tower-1")),
        ("second", lambda deployment: deployment.revoke_credentials("second")),
        ("hub-1-a", lambda deployment: deployment.replace_machine("hub-1-a", "127.0.0.99")),
    ],
)
async def test_a_pull_revokes_unsent_renewals_of_a_revoked_holder(core, holder_id, change, is_file_copied):
    await core.push(lambda deployment: deployment.add_operator("second"))
    old = core.copy_directory("old")
    await core.push(change)
    expected = core.get_settings().revoked_certificates | {
        format_serial(renew_holder(old, holder_id)) for _ in range(2)
    }
    renew_holder(old, "tower-2")
    if is_file_copied:
        shutil.copy(core.directory / "fleet.toml", old)
    await core.pull(old)
    await core.push(directory=old)
    assert core.get_settings().revoked_certificates == expected


async def test_a_pull_keeps_a_deliberate_reinstatement(core):
    await core.push(lambda deployment: deployment.revoke_credentials("tower-1"))
    old = core.copy_directory("old")
    await core.push()
    serial = format_serial(renew_holder(old, "tower-1"))
    await core.pull(old)
    assert serial not in load_fleet(old / "fleet.toml").revoked_certificates


async def test_a_renewal_under_a_restored_fleet_file_does_not_reinstate_a_revoked_key(core):
    text = (path := core.directory / "fleet.toml").read_text()
    await core.push(lambda deployment: deployment.revoke_credentials("tower-1"))
    path.write_text(text)
    certificate = renew_holder(core.directory, "tower-1")
    await core.push()
    assert format_serial(certificate) in core.get_settings().revoked_certificates
    reinstated = renew_holder(core.directory, "tower-1")
    assert reinstated.public_key() != certificate.public_key()
    path.write_text(text)
    await core.push()
    assert format_serial(reinstated) not in core.get_settings().revoked_certificates


@pytest.mark.parametrize("file_version", [1, 2])
@pytest.mark.parametrize("node_id", ["tower-1", "hub-1-a"])
async def test_an_old_authority_is_detected_in_settings_without_a_push_id(core, node_id, file_version):
    old = core.copy_directory("old")
    serial = format_serial(renew_holder(core.directory, node_id))
    push_without_id(core)
    with open_deployment(old / "fleet.toml") as deployment:
        deployment.set_settings_version(file_version)
    with pytest.raises(InputError, match=f"no record of the certificate of {node_id}"):
        await core.push(lambda deployment: deployment.revoke_credentials(node_id), old)
    assert (await core.pull(old)).revoked_ids == (node_id,)
    await core.push(directory=old)
    assert serial in core.get_settings().revoked_certificates


async def test_the_current_authority_pushes_after_settings_without_a_push_id(core):
    renew_holder(core.directory, "tower-1")
    push_without_id(core)
    assert (await core.push()).version == 2


@pytest.mark.parametrize("holder_id", ["second", "tower-1", "hub-1-a"])
@pytest.mark.parametrize("is_reinstated", [False, True])
async def test_a_revocation_covers_certificates_of_which_the_directory_has_no_record(core, holder_id, is_reinstated):
    with open_deployment(core.directory / "fleet.toml") as deployment:
        deployment.add_operator("second")
        if is_reinstated:
            deployment.revoke_credentials(holder_id)
    push_without_id(core)
    old = core.copy_directory("old")
    unknown = renew_holder(core.directory, holder_id)
    await core.push(lambda deployment: deployment.revoke_credentials(holder_id), old)
    assert is_revoked(unknown, core.get_settings().revoked_certificates)
    assert not is_revoked(renew_holder(old, holder_id), core.get_settings().revoked_certificates)
    shutil.copy(old / "fleet.toml", core.directory)
    assert renew_holder(core.directory, holder_id).public_key() != unknown.public_key()


async def test_a_pulled_directory_reuses_the_id_of_a_tower_that_it_has_no_record_of(core):
    old = core.copy_directory("old")
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))
    await core.push(lambda deployment: deployment.remove_tower("added"))
    await core.pull(old)
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"), old)
    assert not is_revoked(read_certificate(old / "credentials/added"), core.get_settings().revoked_certificates)
