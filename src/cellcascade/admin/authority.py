"""The fleet's certificate authority and generation signing key. Daemons never import this module."""

import datetime
from enum import StrEnum
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cellcascade.config.fleet import Fleet, Role, check_node_id
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import (
    CA_CERTIFICATE_FILE,
    CA_HISTORY_FILE,
    IDENTITY_FILE,
    SIGNING_KEY_FILE,
    VERIFY_KEY_FILE,
    format_serial,
    format_server_name,
    get_common_name,
    read_key_file,
    write_private_file,
)
from cellcascade.link.identity.keyring import (
    VerifyKey,
    decode_signing_key,
    derive_verify_key,
    encode_signing_key,
    encode_verify_keys,
    merge_verify_keys,
)
from cellcascade.settings.messages import Settings
from cellcascade.storage.file_disk import sync_path

CA_KEY_FILE = "ca.key"
ROTATION_FILE = "rotation.v1.json"
CA_VALIDITY_DAYS = 7300
DEFAULT_VALIDITY_DAYS = 730
VALIDITY_START = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
"""Certificates are valid from the epoch, so a node whose wall clock was reset can still connect."""

ValueT = TypeVar("ValueT")


class KeyKind(StrEnum):
    CA = "ca"
    SIGNING = "signing-key"


class _KeyNumbers(msgspec.Struct):
    """Nodes trust the keys from `oldest` to `newest`. Only `active` signs certificates or generations."""

    oldest: int = 1
    active: int = 1
    newest: int = 1

    def list_trusted(self) -> range:
        return range(self.oldest, self.newest + 1)


class _Rotation(msgspec.Struct):
    ca: _KeyNumbers = msgspec.field(default_factory=_KeyNumbers)
    signing: _KeyNumbers = msgspec.field(default_factory=_KeyNumbers)
    retired_keys: list[VerifyKey] = []
    step_count: int = 0
    adopted_keys: dict[int, VerifyKey] = {}
    """By number, the signing keys whose private parts are only in another copy of the directory."""


