"""Keeps the clients of a fleet's current schema working under the next one."""

import msgspec

from cellcascade.model.schema import InputSpec, OutputSpec, Schema
from cellcascade.model.spec import Floats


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
            return item
        return msgspec.structs.replace(other, action_costs=item.action_costs or other.action_costs)

    return Schema(tuple(map(inherit_input, schema.inputs)), tuple(map(inherit_output, schema.outputs)))


def add_missing_defaults(schema: Schema, current: Schema, typical_row: Floats) -> Schema:
    """Take a default from `typical_row` for each float32 value that the clients of `current` may omit."""

    def add_defaults(item: InputSpec) -> InputSpec:
        if item.dtype != "float32" or not any(other.name in schema.column_slices for other in current.inputs):
            return item
        values = typical_row[schema.column_slices[item.name]][_count_required_values(current, item.name) :]
        values = values[: max(len(values) - len(item.defaults), 0)]
        return msgspec.structs.replace(item, defaults=(*values.tolist(), *item.defaults))

    return Schema(tuple(map(add_defaults, schema.inputs)), schema.outputs)


def list_breaking_changes(schema: Schema, current: Schema) -> list[str]:
    """Return the reasons why a client of `current` would get errors or wrong answers under `schema`."""
    changes, inputs = [], {item.name: item for item in current.inputs}
    for item in schema.inputs:
        other = inputs.get(item.name, item)
        missing_count = _count_required_values(schema, item.name) - _count_required_values(current, item.name)
        if item.is_reshape_of(other) or not (item.is_prefix_of(other) or other.is_prefix_of(item)):
            changes.append(f"input {item.name!r} changes from {other} to {item}")
        elif missing_count > 0:
            changes.append(f"input {item.name!r} has {missing_count} new values without defaults")
        else:  # Clients without named inputs address columns by position.
            start, current_columns = schema.column_slices[item.name].start, current.column_slices.get(item.name)
            if start != current_columns.start if current_columns else start < current.column_count:
                changes.append(f"input {item.name!r} takes other columns of the row; add new values at its end")
    outputs = {item.name: item for item in schema.outputs}
    for old in current.outputs:
        if (new := outputs.get(old.name)) is None:
            changes.append(f"decision type {old.name} is removed")
        elif len(new.class_names) < len(old.class_names):
            changes.append(f"{old.name} has {len(new.class_names)} classes instead of {len(old.class_names)}")
        elif new.has_class_names and old.has_class_names and new.class_names[: len(old.class_names)] != old.class_names:
            changes.append(f"the {old.name} classes change from {list(old.class_names)} to {list(new.class_names)}")
    return changes


def _count_required_values(schema: Schema, input_name: str) -> int:
    return sum(item.value_count - len(item.defaults) for item in schema.inputs if item.name == input_name)
