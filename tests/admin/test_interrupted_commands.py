"""Each `fleet` command is killed before each of its writes, and then repeated."""

import contextlib
import itertools
import os
import shutil

import pytest

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import ISSUED_FILE, open_deployment
from cellcascade.admin.push import Push
from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import format_serial, get_common_name, load_credentials
from cellcascade.settings.encoding import decode_settings
from tests.admin.stub_core import StubCore
from tests.certificates import read_certificate
from tests.telemetry.support import build_fleet


class Killed(BaseException):
    pass


@contextlib.contextmanager
def kill_before_write(write_index):
    """Every file is written by a rename. All later writes fail too, because a killed process runs no `finally`."""
    indices = itertools.count()

    def wrap_write(write):
        def check_write(*arguments):
            if next(indices) >= write_index:
                raise Killed
            write(*arguments)

        return check_write

    with pytest.MonkeyPatch.context() as patch:
        for name in ("replace", "rename"):
            patch.setattr(os, name, wrap_write(getattr(os, name)))
        yield


def read_certificates(core):
    paths = core.directory.glob("credentials/*/identity.pem")
    return {path.parent.name: read_certificate(path.parent) for path in paths if "." not in path.parent.name}


async def repeat_with_kills(core, run_command, check_result):
    """After the repeated command, `check_result` must hold, and `revoke` must cover each certificate that existed."""
    initial, initial_packages = core.copy_directory("initial"), dict(core.packages)
    for write_index in itertools.count():
        shutil.rmtree(core.directory)
        shutil.copytree(initial, core.directory)
        core.packages = dict(initial_packages)
        with contextlib.suppress(Killed), kill_before_write(write_index):
            await run_command()
            assert write_index > 1
            return
        certificates = list(read_certificates(core).items())
        assert all(format_serial(item) in (core.directory / ISSUED_FILE).read_text() for _, item in certificates)
        try:
            await run_command()
        except InputError as error:  # The change was complete, so only its push remains.
            assert any(
                text in str(error)
                for text in ("already in use", "has no tower", "has no hub", "no key is being replaced")
            )
            await core.push()
        check_result()
        certificates += read_certificates(core).items()
        with open_deployment(core.directory / "fleet.toml") as deployment:
            holder_ids = deployment.get_holder_ids()
        assert all(holder_ids.get(format_serial(certificate)) == key for key, certificate in certificates)
        for holder_id in read_certificates(core):
            load_credentials(core.directory / "credentials" / holder_id).check_holder(holder_id)


def list_pushed_serials(core):
    hub_package = core.packages["hub-1"]
    packages = (*core.packages.values(), *hub_package.forwarded)
    return {key: serial for package in packages for key, serial in decode_settings(package).serials.items()}


@pytest.mark.parametrize(
    ("method_name", "arguments", "revoked_id"),
    [
        ("add_tower", ("added", "hub-1"), None),
        ("add_operator", ("added",), None),
        ("remove_tower", ("tower-1",), "tower-1"),
        ("revoke_credentials", ("tower-1",), "tower-1"),
        ("replace_machine", ("hub-1-a", "127.0.0.99"), "hub-1-a"),
    ],
)
async def test_member_commands(core, method_name, arguments, revoked_id):
    old_serials = {key: format_serial(certificate) for key, certificate in read_certificates(core).items()}

    def check_result():
        fleet, certificates = core.get_fleet(), read_certificates(core)
        assert fleet == load_fleet(core.directory / "fleet.toml")
        assert load_fleet(core.directory / "hubs" / "hub-1.toml") == fleet
        assert old_serials[revoked_id] in fleet.revoked_certificates if revoked_id else "added" in certificates
        unrevoked_ids = set(fleet.node_ids) - ({"tower-1"} if revoked_id == "tower-1" else set())
        assert list_pushed_serials(core) == {key: format_serial(certificates[key]) for key in unrevoked_ids}

    await repeat_with_kills(
        core, lambda: core.push(lambda deployment: getattr(deployment, method_name)(*arguments)), check_result
    )


