"""The notifications and the descriptor store of systemd (sd_notify(3)). Without systemd, the functions do nothing."""

import array
import contextlib
import os
import socket

_FIRST_PASSED_DESCRIPTOR = 3
_STORE_NAME = "handover"


def announce_main_process(pid: int) -> None:
    _send_notification(f"MAINPID={pid}")


def store_socket(stored: socket.socket) -> bool:
    """Ask systemd to pass `stored` to the unit's next process, or to close it if the unit is not started again."""
    return _send_notification(f"FDSTORE=1\nFDNAME={_STORE_NAME}\nFDPOLL=0", stored.fileno())


def remove_stored_socket() -> None:
    _send_notification(f"FDSTOREREMOVE=1\nFDNAME={_STORE_NAME}")


def take_stored_socket() -> socket.socket | None:
    """Until `remove_stored_socket`, systemd keeps the socket for the next process too."""
    if os.environ.pop("LISTEN_PID", "") != str(os.getpid()) or os.environ.get("LISTEN_FDNAMES") != _STORE_NAME:
        return None
    os.set_inheritable(_FIRST_PASSED_DESCRIPTOR, False)
    stored = socket.socket(fileno=_FIRST_PASSED_DESCRIPTOR)
    os.register_at_fork(after_in_child=stored.close)
    return stored


def _send_notification(text: str, *descriptors: int) -> bool:
    if address := os.environ.get("NOTIFY_SOCKET"):
        ancillary = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", descriptors))] if descriptors else []
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            address = "\0" + address[1:] if address.startswith("@") else address
            return sender.sendmsg([text.encode()], ancillary, socket.MSG_DONTWAIT, address) > 0
    return False
