"""Encodes the core's state so that every core node can store it and decode it again."""

from typing import Any

import msgspec

from cellcascade.core.store.state import CoreState
from cellcascade.errors import InputError
from cellcascade.generation.history import ReleaseRecord

MAX_STATE_BYTES = 700_000
"""A swap carries the old and the new state, and etcd refuses a request above 1.5 MiB."""


class _StateOutline(msgspec.Struct, frozen=True):
    min_generation: int = 1


def encode_state(state: CoreState) -> bytes:
    """Return at most MAX_STATE_BYTES that decode to a valid state, or raise InputError.

    Scores are only statistics, so invalid ones, and then the oldest ones, are omitted to let the commit succeed.
    """
    try:
        data = msgspec.msgpack.encode(decode_state(msgspec.msgpack.encode(state)))
    except (msgspec.MsgspecError, OverflowError, UnicodeError) as error:
        raise InputError(f"the core refuses to commit a state that it could not read back: {error}") from error
    if len(data) > MAX_STATE_BYTES:
        fields, size_bytes = msgspec.msgpack.decode(data), len(data)
        for record in fields["history"]:
            if size_bytes > MAX_STATE_BYTES:
                size_bytes -= _remove_scores(record)
        data = msgspec.msgpack.encode(fields)
    if len(data) > MAX_STATE_BYTES:
        raise InputError(f"the core's state would take {len(data):,} bytes; the limit is {MAX_STATE_BYTES:,}")
    return data


def decode_state(data: bytes) -> CoreState:
    """Omit the scores that exceed their limits, which releases up to 0.3.0 could commit."""
    try:
        return msgspec.msgpack.decode(data, type=CoreState) if data else CoreState()
    except msgspec.ValidationError:
        fields = msgspec.msgpack.decode(data)
    for record in fields.get("history", ()):
        try:
            msgspec.convert(record, ReleaseRecord)
        except msgspec.ValidationError:
            _remove_scores(record)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=CoreState)


def decode_epoch(data: bytes) -> int:
    """Return the `min_generation` of an encoded state, or 0. The store must start with any value."""
    try:
        return msgspec.msgpack.decode(data, type=_StateOutline).min_generation
    except msgspec.DecodeError:
        return 0


def _remove_scores(record: dict[str, Any]) -> int:
    """Remove the scores from the fields of a ReleaseRecord, and return their encoded size."""
    return sum(len(msgspec.msgpack.encode(record.pop(name))) for name in list(record) if name.endswith("_scores"))
