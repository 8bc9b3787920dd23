"""Model files that operators publish and export: ONNX and safetensors."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import safetensors
import safetensors.numpy

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import attach_schema, build_model
from cellcascade.model.onnx.exporter import write_onnx_file
from cellcascade.model.onnx.file import read_onnx_file
from cellcascade.model.onnx.importer import import_onnx_model
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType, Gate, Model, ModelPair, ModelSpec

_METADATA_KEY = "cellcascade"
_GRAPH_TENSOR_NAME = "cellcascade.graph"


class _Metadata(msgspec.Struct, frozen=True):
    """What an exported file stores as JSON under _METADATA_KEY. The spec carries the format version."""

    spec: ModelSpec
    gates: tuple[Gate, ...]
    schema: Schema | None = None


@dataclass(frozen=True)
class LoadedModel:
    model: Model
    description: str
    """The files and their inputs, for error messages."""
    gates: tuple[Gate, ...] = ()
    """The gates with which the model was exported, if any."""


def read_model(sources: Sequence[str], trainable_patterns: Sequence[str] = ()) -> LoadedModel:
    """Read one model from a single `FILE`, or from one ONNX file for each decision type, given as `TYPE=FILE`."""
    paths = dict(_parse_source(source) for source in sources)
    if len(paths) != len(sources) or (None in paths and len(paths) > 1):
        raise InputError(f"expected one FILE, or one TYPE=FILE for each decision type; got {', '.join(sources)}")
    if None in paths and paths[None].suffix.lower() == ".safetensors":
        if trainable_patterns:
            raise InputError(f"{paths[None]} defines its trainable tensors; they can be chosen for ONNX files only")
        return _read_safetensors_file(paths[None])
    files = [read_onnx_file(path, decision_type) for decision_type, path in paths.items()]
    description = ", ".join(file.describe_input() for file in files)
    properties = {entry.key: entry.value for entry in files[0].proto.metadata_props}
    if None not in paths or _METADATA_KEY not in properties:
        return LoadedModel(import_onnx_model(files, trainable_patterns), description)
    metadata = _decode_metadata(properties, paths[None])
    exported_names = [tensor.name for tensor in metadata.spec.tensors if tensor.trainable]
    if metadata.spec.kind == "mlp":  # As an ONNX graph, it trains only its last layer without a plug-in.
        exported_names = [name for name in exported_names if name.startswith("layer")][-2:]
    return LoadedModel(import_onnx_model(files, trainable_patterns or exported_names), description, metadata.gates)


def get_output_paths(directory: Path, file_format: str) -> list[Path]:
    """Return the paths of the tower and hub files. Raise InputError if one exists."""
    paths = [directory / f"{role}.{file_format}" for role in ("tower", "hub")]
    for path in paths:
        if path.exists():
            raise InputError(f"{path} already exists")
    return paths


def write_model_pair(pair: ModelPair, directory: Path, file_format: str) -> list[Path]:
    """Write `tower.<file_format>` and `hub.<file_format>` to `directory`. `file_format` is onnx or safetensors."""
    models = dict(zip(get_output_paths(directory, file_format), (pair.tower, pair.hub), strict=True))
    write_file = {"onnx": write_onnx_file, "safetensors": _write_safetensors_file}[file_format]
    try:
        directory.mkdir(parents=True, exist_ok=True)
        for path, model in models.items():
            metadata = _Metadata(model.spec, pair.gates, model.schema)
            write_file(model, path, {_METADATA_KEY: msgspec.json.encode(metadata).decode()})
    except (OSError, safetensors.SafetensorError) as error:
        raise InputError(f"cannot write to {directory}: {error}") from error
    return list(models)


def _parse_source(source: str) -> tuple[DecisionType | None, Path]:
    for decision_type in DecisionType:
        if source.startswith(f"{decision_type.label}="):
            return decision_type, Path(source.partition("=")[2]).expanduser()
    return None, Path(source)


def _decode_metadata(properties: dict[str, str], path: Path) -> _Metadata:
    if _METADATA_KEY not in properties:
        raise InputError(f"{path} does not describe its architecture; only `train` and `export` write such files")
    try:
        return msgspec.json.decode(properties[_METADATA_KEY], type=_Metadata)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} has invalid metadata: {error}") from error


def _write_safetensors_file(model: Model, path: Path, metadata: dict[str, str]) -> None:
    graph = {} if model.graph is None else {_GRAPH_TENSOR_NAME: np.frombuffer(model.graph, np.uint8)}
    safetensors.numpy.save_file(model.tensors | graph, path, metadata)


def _read_safetensors_file(path: Path) -> LoadedModel:
    try:
        with safetensors.safe_open(path, "numpy") as file:
            metadata = _decode_metadata(file.metadata() or {}, path)
            spec = metadata.spec
            arrays = {tensor.name: file.get_tensor(tensor.name) for tensor in spec.tensors}
            graph = None if spec.graph is None else file.get_tensor(_GRAPH_TENSOR_NAME).tobytes()
    except (OSError, safetensors.SafetensorError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    trainable_names = {tensor.name for tensor in spec.tensors if tensor.trainable}
    model = build_model(spec.kind, spec.feature_count, spec.heads, arrays, trainable_names, graph)
    if (model.spec.tensors, model.spec.graph) != (spec.tensors, spec.graph):
        raise InputError(f"{path} is corrupt: its tensors do not match the hashes in its metadata")
    return LoadedModel(attach_schema(model, metadata.schema) if metadata.schema else model, str(path), metadata.gates)