class Authority:
    """A rotation has three steps, each of which all nodes confirm before the next: add, activate and retire."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._rotation = read_json_file(directory / ROTATION_FILE, _Rotation)
        self._load_keys()

    def _load_keys(self) -> None:
        rotation, directory = self._rotation, self._directory
        self._certificates, self._keys = {}, {}
        for number in rotation.ca.list_trusted():
            path = _get_key_path(directory, CA_CERTIFICATE_FILE, number)
            self._certificates[number] = read_key_file(path, x509.load_pem_x509_certificate)
            self._keys[number] = read_key_file(_get_key_path(directory, CA_KEY_FILE, number), _decode_key)
        self._signing_keys = {
            number: read_key_file(_get_key_path(directory, SIGNING_KEY_FILE, number), decode_signing_key)
            for number in rotation.signing.list_trusted()
            if number not in rotation.adopted_keys
        }
        self._verify_keys = {
            number: rotation.adopted_keys.get(number) or derive_verify_key(self._signing_keys[number])
            for number in rotation.signing.list_trusted()
        }
        self.certificate, self.key = self._certificates[rotation.ca.active], self._keys[rotation.ca.active]
        self.signing_key = self._signing_keys.get(rotation.signing.active)
        self.step_count = rotation.step_count

    def encode_certificates(self, include_retired: bool = False) -> bytes:
        numbers = range(1, self._rotation.ca.oldest) if include_retired else ()
        paths = (_get_key_path(self._directory, CA_CERTIFICATE_FILE, number) for number in numbers)
        retired = [path.read_bytes() for path in paths if path.exists()]
        return b"".join([*retired, *map(_encode_certificate, self._certificates.values())])

    def list_private_keys(self) -> list[ec.EllipticCurvePrivateKey]:
        return list(self._keys.values())

    def list_verify_keys(self) -> list[VerifyKey]:
        """Return the newest key first, because nodes try them in order."""
        return [*self._rotation.retired_keys, *self._verify_keys.values()][::-1]

    def list_retired_names(self) -> list[str]:
        return [_format_authority_name(number) for number in range(1, self._rotation.ca.oldest)]

    def has_overlapping_keys(self) -> bool:
        return len(self._keys) > 1 or len(self._verify_keys) > 1

    def has_keys(self, settings: Settings) -> bool:
        """Return whether this directory knows every key and every retirement in `settings`."""
        has_retirements = settings.retired_authorities.issubset(self.list_retired_names())
        return has_retirements and not self._list_unknown_authorities(settings) and self._has_verify_keys(settings)

    def _list_unknown_authorities(self, settings: Settings) -> list[str]:
        known = x509.load_pem_x509_certificates(self.encode_certificates(include_retired=True))
        certificates = x509.load_pem_x509_certificates(settings.authority_certificates)
        return [get_common_name(certificate.subject) for certificate in certificates if certificate not in known]

    def _has_verify_keys(self, settings: Settings) -> bool:
        keys = self.list_verify_keys()
        return merge_verify_keys(settings.verify_keys, keys) == keys

    def adopt_keys(self, settings: Settings) -> None:
        """Take over the rotation steps in `settings`. A signing key whose private part is missing gets a successor."""
        if unknown_names := self._list_unknown_authorities(settings):
            raise InputError(
                f"{self._directory} lacks the private key of {unknown_names[0]!r}. Restore a backup from after `fleet "
                "rotate ca`; without one, follow docs/fleet-changes.md#replace-a-deployment"
            )
        rotation, keys = self._rotation, settings.verify_keys[::-1]
        rotation.ca.oldest = max(rotation.ca.oldest, len(settings.retired_authorities) + 1)
        rotation.ca.active = max(rotation.ca.active, rotation.ca.oldest)
        if not self._has_verify_keys(settings):
            own_keys = {number: derive_verify_key(key) for number, key in self._signing_keys.items()}
            rotation.retired_keys = [key for key in keys if key.last_generation is not None]
            oldest = len(rotation.retired_keys) + 1
            rotation.signing = _KeyNumbers(oldest, oldest, len(keys))
            rotation.adopted_keys = {
                number: keys[number - 1]
                for number in rotation.signing.list_trusted()
                if own_keys.get(number) != keys[number - 1]
            }
            if len(keys) in rotation.adopted_keys:
                rotation.signing.newest += 1
                _generate_key(self._directory, KeyKind.SIGNING, rotation.signing.newest)
        self.finish_step()

    def add_key(self, kind: KeyKind) -> None:
        """Generate the next key, unless an interrupted rotation has left one that is not active yet."""
        numbers = self._rotation.ca if kind is KeyKind.CA else self._rotation.signing
        if numbers.active == numbers.newest:
            numbers.newest += 1
            _generate_key(self._directory, kind, numbers.newest)
            self.finish_step()

    def activate_new_keys(self) -> bool:
        """Return whether there was a key to activate."""
        pending = [item for item in (self._rotation.ca, self._rotation.signing) if item.active < item.newest]
        for numbers in pending:
            numbers.active = numbers.newest
            self.finish_step()
        return bool(pending)

    def retire_old_keys(self, last_generation: int, last_sequence: int) -> None:
        ca, signing = self._rotation.ca, self._rotation.signing
        for number in range(signing.oldest, signing.active):
            public_key_hex = self._verify_keys[number].public_key_hex
            self._rotation.retired_keys.append(VerifyKey(public_key_hex, last_generation, last_sequence))
        ca.oldest, signing.oldest = ca.active, signing.active
        self.finish_step()

    def delete_retired_keys(self) -> None:
        for name, numbers in ((CA_KEY_FILE, self._rotation.ca), (SIGNING_KEY_FILE, self._rotation.signing)):
            for number in range(1, numbers.oldest):
                _get_key_path(self._directory, name, number).unlink(missing_ok=True)

    def finish_step(self) -> None:
        """Store the rotation's state as a new step, which every node must confirm."""
        self._rotation.step_count += 1
        write_private_file(self._directory / ROTATION_FILE, msgspec.json.encode(self._rotation))
        self._load_keys()

    def write_shared_keys(self, directory: Path, is_site: bool) -> None:
        """Write the files of the credential directory `directory` that do not name its holder."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(directory / CA_CERTIFICATE_FILE, self.encode_certificates(), is_durable=False)
        if self.list_retired_names():
            history = self.encode_certificates(include_retired=True)
            write_private_file(directory / CA_HISTORY_FILE, history, is_durable=False)
        write_private_file(directory / VERIFY_KEY_FILE, encode_verify_keys(self.list_verify_keys()), is_durable=False)
        if is_site:
            # After `adopt_keys`, the newest key stands in for an active one whose private part is missing.
            key = self.signing_key or self._signing_keys[self._rotation.signing.newest]
            write_private_file(directory / SIGNING_KEY_FILE, encode_signing_key(key))
        else:
            (directory / SIGNING_KEY_FILE).unlink(missing_ok=True)

    def issue_credentials(
        self,
        directory: Path,
        node_id: str,
        role: str,
        validity_days: int = DEFAULT_VALIDITY_DAYS,
        *,
        is_site: bool = False,
        keep_key: bool = False,
        serial: str | None = None,
        revocation_count: int = 0,
    ) -> str:
        """Create or renew the credentials in `directory`, and return the certificate's serial number.

        `role` is the organizational unit: a Role, or a key of OPERATOR_UNITS.
        """
        check_node_id(node_id)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role in (Role.HUB, Role.CORE):
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        identity_path = directory / IDENTITY_FILE
        key = read_key_file(identity_path, _decode_key) if keep_key else ec.generate_private_key(ec.SECP256R1())
        attributes = {NameOID.ORGANIZATIONAL_UNIT_NAME: str(role), NameOID.COMMON_NAME: node_id}
        if revocation_count:
            attributes[NameOID.GENERATION_QUALIFIER] = str(revocation_count)
        subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in attributes.items()])
        certificate = (
            _start_certificate(subject, key, validity_days, serial or generate_serial(), is_ca=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName([x509.DNSName(format_server_name(node_id))]), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        self.write_shared_keys(directory, is_site)
        write_private_file(identity_path, _encode_certificate(certificate) + _encode_key(key), is_durable=False)
        return format_serial(certificate)

    def issue_node_credentials(
        self, fleet: Fleet, node_id: str, credentials_directory: Path, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> str:
        """Create or renew `credentials_directory`/`node_id` for a node of `fleet`; return the serial number."""
        role = fleet.get_role(node_id)
        if role is None:
            raise InputError(f"node {node_id!r} is not in the fleet file")
        return self.issue_credentials(
            credentials_directory / node_id, node_id, role, validity_days, is_site=node_id in fleet.site_ids
        )

    def issue_fleet_credentials(self, fleet: Fleet, credentials_directory: Path) -> dict[str, str]:
        """Issue credentials to every node of `fleet`, and return the serial numbers by node ID."""
        return {
            node_id: self.issue_node_credentials(fleet, node_id, credentials_directory) for node_id in fleet.node_ids
        }


def create_authority(directory: Path) -> Authority:
    """Generate a certificate authority and a generation signing key in `directory`."""
    if (directory / CA_KEY_FILE).exists():
        raise InputError(f"{directory} already holds a certificate authority")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _generate_key(directory, KeyKind.SIGNING, 1)
    _generate_key(directory, KeyKind.CA, 1)
    sync_path(directory.parent)
    return Authority(directory)


def generate_serial() -> str:
    return f"{x509.random_serial_number():x}"


def read_json_file(path: Path, value_type: type[ValueT]) -> ValueT:
    """Return the default value of `value_type` if the file does not exist."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type) if path.exists() else value_type()
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def _generate_key(directory: Path, kind: KeyKind, number: int) -> None:
    if kind is KeyKind.SIGNING:
        data = encode_signing_key(Ed25519PrivateKey.generate())
        write_private_file(_get_key_path(directory, SIGNING_KEY_FILE, number), data)
        return
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, _format_authority_name(number))])
    builder = _start_certificate(subject, key, CA_VALIDITY_DAYS, generate_serial(), is_ca=True)
    certificate = builder.issuer_name(subject).sign(key, hashes.SHA256())
    write_private_file(_get_key_path(directory, CA_CERTIFICATE_FILE, number), _encode_certificate(certificate))
    write_private_file(_get_key_path(directory, CA_KEY_FILE, number), _encode_key(key))


def _get_key_path(directory: Path, name: str, number: int) -> Path:
    return directory / (name if number == 1 else name.replace(".", f"-{number}."))


def _format_authority_name(number: int) -> str:
    return "cellcascade CA" if number == 1 else f"cellcascade CA {number}"


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int, serial: str, is_ca: bool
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
        .serial_number(int(serial, 16))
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


def _decode_key(data: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(data, password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("expected an elliptic-curve key")
    return key
