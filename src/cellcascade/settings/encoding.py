"""Encodes, signs and verifies settings. The certificate authority signs them, so no node can change them."""

import contextlib
import itertools
import zlib
from collections.abc import Iterable

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from cellcascade import __version__
from cellcascade.config.fleet import Fleet
from cellcascade.config.migration import migrate_settings
from cellcascade.errors import InputError
from cellcascade.settings.messages import Package, RevocationStatement, Settings

_DOMAIN_PREFIX = b"cellcascade settings\0"
_STATEMENT_DOMAIN_PREFIX = b"cellcascade revocations\0"
_ALGORITHM = ec.ECDSA(hashes.SHA256())


def sign_settings(settings: Settings, keys: Iterable[ec.EllipticCurvePrivateKey]) -> Package:
    return _sign_body(_DOMAIN_PREFIX, zlib.compress(msgspec.msgpack.encode(settings)), keys)


def sign_statement(statement: RevocationStatement, keys: Iterable[ec.EllipticCurvePrivateKey]) -> Package:
    return _sign_body(_STATEMENT_DOMAIN_PREFIX, msgspec.msgpack.encode(statement), keys)


def _sign_body(prefix: bytes, body: bytes, keys: Iterable[ec.EllipticCurvePrivateKey]) -> Package:
    return Package(body, [key.sign(prefix + body, _ALGORITHM) for key in keys])


def verify_settings(package: Package, authority_certificates: bytes) -> Settings:
    """Return the settings in `package`; raise InputError unless one of the PEM certificates has signed them."""
    _check_signatures(_DOMAIN_PREFIX, package, authority_certificates)
    return decode_settings(package)


def verify_statement(package: Package, authority_certificates: bytes) -> RevocationStatement:
    _check_signatures(_STATEMENT_DOMAIN_PREFIX, package, authority_certificates)
    return msgspec.msgpack.decode(package.body, type=RevocationStatement)


def _check_signatures(prefix: bytes, package: Package, authority_certificates: bytes) -> None:
    keys = [certificate.public_key() for certificate in x509.load_pem_x509_certificates(authority_certificates)]
    for key, signature in itertools.product(keys, package.signatures):
        if isinstance(key, ec.EllipticCurvePublicKey):
            with contextlib.suppress(InvalidSignature):
                key.verify(signature, prefix + package.body, _ALGORITHM)
                return
    raise InputError("the settings are not signed by a certificate authority that this node trusts")


def decode_settings(package: Package) -> Settings:
    try:
        return msgspec.msgpack.decode(zlib.decompress(package.body), type=Settings)
    except msgspec.DecodeError as error:
        raise InputError(f"version mismatch: {__version__} cannot read these settings: {error}") from error


def encode_fleet(fleet: Fleet) -> bytes:
    return msgspec.json.encode(fleet, order="deterministic")


def decode_fleet(data: bytes) -> Fleet:
    """Settings that a node stored before an upgrade are migrated here, because the operator cannot edit them."""
    document = msgspec.json.decode(data)
    migrate_settings(document)
    try:
        return msgspec.convert(document, Fleet)
    except msgspec.ValidationError as error:
        raise InputError(f"version mismatch: {__version__} cannot use these settings: {error}") from error
