"""Runs etcd as a child process that listens only on Unix sockets in a private directory."""

import asyncio
import contextlib
import ctypes
import os
import platform
import shutil
import signal
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from cellcascade.errors import InputError

CLIENT_SOCKET_NAME = "client:0"
_PR_SET_PDEATHSIG = 1
_OUTPUT_TAIL_BYTES = 2000
_ENVIRONMENT = {"GOMAXPROCS": "2"} | ({"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {})
"""Not inherited, because etcd reads ETCD_* and proxy variables. etcd 3.4 starts on Arm only with this opt-in."""
_FLAGS = (
    f"--listen-client-urls=unix://{CLIENT_SOCKET_NAME}",
    f"--advertise-client-urls=unix://{CLIENT_SOCKET_NAME}",
    "--heartbeat-interval=150",
    "--election-timeout=1500",
    "--pre-vote=true",
    # The check refuses membership changes for 5 s after any reconnection. The supervisor replaces only stopped members.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    "--snapshot-count=1000",
    "--max-wals=2",
    "--logger=zap",
    "--log-level=error",
)


def find_etcd() -> str:
    path = shutil.which("etcd")
    if path is None:
        raise InputError("a core with two sites needs `etcd` on PATH; on Debian, install the package etcd-server")
    return os.path.abspath(path)


def format_socket_name(node_id: str) -> str:
    """etcd requires the form HOST:PORT, and resolves it as a file name in its working directory."""
    return f"{node_id}:1"


def format_peer_url(node_id: str) -> str:
    return f"unix://{format_socket_name(node_id)}"


@contextlib.contextmanager
def open_socket_directory(directory: Path) -> Iterator[str]:
    """Create `directory`, empty and private, and yield an alias that keeps socket paths under their 108-byte limit."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(mode=0o700, parents=True)
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}"
    finally:
        os.close(descriptor)


@dataclass
class EtcdProcess:
    process: asyncio.subprocess.Process
    output_tail: str = ""
    exit_code: int | None = None
    """Set once the process has exited and `output_tail` is complete."""

    async def collect_output(self) -> None:
        assert self.process.stdout is not None
        while data := await self.process.stdout.read(_OUTPUT_TAIL_BYTES):
            self.output_tail = (self.output_tail + data.decode(errors="replace"))[-_OUTPUT_TAIL_BYTES:]
        self.exit_code = await self.process.wait()

    def describe_exit(self) -> str | None:
        return None if self.exit_code is None else f"etcd exited with code {self.exit_code}: {self.output_tail}"


@contextlib.asynccontextmanager
async def run_etcd(
    node_id: str, data_directory: Path, socket_directory: str, flags: Sequence[str]
) -> AsyncIterator[EtcdProcess]:
    """Start a member, and kill it when the block ends or this process dies."""
    for name in (CLIENT_SOCKET_NAME, format_socket_name(node_id)):  # A killed member leaves its socket files.
        Path(socket_directory, name).unlink(missing_ok=True)
    prctl = ctypes.CDLL(None).prctl
    process = await asyncio.create_subprocess_exec(
        find_etcd(),
        f"--name={node_id}",
        f"--data-dir={data_directory.absolute()}",
        f"--listen-peer-urls={format_peer_url(node_id)}",
        f"--initial-advertise-peer-urls={format_peer_url(node_id)}",
        *_FLAGS,
        *flags,
        cwd=os.readlink(socket_directory),
        env=_ENVIRONMENT,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        preexec_fn=lambda: prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL)),
    )
    etcd = EtcdProcess(process)
    output_task = asyncio.create_task(etcd.collect_output())
    try:
        yield etcd
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await output_task
