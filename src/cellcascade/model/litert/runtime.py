"""Runs a TFLite file through the C API of LiteRT's library.

LiteRT's Python binding holds the GIL while it packs the weights: for 8 ms with a 40 MB model, and 900 ms with 2 GB. A
ctypes call releases it. The C API may change between minor versions, so pyproject.toml admits only one.
"""

import contextlib
import ctypes
import functools
import importlib.util
import mmap
import platform
import threading
import weakref
from collections.abc import Iterator
from ctypes import byref, c_bool, c_int, c_int64, c_size_t, c_void_p
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.shared_memory import get_address
from cellcascade.model.format.rows import has_bounded_norm
from cellcascade.model.spec import Floats, ModelSpec

_MIN_CALL_ROWS = 1 if platform.machine() == "x86_64" else 2
"""On Arm, the kernel for a single row rounds differently."""
_MAX_CALL_ROWS = 240
"""The activations of more rows no longer fit the CPU cache."""
_BUFFER_ALIGNMENT_BYTES = 64
_CPU_ACCELERATOR = _FLOAT32_TYPE = 1
_INTEGER_OPTION_TYPE, _ACCELERATORS_OPTION, _LOG_SEVERITY_OPTION, _SILENT_SEVERITY = 2, 24, 25, 4
_INT8_FLAG = 0x1
_CONSISTENT_ARITHMETIC_FLAG = 0x200
"""Makes the AVX2 and AVX-512 kernels round alike. One differently rounded activation changes an answer."""
_libc = ctypes.CDLL(None)
_stderr_lock = threading.Lock()


class LiteRtError(RuntimeError):
    """A call into LiteRT failed."""


class _EnvironmentOption(ctypes.Structure):
    _fields_ = [("tag", c_int), ("padding", c_int), ("type", c_int), ("value", c_int64)]


class _TensorType(ctypes.Structure):
    _fields_ = [("element_type", c_int), ("rank", c_int), ("dimensions", c_int * 8), ("strides", c_int * 8)]


class LiteRtRuntime:
    """The Runtime of a converted graph. Concurrent calls take turns."""

    def __init__(self, spec: ModelSpec, data: NDArray[np.uint8], thread_count: int = 1) -> None:
        """`data` is the file, which must not change."""
        self._lock = threading.Lock()
        self._features = _allocate_rows(spec.feature_count)
        self._logits = _allocate_rows(spec.logit_count)
        self._buffers: dict[int, tuple[c_void_p, c_void_p]] = {}
        """LiteRT's views of both arrays, by row count."""
        self._row_count = 0
        self._handles = contextlib.ExitStack()
        self._handles.callback(id, (data, self._features, self._logits))  # They must outlive the handles.
        weakref.finalize(self, self._handles.close).atexit = False
        environment = _open_environment()
        model = self._create_handle(
            "Model", environment, c_void_p(get_address(data)), c_size_t(len(data)), source="FromBuffer"
        )
        options, cpu_options = self._create_handle("Options"), c_void_p()
        _call_function("SetOptionsHardwareAccelerators", options, _CPU_ACCELERATOR)
        self._cpu_settings = (
            f"num_threads = {thread_count}\nflags = {_INT8_FLAG | _CONSISTENT_ARITHMETIC_FLAG}\n".encode()
        )
        keep_settings = _libc.strlen  # LiteRT requires a destructor, and this one does nothing.
        _call_function("CreateOpaqueOptions", b"xnnpack", self._cpu_settings, keep_settings, byref(cpu_options))
        _call_function("AddOpaqueOptions", options, cpu_options)
        with _discard_c_messages():
            self._model = self._create_handle("CompiledModel", environment, model, options)
        _call_function("CompiledModelIsFullyAccelerated", self._model, byref(is_accelerated := c_bool()))
        if not is_accelerated:  # LiteRT's other kernels round differently, and read the matrices at each call.
            raise LiteRtError("XNNPACK does not support the graph on this CPU")

    def compute_logits(self, rows: Floats) -> Floats:
        if (row_count := len(rows)) > _MAX_CALL_ROWS:
            starts = range(0, row_count, _MAX_CALL_ROWS)
            return np.concatenate([self.compute_logits(rows[start : start + _MAX_CALL_ROWS]) for start in starts])
        with self._lock:
            features = self._features[:row_count]
            features[:] = rows[:, : features.shape[1]]
            if row_count:
                if max(row_count, _MIN_CALL_ROWS) != self._row_count:
                    self._resize_input(max(row_count, _MIN_CALL_ROWS))
                inputs, outputs = self._buffers[self._row_count]
                zero, one = c_size_t(0), c_size_t(1)
                _call_function("RunCompiledModel", self._model, zero, one, byref(inputs), one, byref(outputs))
            logits = self._logits[:row_count].copy()
            if not has_bounded_norm(features):  # XNNPACK would turn NaN into a number.
                logits[~np.isfinite(features).all(axis=1)] = np.nan
            return logits

    def _resize_input(self, row_count: int) -> None:
        self._row_count, shape = 0, (c_int * 2)(row_count, self._features.shape[1])
        _call_function("CompiledModelResizeInputTensor", self._model, c_size_t(0), c_size_t(0), shape, c_size_t(2))
        if row_count not in self._buffers:
            self._buffers[row_count] = (
                self._wrap_rows(self._features[:row_count]),
                self._wrap_rows(self._logits[:row_count]),
            )
        self._row_count = row_count

    def _wrap_rows(self, rows: Floats) -> c_void_p:
        tensor_type, address = _TensorType(_FLOAT32_TYPE, rows.ndim, rows.shape), c_void_p(get_address(rows))
        size = c_size_t(rows.nbytes)
        return self._create_handle("TensorBuffer", byref(tensor_type), address, size, None, source="FromHostMemory")

    def _create_handle(self, kind: str, *arguments: Any, source: str = "") -> c_void_p:
        _call_function(f"Create{kind}{source}", *arguments, byref(handle := c_void_p()))
        self._handles.callback(getattr(load_library(), f"LiteRtDestroy{kind}"), handle)
        return handle


