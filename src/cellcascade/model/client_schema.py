"""Maps the inputs and classes of a client to those of a generation, whose schema may be older or newer."""

import math
from collections.abc import Mapping
from functools import cached_property
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.schema import (
    IMPLICIT_INPUT_NAME,
    MAX_RANK,
    MAX_VALUE_COUNT,
    InputSpec,
    InputType,
    Name,
    Schema,
    check_inputs,
)
from cellcascade.model.spec import DecisionType, Floats, LabelledRows
from cellcascade.protocol.client import MAX_PAYLOAD_BYTES

Inputs = Mapping[str, NDArray[Any]]
"""Arrays by input name. Their first axis is the row."""
FLAT_ROW_NAME = ""
"""The key in `Inputs` of rows without names, which hold the values of the schema's float32 inputs in order."""
MAX_ASSEMBLED_VALUE_COUNT = 1 << 20
"""Bounds the rows of one message after defaults have widened them."""
_MAX_GENERATION = 2**32 - 1


class ClientInput(msgspec.Struct, frozen=True):
    name: Name
    dtype: InputType
    shape: Annotated[tuple[Annotated[int, msgspec.Meta(ge=1)], ...], msgspec.Meta(max_length=MAX_RANK)]


class ClientSchema(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, dict=True):
    """What a client's records contain."""

    inputs: Annotated[tuple[ClientInput, ...], msgspec.Meta(max_length=MAX_VALUE_COUNT)] = ()
    """If empty, a record has one unnamed float32 input."""
    class_names: Annotated[tuple[str, ...], msgspec.Meta(max_length=256)] = ()
    """What the label of an outcome indexes. If empty, it indexes the generation's classes."""
    ignore_unknown: bool = False
    """Discard the inputs, trailing values and outcomes of classes that the generation lacks, instead of failing."""

    def __post_init__(self) -> None:
        check_inputs([(item.name, item.shape) for item in self.inputs])

    @cached_property
    def values_dtype(self) -> np.dtype[np.void]:
        return np.dtype([(item.name, item.dtype, item.shape) for item in self.inputs]).newbyteorder("<")

    def pack_inputs(self, inputs: Inputs) -> Floats:
        """Return the `features` field of the records that carry `inputs`: their bytes, viewed as float32."""
        values = np.empty(count_rows(inputs), self.values_dtype)
        with np.errstate(over="ignore"):  # The tower rejects the resulting infinity.
            for name, array in inputs.items():
                values[name] = array
        return values.view("<f4").reshape(len(values), values.itemsize // 4)

    def unpack_inputs(self, features: Floats) -> Inputs:
        if not self.inputs:
            return {FLAT_ROW_NAME: features}
        if features.shape[1] != (width := self.values_dtype.itemsize // 4):
            raise InputError(f"frame has width {features.shape[1]}; the declared inputs need {width}")
        values = np.frombuffer(features.tobytes(), self.values_dtype)
        return {item.name: values[item.name] for item in self.inputs}

    def assemble_rows(self, schema: Schema, inputs: Inputs) -> Floats:
        """Return the rows of `schema` that hold `inputs` and the defaults of the other values, or raise InputError."""
        if inputs.keys() == {IMPLICIT_INPUT_NAME} and _is_flat_row(schema, inputs[IMPLICIT_INPUT_NAME]):
            inputs = {FLAT_ROW_NAME: inputs[IMPLICIT_INPUT_NAME]}
        features = inputs.get(FLAT_ROW_NAME)
        if features is not None and features.dtype == np.float32 and is_complete_row(schema, features.shape[1:]):
            return features
        if (row_count := count_rows(inputs)) > (max_row_count := MAX_ASSEMBLED_VALUE_COUNT // schema.column_count):
            raise InputError(f"the inputs have {row_count} rows; the limit for this schema is {max_row_count}")
        rows = np.empty((row_count, schema.column_count), np.float32)
        rows[:] = schema.default_row
        if features is not None:
            inputs = _split_flat_rows(schema, features, self.ignore_unknown)
        unknown = inputs.keys() - schema.column_slices.keys()
        if unknown and (not self.ignore_unknown or len(unknown) == len(inputs)):
            raise InputError(f"unknown input {min(unknown)[:128]!r}; expected {list(schema.column_slices)[:16]}")
        for item in schema.inputs:
            columns = schema.column_slices[item.name]
            stop = columns.start
            if item.name in inputs:
                values = item.pack_values(_flatten_values(item, inputs[item.name], self.ignore_unknown))
                stop += values.shape[1]
                rows[:, columns.start : stop] = values
            if stop < columns.stop and math.isnan(schema.default_row[stop]):
                raise _build_shape_error(item, inputs.get(item.name))
        return rows

    def assemble_outcomes(
        self, schema: Schema, decision_types: NDArray[np.uint8], inputs: Inputs, labels: NDArray[np.uint8]
    ) -> LabelledRows:
        features = self.assemble_rows(schema, inputs)
        if len(labels) != len(features):
            raise InputError(f"labels has {len(labels)} values; expected {len(features)}")
        if not self.class_names and not self.ignore_unknown:
            return LabelledRows(decision_types, features, labels)
        is_known = (indices := self.map_labels(schema, decision_types, labels)) >= 0
        return LabelledRows(decision_types[is_known], features[is_known], indices[is_known].astype(np.uint8))

    def map_labels(
        self, schema: Schema, decision_types: NDArray[np.uint8], labels: NDArray[np.uint8]
    ) -> NDArray[np.int16]:
        """Return the index in `schema` of each label's class, or -1 if `ignore_unknown` discards the outcome."""
        if self.class_names and (label := labels.max(initial=0)) >= len(self.class_names):
            raise InputError(f"an outcome has label {label}; the client declared {len(self.class_names)} class_names")
        names_by_type, indices = map_class_names(schema), np.full(len(labels), -1, np.int16)
        for decision_type, names in names_by_type.items():
            index_by_name, table = {name: index for index, name in enumerate(names)}, np.full(256, -1, np.int16)
            client_names = self.class_names or names
            table[: len(client_names)] = [index_by_name.get(name, -1) for name in client_names]
            np.copyto(indices, table[labels], where=decision_types == decision_type)
        is_known = indices >= 0
        if not self.ignore_unknown and not is_known.all():
            name, decision_type = self.class_names[labels[is_known.argmin()]], decision_types[is_known.argmin()]
            expected = list(names_by_type.get(decision_type, ()))
            raise InputError(f"unknown class {name[:128]!r}; decision type {decision_type} has {expected}")
        return indices


class SchemaAnnouncement(msgspec.Struct, frozen=True):
    """Tells a client the schema of `generation`, and of later generations up to the next announcement."""

    generation: int
    schema: Schema


def encode_announcement(generation: int, schema: Schema) -> bytes:
    """Return the payload of a SCHEMA frame."""
    return msgspec.json.encode(SchemaAnnouncement(generation, schema))


def check_announcement_size(schema: Schema) -> None:
    if (size_bytes := len(encode_announcement(_MAX_GENERATION, schema))) > MAX_PAYLOAD_BYTES:
        raise InputError(
            f"the schema has {size_bytes:,} bytes as JSON, and a tower can send its clients {MAX_PAYLOAD_BYTES:,}. "
            "Round action_costs to fewer digits, or shorten the names"
        )


def map_class_names(schema: Schema) -> dict[int, tuple[str, ...]]:
    """Return the class names by decision type."""
    return {DecisionType[output.name.upper()]: output.class_names for output in schema.outputs}


def is_complete_row(schema: Schema, shape: tuple[int, ...]) -> bool:
    """Return whether unnamed float32 values of `shape` need no conversion."""
    return shape == (schema.column_count,) == (schema.inputs[0].value_count,)


def count_rows(inputs: Inputs) -> int:
    row_counts = {len(array) for array in inputs.values()}
    if len(row_counts) != 1:
        raise InputError(f"the inputs have {sorted(row_counts)} rows; expected one row count")
    return row_counts.pop()


def _is_flat_row(schema: Schema, features: NDArray[Any]) -> bool:
    """Return whether a lone input named `features` is a flat row, as opposed to one of several inputs of `schema`."""
    return features.ndim == 2 and (
        IMPLICIT_INPUT_NAME not in schema.column_slices or is_complete_row(schema, (schema.column_count,))
    )


def _split_flat_rows(schema: Schema, features: NDArray[Any], ignore_surplus: bool) -> Inputs:
    parts: dict[str, NDArray[Any]] = {}
    start = 0
    for item in schema.inputs:
        if item.dtype == "float32" and (not parts or start < features.shape[1]):
            parts[item.name] = features[:, start : start + item.value_count]
            start += item.value_count
    if not parts:
        raise InputError(f"the inputs {list(schema.column_slices)[:16]} are integers, which a client must send by name")
    if start < features.shape[1] and not ignore_surplus:
        raise InputError(f"a row has {features.shape[1]} values; expected {start} features, or ignore_unknown")
    return parts


def _flatten_values(item: InputSpec, array: NDArray[Any], ignore_surplus: bool) -> NDArray[Any]:
    """Only the first axis may be shorter or longer than that of `item`; any other would move the values."""
    values = array.reshape(len(array), math.prod(array.shape[1:]))
    is_too_long = values.shape[1] > item.value_count and not ignore_surplus
    if is_too_long or (array.ndim > 2 and array.shape[2:] != item.shape[1:]):
        raise _build_shape_error(item, array)
    return values[:, : item.value_count]


def _build_shape_error(item: InputSpec, array: NDArray[Any] | None) -> InputError:
    actual = "is missing" if array is None else f"has shape {list(array.shape)}"
    expected = ", ".join(["N", *map(str, item.shape)])
    optional = f", of which the last {len(item.defaults)} are optional" if item.defaults else ""
    return InputError(f"input {item.name!r} {actual}; expected [{expected}]: {item.value_count} features{optional}")
