"""Dates the file that marks a deployment without generations. Each old copy of the directory still has that file."""

import time
from pathlib import Path

MAX_MARKER_AGE_S = 86_400


def write_marker(path: Path) -> None:
    path.write_text(f"{int(time.time())}\n")


def is_marker_old(path: Path) -> bool:
    """Releases up to 0.4 wrote an empty file, which has only its modification time."""
    text = path.read_bytes().strip()
    return abs(time.time() - (int(text) if text.isdigit() else path.stat().st_mtime)) > MAX_MARKER_AGE_S
