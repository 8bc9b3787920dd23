"""Finds out whether this machine can serve models that were published for a GPU, and selects that GPU."""

import functools
import importlib
import importlib.util
import os
from pathlib import Path

_DRIVER_PATH = Path("/dev/nvidiactl")


@functools.cache
def open_gpu_device(device: str) -> str | None:
    """Return the name of `device` in this process, if it is usable. Call this before any other use of CUDA.

    Importing PyTorch holds the GIL for seconds, so call it before serving, too.
    """
    if (device != "cpu" and not _DRIVER_PATH.exists()) or importlib.util.find_spec("torch") is None:
        return None
    if device != "cpu":
        os.environ.update(build_cuda_environment(device, os.environ.get("CUDA_VISIBLE_DEVICES")))
        device = "cuda"
    is_usable = importlib.import_module("cellcascade.model.gpu.runtime").initialize_device(device)
    return device if is_usable else None


def build_cuda_environment(device: str, visible_devices: str | None) -> dict[str, str]:
    """Return the variables that hide every GPU except `device`, and keep float32 products at full precision.

    Each thread's current device starts as GPU 0, and pinned memory or a stream switch would create a context there.
    """
    index = int(device.partition(":")[2] or 0)
    selected = [str(index)] if visible_devices is None else visible_devices.split(",")[index : index + 1]
    return {"CUDA_VISIBLE_DEVICES": "".join(selected), "NVIDIA_TF32_OVERRIDE": "0"}
