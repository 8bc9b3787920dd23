"""Builds a schema from the inputs and outputs of model files, and from the operator's TOML file."""

from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import tomli_w

from cellcascade.config.section import Section, load_toml
from cellcascade.errors import InputError
from cellcascade.model.onnx.output_kind import DeclaredKind, OutputKind
from cellcascade.model.schema import (
    IMPLICIT_INPUT_NAME,
    InputSpec,
    InputType,
    Name,
    OutputSpec,
    Schema,
    find_source_input,
)
from cellcascade.model.spec import DecisionType


class _InputTable(Section, frozen=True):
    names: tuple[Name, ...] | None = None
    defaults: int | float | tuple[int | float, ...] | None = None
    """A number is the default of every value. A list holds those of the last values."""
    dtype: InputType | None = None
    shape: tuple[Annotated[int, msgspec.Meta(ge=1)], ...] | None = None
    """With `dtype`, it declares an input for `train --rows`. Model files state their own."""


class _OutputTable(Section, frozen=True):
    classes: tuple[Name, ...] | None = None
    action_costs: tuple[tuple[float, ...], ...] | None = None
    kind: OutputKind | None = None
    hub_kind: OutputKind | None = None
    """If the hub model's output differs from `kind`."""


class SchemaFile(Section, frozen=True):
    """What model files cannot state."""

    inputs: dict[str, _InputTable] = {}
    outputs: dict[str, _OutputTable] = {}

    def get_output_kinds(self, for_hub: bool) -> dict[str, DeclaredKind]:
        return {
            name: DeclaredKind(table.hub_kind) if for_hub and table.hub_kind else DeclaredKind(table.kind, for_hub)
            for name, table in self.outputs.items()
        }

    def list_declared_inputs(self) -> tuple[InputSpec, ...]:
        """Return the inputs in the order of their tables, or none if no table has a dtype or a shape."""
        if all(table.dtype is None and table.shape is None for table in self.inputs.values()):
            return ()
        if names := [name for name, table in self.inputs.items() if table.shape is None]:
            raise InputError(f"inputs.{names[0]} needs a shape, because the schema file declares a dtype or a shape")
        return tuple(
            InputSpec(name, table.dtype or "float32", table.shape or (), value_names=table.names or ())
            for name, table in self.inputs.items()
        )

    def check_names(self, schema: Schema, description: str, normalize: Callable[[str], str] = str) -> None:
        """Raise InputError if a declaration contradicts a name in `schema`, which is that of `description`."""
        conflicts = [
            (f"inputs.{item.name}.names", self.inputs.get(item.name, _InputTable()).names, item.value_names)
            for item in schema.inputs
        ] + [
            (f"outputs.{item.name}.classes", self.outputs.get(item.name, _OutputTable()).classes, item.class_names)
            for item in schema.outputs
            if item.has_class_names
        ]
        for key, declared, names in conflicts:
            if declared is not None and names and list(map(normalize, declared)) != list(map(normalize, names)):
                raise InputError(
                    f"{key} is {list(declared)}, but {description} name them {list(names)}. Remove the key or copy "
                    "that list; defaults and action_costs follow its order"
                )

    def apply_to_inputs(self, schema: Schema) -> Schema:
        _check_table_names("inputs", self.inputs, [item.name for item in schema.inputs])
        return Schema(tuple(map(self._apply_input, schema.inputs)), schema.outputs)

    def apply_to(self, schema: Schema) -> Schema:
        inputs = self.apply_to_inputs(schema).inputs
        _check_table_names("outputs", self.outputs, [item.name for item in schema.outputs])
        return Schema(inputs, tuple(map(self._apply_output, schema.outputs)))

    def _apply_input(self, item: InputSpec) -> InputSpec:
        table = self.inputs.get(item.name, _InputTable())
        if table.dtype not in (None, item.dtype) or table.shape not in (None, item.shape):
            raise InputError(f"the dtype or shape of inputs.{item.name} in the schema file differs from {item}")
        defaults = item.defaults if table.defaults is None else table.defaults
        defaults = defaults if isinstance(defaults, tuple) else (defaults,) * item.value_count
        return InputSpec(
            item.name, item.dtype, item.shape, defaults, item.value_names if table.names is None else table.names
        )

    def _apply_output(self, item: OutputSpec) -> OutputSpec:
        table = self.outputs.get(item.name, _OutputTable())
        if table.classes is not None and len(table.classes) != len(item.class_names):
            raise InputError(
                f"outputs.{item.name}.classes has {len(table.classes)} names; "
                f"the models have {len(item.class_names)} classes"
            )
        costs = item.action_costs if table.action_costs is None else table.action_costs or None
        return OutputSpec(item.name, table.classes or item.class_names, costs)


