"""The Ed25519 keys of manifests and releases."""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey


class VerifyKey(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    public_key_hex: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-fA-F]{64}\Z")]
    last_generation: int | None = None
    last_sequence: int | None = None
    """A retired key stays valid for the manifests and releases up to these, which nodes and backups still hold."""

    def has_signed(self, message: bytes, signature: bytes) -> bool:
        try:
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.public_key_hex)).verify(signature, message)
        except InvalidSignature:
            return False
        return True


@dataclass
class Keyring:
    """All components of a node share one keyring, and a key rotation changes it in place."""

    verify_keys: list[VerifyKey]
    signing_key: Ed25519PrivateKey | None = None
    """Only core sites hold it."""

    def can_sign(self) -> bool:
        """Return whether there is a signing key, and it is not retired."""
        return self.signing_key is not None and derive_verify_key(self.signing_key) in self.verify_keys

    @classmethod
    def from_signing_key(cls, signing_key: Ed25519PrivateKey) -> Self:
        return cls([derive_verify_key(signing_key)], signing_key)


def derive_verify_key(signing_key: Ed25519PrivateKey) -> VerifyKey:
    return VerifyKey(signing_key.public_key().public_bytes_raw().hex())


def get_deployment_id(verify_keys: list[VerifyKey]) -> str:
    """The first signing key identifies a deployment, because a retired key stays in the list."""
    return verify_keys[-1].public_key_hex


def merge_verify_keys(current: list[VerifyKey], offered: list[VerifyKey]) -> list[VerifyKey]:
    """Return `offered`, with the keys and the retirements of `current` that it lacks. Lists are newest first."""
    keys = {key.public_key_hex: key for key in reversed(offered)}
    for key in reversed(current):
        if key.public_key_hex not in keys or keys[key.public_key_hex].last_generation is None:
            keys[key.public_key_hex] = key
    return list(reversed(keys.values()))


def encode_signing_key(signing_key: Ed25519PrivateKey) -> bytes:
    return f"{signing_key.private_bytes_raw().hex()}\n".encode()


def decode_signing_key(data: bytes) -> Ed25519PrivateKey:
    """Raise ValueError unless `data` has 64 hexadecimal digits."""
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(data.decode()))


def encode_verify_keys(keys: list[VerifyKey]) -> bytes:
    """Return one line for each key, with its fields separated by spaces."""
    rows = (msgspec.structs.astuple(key) for key in keys)
    return "".join(" ".join(str(field) for field in row if field is not None) + "\n" for row in rows).encode()


def decode_verify_keys(data: bytes) -> list[VerifyKey]:
    """Raise ValueError if `data` is malformed."""
    rows = [line.split() for line in data.decode().strip().split("\n")]
    try:
        return msgspec.convert(rows, list[VerifyKey], strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(error) from error
