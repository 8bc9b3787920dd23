"""Converts labelled rows to another schema, so that two pairs can be compared on what both support."""

import dataclasses

import numpy as np

from cellcascade.core.validation.recent_rows import WeightedRows
from cellcascade.errors import InputError
from cellcascade.model.schema import Schema, find_source_input
from cellcascade.model.spec import DecisionType, Floats, LabelledRows
from cellcascade.model.training.action_costs import map_classes


def convert_rows(rows: WeightedRows, source: Schema, target: Schema) -> tuple[WeightedRows, WeightedRows]:
    """Return the `rows` whose class `target` has, in the schema `source` and in `target`.

    Raise InputError if `target` reads a value that `source` lacks and that has no default.
    """
    if source.identity == target.identity:
        return rows, rows
    target_outputs, label_table = {output.name: output for output in target.outputs}, np.full((256, 256), -1, np.int16)
    for decision_type in DecisionType:
        for output in source.outputs:
            if output.name == decision_type.label and output.name in target_outputs:
                indices = map_classes(output, target_outputs[output.name])
                label_table[decision_type, : len(indices)] = indices
    labels = label_table[rows.rows.decision_types, rows.rows.labels]
    kept = rows[labels >= 0]
    features = _convert_features(kept.rows.features, source, target)
    converted = LabelledRows(kept.rows.decision_types, features, labels[labels >= 0].astype(np.uint8))
    return kept, dataclasses.replace(kept, rows=converted)


def _convert_features(features: Floats, source: Schema, target: Schema) -> Floats:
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
