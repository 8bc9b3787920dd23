"""A node's or an operator's credential directory, and the checks on a peer's certificate."""

import contextlib
import functools
import hashlib
import os
import ssl
import tempfile
import time
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.link.identity.keyring import (
    Keyring,
    VerifyKey,
    decode_signing_key,
    decode_verify_keys,
    encode_signing_key,
    encode_verify_keys,
    merge_verify_keys,
)
from cellcascade.link.rpc import OperatorRole, Peer, RejectedError
from cellcascade.storage.file_disk import sync_path

CA_CERTIFICATE_FILE = "ca.pem"
CA_HISTORY_FILE = "ca-history.pem"
"""After a retirement: all authorities, only to verify what nodes signed earlier. TLS never reads it."""
IDENTITY_FILE = "identity.pem"
"""The certificate and its private key. They share a file so that one rename renews both."""
VERIFY_KEY_FILE = "generation.pub"
SIGNING_KEY_FILE = "generation.key"
OPERATOR_UNITS = {
    Role.OPERATOR.value: OperatorRole.ADMINISTRATOR,
    "publisher": OperatorRole.PUBLISHER,
    "viewer": OperatorRole.VIEWER,
}
"""By a certificate's organizational unit. Release 0.4.3 has no roles, and refuses all units but the first."""

PRIORITY_PROTOCOL = "cellcascade-priority"
"""Operators and core nodes offer this with ALPN, so a busy site starts their handshakes first. No server selects it."""

KeyT = TypeVar("KeyT")


def format_server_name(node_id: str) -> str:
    """Return the DNS name in the certificate of `node_id`. TLS verifies this name, whatever address is dialed."""
    return f"{node_id}.node.cellcascade.internal"


def format_serial(certificate: x509.Certificate) -> str:
    return f"{certificate.serial_number:x}"


def format_group_serial(holder_id: str, revocation_count: int) -> str:
    """Return the entry of `revoked_certificates` that covers each certificate with this holder and count.

    It also covers those that only another copy of the deployment directory has a record of.
    """
    return "c" + hashlib.sha256(f"{holder_id} {revocation_count}".encode()).hexdigest()[:31]


def get_revocation_count(certificate: x509.Certificate) -> int:
    """Return how often the holder had been revoked when `certificate` was issued. Releases up to 0.4.0 state none."""
    attributes = certificate.subject.get_attributes_for_oid(x509.NameOID.GENERATION_QUALIFIER)
    return int(attributes[0].value) if attributes else 0


def is_revoked(certificate: x509.Certificate, revoked_serials: Container[str]) -> bool:
    group_serial = format_group_serial(get_common_name(certificate.subject), get_revocation_count(certificate))
    return format_serial(certificate) in revoked_serials or group_serial in revoked_serials


def get_common_name(name: x509.Name) -> str:
    return str(name.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value)


def replace_certificate(identity_path: Path, certificate: x509.Certificate) -> bool:
    """Return False, and change nothing, if `certificate` is not for the private key in `identity_path`."""
    identity = identity_path.read_bytes()
    if certificate.public_key() != x509.load_pem_x509_certificate(identity).public_key():
        return False
    private_key = identity.partition(ssl.PEM_FOOTER.encode())[2].lstrip()
    write_private_file(identity_path, certificate.public_bytes(Encoding.PEM) + private_key)
    return True


def decode_certificate(data: bytes, serial: str, authority_certificates: bytes) -> x509.Certificate | None:
    """Return the DER certificate in `data` if one of the PEM `authority_certificates` issued it as `serial`."""
    for authority in x509.load_pem_x509_certificates(authority_certificates):
        with contextlib.suppress(ValueError, InvalidSignature):
            certificate = x509.load_der_x509_certificate(data)
            certificate.verify_directly_issued_by(authority)
            if format_serial(certificate) == serial:
                return certificate
    return None


def read_key_file(path: Path, decode: Callable[[bytes], KeyT]) -> KeyT:
    try:
        return decode(path.read_bytes())
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path} does not hold a valid key: {error}") from error


def write_private_file(path: Path, data: bytes, is_durable: bool = True) -> None:
    """Replace `path` atomically with a file of mode 0600, unless it already holds `data`."""
    if path.exists() and path.read_bytes() == data:
        return
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        try:
            file.write(data)
            file.flush()
            if is_durable:
                os.fsync(file.fileno())
        except OSError:
            os.unlink(file.name)
            raise
    os.replace(file.name, path)
    if is_durable:
        sync_path(path.parent)


def _encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(item.public_bytes(Encoding.PEM) for item in certificates)