def read_schema_file(path: Path | None) -> SchemaFile:
    return SchemaFile() if path is None else load_toml(path, SchemaFile)


def format_training_schema(schema: Schema, output_names: Collection[str]) -> str:
    """Return the `--schema` file with which `train --rows` gives its models the inputs and the classes of `schema`.

    `output_names` are the decision types that have rows.
    """
    outputs = {
        item.name: {"classes": item.class_names} | ({"action_costs": item.action_costs} if item.action_costs else {})
        for item in schema.outputs
        if item.name in output_names
    }
    inputs = {
        item.name: {"dtype": item.dtype, "shape": item.shape}
        | ({"names": item.value_names} if item.value_names else {})
        for item in schema.inputs
    }
    return tomli_w.dumps({"inputs": inputs, "outputs": outputs})


def merge_schemas(schemas: Mapping[str, Schema]) -> Schema:
    """Combine the schemas of files, of which the keys are descriptions. The hub model's come first."""
    return Schema(_merge_inputs(schemas), _merge_outputs(schemas))


def _merge_inputs(schemas: Mapping[str, Schema]) -> tuple[InputSpec, ...]:
    """Return the inputs of a request. A later source may add inputs, or read the leading values of an earlier one."""
    merged: list[InputSpec] = []
    descriptions = {}
    for description, schema in schemas.items():
        for item in schema.inputs:
            source = find_source_input(merged, item, len(schema.inputs))
            if source is None:
                merged.append(item)
                descriptions[item.name] = description
            elif not item.is_prefix_of(source):
                raise InputError(
                    f"{description} is {item}, which is not the start of {source}, {descriptions[source.name]}"
                )
            elif item.value_count == source.value_count:
                is_shaped = source.is_float_vector and item.is_reshape_of(source) and len(merged) == 1
                merged[merged.index(source)] = combined = msgspec.structs.replace(
                    item if is_shaped else source,
                    value_names=source.value_names or item.value_names,
                    defaults=source.defaults or item.defaults,
                )
                descriptions.setdefault(combined.name, description)
    if len(merged) == 1 and merged[0].is_float_vector:
        return (msgspec.structs.replace(merged[0], name=IMPLICIT_INPUT_NAME),)  # Exporters choose arbitrary names.
    return tuple(merged)


def _merge_outputs(schemas: Mapping[str, Schema]) -> tuple[OutputSpec, ...]:
    """Return the outputs in the order of the decision types. Sources that name their classes must agree."""
    merged: dict[str, OutputSpec] = {}
    for description, schema in schemas.items():
        for item in schema.outputs:
            other = merged.setdefault(item.name, item)
            if item.has_class_names and other.has_class_names and item.class_names != other.class_names:
                raise InputError(
                    f"the model with {description} has the {item.name} classes {list(item.class_names)}, "
                    f"but the other model has {list(other.class_names)}"
                )
            if len(item.class_names) == len(other.class_names):
                class_names = (other if other.has_class_names else item).class_names
                merged[item.name] = OutputSpec(item.name, class_names, other.action_costs or item.action_costs)
    return tuple(merged[decision_type.label] for decision_type in DecisionType if decision_type.label in merged)


def _check_table_names(section: str, names: Collection[str], expected_names: Sequence[str]) -> None:
    if unknown_names := [name for name in names if name not in expected_names]:
        raise InputError(
            f"the schema file has [{section}.{unknown_names[0]}], but the models' {section} are {list(expected_names)}"
        )
