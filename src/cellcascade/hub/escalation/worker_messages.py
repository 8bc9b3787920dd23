"""Messages between a hub's control process and its workers, sent over the worker's standard input and output."""

import struct

import msgspec

from cellcascade.config.cascade import CascadeSettings
from cellcascade.generation.manifest import Manifest
from cellcascade.link.datagram.envelope import SessionUpdate

SIZE_PREFIX = struct.Struct("<I")


class UpdateSessions(msgspec.Struct, tag=True):
    updates: list[SessionUpdate]


class LoadGenerations(msgspec.Struct, tag=True):
    sequence: int
    manifests: list[Manifest]


class ReportCounters(msgspec.Struct, tag=True):
    """Sent periodically. It also carries the current settings."""

    settings: CascadeSettings


class LoadResult(msgspec.Struct, tag=True):
    sequence: int
    error: str | None
    """If set, the worker serves only the generations that it could load."""


class Counters(msgspec.Struct, tag=True):
    """Totals since the worker started, by metric name."""

    totals: dict[str, float]


Command = UpdateSessions | LoadGenerations | ReportCounters
Reply = LoadResult | Counters


def encode_message(message: Command | Reply) -> bytes:
    body = msgspec.msgpack.encode(message)
    return SIZE_PREFIX.pack(len(body)) + body
