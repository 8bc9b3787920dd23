import pytest

from cellcascade.admin.authority import KeyKind, create_authority
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import format_serial, load_credentials
from cellcascade.link.identity.node_signer import CertificateSigner


def create_signer(authority, directory, role):
    authority.issue_credentials(directory, directory.name, role)
    return CertificateSigner(load_credentials(directory))


def test_only_a_hub_machine_of_the_same_authority_signs_as_a_hub(tmp_path):
    authority, foreign = create_authority(tmp_path / "authority"), create_authority(tmp_path / "foreign")
    signer, verifier = (create_signer(authority, tmp_path / name, Role.HUB) for name in "ab")
    signature = signer.sign_message(b"message")
    serial = format_serial(load_credentials(tmp_path / "a").read_certificate())
    create_signer(authority, tmp_path / "a", Role.HUB)  # A renewal does not invalidate the signature.

    assert verifier.verify_message(b"message", signature, Role.HUB) > {serial, "cellcascade CA"}

    for message, invalid in [
        (b"other", signature),
        (b"message", create_signer(authority, tmp_path / "tower", Role.TOWER).sign_message(b"message")),
        (b"message", create_signer(foreign, tmp_path / "c", Role.HUB).sign_message(b"message")),
        *((b"message", signature[:size]) for size in (0, 1, 100)),
        *(
            (b"message", signature[:index] + bytes([signature[index] ^ 1]) + signature[index + 1 :])
            for index in range(4, 300)
        ),
    ]:
        with pytest.raises(InputError, match="the signature is"):
            verifier.verify_message(message, invalid, Role.HUB)


def test_signature_outlives_its_authority_on_running_and_on_new_machines(tmp_path):
    authority = create_authority(tmp_path / "authority")
    signature = create_signer(authority, tmp_path / "a", Role.HUB).sign_message(b"message")
    running = create_signer(authority, tmp_path / "b", Role.HUB)
    credentials = load_credentials(tmp_path / "b")
    for _ in range(2):
        authority.add_key(KeyKind.CA)
        authority.activate_new_keys()
        authority.retire_old_keys(0, 0)
        trust = authority.encode_certificates(), authority.list_verify_keys(), authority.list_retired_names()
        credentials.install_trust(*trust)

    for verifier in (running, create_signer(authority, tmp_path / "c", Role.HUB)):
        verifier.verify_message(b"message", signature, Role.HUB)
    assert (
        credentials.ca_path.read_bytes() == (tmp_path / "c" / "ca.pem").read_bytes() == authority.encode_certificates()
    )


def test_malformed_identity_file_is_a_transient_error(tmp_path):
    signer = create_signer(create_authority(tmp_path / "authority"), tmp_path / "a", Role.HUB)
    (tmp_path / "a" / "identity.pem").write_bytes(b"")
    with pytest.raises(OSError, match="malformed"):
        signer.sign_message(b"message")
