"""Keeps the clients of a fleet's current schema working under the next one."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.client_schema import FLAT_ROW_NAME, ClientSchema, Inputs
from cellcascade.model.schema import InputSpec, OutputSpec, Schema, find_source_input
from cellcascade.model.spec import DecisionType, Floats


def inherit_declarations(schema: Schema, current: Schema) -> Schema:
    """Give the unchanged inputs and outputs of `schema` the names, defaults and action costs that it omits."""
    current_inputs = {(item.name, item.dtype, item.shape): item for item in current.inputs}
    current_outputs = {(item.name, len(item.class_names)): item for item in current.outputs}

    def inherit_input(item: InputSpec) -> InputSpec:
        other = current_inputs.get((item.name, item.dtype, item.shape), item)
        if not item.is_prefix_of(other):
            return item
        names = item.value_names or other.value_names
        return msgspec.structs.replace(item, defaults=item.defaults or other.defaults, value_names=names)

    def inherit_output(item: OutputSpec) -> OutputSpec:
        other = current_outputs.get((item.name, len(item.class_names)), item)
        if item.has_class_names and item.class_names != other.class_names:
            if not _keeps_class_indices(schema, other):
                return item
            other = msgspec.structs.replace(other, class_names=item.class_names)  # The classes get their first names.
        return msgspec.structs.replace(other, action_costs=item.action_costs or other.action_costs)

    return Schema(tuple(map(inherit_input, schema.inputs)), tuple(map(inherit_output, schema.outputs)))


def add_missing_defaults(schema: Schema, current: Schema, typical_row: Floats | None) -> Schema:
    """Give a default to each value that the clients of `current` may omit.

    An existing value keeps its default, and a new float32 value takes that of `typical_row`.
    """
    current_inputs = {item.name: item for item in current.inputs}
    if current_inputs.keys().isdisjoint(schema.column_slices):
        return schema

    def add_defaults(item: InputSpec) -> InputSpec:
        other = current_inputs.get(item.name)
        if other and not other.has_element_type_of(item):
            return item
        start, defaults = (_count_required_values(other), list(other.defaults)) if other else (0, [])
        if typical_row is not None and item.dtype == "float32":
            defaults += typical_row[schema.column_slices[item.name]][start + len(defaults) :].tolist()
        if not 0 < (missing_count := _count_required_values(item) - start) <= len(defaults):
            return item
        return msgspec.structs.replace(item, defaults=(*defaults[:missing_count], *item.defaults))

    return Schema(tuple(map(add_defaults, schema.inputs)), schema.outputs)


def convert_features(features: Floats, source: Schema, target: Schema) -> Floats:
    """Return rows of `source` as rows of `target`, by the names of inputs and values, or raise InputError."""
    converted = np.tile(target.default_row, (len(features), 1))
    for item in target.inputs:
        other = find_source_input(source.inputs, item, max(len(source.inputs), len(target.inputs)))
        columns = converted[:, target.column_slices[item.name]]
        if other is not None:
            values = features[:, source.column_slices[other.name]]
            if item.is_prefix_of(other) or other.is_prefix_of(item):
                width = min(item.column_count, other.column_count)
                columns[:, :width] = values[:, :width]
            elif item.is_float_vector and other.is_float_vector:
                for index, name in enumerate(item.value_names):
                    if name in other.value_names:
                        columns[:, index] = values[:, other.value_names.index(name)]
            else:
                raise InputError(f"input {item.name!r} is {item} in one pair and {other} in the other")
        if np.isnan(columns).any():
            raise InputError(f"the rows lack values of input {item.name!r} that have no default")
    return converted


def list_breaking_changes(schema: Schema, current: Schema) -> list[str]:
    """Return the reasons why a client of `current` would get errors or wrong answers under `schema`.

    The requests and outcomes of such a client pass through the code with which a tower reads them.
    """
    changes = list(_list_changed_declarations(schema, current))
    if not changes and (change := next(_list_misread_requests(schema, current), None)):
        changes.append(change)
    outputs = {item.name: item for item in schema.outputs}
    for old in current.outputs:
        if (new := outputs.get(old.name)) is None:
            changes.append(f"decision type {old.name} is removed")
        elif len(new.class_names) < len(old.class_names):
            changes.append(f"{old.name} has {len(new.class_names)} classes instead of {len(old.class_names)}")
        elif not _keeps_class_indices(schema, old):
            changes.append(f"the {old.name} classes change from {list(old.class_names)} to {list(new.class_names)}")
        elif old.action_costs and not new.action_costs and len(new.class_names) > len(old.class_names):
            changes.append(f"{old.name} has new classes, so it needs new action_costs")
    return changes


def _list_changed_declarations(schema: Schema, current: Schema) -> Iterator[str]:
    """Yield the inputs whose meaning changes, which a tower cannot detect, or that lack names or defaults."""
    current_inputs = {item.name: item for item in current.inputs}
    for item in schema.inputs:
        other = current_inputs.get(item.name, item)
        new_count = _count_required_values(item) - (_count_required_values(other) if item.name in current_inputs else 0)
        if item.is_reshape_of(other) or not (item.is_prefix_of(other) or other.is_prefix_of(item)):
            yield f"input {item.name!r} changes from {other} to {item}"
        elif new_count > 0:
            yield f"input {item.name!r} has {new_count} new values without defaults"
        elif other.value_names and not item.value_names:
            yield f"input {item.name!r} is {other}, so its {item.value_count} values need names"


def _list_misread_requests(schema: Schema, current: Schema) -> Iterator[str]:
    """Yield how `schema` refuses a valid request of `current`, or gives its values to other inputs."""
    client = ClientSchema()
    for inputs, sent_counts in _build_requests(current):
        expected_row = client.assemble_rows(current, inputs)[0]
        try:
            row = client.assemble_rows(schema, inputs)[0]
        except InputError as error:
            yield f"a request would fail: {error}"
            continue
        for item in current.inputs:
            column_count = sent_counts.get(item.name, 0) * item.column_count // item.value_count
            columns = schema.column_slices.get(item.name, slice(0))
            expected = expected_row[current.column_slices[item.name]][:column_count]
            if not np.array_equal(row[columns][:column_count], expected):
                yield f"input {item.name!r} takes other columns of a flat row; add new values at its end"


def _build_requests(schema: Schema) -> Iterator[tuple[Inputs, dict[str, int]]]:
    """Yield the longest and the shortest requests of `schema`, each with its number of values by input name."""
    full_counts = {item.name: item.value_count for item in schema.inputs}
    required_counts = {item.name: count for item in schema.inputs if (count := _count_required_values(item))}
    shaped = {item.name: _create_values(item.value_count, item.dtype, item.shape) for item in schema.inputs}
    yield shaped, full_counts
    if required_counts:
        yield {name: shaped[name].reshape(1, -1)[:, :count] for name, count in required_counts.items()}, required_counts
    float_counts = {item.name: item.value_count for item in schema.inputs if item.dtype == "float32"}
    if float_counts and required_counts.keys() <= float_counts.keys():
        yield {FLAT_ROW_NAME: _create_values(sum(float_counts.values()), "float32", (-1,))}, float_counts


def _create_values(value_count: int, dtype: str, shape: tuple[int, ...]) -> Floats:
    """Return one row of distinct values, which are unlikely to equal a default."""
    values = np.arange(value_count) + 1e5 * math.pi
    return values.astype(dtype).reshape(1, *shape)


def _keeps_class_indices(schema: Schema, old: OutputSpec) -> bool:
    """Return whether outcomes with the class names of `old` keep their indices. Unnamed classes may get names."""
    client = ClientSchema(class_names=old.class_names, ignore_unknown=not old.has_class_names)
    indices = np.arange(len(old.class_names), dtype=np.uint8)
    decision_types = np.full_like(indices, DecisionType[old.name.upper()])
    try:
        labels = client.map_labels(schema, decision_types, indices)
    except InputError:
        return False
    return bool(((labels == indices) | (labels < 0)).all())


def _count_required_values(item: InputSpec) -> int:
    return item.value_count - len(item.defaults)
