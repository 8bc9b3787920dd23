"""What a successor does before it imports a tower's code: it finds the serving process, and yields the CPU to it."""

import contextlib
import os
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

_PEER_CREDENTIALS = struct.Struct("iII")


@dataclass(frozen=True)
class Launch:
    """How a tower process was started."""

    predecessor: socket.socket | None = None
    """The connection to the process that serves now."""
    stored_sockets: socket.socket | None = None
    """Holds the messages of a predecessor that has already exited."""
    report_success: Callable[[], None] | None = None
    """Set in a detached process. It ends the command that has started it."""
    stop_yielding: Callable[[], None] = lambda: None
    """Ends the limit on the CPU time of a successor."""
    restore_priorities: Callable[[], None] = lambda: None
    """Also ends its preference as a victim when memory is exhausted."""


def get_handover_path(run_directory: Path, tower_ids: list[str]) -> Path:
    return run_directory / f"{min(tower_ids)}.ctl"


def get_peer_credentials(connection: socket.socket) -> tuple[int, int]:
    """Return the process ID, which is 0 in another PID namespace, and the user ID."""
    data = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    pid, user_id, _ = _PEER_CREDENTIALS.unpack(data)
    return pid, user_id


def connect_predecessor(path: Path) -> socket.socket | None:
    """Return None if no process listens on `path`."""
    connection = socket.socket(socket.AF_UNIX)
    connection.setblocking(False)
    try:
        connection.connect(str(path))
    except (FileNotFoundError, ConnectionRefusedError):
        connection.close()
        return None
    os.register_at_fork(after_in_child=connection.close)  # The end of the stream must show that a process has ended.
    return connection


def detach_process() -> Callable[[], None]:
    """Continue as an orphan, which systemd adopts. The command exits with 0 once the result is called, else 1."""
    reader, writer = socket.socketpair()
    if os.fork():
        writer.close()
        os._exit(0 if reader.recv(1) else 1)
    if os.fork():
        os._exit(0)
    os.setpgid(0, 0)  # A terminal sends SIGHUP to the command's process group when the session ends.
    reader.close()
    with open(os.devnull, "wb") as file:  # A reader of the command's output would otherwise wait for the tower's exit.
        os.dup2(file.fileno(), 1)
    os.register_at_fork(after_in_child=writer.close)

    def report_success() -> None:
        with writer, contextlib.suppress(OSError):
            writer.send(b"\1")

    return report_success
