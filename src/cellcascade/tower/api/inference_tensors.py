"""Request and response bodies of the Open Inference Protocol (KServe V2), with the binary tensor data extension."""

import math
import re
import struct
import time
from array import array
from collections.abc import Generator, Iterator, Mapping, Sequence
from functools import cache, lru_cache
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.model.schema import MAX_RANK, MAX_VALUE_COUNT
from cellcascade.telemetry.http_connection import JSON_HEADERS
from cellcascade.telemetry.http_parser import MAX_REQUEST_BYTES

MAX_ROW_COUNT = 1024
MAX_ELEMENT_COUNT = 32 * MAX_ROW_COUNT
"""Limits of the features of one request. Decoding or queueing more would delay the decisions of other clients."""
_MAX_JSON_CONTAINER_COUNT = 8 * MAX_ROW_COUNT
_MAX_JSON_VALUE_COUNT = 2 * MAX_ELEMENT_COUNT
_MAX_CACHED_HEADER_BYTES = 4096
_MAX_UNCHECKED_BYTES = 1024
_SLICE_BYTES, _MAX_STEP_S = 16 << 10, 0.003
"""Some numbers, such as 1e23, take ten times as long as others. A slice of them takes 2 ms."""
_NUMBER_CHARACTERS = b"0123456789+-.eE \t\r\n"
_HUGE_EXPONENT = re.compile(rb"e\+?0*[1-9]\d\d+")
_HUGE_NUMBER = re.compile(rb"(?<![\d.])[1-9][\d.]*" + _HUGE_EXPONENT.pattern)
HEADER_LENGTH_NAME = "Inference-Header-Content-Length"
DTYPES = {
    f"{name}{8 * size_bytes}": np.dtype(f"<{kind}{size_bytes}")
    for name, kind, sizes in (("FP", "f", (2, 4, 8)), ("INT", "i", (1, 2, 4, 8)), ("UINT", "u", (1, 2, 4, 8)))
    for size_bytes in sizes
}
_OUTPUT_DATATYPES = {
    "action": "UINT8",
    "probabilities": "FP32",
    "tower_confidence": "FP32",
    "source": "BYTES",
    "fallback_reason": "BYTES",
    "action_name": "BYTES",
    "is_reduced_precision": "BOOL",
    "local_action": "UINT8",
    "local_probabilities": "FP32",
    "request_id": "UINT64",
    "is_fallback_model": "BOOL",
}
_STRUCT_CODES = {"FP32": "f", "UINT64": "Q", "UINT8": "B", "BOOL": "?"}
_NULL = msgspec.Raw(b"null")

Size = Annotated[int, msgspec.Meta(ge=0, le=MAX_REQUEST_BYTES)]


class Parameters(msgspec.Struct, frozen=True):
    """The parameters of inputs, outputs and requests. Others are ignored."""

    binary_data_size: Size | None = None
    binary_data: bool | None = None
    binary_data_output: bool = False
    ignore_unknown: bool = False


class InputTensor(msgspec.Struct):
    name: Annotated[str, msgspec.Meta(min_length=1)]
    shape: Annotated[tuple[Size, ...], msgspec.Meta(min_length=1, max_length=MAX_RANK)]
    datatype: str
    data: msgspec.Raw = _NULL
    """Decoded only after its length is checked."""
    parameters: Parameters | None = None


class RequestedOutput(msgspec.Struct):
    name: str
    parameters: Parameters | None = None


class InferenceRequest(msgspec.Struct):
    inputs: Annotated[list[InputTensor], msgspec.Meta(min_length=1, max_length=MAX_VALUE_COUNT + 1)]
    id: str | None = None
    outputs: Annotated[list[RequestedOutput], msgspec.Meta(max_length=16)] | None = None
    parameters: Parameters | None = None

    @property
    def ignore_unknown(self) -> bool:
        return bool(self.parameters and self.parameters.ignore_unknown)


class OutputTensor(msgspec.Struct, omit_defaults=True, gc=False):
    name: str
    datatype: str
    shape: tuple[int, ...]
    data: Sequence[Any] | None = None
    parameters: dict[str, int] | None = None


class InferenceResponse(msgspec.Struct, gc=False):
    model_name: str
    model_version: str
    id: str
    outputs: list[OutputTensor]


_ALL_OUTPUTS = [RequestedOutput(name) for name in _OUTPUT_DATATYPES]
_REQUEST_DECODER = msgspec.json.Decoder(InferenceRequest)


