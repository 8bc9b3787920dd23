"""Model files that operators publish and export: ONNX and safetensors."""

import contextlib
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import onnx
import safetensors
import safetensors.numpy
from msgspec.structs import replace

from cellcascade.errors import InputError
from cellcascade.model.format.schema_file import SchemaFile, merge_schemas
from cellcascade.model.format.tensors import attach_schema, build_model
from cellcascade.model.onnx.combination import combine_heads
from cellcascade.model.onnx.exporter import get_data_path, write_onnx_file
from cellcascade.model.onnx.file import OnnxFile, OnnxSource, probe_onnx_source, read_onnx_source
from cellcascade.model.onnx.importer import import_onnx_model, unpack_file_inputs
from cellcascade.model.schema import InputSpec, Schema, find_source_input
from cellcascade.model.spec import DecisionType, Gate, LabelledRows, Model, ModelPair, ModelSpec

_METADATA_KEY = "cellcascade"
_GRAPH_TENSOR_NAME = "cellcascade.graph"


class ExportSource(msgspec.Struct, frozen=True):
    """The generation that `export` wrote to a file, and the import that had supplied each of its parts."""

    fleet_token: str
    generation: int
    origins: dict[str, int]
    deployment_id: str = ""
    """Empty up to release 0.5. It distinguishes the fleets that began earlier, whose tokens are all empty."""

    def has_same_fleet(self, other: "ExportSource") -> bool:
        return self.fleet_token == other.fleet_token and self.deployment_id in ("", other.deployment_id)


class KeptModel(NamedTuple):
    """A model of the released generation, which answers `decision_types` in the new one."""

    model: Model
    gates: tuple[Gate, ...]
    decision_types: tuple[DecisionType, ...]


class _Metadata(msgspec.Struct, frozen=True):
    """What an exported file stores as JSON under _METADATA_KEY. The spec carries the format version."""

    spec: ModelSpec
    gates: tuple[Gate, ...]
    schema: Schema | None = None
    source: ExportSource | None = None


@dataclass(frozen=True)
class LoadedModel:
    model: Model
    description: str
    """The files and their inputs, for error messages."""
    gates: tuple[Gate, ...] = ()
    """The gates with which the model was exported, if any."""
    own_inputs: tuple[tuple[InputSpec, ...], ...] = ()
    """The inputs that each exported file states. They may be only the start of the pair's."""
    export_sources: dict[DecisionType, ExportSource] = field(default_factory=dict)
    kept_types: tuple[DecisionType, ...] = ()
    """The decision types whose answers come from the released generation."""
    order_proofs: dict[DecisionType, set[object]] = field(default_factory=dict)
    """Two models order the classes of a decision type alike if their sets share an item."""
    kept: KeptModel | None = None

    def check_value_names(self, schema: Schema) -> None:
        """Raise InputError if `schema` has other names for values that the file names."""
        for inputs in self.own_inputs:
            for item in inputs:
                source = find_source_input(schema.inputs, item, len(inputs))
                if source is not None and not item.is_prefix_of(source):
                    raise InputError(f"{self.description} is {item}, which does not match {source.name!r}, {source}")