def release_pages(data: NDArray[np.uint8]) -> None:
    """Return the whole pages of `data`, which nothing may read afterwards, to the system."""
    start = -get_address(data) % mmap.PAGESIZE
    size = max(len(data) - start, 0) // mmap.PAGESIZE * mmap.PAGESIZE
    _libc.madvise(c_void_p(get_address(data) + start), c_size_t(size), mmap.MADV_DONTNEED)


def _allocate_rows(width: int) -> Floats:
    """The kernels need aligned rows, and may read beyond the last."""
    memory = np.zeros(4 * _MAX_CALL_ROWS * width + 2 * _BUFFER_ALIGNMENT_BYTES, np.uint8)
    return np.ndarray((_MAX_CALL_ROWS, width), np.float32, memory, -get_address(memory) % _BUFFER_ALIGNMENT_BYTES)


def _call_function(name: str, *arguments: Any) -> None:
    if status := getattr(load_library(), f"LiteRt{name}")(*arguments):
        raise LiteRtError(f"LiteRt{name} failed with status {status}")


@contextlib.contextmanager
def _discard_c_messages() -> Iterator[None]:
    """XNNPACK announces itself on C's `stderr` at any log level. Python's log does not use that stream."""
    stream = c_void_p.in_dll(_libc, "stderr")
    with _stderr_lock:
        original = stream.value
        stream.value = _open_null_stream() or original
        try:
            yield
        finally:
            stream.value = original


@functools.cache
def _open_null_stream() -> int | None:
    _libc.fopen.restype = c_void_p
    address: int | None = _libc.fopen(b"/dev/null", b"we")
    return address


@functools.cache
def load_library() -> ctypes.CDLL | None:
    """Return None on a platform without LiteRT's wheel, or with an older C library than the wheel needs."""
    if (package := importlib.util.find_spec("ai_edge_litert")) and package.origin:
        with contextlib.suppress(OSError):
            return ctypes.CDLL(str(Path(package.origin).with_name("libLiteRt.so")))
    return None


@functools.cache
def _open_environment() -> c_void_p:
    """Register only the CPU, and log nothing, because stderr holds only JSON lines."""
    settings = (_LOG_SEVERITY_OPTION, _SILENT_SEVERITY), (_ACCELERATORS_OPTION, _CPU_ACCELERATOR)
    items = [_EnvironmentOption(tag, 0, _INTEGER_OPTION_TYPE, value) for tag, value in settings]
    options = (_EnvironmentOption * len(items))(*items)
    _call_function("CreateEnvironment", len(options), options, byref(environment := c_void_p()))
    return environment
