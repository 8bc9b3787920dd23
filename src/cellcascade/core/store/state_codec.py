"""Encodes the core's state so that every core node can store it and decode it again."""

import zlib
from typing import Any

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import STATE_FORMAT_VERSION, CoreState
from cellcascade.core.store.etcd.tunnel import compute_transfer_time_s
from cellcascade.errors import InputError
from cellcascade.generation.history import SCORED_MODELS, ReleaseRecord

MAX_STATE_BYTES = 700_000
"""A swap carries the old and the new state, and etcd refuses a request above 1.5 MiB."""
MAX_DETAILED_HISTORY_BYTES = 128 << 10
"""Older records are shortened. A commit sends the old and the new state to etcd, whose limit is 1.5 MiB."""
MAX_DETAILED_TRANSFER_S = 0.5
"""A swap carries two states to etcd's leader and back, while the sites' heartbeats wait. etcd ends it after 8 s."""
MAX_SHORT_REASON_LENGTH = 160
MAX_UNCOMPRESSED_STATE_BYTES = 40_000
"""The least budget swaps 43 kB before etcd's timeout. A larger state has its history compressed."""


class _StateOutline(msgspec.Struct, frozen=True):
    min_generation: int = 1
    compressed_history: bytes = b""
    """It replaces `history`. The other fields stay readable, so that an earlier release can compare and refuse them."""


def compute_max_detailed_bytes(fleet: Fleet) -> int:
    """Return the size of the newest history records that stay unshortened on the budget between the core nodes."""
    if len(fleet.cores) == 1:
        return MAX_DETAILED_HISTORY_BYTES
    return min(MAX_DETAILED_HISTORY_BYTES, int(MAX_DETAILED_TRANSFER_S / compute_transfer_time_s(fleet, 1)))


def limit_history(history: tuple[ReleaseRecord, ...], max_detailed_bytes: int) -> tuple[ReleaseRecord, ...]:
    records, size_bytes = [], 0
    for record in reversed(history):
        size_bytes += len(msgspec.msgpack.encode(record))
        records.append(record if size_bytes <= max_detailed_bytes else _shorten_record(record))
    return tuple(reversed(records))


def _shorten_record(record: ReleaseRecord) -> ReleaseRecord:
    """Sum the counts of all classes. That keeps the log loss and the accuracy, but no recall, cost or comparison."""
    scores = {
        name: tuple(
            replace(
                score, label_counts=(sum(score.label_counts),), correct_counts=(sum(score.correct_counts),), costs=None
            )
            for score in getattr(record, name)
        )
        for name in (f"{model}_scores" for model in SCORED_MODELS)
    }
    return replace(record, reason=record.reason[:MAX_SHORT_REASON_LENGTH], comparison=None, **scores)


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
    if len(data) > MAX_UNCOMPRESSED_STATE_BYTES and state.format_version == STATE_FORMAT_VERSION:
        fields = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
        history = zlib.compress(fields.pop("history"))
        return msgspec.msgpack.encode({**fields, "compressed_history": history})
    return data


def decode_state(data: bytes) -> CoreState:
    """Omit the scores that exceed their limits, which releases up to 0.3.0 could commit."""
    if data and (history := msgspec.msgpack.decode(data, type=_StateOutline).compressed_history):
        encoded_fields = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
        data = msgspec.msgpack.encode({**encoded_fields, "history": msgspec.Raw(zlib.decompress(history))})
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
