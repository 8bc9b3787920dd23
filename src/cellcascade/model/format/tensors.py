"""Conversions between a model, its blobs and its trainable vector."""

import dataclasses
import math
import mmap
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.schema import Schema, decode_schema, encode_schema
from cellcascade.model.spec import Floats, Head, Model, ModelSpec, TensorSpec
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref

TENSOR_DTYPES = ("float16", "float32", "float64", "int8", "uint8", "int32", "int64")

_SLICE_PARAMETER_COUNT = 1 << 18


def build_model(
    kind: Literal["mlp", "onnx"],
    feature_count: int,
    heads: Sequence[Head],
    arrays: Mapping[str, NDArray[Any]],
    trainable_names: Collection[str],
    graph: bytes | None = None,
) -> Model:
    """Hash `arrays` and `graph`, and return the model that they form."""
    tensors = {name: np.asarray(array, order="C") for name, array in arrays.items()}
    spec = ModelSpec(
        kind=kind,
        feature_count=feature_count,
        heads=tuple(heads),
        tensors=tuple(_describe_tensor(name, array, name in trainable_names) for name, array in tensors.items()),
        graph=None if graph is None else compute_blob_ref(graph),
    )
    return Model(decode_spec(encode_spec(spec)), tensors, graph)  # Decoding validates the spec.


def replace_spec(model: Model, **changes: Any) -> Model:
    """Return `model` with `changes` to the fields of its spec, in the current format version."""
    return dataclasses.replace(model, spec=msgspec.structs.replace(model.spec, format_version=2, **changes))


def attach_schema(model: Model, schema: Schema) -> Model:
    schema = decode_schema(encode_schema(schema))  # Decoding validates the schema and normalizes its numbers.
    return dataclasses.replace(replace_spec(model, schema=compute_blob_ref(encode_schema(schema))), schema=schema)


def encode_spec(spec: ModelSpec) -> bytes:
    fields = msgspec.structs.asdict(spec)
    if spec.format_version == 1:  # Signed manifests hold the hashes of these specs.
        del fields["schema"], fields["precision"], fields["device"]
    return msgspec.msgpack.encode(fields)


def decode_spec(data: bytes | memoryview) -> ModelSpec:
    try:
        spec = msgspec.msgpack.decode(data, type=ModelSpec)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"invalid model spec: {error}") from error
    if len({head.decision_type for head in spec.heads}) != len(spec.heads):
        raise InputError("invalid model spec: two heads have the same decision type")
    if len({tensor.name for tensor in spec.tensors}) != len(spec.tensors):
        raise InputError("invalid model spec: two tensors have the same name")
    for tensor in spec.tensors:
        dtypes = ("float32",) if tensor.trainable else TENSOR_DTYPES
        if tensor.dtype not in dtypes:
            raise InputError(f"tensor {tensor.name!r} has dtype {tensor.dtype!r}; expected {' or '.join(dtypes)}")
        if math.prod(tensor.shape) * np.dtype(tensor.dtype).itemsize != tensor.blob.size_bytes:
            raise InputError(f"tensor {tensor.name!r} has shape {tensor.shape} but {tensor.blob.size_bytes} bytes")
    return spec


def compute_spec_ref(spec: ModelSpec) -> BlobRef:
    return compute_blob_ref(encode_spec(spec))


def assemble_model(spec: ModelSpec, blobs: Mapping[BlobRef, bytes | memoryview | mmap.mmap]) -> Model:
    """Return a model whose arrays are views of `blobs`. The caller has verified their hashes."""
    tensors = {
        tensor.name: np.frombuffer(blobs[tensor.blob], tensor.dtype).reshape(tensor.shape) for tensor in spec.tensors
    }
    graph = None if spec.graph is None else bytes(blobs[spec.graph])
    return Model(spec, tensors, graph, None if spec.schema is None else decode_schema(bytes(blobs[spec.schema])))


def collect_blobs(model: Model) -> dict[BlobRef, memoryview]:
    """Return every blob of `model` without copying. The spec is last, so it is stored after what it references."""
    blobs = {tensor.blob: _view_bytes(model.tensors[tensor.name]) for tensor in model.spec.tensors}
    if model.spec.graph is not None and model.graph is not None:
        blobs[model.spec.graph] = memoryview(model.graph)
    if model.spec.schema is not None and model.schema is not None:
        blobs[model.spec.schema] = memoryview(encode_schema(model.schema))
    blobs[compute_spec_ref(model.spec)] = memoryview(encode_spec(model.spec))
    return blobs


def get_trainable_vector(model: Model) -> Floats:
    """Return a writable copy of the trainable tensors, concatenated."""
    vector = np.empty(model.spec.parameter_count, np.float32)
    for original, copy in pair_trainable_slices(model, vector):
        copy[:] = original
    return vector


def pair_trainable_slices(model: Model, vector: Floats) -> Iterator[tuple[Floats, Floats]]:
    """Yield short slices of the trainable tensors of `model`, each with the corresponding slice of `vector`."""
    for name, view in split_trainable_vector(model.spec, vector).items():
        for start in range(0, view.size, _SLICE_PARAMETER_COUNT):
            part = slice(start, start + _SLICE_PARAMETER_COUNT)
            yield model.tensors[name].reshape(-1)[part], view.reshape(-1)[part]


def split_trainable_vector(spec: ModelSpec, vector: Floats) -> dict[str, Floats]:
    """Return each trainable tensor as a view of `vector`."""
    assert vector.shape == (spec.parameter_count,) and vector.dtype == np.float32
    views, offset = {}, 0
    for tensor in spec.tensors:
        if tensor.trainable:
            size = math.prod(tensor.shape)
            views[tensor.name] = vector[offset : offset + size].reshape(tensor.shape)
            offset += size
    return views


def replace_trainable_vector(model: Model, vector: Floats) -> Model:
    """Return a model that takes ownership of `vector` and shares the frozen tensors of `model`."""
    return replace_tensors(model, split_trainable_vector(model.spec, vector))


def replace_tensors(model: Model, arrays: dict[str, Floats]) -> Model:
    tensors = tuple(
        _describe_tensor(tensor.name, arrays[tensor.name], tensor.trainable) if tensor.name in arrays else tensor
        for tensor in model.spec.tensors
    )
    spec = msgspec.structs.replace(model.spec, tensors=tensors)
    return dataclasses.replace(model, spec=spec, tensors=model.tensors | arrays)


def _describe_tensor(name: str, array: NDArray[Any], trainable: bool) -> TensorSpec:
    return TensorSpec(name, array.dtype.name, array.shape, compute_blob_ref(_view_bytes(array)), trainable)


def _view_bytes(array: NDArray[Any]) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
