"""Reads labelled rows from a CSV file."""

import math
from pathlib import Path

import numpy as np

from cellcascade.csv_table import normalize_name, read_table
from cellcascade.model.schema import (
    IMPLICIT_INPUT_NAME,
    MAX_CLASS_COUNT,
    MAX_FEATURE_MAGNITUDE,
    MAX_VALUE_COUNT,
    InputSpec,
    Schema,
)
from cellcascade.model.spec import DecisionType, Floats, LabelledRows

_REQUIRED_COLUMNS = ("decision_type", "label")
_DECISION_TYPES = {decision_type.label: decision_type for decision_type in DecisionType}


def read_rows_csv(path: Path, schema: Schema | None = None) -> LabelledRows:
    """Read `decision_type` (a name) and `label` (a class index or name). The other named columns are the values.

    A value that `schema` names comes from the column of that name. The other values take the other columns, in order.
    """
    return read_named_rows(path, schema)[0]


def read_named_rows(path: Path, schema: Schema | None = None) -> tuple[LabelledRows, tuple[str, ...]]:
    """Also return the name of each value's column."""
    inputs: list[tuple[InputSpec, list[str]]] = []
    class_names = {output.name: output.class_names for output in schema.outputs} if schema else {}

    def parse_row(row: dict[str, str]) -> tuple[DecisionType, Floats, int]:
        decision_type = _DECISION_TYPES.get(row["decision_type"].lower())
        if decision_type is None:
            raise ValueError(f"decision_type is {row['decision_type']!r}; expected {' or '.join(_DECISION_TYPES)}")
        if not inputs:
            inputs.extend(_match_columns(schema, tuple(row)))
        columns = [
            item.pack_values([[_parse_value(name, row[name], item.dtype) for name in names]])[0]
            for item, names in inputs
        ]
        return (
            decision_type,
            np.concatenate(columns),
            _parse_label(row["label"], class_names.get(decision_type.label, ())),
        )

    decision_types, features, labels = zip(*read_table(path, _REQUIRED_COLUMNS, parse_row), strict=True)
    rows = LabelledRows(np.array(decision_types, np.uint8), np.array(features), np.array(labels, np.uint8))
    return rows, tuple(name for _, names in inputs for name in names)


def _match_columns(schema: Schema | None, header: tuple[str, ...]) -> list[tuple[InputSpec, list[str]]]:
    """Return each input with the names of its columns."""
    columns = [name for name in header if name and name not in _REQUIRED_COLUMNS]
    if not 1 <= len(columns) <= MAX_VALUE_COUNT:
        raise ValueError(f"expected 1 to {MAX_VALUE_COUNT} feature columns, found {len(columns)}")
    if schema is None:
        return [(InputSpec(IMPLICIT_INPUT_NAME, "float32", (len(columns),)), columns)]
    named_columns = {item: list(map(normalize_name, item.value_names)) for item in schema.inputs}
    for item, names in named_columns.items():
        if not names and item.value_count == 1 and normalize_name(item.name) in columns:
            names.append(normalize_name(item.name))
        if missing_names := [name for name in names if name not in columns]:
            raise ValueError(f"input {item.name!r} lacks the columns {', '.join(missing_names)}")
    value_count = sum(item.value_count for item in schema.inputs)
    if len(columns) != value_count and not all(named_columns.values()):
        raise ValueError(f"expected {value_count} feature columns, found {len(columns)}")
    others = (name for name in columns if not any(name in names for names in named_columns.values()))
    return [(item, names or [next(others) for _ in range(item.value_count)]) for item, names in named_columns.items()]


def _parse_label(text: str, class_names: tuple[str, ...]) -> int:
    if text in class_names:
        return class_names.index(text)
    class_count, digits = len(class_names) or MAX_CLASS_COUNT, text.removesuffix(".0")
    if not digits.isdecimal() or int(digits) >= class_count:
        raise ValueError(f"label is {text!r}; expected an integer from 0 to {class_count - 1}, or a class name")
    return int(digits)


def _parse_value(column: str, text: str, dtype: str) -> float:
    is_float = dtype == "float32"
    limit = MAX_FEATURE_MAGNITUDE if is_float else np.iinfo(dtype).max
    try:
        value = float(text) if is_float else int(text.removesuffix(".0"))
    except ValueError:
        value = math.nan
    if not abs(value) <= limit:
        expected = f"a number whose magnitude is at most {limit:g}" if is_float else f"all digits of an {dtype}"
        raise ValueError(f"column {column!r} is {text!r}; expected {expected}")
    return value