class _ModelSource:
    """One model, from a single `FILE`, or from one ONNX file for each decision type, given as `TYPE=FILE`."""

    def __init__(self, sources: Sequence[str], for_hub: bool) -> None:
        paths = dict(_parse_source(source) for source in sources)
        if len(paths) != len(sources) or (None in paths and len(paths) > 1):
            raise InputError(f"expected one FILE, or one TYPE=FILE for each decision type; got {', '.join(sources)}")
        self._for_hub = for_hub
        self._sources: list[OnnxSource] = []
        self._files: list[OnnxFile] = []
        self._stored_model: Model | None = None
        self._kept: KeptModel | None = None
        self._metadata: dict[str, _Metadata] = {}
        """By the keys of `self.schemas`, for the files that `train` or `export` wrote."""
        if None in paths and paths[None].suffix.lower() == ".safetensors":
            description = f"the input of {paths[None]}"
            self._stored_model, self._metadata[description] = _read_safetensors_file(paths[None])
            self.schemas = {description: self._stored_model.resolve_schema(self._stored_model.spec.feature_count)}
            return
        self._sources = [read_onnx_source(path, decision_type) for decision_type, path in paths.items()]
        self.schemas = {file.describe_inputs(): Schema(file.inputs, ()) for file in self._sources}
        for description, file in zip(list(self.schemas), self._sources, strict=True):
            properties = {entry.key: entry.value for entry in file.proto.metadata_props}
            if _METADATA_KEY in properties:
                metadata = _select_decision_types(_decode_metadata(properties, file.path), file.score_names)
                self._metadata[description] = metadata
                self.schemas[description] = metadata.schema or self.schemas[description]
        inputs = [file.inputs[0] for file in self._sources if len(file.inputs) == 1]
        if any(str(item) != str(inputs[0]) and not item.is_reshape_of(inputs[0]) for item in inputs):
            shapes = (f"{file.describe_inputs()} is {file.inputs[0]}" for file in self._sources)
            raise InputError(f"the files of one model must read the same features, but {' and '.join(shapes)}")

    def list_decision_types(self) -> list[DecisionType]:
        """Return the decision types that the files answer."""
        if self._stored_model:
            return [head.decision_type for head in self._stored_model.spec.heads]
        return [decision_type for source in self._sources for decision_type in source.score_names]

    def keep_model(self, kept: KeptModel | None, released: Schema) -> None:
        """Complete a partial publication. The `released` defaults and action costs replace those that files store."""
        input_keys = {(item.name, item.dtype, item.shape) for item in released.inputs}
        output_keys = {(item.name, len(item.class_names)) for item in released.outputs}
        for description, metadata in self._metadata.items():
            if metadata.schema:
                inputs = (
                    replace(item, defaults=()) if (item.name, item.dtype, item.shape) in input_keys else item
                    for item in metadata.schema.inputs
                )
                outputs = (
                    replace(item, action_costs=None) if (item.name, len(item.class_names)) in output_keys else item
                    for item in metadata.schema.outputs
                )
                self.schemas[description] = Schema(tuple(inputs), tuple(outputs))
        if kept:
            self._kept, schema = kept, kept.model.resolve_schema(kept.model.spec.feature_count)
            self.schemas = {self._describe_kept_model(): _select_outputs(schema, kept.decision_types)} | self.schemas

    def probe_files(self, schema_file: SchemaFile, schema: Schema, rows: LabelledRows | None) -> None:
        """Run the ONNX files, also on the `rows` of `schema`, and add their outputs to `self.schemas`."""
        for source in self._sources:
            real_rows = None
            if rows is not None and (mask := np.isin(rows.decision_types, list(source.score_names))).any():
                real_rows = unpack_file_inputs(schema, source, rows.features[mask])
            file = probe_onnx_source(source, schema_file.get_output_kinds(self._for_hub), self._for_hub, real_rows)
            self._files.append(file)
            if not self.schemas[file.describe_inputs()].outputs:
                self.schemas[file.describe_inputs()] = file.create_schema()

    def load_model(self, schema: Schema, trainable_patterns: Sequence[str], rows: LabelledRows | None) -> LoadedModel:
        """Return the model that reads rows of `schema`, which includes the inputs of `self.schemas`."""
        description, model, kept = ", ".join(self.schemas), self._stored_model, self._kept
        features = rows.features if rows else None
        if self._files:
            metadata = self._metadata.get(self._files[0].describe_inputs()) if len(self._files) == 1 else None
            patterns = trainable_patterns or (metadata.spec.list_onnx_trainable_names() if metadata else [])
            model = import_onnx_model(self._files, patterns, schema, self._for_hub, features)
        elif trainable_patterns:
            raise InputError(f"trainable tensors can be chosen for ONNX files only, not for {description}")
        elif model:
            self._check_stored_inputs(next(iter(self._metadata)), schema)
        gates = [gate for metadata in self._metadata.values() for gate in metadata.gates]
        if kept:
            self._check_stored_inputs(self._describe_kept_model(), schema)
            gates += (gate for gate in kept.gates if gate.decision_type in kept.decision_types)
            models = {head: kept.model for head in kept.model.spec.heads if head.decision_type in kept.decision_types}
            model = combine_heads(models | dict.fromkeys(model.spec.heads, model), features) if model else kept.model
        assert model is not None
        if schema != model.resolve_schema(schema.inputs[0].value_count):
            model = attach_schema(model, schema)
        loaded = LoadedModel(
            model,
            description,
            tuple(gates),
            tuple(metadata.schema.inputs for metadata in self._metadata.values() if metadata.schema),
            {gate.decision_type: item.source for item in self._metadata.values() if item.source for gate in item.gates},
            kept.decision_types if kept else (),
            self._list_order_proofs(),
            kept,
        )
        loaded.check_value_names(schema)
        return loaded

    def _list_order_proofs(self) -> dict[DecisionType, set[object]]:
        """The proofs are class names, equal files, the released pair, and a gate that `train` or `export` stored."""
        proofs: dict[DecisionType, set[object]] = defaultdict(set)
        for output in (output for schema in self.schemas.values() for output in schema.outputs):
            if output.has_class_names:
                proofs[DecisionType[output.name.upper()]].add(output.class_names)
        for source in self._sources:
            checksums = tuple(zlib.crc32(np.ascontiguousarray(array).data) for array in source.tensors.values())
            for decision_type in source.score_names:
                proofs[decision_type].add((zlib.crc32(source.proto.SerializeToString()), checksums))
        for metadata in self._metadata.values():
            for gate in metadata.gates:
                proofs[gate.decision_type].add(msgspec.msgpack.encode((gate, metadata.source)))
        for decision_type in self._kept.decision_types if self._kept else ():
            proofs[decision_type].add("released")
        return proofs

    def _describe_kept_model(self) -> str:
        return f"the input of the released {'hub' if self._for_hub else 'tower'} model"

    def _check_stored_inputs(self, description: str, schema: Schema) -> None:
        """Unlike an ONNX file, a stored model cannot read its inputs from other columns."""
        own = self.schemas[description]
        sources = [find_source_input(schema.inputs, item, len(own.inputs)) for item in own.inputs]
        if sources != list(schema.inputs[: len(sources)]):
            raise InputError(
                f"{description} reads the start of a row, but {list(own.column_slices)} is not first in "
                f"{list(schema.column_slices)}; reorder the inputs of the other model, or export this one as ONNX"
            )
        is_prefix = all(map(InputSpec.is_prefix_of, own.inputs, schema.inputs))
        if not is_prefix or ((self._for_hub or len(own.inputs) > 1) and own.column_slices != schema.column_slices):
            raise InputError(f"{description} does not match the other model's, {list(schema.column_slices)}")


