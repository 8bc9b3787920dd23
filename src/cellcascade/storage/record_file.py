"""Files that hold one MessagePack record: a magic number, a format version, the SHA-256 digest and the record."""

import hashlib
from typing import TypeVar

import msgspec

from cellcascade.errors import InputError
from cellcascade.storage.disk import Disk

RecordT = TypeVar("RecordT")

DIGEST_BYTES = 32
MAGIC = b"ccrecord"
HEADER = MAGIC + b"\x02"
"""Files of format version 1 have no header."""


def encode_record(record: object, header: bytes = b"") -> bytes:
    body = msgspec.msgpack.encode(record)
    return header + _compute_digest(header, body) + body


def verify_digest(data: bytes) -> memoryview | None:
    """Return the MessagePack body of an encoded record, or None if it does not match its digest."""
    header = _get_header(data)
    body = memoryview(data)[len(header) + DIGEST_BYTES :]
    return body if data.startswith(_compute_digest(header, body), len(header)) else None


def write_record(disk: Disk, name: str, record: object) -> None:
    disk.write_file(name, encode_record(record, HEADER))


def read_record(disk: Disk, name: str, record_type: type[RecordT]) -> RecordT | None:
    """Return None if the file is missing or corrupt. Raise InputError if it is intact but has another format.

    Raise OSError if it cannot be read. It may then be intact, so the caller replaces it only with a verified copy.
    """
    try:
        data = disk.read_file(name)
    except FileNotFoundError:
        return None
    if (body := verify_digest(data)) is None:
        return None
    if (header := _get_header(data)) > HEADER:
        raise InputError(f"{name} has format version {header[-1]}; this release reads versions up to {HEADER[-1]}")
    try:
        return msgspec.msgpack.decode(body, type=record_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{name} has a format that this release cannot read: {error}") from error


def read_dispensable_record(disk: Disk, name: str, record_type: type[RecordT]) -> RecordT | None:
    """Like `read_record`, for a record whose loss is always safe: an unreadable file also gives None."""
    try:
        return read_record(disk, name, record_type)
    except OSError:
        return None


def _get_header(data: bytes) -> bytes:
    return data[: len(HEADER)] if data.startswith(MAGIC) else b""


def _compute_digest(header: bytes, body: bytes | memoryview) -> bytes:
    digest = hashlib.sha256(header)
    digest.update(body)
    return digest.digest()
