"""The named inputs and classes of a generation, and their layout in a float32 row.

A row holds the values of all inputs, in order and flattened in C order. A float32 value is one column. An integer is
split into 24-bit limbs, least significant first, because float32 represents those exactly.
"""

import hashlib
import itertools
import math
import textwrap
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellcascade.errors import InputError

MAX_VALUE_COUNT = 1024
MAX_RANK = 16
MAX_CLASS_COUNT = 255
MAX_FEATURE_MAGNITUDE = 1e9
"""Larger features could overflow float32 inside a model."""
IMPLICIT_INPUT_NAME = "features"
LIMB_BITS = 24
COLUMNS_PER_VALUE = {"float32": 1, "int32": 2, "int64": 3}

InputType = Literal["float32", "int32", "int64"]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=128)]


class InputSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    name: Name
    dtype: InputType
    shape: tuple[Annotated[int, msgspec.Meta(ge=1)], ...]
    """Without the row axis; () is one value per row."""
    defaults: tuple[int | float, ...] = ()
    """The defaults of the last len(defaults) values. A request must supply the other values."""
    value_names: tuple[Name, ...] = ()
    """Empty, or one name for each value."""

    def __post_init__(self) -> None:
        if len(self.defaults) > self.value_count or len(self.value_names) not in (0, self.value_count):
            raise InputError(
                f"input {self.name!r} has {self.value_count} values, "
                f"but {len(self.defaults)} defaults and {len(self.value_names)} value names"
            )
        _check_unique(f"the value names of input {self.name!r}", self.value_names)
        if self.defaults and not (np.abs(self.pack_values([self.defaults])) <= MAX_FEATURE_MAGNITUDE).all():
            raise InputError(f"a default of input {self.name!r} is NaN or exceeds {MAX_FEATURE_MAGNITUDE:g}")

    @property
    def value_count(self) -> int:
        return math.prod(self.shape)

    @property
    def column_count(self) -> int:
        return self.value_count * COLUMNS_PER_VALUE[self.dtype]

    @property
    def is_float_vector(self) -> bool:
        return self.dtype == "float32" and len(self.shape) == 1

    def __str__(self) -> str:
        names = f" ({textwrap.shorten(', '.join(self.value_names), 100)})" if self.value_names else ""
        return f"{self.dtype}{list(self.shape)}{names}"

    def list_value_names(self) -> tuple[str, ...]:
        """Return the declared names, or else names that derive from that of the input."""
        if self.value_names or self.value_count == 1:
            return self.value_names or (self.name,)
        return tuple(f"{self.name}_{index}" for index in range(self.value_count))

    def has_element_type_of(self, other: "InputSpec") -> bool:
        """Whether the two inputs differ at most in the length of their first axis."""
        return (self.dtype, self.shape[1:]) == (other.dtype, other.shape[1:])

    def is_reshape_of(self, other: "InputSpec") -> bool:
        """Whether one input is the other flattened, as tree models take it."""
        is_flattened = self.is_float_vector != other.is_float_vector and self.dtype == other.dtype
        return is_flattened and self.value_count == other.value_count > 1

    def is_prefix_of(self, other: "InputSpec") -> bool:
        has_same_names = all(left == right for left, right in zip(self.value_names, other.value_names, strict=False))
        fits = self.is_reshape_of(other) or (self.has_element_type_of(other) and self.value_count <= other.value_count)
        return fits and has_same_names

    def pack_values(self, values: ArrayLike) -> NDArray[np.float32]:
        """Return the columns of `values`, whose first axis is the row. They may be the input's leading values only."""
        array = np.asarray(values)
        array = array.reshape(len(array), math.prod(array.shape[1:]))
        if self.dtype == "float32":
            with np.errstate(over="ignore"):
                return array.astype(np.float32, copy=False)
        if array.dtype.kind not in "iub" or (array.astype(self.dtype) != array).any():
            raise InputError(f"input {self.name!r} needs integers that fit {self.dtype}; got {array.dtype} values")
        limb_count = COLUMNS_PER_VALUE[self.dtype]
        limbs = array.astype(np.int64)[:, :, np.newaxis] >> (LIMB_BITS * np.arange(limb_count))
        limbs[:, :, :-1] &= (1 << LIMB_BITS) - 1
        return limbs.astype(np.float32).reshape(len(array), array.shape[1] * limb_count)

    def unpack_values(self, columns: NDArray[np.float32]) -> NDArray[Any]:
        """The inverse of `pack_values`, for all values of the input."""
        if self.dtype == "float32":
            return columns.reshape(-1, *self.shape)
        limbs = columns.astype(np.int64).reshape(-1, *self.shape, COLUMNS_PER_VALUE[self.dtype])
        return np.asarray((limbs << LIMB_BITS * np.arange(limbs.shape[-1])).sum(axis=-1), self.dtype)


class OutputSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    name: Name
    """The label of a decision type."""
    class_names: Annotated[tuple[Name, ...], msgspec.Meta(min_length=2, max_length=MAX_CLASS_COUNT)]
    action_costs: tuple[tuple[float, ...], ...] | None = None
    """`action_costs[label][action]` is the cost of choosing `action` when `label` is the outcome."""

    def __post_init__(self) -> None:
        _check_unique(f"the class names of {self.name}", self.class_names)
        class_count = len(self.class_names)
        if self.action_costs is not None and (
            [len(costs) for costs in self.action_costs] != [class_count] * class_count
            or not (np.abs(self.action_costs) <= MAX_FEATURE_MAGNITUDE).all()
        ):
            raise InputError(f"the action costs of {self.name} must be {class_count} rows of {class_count} numbers")

    @property
    def has_class_names(self) -> bool:
        return self.class_names != create_output(self.name, len(self.class_names)).class_names


class Schema(msgspec.Struct, frozen=True, dict=True):
    """Stored as a blob that both models of a generation name, so a site downloads it once."""

    inputs: Annotated[tuple[InputSpec, ...], msgspec.Meta(min_length=1)]
    outputs: tuple[OutputSpec, ...]
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        check_inputs([(item.name, item.shape) for item in self.inputs])

    @cached_property
    def identity(self) -> int:
        """A 64-bit hash of what a labelled row means. Defaults and action costs do not affect it."""
        inputs = [(item.name, item.dtype, item.shape, item.value_names) for item in self.inputs]
        outputs = [(item.name, item.class_names) for item in self.outputs]
        return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode((inputs, outputs))).digest()[:8])

    @cached_property
    def is_implicit(self) -> bool:
        """Whether the schema names neither inputs nor classes."""
        class_counts = {output.name: len(output.class_names) for output in self.outputs}
        return self.identity == create_implicit_schema(self.inputs[0].value_count, class_counts).identity

    @cached_property
    def column_count(self) -> int:
        return sum(item.column_count for item in self.inputs)

    @cached_property
    def column_slices(self) -> dict[str, slice]:
        stops = itertools.accumulate(item.column_count for item in self.inputs)
        return {item.name: slice(stop - item.column_count, stop) for item, stop in zip(self.inputs, stops, strict=True)}

    @cached_property
    def is_integer_column(self) -> NDArray[np.bool_]:
        return np.concatenate([np.full(item.column_count, item.dtype != "float32") for item in self.inputs])

    @cached_property
    def default_row(self) -> NDArray[np.float32]:
        """The default of each column, or NaN where a request must supply the value."""
        row = np.full(self.column_count, np.nan, np.float32)
        for item in self.inputs:
            if item.defaults:
                columns = item.pack_values([item.defaults])[0]
                row[self.column_slices[item.name]][-len(columns) :] = columns
        row.flags.writeable = False
        return row

    def unpack_rows(self, rows: NDArray[np.float32]) -> dict[str, NDArray[Any]]:
        """Return the values of `rows` by input name."""
        return {item.name: item.unpack_values(rows[:, self.column_slices[item.name]]) for item in self.inputs}

    def can_score_rows(self, source: "Schema") -> bool:
        """Return whether the rows and the labels of `source` mean the same in this schema."""
        classes = {output.name: output.class_names for output in source.outputs}
        return self.inputs == source.inputs and all(
            classes.get(output.name, output.class_names) == output.class_names for output in self.outputs
        )

    def get_output(self, name: str) -> OutputSpec:
        return next(output for output in self.outputs if output.name == name)


def find_source_input(inputs: Sequence[InputSpec], item: InputSpec, model_input_count: int) -> InputSpec | None:
    """Return which of `inputs` feeds a model's input `item`. A model's only input may have a name of its own."""
    matches = [other for other in inputs if other.name == item.name]
    if model_input_count == 1 and not matches:
        fitting = [other for other in inputs if item.is_reshape_of(other) or item.has_element_type_of(other)]
        matches = [other for other in fitting if item.value_count <= other.value_count] or fitting
    if len(matches) > 1:
        raise InputError(
            f"input {item.name!r} ({item}) could read any of {[other.name for other in matches]}; export the model "
            "with that input's name, which is `input_names` in PyTorch and `initial_types` in skl2onnx and onnxmltools"
        )
    return matches[0] if matches else None


def create_output(name: str, class_count: int) -> OutputSpec:
    return OutputSpec(name, tuple(map(str, range(class_count))))


def create_implicit_schema(feature_count: int, class_counts: Mapping[str, int]) -> Schema:
    """Return the schema of a generation that declares none: one float32 input, and classes named by their indices."""
    outputs = tuple(itertools.starmap(create_output, class_counts.items()))
    return Schema((InputSpec(IMPLICIT_INPUT_NAME, "float32", (feature_count,)),), outputs)


def encode_schema(schema: Schema) -> bytes:
    return msgspec.msgpack.encode(schema)


def decode_schema(data: bytes) -> Schema:
    try:
        return msgspec.msgpack.decode(data, type=Schema)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"invalid schema: {error}") from error


def check_inputs(shapes: Sequence[tuple[str, tuple[int, ...]]]) -> None:
    """Raise InputError unless inputs with these names and shapes form a valid row."""
    _check_unique("the input names", [name for name, _ in shapes])
    if (value_count := sum(math.prod(shape) for _, shape in shapes)) > MAX_VALUE_COUNT:
        raise InputError(f"the inputs have {value_count:,} values per row; the limit is {MAX_VALUE_COUNT:,}")


def _check_unique(description: str, names: Sequence[str]) -> None:
    if len(set(names)) != len(names):
        raise InputError(f"{description} repeat {Counter(names).most_common(1)[0][0]!r}")