def decode_request(
    headers: Mapping[str, str], body: bytes
) -> Generator[None, None, tuple[InferenceRequest, dict[str, NDArray[Any]]]]:
    """Return the request object and its tensors by name. Only `labels` may have strings, as an object array.

    Yield after each _MAX_STEP_S of work. Most requests take less.
    """
    offset, length_text = len(body), headers.get(HEADER_LENGTH_NAME)
    if length_text is not None and (
        not length_text.isdecimal() or len(length_text) > 9 or (offset := int(length_text)) > len(body)
    ):
        raise InputError(f"{HEADER_LENGTH_NAME} must be a number up to the body size ({len(body)})")
    is_repeatable = len(body) > offset < _MAX_CACHED_HEADER_BYTES  # The values follow the JSON object.
    header = (_decode_cached_header if is_repeatable else _decode_header)(body[:offset])
    arrays, pause_s = {}, time.monotonic() + _MAX_STEP_S
    for tensor in header.inputs:
        if tensor.name in arrays:
            raise InputError(f"input {tensor.name!r} is repeated")
        size_bytes = tensor.parameters.binary_data_size if tensor.parameters else None
        binary_data = None if size_bytes is None else body[offset : (offset := offset + size_bytes)]
        if len(body) <= _SLICE_BYTES:
            arrays[tensor.name] = _decode_tensor(tensor, binary_data)
            continue
        parts = []
        for part in (tensor,) if len(tensor.data) <= _SLICE_BYTES else _slice_tensor(tensor):
            if time.monotonic() > pause_s:
                yield
                pause_s = time.monotonic() + _MAX_STEP_S
            parts.append(_decode_tensor(part, binary_data))
        if part is not tensor and sum(map(len, parts)) != math.prod(tensor.shape):
            raise _build_data_error(tensor)
        arrays[tensor.name] = parts[0] if part is tensor else np.concatenate(parts).reshape(tensor.shape)
    if offset != len(body):
        raise InputError(f"the body has {len(body)} bytes; the JSON object and binary_data_size add up to {offset}")
    return header, arrays


def _decode_header(text: bytes) -> InferenceRequest:
    _check_json_size(text)
    try:
        header = _REQUEST_DECODER.decode(text)
    except DECODE_ERRORS as error:
        raise InputError(f"invalid inference request: {error}") from error
    _check_sizes(header.inputs)
    for output in header.outputs or ():
        if output.name not in _OUTPUT_DATATYPES:
            raise InputError(f"unknown output {output.name!r}; expected one of {', '.join(_OUTPUT_DATATYPES)}")
    return header


_decode_cached_header = lru_cache(maxsize=32)(_decode_header)


def _check_json_size(text: bytes) -> None:
    """Count punctuation, because the decoder checks the length of an array only after it has built every element."""
    if len(text) > _MAX_JSON_CONTAINER_COUNT:
        commas, arrays, objects = (np.count_nonzero(np.frombuffer(text, np.uint8) == mark) for mark in b",[{")
        if commas > _MAX_JSON_VALUE_COUNT or arrays + objects > _MAX_JSON_CONTAINER_COUNT:
            raise InputError(
                f"the JSON exceeds {_MAX_JSON_VALUE_COUNT} values, or {_MAX_JSON_CONTAINER_COUNT} arrays and objects"
                "; split the request, or flatten its data"
            )


def _check_sizes(tensors: list[InputTensor]) -> None:
    feature_count = 0
    for tensor in tensors:
        element_count = max(math.prod(tensor.shape), bytes(tensor.data).count(b",") + 1)
        feature_count += element_count if tensor.name != "labels" else 0
        if 0 in tensor.shape:
            raise InputError(f"input {tensor.name!r} has shape {list(tensor.shape)}; expected at least one value")
        row_count = element_count if tensor.name == "labels" else tensor.shape[0]
        if row_count > MAX_ROW_COUNT or max(element_count, feature_count) > MAX_ELEMENT_COUNT:
            raise InputError(
                f"input {tensor.name!r} exceeds {MAX_ROW_COUNT} rows, or the inputs exceed {MAX_ELEMENT_COUNT} elements"
                "; split the request"
            )


def _slice_tensor(tensor: InputTensor) -> Iterator[InputTensor]:
    """Yield flat tensors with consecutive parts of the JSON data, or `tensor` unless it is an array of floats."""
    if not (tensor.datatype.startswith("FP") and (text := bytes(tensor.data)).startswith(b"[")):
        yield tensor
        return
    text, start = text[1:-1] + b",", 0
    if b"[" in text:
        punctuation = b""
        for size in reversed(tensor.shape):
            punctuation = b"[%b]" % b",".join([punctuation] * size)
        if text.translate(None, _NUMBER_CHARACTERS) != punctuation[1:-1] + b",":
            raise _build_data_error(tensor)
        text = text.translate(None, b"[]")
    while start < len(text):
        part = text[start : text.index(b",", min(start + _SLICE_BYTES, len(text) - 1))]
        yield msgspec.structs.replace(tensor, shape=(-1,), data=msgspec.Raw(b"[%b]" % part))
        start += len(part) + 1


def _decode_tensor(tensor: InputTensor, binary_data: bytes | None) -> NDArray[Any]:
    if tensor.datatype not in DTYPES and (tensor.name, tensor.datatype) != ("labels", "BYTES"):
        raise InputError(f"input {tensor.name!r} has datatype {tensor.datatype!r}; expected one of {', '.join(DTYPES)}")
    if (binary_data is None) == (tensor.data == _NULL):
        raise InputError(f"input {tensor.name!r} must have exactly one of data and binary_data_size")
    try:
        values = _decode_json_data(tensor) if binary_data is None else _decode_binary_data(tensor, binary_data)
        if values.ndim == 1 or values.shape == tensor.shape:
            return values.reshape(tensor.shape)
    except (msgspec.DecodeError, OverflowError) as error:
        raise InputError(f"invalid data in input {tensor.name!r}: {error}") from error
    except (ValueError, TypeError):  # Rows of unequal length, or a size that does not fit the shape.
        pass
    raise _build_data_error(tensor)


