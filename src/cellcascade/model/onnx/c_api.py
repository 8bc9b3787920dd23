"""Binds the C API of the library in the `onnxruntime` package, as `onnxruntime_c_api.h` declares it.

Importing the package's Python module holds the GIL for about 40 ms, and importing it in advance costs a tower 25 MB.
Through ctypes, every long call releases the GIL (journal/model-runtime.md).
"""

import ctypes
import importlib.util
import math
import os
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_void_p
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.pacing import is_pacing_enabled

_API_VERSION = 24
_LOADER_NICE_INCREMENT = 10
_FATAL_LOG_SEVERITY = 4  # Errors are raised too, and stderr holds only JSON lines.
_DTYPE_NAMES = {1: "f4", 2: "u1", 3: "i1", 4: "u2", 5: "i2", 6: "i4", 7: "i8", 9: "?", 10: "f2", 11: "f8"}
_DTYPES = {element_type: np.dtype(name) for element_type, name in _DTYPE_NAMES.items()}
_ELEMENT_TYPES = {dtype: element_type for element_type, dtype in _DTYPES.items()}
_OutPointer = POINTER(c_void_p)


class OnnxRuntimeError(RuntimeError):
    """ONNX Runtime rejected a graph or an input."""


def _load_function_table() -> Any:
    """Return the `OrtApi` struct. Its entries keep their indexes in all later versions."""
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
    package = importlib.util.find_spec("onnxruntime")
    paths = sorted(Path(package.origin).parent.glob("capi/libonnxruntime.so*")) if package and package.origin else []
    if not paths:
        raise ImportError("the onnxruntime package is missing, or has no capi/libonnxruntime.so")
    ctypes.CDLL(None).dlopen(bytes(paths[0]), os.RTLD_NOW)  # The constructor of CDLL would hold the GIL for this.
    get_api_base = ctypes.CDLL(str(paths[0])).OrtGetApiBase
    get_api_base.restype = _OutPointer
    return ctypes.CFUNCTYPE(_OutPointer, ctypes.c_uint32)(get_api_base()[0])(_API_VERSION)


_FUNCTION_TABLE = _load_function_table()


def _bind_function(index: int, *argument_types: Any, result_type: Any = c_void_p, is_long: bool = False) -> Any:
    """A short function keeps the GIL, because reacquiring it from a busy thread takes longer than the call."""
    prototype = ctypes.CFUNCTYPE if is_long else ctypes.PYFUNCTYPE
    return prototype(result_type, *argument_types)(_FUNCTION_TABLE[index])


_get_error_message = _bind_function(2, c_void_p, result_type=c_char_p)
_create_env = _bind_function(3, c_int, c_char_p, _OutPointer, is_long=True)
_create_session_from_array = _bind_function(8, c_void_p, c_char_p, c_size_t, c_void_p, _OutPointer, is_long=True)
_run = _bind_function(9, *[c_void_p] * 4, c_size_t, c_void_p, c_size_t, c_void_p, is_long=True)
_create_session_options = _bind_function(10, _OutPointer)
_disable_mem_pattern = _bind_function(17, c_void_p)
_set_session_log_severity_level = _bind_function(22, c_void_p, c_int)
_set_intra_op_num_threads = _bind_function(24, c_void_p, c_int)
_create_tensor_with_data = _bind_function(49, c_void_p, c_void_p, c_size_t, c_void_p, c_size_t, c_int, _OutPointer)
_get_tensor_mutable_data = _bind_function(51, c_void_p, _OutPointer)
_create_cpu_memory_info = _bind_function(69, c_int, c_int, _OutPointer)
_release_status = _bind_function(93, c_void_p, result_type=None)
_release_session = _bind_function(95, c_void_p, result_type=None, is_long=True)
_release_value = _bind_function(96, c_void_p, result_type=None)
_release_session_options = _bind_function(100, c_void_p, result_type=None)
_add_external_initializers = _bind_function(210, c_void_p, c_void_p, c_void_p, c_size_t)
_get_tensor_element_type_and_shape = _bind_function(
    414, c_void_p, POINTER(c_int), POINTER(POINTER(c_int64)), POINTER(c_size_t)
)


def _check_status(status: int | None) -> None:
    if status:
        message = _get_error_message(status).decode(errors="replace")
        _release_status(status)
        raise OnnxRuntimeError(message)


def _get_pointer(function: Callable[..., int | None], *arguments: object) -> int:
    """Call `function`, and return the pointer that it stores in its last parameter."""
    pointer = c_void_p()
    _check_status(function(*arguments, pointer))
    return pointer.value or 0


_ENVIRONMENT = _get_pointer(_create_env, _FATAL_LOG_SEVERITY, b"cellcascade")
_CPU_MEMORY_INFO = _get_pointer(_create_cpu_memory_info, 0, 0)


