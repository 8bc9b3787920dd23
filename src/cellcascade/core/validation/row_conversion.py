"""Converts labelled rows to another schema, so that two pairs can be compared on what both support."""

import dataclasses

import numpy as np

from cellcascade.core.validation.recent_rows import WeightedRows
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import convert_features
from cellcascade.model.spec import DecisionType, LabelledRows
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
    features = convert_features(kept.rows.features, source, target)
    converted = LabelledRows(kept.rows.decision_types, features, labels[labels >= 0].astype(np.uint8))
    return kept, dataclasses.replace(kept, rows=converted)
