"""Messages between a hub's control process and its workers, sent over the worker's standard input and output."""

import struct

import msgspec

from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.link.datagram.envelope import SessionUpdate

SIZE_PREFIX = struct.Struct("<I")
CALL_RECORD = struct.Struct("<Q")
"""The generation of a worker's model call in progress, or 0. It is in shared memory, so it outlasts a crash."""
OPENING_GPU = 2**64 - 1
"""The value of CALL_RECORD while the worker imports PyTorch and initializes its GPU."""


class WorkerArguments(msgspec.Struct):
    """Passed as JSON on the command line."""

    index: int
    socket_descriptor: int | None
    """None starts a trial process, which loads models but serves nothing."""
    worker_count: int
    data_directory: str
    gpu_device: str | None
    """With None, the process does not import PyTorch."""
    gpu_error: str | None = None
    """Why `gpu_device` is None, if the GPU has failed."""
    call_descriptor: int = -1
    """The file that holds the CALL_RECORD. `start_worker` sets it."""


class UpdateSessions(msgspec.Struct, tag=True):
    updates: list[SessionUpdate]


class LoadGeneration(msgspec.Struct, tag=True):
    manifest: Manifest


class RepeatGeneration(msgspec.Struct, tag=True):
    """Like LoadGeneration for a hub model that the worker serves. It does not wait for a load in progress."""

    manifest: Manifest


class UnloadGeneration(msgspec.Struct, tag=True):
    """The reply is an empty LoadResult."""

    number: int


class AnnounceStop(msgspec.Struct, tag=True):
    """The worker keeps answering, and tells its towers to use the other machines."""


class ReportCounters(msgspec.Struct, tag=True):
    """Also the heartbeat: a worker whose serving loop is blocked does not reply."""


class LoadResult(msgspec.Struct, tag=True):
    report: LoadReport


class RepeatResult(msgspec.Struct, tag=True):
    number: int
    report: LoadReport


class GpuState(msgspec.Struct, tag=True):
    """A worker's first message. A machine without a GPU has neither a `device` nor an `error`."""

    device: str | None = None
    error: str | None = None


class Counters(msgspec.Struct, tag=True):
    """Totals since the worker started, by metric name."""

    totals: dict[str, float]


Command = UpdateSessions | LoadGeneration | RepeatGeneration | UnloadGeneration | AnnounceStop | ReportCounters
Reply = GpuState | LoadResult | RepeatResult | Counters


def encode_message(message: Command | Reply) -> bytes:
    body = msgspec.msgpack.encode(message)
    return SIZE_PREFIX.pack(len(body)) + body