class NativeSession:
    """A single-threaded `OrtSession` on the CPU."""

    def __init__(
        self,
        graph: bytes,
        constants: Mapping[str, NDArray[Any]],
        fixed_inputs: Mapping[str, NDArray[Any]],
        output_names: Sequence[str],
    ) -> None:
        """`constants` are the external initializers of `graph`. Every run reads `fixed_inputs` in place."""
        self._arrays: list[NDArray[Any]] = []
        values = _encode_pointers(map(self._retain_tensor, constants.values()))
        self._fixed_values = {name: self._retain_tensor(array) for name, array in fixed_inputs.items()}
        self._output_names = _encode_names(output_names)
        options = _get_pointer(_create_session_options)
        try:
            _check_status(_set_intra_op_num_threads(options, 1))
            _check_status(_set_session_log_severity_level(options, _FATAL_LOG_SEVERITY))
            _check_status(_disable_mem_pattern(options))  # It would cache one allocation plan for each batch size.
            _check_status(_add_external_initializers(options, _encode_names(constants), values, len(values)))
            self._session = _create_session(graph, options)
        finally:
            _release_session_options(options)
        weakref.finalize(self, _release_session, self._session).atexit = False

    def compute_outputs(self, inputs: Mapping[str, NDArray[Any]]) -> list[NDArray[Any]]:
        arrays = {name: np.asarray(array, order="C") for name, array in inputs.items()}
        input_values = {}
        output_values = (c_void_p * len(self._output_names))()
        try:
            for name, array in arrays.items():
                input_values[name] = _create_tensor(array)
            self._bind_values(input_values, output_values)()
            return [_copy_tensor(value) for value in output_values[:]]
        finally:
            for value in [*input_values.values(), *output_values[:]]:
                _release_value(value)

    def bind_buffers(self, inputs: Mapping[str, NDArray[Any]], outputs: Sequence[NDArray[Any]]) -> Callable[[], None]:
        """Return a function that computes `outputs` from `inputs` in place. It must not outlive the session."""
        assert all(array.flags.c_contiguous for array in [*inputs.values(), *outputs])
        input_values = {name: self._retain_tensor(array) for name, array in inputs.items()}
        return self._bind_values(input_values, _encode_pointers(map(self._retain_tensor, outputs)))

    def _bind_values(self, inputs: dict[str, int], outputs: "ctypes.Array[c_void_p]") -> Callable[[], None]:
        inputs = inputs | self._fixed_values
        arguments = (
            *(self._session, None),
            *(_encode_names(inputs), _encode_pointers(inputs.values()), len(inputs)),
            *(self._output_names, len(outputs), outputs),
        )
        return lambda: _check_status(_run(*arguments))

    def _retain_tensor(self, array: NDArray[Any]) -> int:
        """Return an `OrtValue` of `array` that is valid for the lifetime of the session."""
        self._arrays.append(np.asarray(array, order="C"))
        value = _create_tensor(self._arrays[-1])
        weakref.finalize(self, _release_value, value).atexit = False
        return value


def _create_session(graph: bytes, options: int) -> int:
    """Repacking the weights is one long call that cannot be paced, so a tower makes it at a lower priority."""
    arguments = (_create_session_from_array, _ENVIRONMENT, graph, len(graph), options)
    if not is_pacing_enabled():
        return _get_pointer(*arguments)
    with ThreadPoolExecutor(1, initializer=os.nice, initargs=(_LOADER_NICE_INCREMENT,)) as executor:
        return executor.submit(_get_pointer, *arguments).result()


def _encode_names(names: Iterable[str]) -> "ctypes.Array[c_char_p]":
    encoded_names = list(map(str.encode, names))
    return (c_char_p * len(encoded_names))(*encoded_names)


def _encode_pointers(pointers: Iterable[int]) -> "ctypes.Array[c_void_p]":
    addresses = list(pointers)
    return (c_void_p * len(addresses))(*addresses)


def _create_tensor(array: NDArray[Any]) -> int:
    """Return an `OrtValue` that refers to the memory of the contiguous `array`."""
    shape, element_type = (c_int64 * array.ndim)(*array.shape), _ELEMENT_TYPES[array.dtype]
    return _get_pointer(
        _create_tensor_with_data, _CPU_MEMORY_INFO, array.ctypes.data, array.nbytes, shape, array.ndim, element_type
    )


def _copy_tensor(value: int | None) -> NDArray[Any]:
    element_type, dimensions, rank = c_int(), ctypes.POINTER(c_int64)(), c_size_t()
    _check_status(_get_tensor_element_type_and_shape(value, element_type, dimensions, rank))
    if (dtype := _DTYPES.get(element_type.value)) is None:
        raise OnnxRuntimeError(f"an output has the unsupported element type {element_type.value}")
    shape = dimensions[: rank.value]
    data = ctypes.string_at(_get_pointer(_get_tensor_mutable_data, value), math.prod(shape) * dtype.itemsize)
    return np.ndarray(shape, dtype, bytearray(data))