class Credentials:
    def __init__(self, directory: Path, keyring: Keyring) -> None:
        self.directory = directory
        self.ca_path = directory / CA_CERTIFICATE_FILE
        self.identity_path = directory / IDENTITY_FILE
        self.keyring = keyring
        self._contexts: dict[bool, tuple[bytes, ssl.SSLContext]] = {}

    def read_certificate(self) -> x509.Certificate:
        return x509.load_pem_x509_certificate(self.identity_path.read_bytes())

    def check_holder(self, node_id: str) -> None:
        """Raise InputError unless the certificate names `node_id`."""
        if x509.NameAttribute(x509.NameOID.COMMON_NAME, node_id) not in self.read_certificate().subject:
            raise InputError(f"the certificate in {self.identity_path} was not issued to {node_id}")

    def check_certificate(self, fleet: Fleet) -> None:
        """Raise InputError if TLS would refuse the certificate. The peer then only resets the connection."""
        certificate = self.read_certificate()
        if (issuer := get_common_name(certificate.issuer)) in fleet.retired_authorities:
            problem = f"is from the retired authority {issuer!r}; get these credentials again"
        elif certificate.not_valid_after_utc.timestamp() < time.time():
            problem = f"expired on {certificate.not_valid_after_utc:%Y-%m-%d}; run `cellcascade fleet renew`"
        else:
            return
        raise InputError(f"the certificate in {self.identity_path} {problem}")

    def check_unrevoked(self, fleet: Fleet) -> None:
        """Raise InputError if an operator who sent the revocations of `fleet` would lose access."""
        if is_revoked(self.read_certificate(), fleet.revoked_certificates):
            raise InputError(
                f"nothing was sent: the certificate in {self.directory} is revoked in the fleet file. Pass another "
                "operator's --credentials, or run `fleet renew ID` first"
            )

    def merge_stored_keys(self) -> None:
        """Add the keys in VERIFY_KEY_FILE to the keyring, unless the file is malformed."""
        with contextlib.suppress(ValueError):
            stored_keys = decode_verify_keys((self.directory / VERIFY_KEY_FILE).read_bytes())
            self.keyring.verify_keys = merge_verify_keys(stored_keys, self.keyring.verify_keys)

    def install_trust(
        self, authority_certificates: bytes, verify_keys: list[VerifyKey], retired_names: Container[str]
    ) -> None:
        """Add the given authorities and keys to those in the directory. Only a retirement ends the trust in one."""
        keyring, key_path = self.keyring, self.directory / VERIFY_KEY_FILE
        keyring.verify_keys = merge_verify_keys(keyring.verify_keys, verify_keys)
        self.merge_stored_keys()
        write_private_file(key_path, encode_verify_keys(keyring.verify_keys))
        authorities = x509.load_pem_x509_certificates(authority_certificates)
        with contextlib.suppress(ValueError):
            authorities = x509.load_pem_x509_certificates(self.ca_path.read_bytes()) + authorities
        trusted = [item for item in dict.fromkeys(authorities) if get_common_name(item.subject) not in retired_names]
        if len(trusted) < len(set(authorities)):  # Written first, so that a crash loses no authority.
            history_path = self.directory / CA_HISTORY_FILE
            with contextlib.suppress(FileNotFoundError, ValueError):
                authorities = x509.load_pem_x509_certificates(history_path.read_bytes()) + authorities
            write_private_file(history_path, _encode_certificates(dict.fromkeys(authorities)))
        if trusted:
            write_private_file(self.ca_path, _encode_certificates(trusted))

    def install_signing_key(self, signing_key: Ed25519PrivateKey | None) -> None:
        if signing_key is None:
            (self.directory / SIGNING_KEY_FILE).unlink(missing_ok=True)
        else:
            write_private_file(self.directory / SIGNING_KEY_FILE, encode_signing_key(signing_key))
        self.keyring.signing_key = signing_key

    def install_certificate(self, certificate_der: bytes, serial: str, superseded_serials: Container[str]) -> bool:
        """Install the certificate `serial` unless it is expired, or older than the current one.

        It is newer if it expires later, or if `superseded_serials` has the current one. Return False if it is not from
        a trusted authority, or is newer but not for this holder's private key.
        """
        current = self.read_certificate()
        if format_serial(current) == serial:
            return True
        if (certificate := decode_certificate(certificate_der, serial, self.ca_path.read_bytes())) is None:
            return False
        expiry = certificate.not_valid_after_utc
        is_newer = expiry > current.not_valid_after_utc or format_serial(current) in superseded_serials
        return not is_newer or expiry.timestamp() < time.time() or replace_certificate(self.identity_path, certificate)

    def get_client_context(self) -> ssl.SSLContext:
        """Return a context with the certificate that is on disk now."""
        return self._get_context(server_side=False)

    def get_server_context(self) -> ssl.SSLContext:
        """Return a context that presents, in each handshake, the certificate that is on disk at that time."""
        return self._get_context(server_side=True)

    def _get_context(self, server_side: bool) -> ssl.SSLContext:
        """Reload the files if they changed. An unreadable or half-written renewal leaves the last context in use."""
        cached = self._contexts.get(server_side)
        try:
            content = self.identity_path.read_bytes() + self.ca_path.read_bytes()
            if cached is None or cached[0] != content:
                cached = self._contexts[server_side] = (content, self._create_context(server_side))
        except OSError as error:
            if cached is None:
                raise InputError(f"cannot load {self.identity_path} with {self.ca_path}: {error}") from error
        return cached[1]

    def _create_context(self, server_side: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.set_ecdh_curve("prime256v1")  # One group keeps the handshake's size, which is budgeted, constant.
        context.load_verify_locations(self.ca_path)
        context.load_cert_chain(self.identity_path)
        if server_side:
            context.num_tickets = 0
            context.sni_callback = self._select_server_context
        elif any(item.value in (Role.CORE, *OPERATOR_UNITS) for item in self._list_units()):
            context.set_alpn_protocols([PRIORITY_PROTOCOL, "http/1.1"])
        return context

    def _list_units(self) -> "list[x509.NameAttribute[Any]]":  # It is not generic in cryptography 43.
        return self.read_certificate().subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)

    def _select_server_context(self, connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        connection.context = self.get_server_context()


def load_credentials(directory: Path) -> Credentials:
    """Load the directory that `Authority.issue_credentials` wrote; raise InputError that names a bad file."""
    keyring = Keyring(read_key_file(directory / VERIFY_KEY_FILE, decode_verify_keys))
    if (directory / SIGNING_KEY_FILE).exists():
        keyring.signing_key = read_key_file(directory / SIGNING_KEY_FILE, decode_signing_key)
    credentials = Credentials(directory, keyring)
    credentials.get_client_context()
    return credentials


@dataclass(frozen=True)
class PeerCertificate:
    """The fields of a certificate whose signature TLS has verified."""

    peer: Peer
    serial: str
    expiry_unix_s: float
    issuer: str = ""
    group_serial: str = ""

    @classmethod
    def parse_fields(cls, fields: dict[str, Any]) -> "PeerCertificate":
        """Parse the result of `SSLObject.getpeercert`."""
        return cls._parse_values(fields["serialNumber"], fields["notAfter"], fields["subject"], fields["issuer"])

    @classmethod
    @functools.lru_cache(4096)  # Each call of a connection is checked again.
    def _parse_values(cls, serial: str, not_after: str, *names: tuple[Any, ...]) -> "PeerCertificate":
        subject, issuer = (dict(pair for part in name for pair in part) for name in names)
        try:
            holder_id, unit = subject["commonName"], subject["organizationalUnitName"]
            operator_role = OPERATOR_UNITS.get(unit)
            peer = Peer(holder_id, Role.OPERATOR, operator_role) if operator_role else Peer(holder_id, Role(unit))
        except (KeyError, ValueError) as error:
            raise RejectedError(f"certificate subject {subject} names no node ID and role") from error
        serial, issuer_name = f"{int(serial, 16):x}", issuer.get("commonName", "")
        group_serial = format_group_serial(peer.node_id, int(subject.get("generationQualifier", 0)))
        peer = Peer(peer.node_id, peer.role, peer.operator_role, (serial, group_serial, issuer_name))
        return cls(peer, serial, ssl.cert_time_to_seconds(not_after), issuer_name, group_serial)

    def check_membership(self, fleet: Fleet) -> None:
        """Raise RejectedError if the certificate is revoked or expired, or if `fleet` does not list its node."""
        self.check_validity(fleet)
        node_id, role = self.peer.node_id, self.peer.role
        if role is not Role.OPERATOR and fleet.get_role(node_id) is not role:
            raise RejectedError(f"the fleet file lists no {role} with ID {node_id}")

    def check_validity(self, fleet: Fleet) -> None:
        node_id = self.peer.node_id
        if self.serial in fleet.revoked_certificates or self.group_serial in fleet.revoked_certificates:
            raise RejectedError(f"certificate {self.serial} of {node_id} is revoked")
        if self.issuer in fleet.retired_authorities:
            raise RejectedError(f"certificate {self.serial} of {node_id} is from the retired authority {self.issuer!r}")
        if time.time() > self.expiry_unix_s:
            raise RejectedError(f"certificate {self.serial} of {node_id} has expired")
