"""Dates the file that marks a deployment without generations. Each old copy of the directory still has that file."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from cellcascade.link.rpc import RejectedError

MAX_MARKER_AGE_S = 86_400


def write_marker(path: Path) -> None:
    path.write_text(f"{int(time.time())}\n")


def is_marker_old(path: Path) -> bool:
    """Releases up to 0.4 wrote an empty file, which has only its modification time."""
    text = path.read_bytes().strip()
    return abs(time.time() - (int(text) if text.isdigit() else path.stat().st_mtime)) > MAX_MARKER_AGE_S


@contextlib.contextmanager
def guard_marker(path: Path) -> Iterator[Callable[[], None]]:
    """Yield a function that removes the marker before the core can commit. Only the core's refusal returns it."""
    removed_path = path.with_suffix(f".removed-{os.getpid()}")

    def remove_marker() -> None:
        if path.exists():
            path.replace(removed_path)

    try:
        yield remove_marker
    except RejectedError:
        if removed_path.exists():
            removed_path.replace(path)
        raise
    finally:
        if removed_path.exists():
            removed_path.unlink()