def read_model(sources: Sequence[str], trainable_patterns: Sequence[str] = ()) -> LoadedModel:
    """Read a model with the schema of its own files."""
    source = _ModelSource(sources, for_hub=False)
    source.probe_files(SchemaFile(), merge_schemas(source.schemas), None)
    return source.load_model(merge_schemas(source.schemas), trainable_patterns, None)


def read_model_pair(
    tower_sources: Sequence[str],
    hub_sources: Sequence[str],
    tower_patterns: Sequence[str] = (),
    hub_patterns: Sequence[str] = (),
    schema_file: SchemaFile | None = None,
    read_rows: Callable[[Schema], LabelledRows] | None = None,
    fetch_kept_model: Callable[[str, Collection[DecisionType]], KeptModel | None] = lambda *_: None,
) -> tuple[LoadedModel, LoadedModel]:
    """Return the tower model and the hub model, with one schema from their files and from `schema_file`.

    `read_rows` returns real rows for the inputs of a schema. They join the test rows; their labels are not used.
    `fetch_kept_model` receives a role and the decision types of its files, and supplies the other types.
    """
    schema_file = schema_file or SchemaFile()
    tower, hub = _ModelSource(tower_sources, for_hub=False), _ModelSource(hub_sources, for_hub=True)
    kept = fetch_kept_model("tower", tower.list_decision_types()), fetch_kept_model("hub", hub.list_decision_types())
    if released := kept[1] or kept[0]:
        schema = released.model.resolve_schema(released.model.spec.feature_count)
        tower.keep_model(kept[0], schema)
        hub.keep_model(kept[1], schema)
    if not (tower.schemas and hub.schemas):
        raise InputError("give both --tower and --hub, because there is no released generation to take one from")
    schema = merge_schemas(hub.schemas | tower.schemas)
    schema_file.check_names(schema, "the model files")
    rows = read_rows(schema_file.apply_to_inputs(schema)) if read_rows else None
    for source in (tower, hub):
        source.probe_files(schema_file, schema, rows)
    schema_file.check_names(schema := merge_schemas(hub.schemas | tower.schemas), "the model files")
    schema = schema_file.apply_to(schema)
    return tower.load_model(schema, tower_patterns, rows), hub.load_model(schema, hub_patterns, rows)


