"""Finds out whether this machine can serve models that were published for a GPU."""

import importlib
import importlib.util
from pathlib import Path

_DRIVER_PATH = Path("/dev/nvidiactl")


def open_gpu_device(device: str) -> str | None:
    """Return `device` if it is usable. Importing PyTorch holds the GIL for seconds, so call this before serving."""
    if (device != "cpu" and not _DRIVER_PATH.exists()) or importlib.util.find_spec("torch") is None:
        return None
    is_usable = importlib.import_module("cellcascade.model.gpu.runtime").initialize_device(device)
    return device if is_usable else None
