"""Request and response bodies of the Open Inference Protocol (KServe V2), with the binary tensor data extension."""

import math
import struct
import zlib
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.telemetry.http_listener import MAX_REQUEST_BYTES, Request, Response

MAX_ROW_COUNT = 1024
MAX_ELEMENT_COUNT = 32 * MAX_ROW_COUNT
"""Limits of one tensor. Decoding or queueing more would delay the decisions of other clients."""
HEADER_LENGTH_NAME = "Inference-Header-Content-Length"
DTYPES = {
    f"{name}{8 * size_bytes}": np.dtype(f"<{kind}{size_bytes}")
    for name, kind, sizes in (("FP", "f", (2, 4, 8)), ("INT", "i", (1, 2, 4, 8)), ("UINT", "u", (1, 2, 4, 8)))
    for size_bytes in sizes
}
_DATATYPES = {dtype: datatype for datatype, dtype in DTYPES.items()}
_NULL = msgspec.Raw(b"null")

Size = Annotated[int, msgspec.Meta(ge=0, le=MAX_REQUEST_BYTES)]
Tensor = NDArray[Any] | list[str]
"""A list is a one-dimensional BYTES tensor."""


class Parameters(msgspec.Struct, frozen=True):
    """The parameters that the binary extension defines for inputs, outputs and requests. Others are ignored."""

    binary_data_size: Size | None = None
    binary_data: bool | None = None
    binary_data_output: bool = False


class InputTensor(msgspec.Struct):
    name: str
    shape: Annotated[tuple[Size, ...], msgspec.Meta(min_length=1, max_length=2)]
    datatype: str
    data: msgspec.Raw = _NULL
    """Decoded only after its length is checked."""
    parameters: Parameters | None = None


class RequestedOutput(msgspec.Struct):
    name: str
    parameters: Parameters | None = None


class InferenceRequest(msgspec.Struct):
    inputs: list[InputTensor]
    id: str | None = None
    outputs: Annotated[list[RequestedOutput], msgspec.Meta(max_length=16)] | None = None
    parameters: Parameters | None = None


_REQUEST_DECODER = msgspec.json.Decoder(InferenceRequest)
_DATA_DECODER = msgspec.json.Decoder(list[float | list[float]])


def decode_request(request: Request, input_names: tuple[str, ...]) -> tuple[InferenceRequest, dict[str, NDArray[Any]]]:
    """Return the request object and its tensors by name, which must be exactly `input_names`."""
    body = memoryview(_decompress_body(request))
    length_text = request.headers.get(HEADER_LENGTH_NAME.lower().encode(), b"%d" % len(body)).strip()
    if not length_text.isdigit() or len(length_text) > 9 or (offset := int(length_text)) > len(body):
        raise InputError(f"{HEADER_LENGTH_NAME} must be a number up to the body size ({len(body)})")
    try:
        header = _REQUEST_DECODER.decode(body[:offset])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"invalid inference request: {error}") from error
    names = [tensor.name for tensor in header.inputs]
    if sorted(names) != sorted(input_names):
        raise InputError(f"inputs are {names[:8]}; expected {list(input_names)}")
    arrays = {}
    for tensor in header.inputs:
        size_bytes = tensor.parameters.binary_data_size if tensor.parameters else None
        arrays[tensor.name] = _decode_tensor(tensor, None if size_bytes is None else body[offset : offset + size_bytes])
        offset += size_bytes or 0
    if offset != len(body):
        raise InputError(f"the body has {len(body)} bytes; the JSON object and binary_data_size add up to {offset}")
    return header, arrays


def _decompress_body(request: Request) -> bytes | bytearray:
    encoding = request.headers.get(b"content-encoding", b"identity").lower()
    if encoding == b"identity":
        return request.body
    if encoding not in (b"gzip", b"deflate"):
        raise InputError("Content-Encoding must be gzip, deflate or identity")
    decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)  # 32 accepts both the gzip and the zlib header.
    try:
        body = decompressor.decompress(request.body, MAX_REQUEST_BYTES)
    except zlib.error as error:
        raise InputError(f"cannot decompress the body: {error}") from error
    if not decompressor.eof:
        raise InputError(f"the compressed body is truncated or expands beyond {MAX_REQUEST_BYTES} bytes")
    return body


def _decode_tensor(tensor: InputTensor, binary_data: memoryview | None) -> NDArray[Any]:
    dtype = DTYPES.get(tensor.datatype)
    if dtype is None:
        raise InputError(f"input {tensor.name!r} has datatype {tensor.datatype!r}; expected one of {', '.join(DTYPES)}")
    if (binary_data is None) == (tensor.data == _NULL):
        raise InputError(f"input {tensor.name!r} must have exactly one of data and binary_data_size")
    element_count = math.prod(tensor.shape)
    if (
        tensor.shape[0] > MAX_ROW_COUNT
        or element_count > MAX_ELEMENT_COUNT
        or bytes(tensor.data).count(b",") >= MAX_ELEMENT_COUNT
    ):
        raise InputError(
            f"input {tensor.name!r} exceeds {MAX_ROW_COUNT} rows or {MAX_ELEMENT_COUNT} elements; split the request"
        )
    try:
        values = (
            np.array(_DATA_DECODER.decode(tensor.data)) if binary_data is None else np.frombuffer(binary_data, dtype)
        )
        if values.shape in (tensor.shape, (element_count,)):
            return values.reshape(tensor.shape)
    except msgspec.DecodeError as error:
        raise InputError(f"invalid data in input {tensor.name!r}: {error}") from error
    except ValueError:  # Rows of unequal length, or a size that is not a multiple of the element size.
        pass
    raise InputError(
        f"the data of input {tensor.name!r} is not a {tensor.datatype} tensor of shape {list(tensor.shape)}"
    )


def encode_response(
    request: InferenceRequest, model_name: str, generation: int, tensors: Mapping[str, Tensor]
) -> Response:
    """Return the outputs of `tensors` that `request` selects, each in the form that it asks for."""
    outputs, binary_parts = [], []
    for requested in request.outputs or map(RequestedOutput, tensors):
        if requested.name not in tensors:
            raise InputError(f"unknown output {requested.name!r}; expected one of {', '.join(tensors)}")
        tensor = tensors[requested.name]
        datatype, shape = (
            ("BYTES", (len(tensor),)) if isinstance(tensor, list) else (_DATATYPES[tensor.dtype], tensor.shape)
        )
        output: dict[str, object] = {"name": requested.name, "datatype": datatype, "shape": shape}
        if _is_binary_output(request, requested):
            binary_parts.append(_encode_binary_data(tensor))
            output["parameters"] = {"binary_data_size": len(binary_parts[-1])}
        else:
            output["data"] = tensor if isinstance(tensor, list) else tensor.ravel().tolist()
        outputs.append(output)
    header = msgspec.json.encode(
        {"model_name": model_name, "model_version": str(generation), "id": request.id or "", "outputs": outputs}
    )
    if not binary_parts:
        return Response(header)
    body = b"".join([header, *binary_parts])
    return Response(body, "application/octet-stream", headers={HEADER_LENGTH_NAME: str(len(header))})


def _is_binary_output(request: InferenceRequest, output: RequestedOutput) -> bool:
    if output.parameters and output.parameters.binary_data is not None:
        return output.parameters.binary_data
    return bool(request.parameters and request.parameters.binary_data_output)


def _encode_binary_data(tensor: Tensor) -> bytes:
    if isinstance(tensor, list):
        return b"".join(struct.pack("<I", len(value)) + value for value in map(str.encode, tensor))
    return tensor.tobytes()