def get_output_paths(directory: Path, file_format: str) -> list[Path]:
    """Return the paths of the tower and hub files. Raise InputError if one, or its data file, exists."""
    paths = [directory / f"{role}.{file_format}" for role in ("tower", "hub")]
    for path in (*paths, *map(get_data_path, paths)):
        if path.exists():
            raise InputError(f"{path} already exists")
    return paths


def write_model_pair(
    pair: ModelPair, directory: Path, file_format: str, source: ExportSource | None = None
) -> list[Path]:
    """Write `tower.<file_format>` and `hub.<file_format>` to `directory`. `file_format` is onnx or safetensors."""
    models = dict(zip(get_output_paths(directory, file_format), (pair.tower, pair.hub), strict=True))
    write_file = {"onnx": write_onnx_file, "safetensors": _write_safetensors_file}[file_format]
    try:
        directory.mkdir(parents=True, exist_ok=True)
        for path, model in models.items():
            metadata = _Metadata(model.spec, pair.gates, model.schema, source)
            write_file(model, path, {_METADATA_KEY: msgspec.json.encode(metadata).decode()})
    except (OSError, safetensors.SafetensorError, onnx.checker.ValidationError) as error:
        for path in (*models, *map(get_data_path, models)):  # They would make the next attempt fail.
            with contextlib.suppress(OSError):
                path.unlink()
        raise InputError(f"cannot write to {directory}: {error}") from error
    return list(models)


def _parse_source(source: str) -> tuple[DecisionType | None, Path]:
    for decision_type in DecisionType:
        if source.startswith(f"{decision_type.label}="):
            return decision_type, Path(source.partition("=")[2]).expanduser()
    return None, Path(source)


def _select_decision_types(metadata: _Metadata, decision_types: Collection[DecisionType]) -> _Metadata:
    """Return the part of `metadata` that applies to a file that answers only `decision_types`."""
    gates = tuple(gate for gate in metadata.gates if gate.decision_type in decision_types)
    schema = metadata.schema and _select_outputs(metadata.schema, decision_types)
    return _Metadata(metadata.spec, gates, schema, metadata.source)


def _select_outputs(schema: Schema, decision_types: Collection[DecisionType]) -> Schema:
    labels = [decision_type.label for decision_type in decision_types]
    return Schema(schema.inputs, tuple(output for output in schema.outputs if output.name in labels))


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


def _read_safetensors_file(path: Path) -> tuple[Model, _Metadata]:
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
    return attach_schema(model, metadata.schema) if metadata.schema else model, metadata
