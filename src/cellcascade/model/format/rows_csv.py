"""Reads labelled rows from a CSV file."""

from pathlib import Path

import numpy as np

from cellcascade.csv_table import read_table
from cellcascade.model.format.rows import MAX_FEATURE_MAGNITUDE
from cellcascade.model.spec import MAX_CLASS_COUNT, MAX_FEATURE_COUNT, DecisionType, Floats, LabelledRows

_REQUIRED_COLUMNS = ("decision_type", "label")
_DECISION_TYPES = {decision_type.label: decision_type for decision_type in DecisionType}


def read_rows_csv(path: Path) -> LabelledRows:
    """Read `decision_type` (a name) and `label` (a class index). The other named columns are the features, in order."""
    decision_types, features, labels = zip(*read_table(path, _REQUIRED_COLUMNS, _parse_row), strict=True)
    return LabelledRows(np.array(decision_types, np.uint8), np.array(features), np.array(labels, np.uint8))


def _parse_row(row: dict[str, str]) -> tuple[DecisionType, Floats, int]:
    decision_type, label = _DECISION_TYPES.get(row["decision_type"].lower()), row["label"].removesuffix(".0")
    if decision_type is None:
        raise ValueError(f"decision_type is {row['decision_type']!r}; expected {' or '.join(_DECISION_TYPES)}")
    if not label.isdecimal() or int(label) >= MAX_CLASS_COUNT:
        raise ValueError(f"label is {row['label']!r}; expected an integer from 0 to {MAX_CLASS_COUNT - 1}")
    features = [float(text) for name, text in row.items() if name and name not in _REQUIRED_COLUMNS]
    if not 1 <= len(features) <= MAX_FEATURE_COUNT:
        raise ValueError(f"expected 1 to {MAX_FEATURE_COUNT} feature columns, found {len(features)}")
    if not all(abs(value) <= MAX_FEATURE_MAGNITUDE for value in features):
        raise ValueError(f"a feature is NaN or its magnitude exceeds {MAX_FEATURE_MAGNITUDE:g}")
    return decision_type, np.array(features, np.float32), int(label)
