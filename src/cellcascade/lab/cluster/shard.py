"""Both ends of the pipes between a host's agent and its relay and load processes.

Each message is one line of JSON. The first is a ShardSpec. A shard exits when its standard input closes.
"""

import asyncio
import contextlib
import gc
import os
import sys
from collections.abc import AsyncIterator, Sequence

import msgspec

from cellcascade.lab.cluster.errors import RunError

RESERVED_DESCRIPTORS = 16_384


class ShardSpec(msgspec.Struct, frozen=True):
    index: int
    node_ids: Sequence[str]
    plan_directory: str
    host_history_directory: str
    socket_directory: str
    traces_directory: str | None
    network_round_trips_ms: dict[str, float] = {}


class Shard:
    """The agent's handle of one shard process."""

    def __init__(self, name: str, process: asyncio.subprocess.Process) -> None:
        assert process.stdin is not None and process.stdout is not None
        self.name = name
        self.process = process
        self._input = process.stdin
        self._output = process.stdout

    def send_message(self, message: object) -> None:
        self._input.write(msgspec.json.encode(message) + b"\n")

    async def receive_line(self) -> bytes:
        if not (line := await self._output.readline()):
            raise RunError(f"lab process {self.name} exited with status {await self.process.wait()}")
        return line

    async def finish_output(self) -> None:
        """Wait until the shard has written its part of the history and exited."""
        self._input.close()
        if status := await self.process.wait():
            raise RunError(f"lab process {self.name} exited with status {status}")


@contextlib.asynccontextmanager
async def start_shard(kind: str, module: str, spec: ShardSpec) -> AsyncIterator[Shard]:
    """Run `module` in its own process group, so that Ctrl-C reaches only the agent."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", module, stdin=pipe, stdout=pipe, process_group=0, env=build_environment()
    )
    shard = Shard(f"{kind}-{spec.index}", process)
    try:
        shard.send_message(spec)
        yield shard
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def build_environment() -> dict[str, str]:
    """Return the environment of a child process. A BLAS thread pool in each process would oversubscribe the host."""
    return os.environ | {"OPENBLAS_NUM_THREADS": "1"}


def read_shard_spec() -> ShardSpec:
    return msgspec.json.decode(sys.stdin.buffer.readline(), type=ShardSpec)


def write_message(message: object) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(message) + b"\n")
    sys.stdout.buffer.flush()


def announce_ready() -> None:
    """End the set-up of a shard. From here on, any stall of this process would be measured as latency.

    A shard stands for a wire or for another machine, so it preempts the daemons if it is permitted to.
    """
    gc.freeze()
    # Growing the descriptor table of a threaded process blocks it for an RCU grace period, so do that now.
    os.close(os.dup2(0, min(os.sysconf("SC_OPEN_MAX"), RESERVED_DESCRIPTORS) - 1))
    with contextlib.suppress(PermissionError):
        for thread_id in os.listdir("/proc/self/task"):
            os.sched_setscheduler(int(thread_id), os.SCHED_RR, os.sched_param(1))
    write_message("ready")
