import pytest

from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.identity.node_signer import CertificateSigner


def create_signer(authority, directory, role):
    authority.issue_credentials(directory, directory.name, role)
    return CertificateSigner(load_credentials(directory))


def test_only_a_hub_machine_of_the_same_authority_signs_as_a_hub(tmp_path):
    authority, foreign = create_authority(tmp_path / "authority"), create_authority(tmp_path / "foreign")
    signer, verifier = (create_signer(authority, tmp_path / name, Role.HUB) for name in "ab")
    signature = signer.sign_message(b"message")
    create_signer(authority, tmp_path / "a", Role.HUB)  # A renewal does not invalidate the signature.

    verifier.verify_message(b"message", signature, Role.HUB)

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


def test_malformed_identity_file_is_a_transient_error(tmp_path):
    signer = create_signer(create_authority(tmp_path / "authority"), tmp_path / "a", Role.HUB)
    (tmp_path / "a" / "identity.pem").write_bytes(b"")
    with pytest.raises(OSError, match="malformed"):
        signer.sign_message(b"message")
