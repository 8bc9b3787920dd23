"""What a hub machine's workers found when they loaded a generation."""

import re

import msgspec

_MEMORY_ERROR = re.compile("out of memory|MemoryError|bad_alloc|signal 9,|(Failed to|Unable to|Cannot) allocate")


class LoadReport(msgspec.Struct, frozen=True, array_like=True):
    error: str | None = None
    """Why the machine does not serve the generation."""
    min_latency_ms: float = 0.0
    """The measured duration of a model call with one row."""
    rows_per_s: float = 0.0
    """The measured rate of the model on all workers of the machine, in calls that meet the escalation deadline."""
    row_ms: float = 0.0
    """What each further row adds to a call."""

    @property
    def is_out_of_memory(self) -> bool:
        """ONNX Runtime and PyTorch report this only in the text of their errors, and the kernel by SIGKILL."""
        return bool(_MEMORY_ERROR.search(self.error or ""))
