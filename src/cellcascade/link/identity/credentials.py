"""A node's or an operator's credential directory, and the checks on a peer's certificate."""

import functools
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.link.rpc import Peer, RejectedError

CA_CERTIFICATE_FILE = "ca.pem"
IDENTITY_FILE = "identity.pem"
"""The certificate and its private key. They share a file so that one rename renews both."""
VERIFY_KEY_FILE = "generation.pub"
SIGNING_KEY_FILE = "generation.key"

_parse_certificate_time = functools.lru_cache(maxsize=1024)(ssl.cert_time_to_seconds)


def format_server_name(node_id: str) -> str:
    """Return the DNS name in the certificate of `node_id`. TLS verifies this name, whatever address is dialed."""
    return f"{node_id}.node.cellcascade.internal"


def read_raw_key(path: Path) -> bytes:
    """Read a 32-byte Ed25519 key that is stored in hexadecimal."""
    try:
        key = bytes.fromhex(path.read_text())
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except ValueError:
        key = b""
    if len(key) != 32:
        raise InputError(f"{path} does not hold a key of 64 hexadecimal digits")
    return key


class Credentials:
    def __init__(self, directory: Path, verify_key: Ed25519PublicKey, signing_key: Ed25519PrivateKey | None) -> None:
        self.ca_path = directory / CA_CERTIFICATE_FILE
        self.identity_path = directory / IDENTITY_FILE
        self.verify_key = verify_key
        self.signing_key = signing_key
        """Only cores hold it."""
        self._contexts: dict[bool, tuple[bytes, ssl.SSLContext]] = {}

    def read_certificate_der(self) -> bytes:
        """Callers search these bytes, because an X.509 parser would cost a tower 3 MB."""
        pem, footer, _ = self.identity_path.read_text().partition(ssl.PEM_FOOTER)
        return ssl.PEM_cert_to_DER_cert(pem[pem.index(ssl.PEM_HEADER) :] + footer)

    def check_holder(self, node_id: str) -> None:
        """Raise InputError unless the certificate names `node_id`."""
        name = format_server_name(node_id).encode()
        if bytes([len(name)]) + name not in self.read_certificate_der():
            raise InputError(f"the certificate in {self.identity_path} was not issued to {node_id}")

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
        return context

    def _select_server_context(self, connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        connection.context = self.get_server_context()


def load_credentials(directory: Path) -> Credentials:
    """Load the directory that `Authority.issue_credentials` wrote; raise InputError that names a bad file."""
    verify_key = Ed25519PublicKey.from_public_bytes(read_raw_key(directory / VERIFY_KEY_FILE))
    signing_path = directory / SIGNING_KEY_FILE
    signing_key = Ed25519PrivateKey.from_private_bytes(read_raw_key(signing_path)) if signing_path.exists() else None
    credentials = Credentials(directory, verify_key, signing_key)
    credentials.get_client_context()
    return credentials


@dataclass(frozen=True)
class PeerCertificate:
    """The fields of a certificate whose signature TLS has verified."""

    peer: Peer
    serial: str
    expiry_unix_s: float

    @classmethod
    def parse_fields(cls, fields: dict[str, Any]) -> "PeerCertificate":
        """Parse the result of `SSLObject.getpeercert`."""
        subject = dict(attribute for name in fields["subject"] for attribute in name)
        try:
            peer = Peer(subject["commonName"], Role(subject["organizationalUnitName"]))
        except (KeyError, ValueError) as error:
            raise RejectedError(f"certificate subject {subject} names no node ID and role") from error
        return cls(peer, f"{int(fields['serialNumber'], 16):x}", _parse_certificate_time(fields["notAfter"]))

    def check_membership(self, fleet: Fleet) -> None:
        """Raise RejectedError if the certificate is revoked or expired, or if `fleet` does not list its node."""
        node_id, role = self.peer.node_id, self.peer.role
        if self.serial in fleet.revoked_certificates:
            raise RejectedError(f"certificate {self.serial} of {node_id} is revoked")
        if time.time() > self.expiry_unix_s:
            raise RejectedError(f"certificate {self.serial} of {node_id} has expired")
        if role is not Role.OPERATOR and fleet.get_role(node_id) is not role:
            raise RejectedError(f"the fleet file lists no {role} with ID {node_id}")
