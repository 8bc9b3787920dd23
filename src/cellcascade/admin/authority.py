"""The fleet's certificate authority and generation signing key. Daemons never import this module."""

import datetime
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cellcascade.config.fleet import Fleet, Role, check_node_id
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import (
    CA_CERTIFICATE_FILE,
    IDENTITY_FILE,
    SIGNING_KEY_FILE,
    VERIFY_KEY_FILE,
    format_server_name,
    read_raw_key,
)

CA_KEY_FILE = "ca.key"
CA_VALIDITY_DAYS = 7300
DEFAULT_VALIDITY_DAYS = 730
VALIDITY_START = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
"""Certificates are valid from the epoch, so a node whose wall clock was reset can still connect."""


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    signing_key: Ed25519PrivateKey

    def issue_credentials(
        self, directory: Path, node_id: str, role: Role, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> str:
        """Create or renew the credentials in `directory`, and return the certificate's serial number."""
        check_node_id(node_id)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role in (Role.HUB, Role.CORE):
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
                x509.NameAttribute(NameOID.COMMON_NAME, node_id),
            ]
        )
        certificate = (
            _start_certificate(subject, key, validity_days, is_ca=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName([x509.DNSName(format_server_name(node_id))]), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        _write_private_file(directory / CA_CERTIFICATE_FILE, _encode_certificate(self.certificate))
        _write_raw_key(directory / VERIFY_KEY_FILE, self.signing_key.public_key().public_bytes_raw())
        if role is Role.CORE:
            _write_raw_key(directory / SIGNING_KEY_FILE, self.signing_key.private_bytes_raw())
        _write_private_file(directory / IDENTITY_FILE, _encode_certificate(certificate) + _encode_key(key))
        return f"{certificate.serial_number:x}"

    def issue_node_credentials(
        self, fleet: Fleet, node_id: str, credentials_directory: Path, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> str:
        """Create or renew `credentials_directory`/`node_id` for a node of `fleet`; return the serial number."""
        role = fleet.get_role(node_id)
        if role is None:
            raise InputError(f"node {node_id!r} is not in the fleet file")
        return self.issue_credentials(credentials_directory / node_id, node_id, role, validity_days)

    def issue_fleet_credentials(self, fleet: Fleet, credentials_directory: Path) -> dict[str, str]:
        """Issue credentials to every node of `fleet`, and return the serial numbers by node ID."""
        node_ids = [*fleet.cores_by_id, *fleet.machines_by_id, *fleet.towers_by_id]
        return {node_id: self.issue_node_credentials(fleet, node_id, credentials_directory) for node_id in node_ids}


def create_authority(directory: Path) -> Authority:
    """Generate a certificate authority and a generation signing key in `directory`."""
    if (directory / CA_KEY_FILE).exists():
        raise InputError(f"{directory} already holds a certificate authority")
    key, signing_key = ec.generate_private_key(ec.SECP256R1()), Ed25519PrivateKey.generate()
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "cellcascade CA")])
    builder = _start_certificate(subject, key, CA_VALIDITY_DAYS, is_ca=True)
    certificate = builder.issuer_name(subject).sign(key, hashes.SHA256())
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _write_private_file(directory / CA_CERTIFICATE_FILE, _encode_certificate(certificate))
    _write_raw_key(directory / SIGNING_KEY_FILE, signing_key.private_bytes_raw())
    _write_private_file(directory / CA_KEY_FILE, _encode_key(key))
    # Unlike a node's credentials, these files cannot be issued again.
    for path in (*directory.iterdir(), directory, directory.parent):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    return Authority(certificate, key, signing_key)


def load_authority(directory: Path) -> Authority:
    try:
        certificate = x509.load_pem_x509_certificate((directory / CA_CERTIFICATE_FILE).read_bytes())
        key = serialization.load_pem_private_key((directory / CA_KEY_FILE).read_bytes(), password=None)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load the certificate authority in {directory}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{directory / CA_KEY_FILE} is not an elliptic-curve key")
    return Authority(certificate, key, Ed25519PrivateKey.from_private_bytes(read_raw_key(directory / SIGNING_KEY_FILE)))


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int, is_ca: bool
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=not is_ca,
        key_cert_sign=is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALIDITY_START)
        .not_valid_after(datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(ca=is_ca, path_length=0 if is_ca else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _write_raw_key(path: Path, key: bytes) -> None:
    _write_private_file(path, f"{key.hex()}\n".encode())


def _write_private_file(path: Path, data: bytes) -> None:
    """Replace `path` atomically with a file of mode 0600."""
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        file.write(data)
    os.replace(file.name, path)
