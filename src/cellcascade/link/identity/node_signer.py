"""Statements that a node signs with the private key of its certificate, and that any other node can verify."""

import contextlib
import ssl
from typing import Protocol

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from cellcascade.config.fleet import Role
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.link.identity.credentials import (
    CA_HISTORY_FILE,
    Credentials,
    format_group_serial,
    format_serial,
    get_common_name,
    get_revocation_count,
)

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class NodeSigner(Protocol):
    """Both methods may read files, and raise OSError."""

    def sign_message(self, message: bytes) -> bytes: ...

    def verify_message(self, message: bytes, signature: bytes, role: Role) -> set[str]:
        """Raise InputError unless a node with `role` has returned `signature` for `message`.

        Return the entries of `revoked_certificates` and `retired_authorities` that would cover the signer's key.
        """


class CertificateSigner:
    """Implements NodeSigner. A signature includes the certificate.

    It outlives the certificate's expiry and revocation, and the retirement of its authority; see `KeyCutoff`.
    """

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials

    def sign_message(self, message: bytes) -> bytes:
        identity = self._credentials.identity_path.read_bytes()
        try:
            certificate = x509.load_pem_x509_certificate(identity)
            key = load_pem_private_key(identity.partition(ssl.PEM_FOOTER.encode())[2], None)
        except ValueError as error:  # A renewal by hand is not atomic.
            raise OSError(f"{self._credentials.identity_path} is malformed: {error}") from error
        assert isinstance(key, ec.EllipticCurvePrivateKey), "the authority issues only elliptic-curve keys"
        return msgspec.msgpack.encode((certificate.public_bytes(Encoding.DER), key.sign(message, _ALGORITHM)))

    def verify_message(self, message: bytes, signature: bytes, role: Role) -> set[str]:
        authority_certificates = self._credentials.ca_path.read_bytes()
        with contextlib.suppress(FileNotFoundError):
            authority_certificates += (self._credentials.directory / CA_HISTORY_FILE).read_bytes()
        try:
            certificate_der, raw_signature = msgspec.msgpack.decode(signature, type=tuple[bytes, bytes])
            certificate = x509.load_der_x509_certificate(certificate_der)
            authorities = x509.load_pem_x509_certificates(authority_certificates)
        except (*DECODE_ERRORS, ValueError, x509.InvalidVersion) as error:
            raise InputError(f"the signature is malformed: {error}") from error
        for authority in authorities:
            with contextlib.suppress(ValueError, InvalidSignature):
                certificate.verify_directly_issued_by(authority)
                key = certificate.public_key()
                has_role = x509.NameAttribute(x509.NameOID.ORGANIZATIONAL_UNIT_NAME, role.value) in certificate.subject
                if has_role and isinstance(key, ec.EllipticCurvePublicKey):
                    key.verify(raw_signature, message, _ALGORITHM)
                    holder_id, count = get_common_name(certificate.subject), get_revocation_count(certificate)
                    group_serial = format_group_serial(holder_id, count)
                    return {format_serial(certificate), group_serial, get_common_name(certificate.issuer)}
        raise InputError(
            f"the signature is not that of a {role} node with a certificate from an authority of this fleet"
        )