def _build_data_error(tensor: InputTensor) -> InputError:
    return InputError(
        f"the data of input {tensor.name!r} is not a {tensor.datatype} tensor of shape {list(tensor.shape)}"
    )


def _decode_json_data(tensor: InputTensor) -> NDArray[Any]:
    if tensor.datatype == "BYTES":
        return np.array(msgspec.json.decode(tensor.data, type=list[str]), object)
    if (dtype := DTYPES[tensor.datatype]).kind == "f":
        values = _get_data_decoder(float, len(tensor.shape)).decode(_clamp_huge_numbers(tensor.data))
        if tensor.datatype == "FP32" and values and isinstance(values[0], float):
            return np.frombuffer(array("f", values), dtype)  # Unlike NumPy, this does not warn of an overflow.
        return np.array(values)
    return np.array(_get_data_decoder(int, len(tensor.shape)).decode(tensor.data), dtype)


def _clamp_huge_numbers(data: msgspec.Raw) -> msgspec.Raw | bytes:
    """A tensor of numbers near the largest float64 would take 0.7 s to decode. As a float32, 1e99 is infinite too."""
    if len(data) > _MAX_UNCHECKED_BYTES and _HUGE_EXPONENT.search(text := bytes(data).lower()):
        return _HUGE_NUMBER.sub(b"1e99", text)
    return data


@cache
def _get_data_decoder(element_type: Any, rank: int) -> msgspec.json.Decoder[Any]:
    data_type: Any = list[element_type]
    for _ in range(rank - 1):
        data_type = list[element_type | data_type]
    return msgspec.json.Decoder(data_type)


def _decode_binary_data(tensor: InputTensor, binary_data: bytes) -> NDArray[Any]:
    if tensor.datatype != "BYTES":
        return np.frombuffer(binary_data, DTYPES[tensor.datatype])
    values, data = list[str](), memoryview(binary_data)
    while data:
        stop = 4 + int.from_bytes(data[:4], "little")
        if stop > len(data) or len(values) == MAX_ROW_COUNT:
            raise ValueError
        values.append(str(data[4:stop], "utf-8"))
        data = data[stop:]
    return np.array(values, object)


def list_outputs(class_count: int) -> list[tuple[str, str, tuple[int, ...]]]:
    """Return the name, the datatype and the shape of one row of each output."""
    return [(*item, (class_count,) if "probabilities" in item[0] else ()) for item in _OUTPUT_DATATYPES.items()]


@lru_cache(maxsize=64)
def _list_shapes(row_count: int, class_count: int) -> list[tuple[int, ...]]:
    return [(row_count, *shape) for _, _, shape in list_outputs(class_count)]


def encode_response(
    request: InferenceRequest, model_name: str, generation: int, tensors: Sequence[Sequence[Any]]
) -> tuple[bytes, bytes]:
    """Return the body and the header lines, with the outputs that `request` selects in the form that it asks for.

    `tensors` has the flat values of each output, in the order of `list_outputs`.
    """
    shapes = _list_shapes(len(tensors[0]), len(tensors[1]) // len(tensors[0]))
    outputs, binary_parts = list(map(OutputTensor, _OUTPUT_DATATYPES, _OUTPUT_DATATYPES.values(), shapes, tensors)), []
    is_binary_default = request.parameters and request.parameters.binary_data_output
    if request.outputs or is_binary_default:
        outputs_by_name, outputs = dict(zip(_OUTPUT_DATATYPES, outputs, strict=True)), []
        for requested in request.outputs or _ALL_OUTPUTS:
            output, is_binary = (
                outputs_by_name[requested.name],
                requested.parameters and requested.parameters.binary_data,
            )
            if is_binary_default if is_binary is None else is_binary:
                binary_parts.append(part := _encode_binary_data(output.datatype, output.data or ()))
                output = OutputTensor(output.name, output.datatype, output.shape, None, {"binary_data_size": len(part)})
            outputs.append(output)
    header = msgspec.json.encode(InferenceResponse(model_name, str(generation), request.id or "", outputs))
    if not binary_parts:
        return header, JSON_HEADERS
    lines = f"Content-Type: application/octet-stream\r\n{HEADER_LENGTH_NAME}: {len(header)}\r\n"
    return b"".join([header, *binary_parts]), lines.encode()


def _encode_binary_data(datatype: str, values: Sequence[Any]) -> bytes:
    if datatype == "BYTES":
        return b"".join(map(_encode_string, values))
    return struct.pack(f"<{len(values)}{_STRUCT_CODES[datatype]}", *values)


@lru_cache(maxsize=1024)
def _encode_string(text: str) -> bytes:
    return len(data := text.encode()).to_bytes(4, "little") + data