async def test_retirement_of_a_destroyed_hub(core, tmp_path):
    core = StubCore(tmp_path / "three-hubs", build_fleet([2, 1, 1]))
    core.reported_versions = {f"hub-0-{name}": None for name in "abc"}
    serials = {format_serial(read_certificates(core)[key]) for key in core.reported_versions}

    async def retire_hub():
        await core.push(operation=lambda push, force: push.retire_hub("hub-0", (), True, force))

    def check_result():
        fleet = core.get_fleet()
        assert fleet == load_fleet(core.directory / "fleet.toml") and list(fleet.hubs_by_id) == ["hub-1", "hub-2"]
        assert serials < fleet.revoked_certificates
        for old, tower in zip(core.initial_fleet.towers, fleet.towers, strict=True):
            assert (tower.hub == old.hub) == (old.hub != "hub-0")
            is_standby_changed = core.initial_fleet.standby_hub_ids[old.id] != fleet.standby_hub_ids[old.id]
            assert (tower.rehome_count > 0) == (old.hub == "hub-0" or is_standby_changed)

    await repeat_with_kills(core, retire_hub, check_result)


async def test_routine_renewal(core):
    old_serials = set(map(format_serial, read_certificates(core).values()))

    def renew_expiring(deployment):
        deployment.renew_credentials(deployment.find_expiring_ids(800), validity_days=900)

    def check_result():
        assert len(serials := set(list_pushed_serials(core).values())) == 6 and not serials & old_serials

    await repeat_with_kills(core, lambda: core.push(renew_expiring), check_result)


@pytest.mark.parametrize("kind", KeyKind)
async def test_rotation(core, kind):
    def check_result():
        certificates, settings = read_certificates(core), core.get_settings()
        (issuer,) = {get_common_name(certificate.issuer) for certificate in certificates.values()}
        assert (issuer != "cellcascade CA", len(settings.verify_keys) > 1) == (
            kind is KeyKind.CA,
            kind is not KeyKind.CA,
        )
        assert (
            list_pushed_serials(core).items()
            <= {key: format_serial(item) for key, item in certificates.items()}.items()
        )
        keyring = load_credentials(core.directory / "credentials" / "core-1").keyring
        assert keyring.verify_keys == settings.verify_keys and keyring.can_sign()

    await repeat_with_kills(core, lambda: core.push(lambda deployment: deployment.add_key(kind)), check_result)


async def test_retirement(core):
    await core.push(lambda deployment: [deployment.add_key(kind) for kind in KeyKind])

    def check_result():
        settings = core.get_settings()
        assert (settings.retired_authorities, settings.verify_keys[1].last_generation) == ({"cellcascade CA"}, 5)
        assert not {"ca.key", "generation.key"} & set(os.listdir(core.directory / "authority"))
        for holder_id in read_certificates(core):
            credentials = load_credentials(core.directory / "credentials" / holder_id)
            assert credentials.ca_path.read_bytes() == settings.authority_certificates
            assert credentials.keyring.verify_keys == settings.verify_keys

    await repeat_with_kills(core, lambda: core.push(operation=Push.retire_keys), check_result)


async def test_pull(core):
    other = core.copy_directory("other")
    await core.push(lambda deployment: deployment.replace_machine("hub-1-a", "127.0.0.99"), other)
    await core.push(lambda deployment: deployment.renew_credentials(["tower-1"]), other)
    await core.push(lambda deployment: deployment.add_key(KeyKind.SIGNING), other)
    expected, serials = core.get_settings(), list_pushed_serials(core)
    del serials["hub-1-a"]

    async def pull_and_push():
        await core.pull(core.directory)
        await core.push()

    def check_result():
        assert core.get_fleet().machines_by_id["hub-1-a"].host == "127.0.0.99" and list_pushed_serials(core) == serials
        assert core.get_settings().verify_keys[1:] == expected.verify_keys
        assert core.get_settings().revoked_certificates == expected.revoked_certificates

    await repeat_with_kills(core, pull_and_push, check_result)
