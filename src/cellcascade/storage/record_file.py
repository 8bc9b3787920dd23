"""Files that hold one MessagePack record, preceded by its SHA-256 digest."""

import hashlib
from typing import TypeVar

import msgspec

from cellcascade.errors import InputError
from cellcascade.storage.disk import Disk

RecordT = TypeVar("RecordT")

DIGEST_BYTES = 32


def encode_record(record: object) -> bytes:
    body = msgspec.msgpack.encode(record)
    return hashlib.sha256(body).digest() + body


def verify_digest(data: bytes) -> memoryview | None:
    """Return the MessagePack body of an encoded record, or None if it does not match its digest."""
    body = memoryview(data)[DIGEST_BYTES:]
    return body if hashlib.sha256(body).digest() == data[:DIGEST_BYTES] else None


def write_record(disk: Disk, name: str, record: object) -> None:
    disk.write_file(name, encode_record(record))


def read_record(disk: Disk, name: str, record_type: type[RecordT]) -> RecordT | None:
    """Return None if the file is missing or corrupt. Raise InputError if it is intact but has another format."""
    try:
        body = verify_digest(disk.read_file(name))
    except FileNotFoundError:
        return None
    if body is None:
        return None
    try:
        return msgspec.msgpack.decode(body, type=record_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{name} has a format that this release cannot read: {error}") from error
