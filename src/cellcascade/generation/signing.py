"""Ed25519 signatures of manifests and releases."""

import hashlib
from typing import TypeVar

import msgspec

from cellcascade import __version__
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation.manifest import Manifest, Release, Signed
from cellcascade.link.identity.keyring import Keyring

RecordT = TypeVar("RecordT", Manifest, Release)


def sign_record(record: Manifest | Release, keyring: Keyring) -> Signed:
    assert keyring.signing_key is not None, "only a core site signs"
    body = msgspec.msgpack.encode(record)
    return Signed(body, keyring.signing_key.sign(_get_domain_prefix(type(record)) + body))


def verify_record(signed: Signed, record_type: type[RecordT], keyring: Keyring) -> RecordT:
    """Return the record in `signed`; raise InputError if its signature or its encoding is invalid."""
    name, message = record_type.__name__, _get_domain_prefix(record_type) + signed.body
    key = next((key for key in keyring.verify_keys if key.has_signed(message, signed.signature)), None)
    if key is None:
        raise InputError(f"{name} signature does not match the fleet's generation key")
    try:
        record = msgspec.msgpack.decode(signed.body, type=record_type)
    except DECODE_ERRORS as error:
        raise InputError(f"version mismatch: {__version__} cannot read this signed {name}: {error}") from error
    if isinstance(record, Manifest):
        number, limit = record.number, key.last_generation
    else:
        number, limit = record.sequence, key.last_sequence
    if limit is not None and number > limit:
        raise InputError(
            f"{name} {number} is signed with a key that was retired after {limit}; run `cellcascade fleet push`"
        )
    return record


def renew_signature(signed: Signed, keyring: Keyring) -> Signed:
    """Sign a manifest of the core's own state again if a site signed it before it learned that its key was retired."""
    if len(keyring.verify_keys) > 1 and keyring.signing_key and keyring.can_sign():
        try:
            verify_record(signed, Manifest, keyring)
        except InputError:
            return Signed(signed.body, keyring.signing_key.sign(_get_domain_prefix(Manifest) + signed.body))
    return signed


def decode_signed(data: bytes) -> Signed:
    """Decode a stored Signed without verifying it; raise InputError if `data` is malformed."""
    try:
        return msgspec.msgpack.decode(data, type=Signed)
    except DECODE_ERRORS as error:
        raise InputError(f"signed record is malformed: {error}") from error


def compute_manifest_hash(signed: Signed) -> str:
    """Return the `parent_hash` of the generation that follows `signed`."""
    return hashlib.sha256(signed.body).hexdigest()


def _get_domain_prefix(record_type: type[Manifest | Release]) -> bytes:
    """The prefix prevents the signature of one record type from being accepted for the other."""
    return b"cellcascade manifest\0" if record_type is Manifest else b"cellcascade release\0"
