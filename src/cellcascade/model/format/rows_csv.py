"""Reads and writes labelled rows as a CSV file."""

import csv
import io
import itertools
import math
import re
import reprlib
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellcascade.csv_table import Table, escape_formula, normalize_name
from cellcascade.errors import InputError
from cellcascade.model.schema import (
    IMPLICIT_INPUT_NAME,
    MAX_CLASS_COUNT,
    MAX_FEATURE_MAGNITUDE,
    MAX_VALUE_COUNT,
    InputSpec,
    OutputSpec,
    Schema,
    decode_schema,
    encode_schema,
)
from cellcascade.model.spec import DecisionType, Floats, LabelledRows

_REQUIRED_COLUMNS = ("decision_type", "label")
_PROBABILITY_COLUMN = re.compile(r"(tower|hub)_probability_(.+)")
_MIN_NAMED_CLASS_ROWS = 5
"""A rarer name is probably a typing error."""
_NUMBER_OR_BLANK = re.compile(r"[-+.,\d]*|[-+.,\d]+e[-+]?\d+|nan", re.IGNORECASE)
_DECISION_TYPES = {decision_type.label: decision_type for decision_type in DecisionType}


class RowsFile:
    """A file with the columns `decision_type` (a name), `label` (a class index or name) and the values.

    A value that a schema names comes from the column of that name. The other values take the other columns, in order.
    The optional columns `tower_probability_N` and `hub_probability_N` hold a framework's answers for class index N.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._table = Table(path, _REQUIRED_COLUMNS)
        self._features: dict[tuple[InputSpec, ...] | None, tuple[Floats, tuple[str, ...]]] = {}

    def infer_schema(
        self, declared_classes: Mapping[str, tuple[str, ...] | None], inputs: tuple[InputSpec, ...] = ()
    ) -> Schema:
        """Return the schema that the labels state, and without `inputs` the header. Classes are by decision type."""
        if not inputs:
            names = self.parse_features(None)[1]
            inputs = (item := InputSpec(IMPLICIT_INPUT_NAME, "float32", (len(names),)),)
            if names != item.list_value_names():  # `format_rows_csv` derives those for unnamed values.
                inputs = (replace(item, value_names=names),)
            self._features[inputs] = self._features[None]
        counts: dict[DecisionType, Counter[str]] = defaultdict(Counter)
        for decision_type, label in self._table.parse_rows(lambda row: (_parse_decision_type(row), row["label"])):
            counts[decision_type][label] += 1
        outputs = []
        for decision_type, label_counts in sorted(counts.items()):
            name = decision_type.label
            try:
                outputs.append(OutputSpec(name, declared_classes.get(name) or _infer_classes(label_counts)))
            except ValueError as error:
                raise InputError(
                    f"{self.path}: {name} {error}. Correct the labels, or list the classes as "
                    f"outputs.{name}.classes in the --schema file"
                ) from error
        return decode_schema(encode_schema(Schema(inputs, tuple(outputs))))  # Decoding checks the limits.

    def parse_rows(self, schema: Schema | None) -> LabelledRows:
        features = self.parse_features(schema)[0]
        class_names = {output.name: output.class_names for output in schema.outputs} if schema else {}
        labels_by_type: dict[DecisionType, set[str]] = {}

        def parse_label(row: dict[str, str]) -> tuple[DecisionType, str]:
            decision_type = _parse_decision_type(row)
            label = _normalize_label(row["label"], class_names.get(decision_type.label, ()))
            labels_by_type.setdefault(decision_type, set()).add(label)
            return decision_type, label

        entries = self._table.parse_rows(parse_label)
        try:
            indices = {key: _map_labels(item, class_names.get(key.label, ())) for key, item in labels_by_type.items()}
        except ValueError as error:
            raise InputError(f"{self.path}: {error}") from error
        labels = np.array([indices[decision_type][label] for decision_type, label in entries], np.uint8)
        return LabelledRows(np.array([decision_type for decision_type, _ in entries], np.uint8), features, labels)

    def parse_unlabelled_rows(self, schema: Schema) -> LabelledRows:
        """Return rows whose labels are 0, for a `schema` whose classes are not known yet."""
        decision_types = np.array(self._table.parse_rows(_parse_decision_type), np.uint8)
        return LabelledRows(decision_types, self.parse_features(schema)[0], np.zeros_like(decision_types))

    def parse_probabilities(self, role: str) -> Floats | None:
        """Return the probabilities of `role` by row and class index, with NaN for empty fields and absent columns."""
        indices = {}
        for match in filter(None, map(_PROBABILITY_COLUMN.fullmatch, self._table.list_columns())):
            if not match[2].isdecimal() or int(match[2]) >= MAX_CLASS_COUNT:
                raise InputError(f"{self.path}: column {match[0]!r} must end in a class index, such as 0 or 1")
            if match[1] == role:
                indices[match[0]] = int(match[2])
        if not indices:
            return None
        values = self._table.parse_numeric_rows(
            lambda header: list(indices), lambda row: [_parse_probability(name, row[name]) for name in indices]
        )
        probabilities = np.full((len(values), max(indices.values()) + 1), np.nan, np.float32)
        probabilities[:, list(indices.values())] = values
        return probabilities

    def parse_features(self, schema: Schema | None) -> tuple[Floats, tuple[str, ...]]:
        """Return the rows of the inputs of `schema`, and the name of each value's column."""
        inputs: list[tuple[InputSpec, list[str]]] = []

        def select_columns(header: tuple[str, ...]) -> list[str]:
            inputs[:] = _match_columns(schema, header)
            return [name for _, names in inputs for name in names]

        def parse_row(row: dict[str, str]) -> Floats:
            values = ([_parse_value(name, row[name], item.dtype) for name in names] for item, names in inputs)
            return np.concatenate([item.pack_values([part])[0] for (item, _), part in zip(inputs, values, strict=True)])

        if (key := schema.inputs if schema else None) not in self._features:
            features = np.array(self._table.parse_numeric_rows(select_columns, parse_row))
            self._features[key] = features, tuple(name for _, names in inputs for name in names)
        return self._features[key]


def read_rows_csv(path: Path, schema: Schema | None = None) -> LabelledRows:
    return RowsFile(path).parse_rows(schema)


def format_rows_csv(rows: LabelledRows, schema: Schema) -> str:
    """Return the text from which `RowsFile` reads `rows` again, bit for bit. Labels are class names."""
    labels = {item.name: list(map(escape_formula, item.class_names)) for item in schema.outputs}
    writer = csv.writer(text := io.StringIO())
    writer.writerow([*_REQUIRED_COLUMNS, *map(escape_formula, _list_column_names(schema))])
    inputs = schema.unpack_rows(rows.features).values()
    for index, decision_type in enumerate(map(DecisionType, rows.decision_types.tolist())):
        values = itertools.chain.from_iterable(item[index].flat for item in inputs)
        writer.writerow([decision_type.label, labels[decision_type.label][rows.labels[index]], *map(str, values)])
    content = text.getvalue()
    return content if content.isascii() else f"\ufeff{content}"  # Excel reads UTF-8 only after a byte order mark.


def _list_column_names(schema: Schema) -> list[str]:
    """Return the names of the values' columns. Raise InputError if a reader would confuse two columns."""
    names = [name for item in schema.inputs for name in item.list_value_names()]
    prefixes = (item.name for item in schema.inputs for _ in range(item.value_count))
    counts = Counter(map(normalize_name, names))
    names = [
        f"{prefix}_{name}" if counts[normalize_name(name)] > 1 else name
        for prefix, name in zip(prefixes, names, strict=True)
    ]
    counts = Counter(map(normalize_name, (*_REQUIRED_COLUMNS, *names)))
    for name in names:
        if counts[key := normalize_name(name)] > 1 or not key or _PROBABILITY_COLUMN.fullmatch(key):
            raise InputError(f"a rows file cannot have the column {name!r}, which is reserved or repeated; rename it")
    return names


def _parse_decision_type(row: dict[str, str]) -> DecisionType:
    if (decision_type := _DECISION_TYPES.get(row["decision_type"].lower())) is None:
        raise ValueError(f"decision_type is {row['decision_type']!r}; expected {' or '.join(_DECISION_TYPES)}")
    return decision_type


def _match_columns(schema: Schema | None, header: tuple[str, ...]) -> list[tuple[InputSpec, list[str]]]:
    """Return each input with the names of its columns."""
    columns = [name for name in header if name and name not in _REQUIRED_COLUMNS]
    columns = list(itertools.filterfalse(_PROBABILITY_COLUMN.fullmatch, columns))
    if not 1 <= len(columns) <= MAX_VALUE_COUNT:
        raise ValueError(f"expected 1 to {MAX_VALUE_COUNT} feature columns, found {len(columns)}")
    if schema is None:
        return [(InputSpec(IMPLICIT_INPUT_NAME, "float32", (len(columns),)), columns)]
    named_columns = {item: list(map(normalize_name, item.value_names)) for item in schema.inputs}
    for item, names in named_columns.items():
        if item.value_names == replace(item, value_names=()).list_value_names() and set(names).isdisjoint(columns):
            names.clear()  # Up to release 0.5, retraining stored the names that an export had derived.
        if not names and item.value_count == 1 and normalize_name(item.name) in columns:
            names.append(normalize_name(item.name))
    use_counts = Counter(itertools.chain(*named_columns.values()))
    readers: dict[str, InputSpec] = {}
    for item, names in named_columns.items():
        for index, name in enumerate(names):
            if use_counts[name] > 1 and (prefixed_name := normalize_name(f"{item.name}_{name}")) in columns:
                names[index] = prefixed_name
            if names[index] in readers:
                raise ValueError(
                    f"inputs {readers[names[index]].name!r} and {item.name!r} would both read column {names[index]!r}; "
                    f"name a column {normalize_name(f'{item.name}_{name}')}, or give the values distinct names"
                )
            readers[names[index]] = item
        if missing_names := [name for name in names if name not in columns]:
            raise ValueError(f"input {item.name!r} lacks the columns {', '.join(missing_names)}")
    value_count = sum(item.value_count for item in schema.inputs)
    if len(columns) != value_count and not all(named_columns.values()):
        raise ValueError(f"expected {value_count} feature columns, found {len(columns)}")
    others = (name for name in columns if name not in readers)
    return [(item, names or [next(others) for _ in range(item.value_count)]) for item, names in named_columns.items()]


def _infer_classes(label_counts: Counter[str]) -> tuple[str, ...]:
    """Return the indices up to the highest label, or the sorted names, as scikit-learn orders them."""
    numbers = sorted(filter(_NUMBER_OR_BLANK.fullmatch, label_counts))
    names = sorted(label_counts.keys() - set(numbers))
    if not names:
        return tuple(map(str, range(max(1, *(int(_normalize_label(text, ())) for text in numbers)) + 1)))
    if numbers:
        raise ValueError(f"has the labels {numbers[0]!r} and {names[0]!r}; expected only indices or only names")
    if not 2 <= len(names) <= MAX_CLASS_COUNT:
        raise ValueError(f"has {len(names)} distinct labels; expected 2 to {MAX_CLASS_COUNT}")
    spellings: dict[str, str] = {}
    for name in names:
        if (other := spellings.setdefault(unicodedata.normalize("NFKC", name).casefold(), name)) != name:
            raise ValueError(f"has the labels {other!r} and {name!r}, which differ only in case or encoding")
        if label_counts[name] < _MIN_NAMED_CLASS_ROWS:
            raise ValueError(f"label {name!r} has {label_counts[name]} rows; a class needs {_MIN_NAMED_CLASS_ROWS}")
    return tuple(names)


def _normalize_label(text: str, class_names: tuple[str, ...]) -> str:
    """Return a class name or the digits of a class index."""
    if text in class_names:
        return text
    class_count, digits = len(class_names) or MAX_CLASS_COUNT, re.sub(r"[.,]0{1,2}\Z", "", text)
    if (point_text := text.replace(",", ".")) in class_names:  # A spreadsheet saves the name 2.4 as 2,4.
        return point_text
    if digits not in class_names and (not digits.isdecimal() or int(digits) >= class_count):
        has_names = any(name != str(index) for index, name in enumerate(class_names))
        names_text = f", or one of {reprlib.repr(list(class_names))}" if has_names else "; the classes have no names"
        raise ValueError(f"label is {text!r}; expected an integer from 0 to {class_count - 1}{names_text}")
    return digits


def _map_labels(labels: set[str], class_names: tuple[str, ...]) -> dict[str, int]:
    """Return the class index of each of the `labels` of one decision type.

    If a label is both the name of one class and the index of another, the other labels must show which it is.
    """
    by_name = {label: class_names.index(label) for label in labels if label in class_names}
    class_count = len(class_names) or MAX_CLASS_COUNT
    by_index = {label: int(label) for label in labels if label.isdecimal() and int(label) < class_count}
    conflicts = sorted(label for label, index in by_name.items() if by_index.get(label, index) != index)
    has_only_names, has_only_indices = by_name.keys() == labels, by_index.keys() == labels
    if not conflicts or (has_only_names and (not has_only_indices or len(labels) == class_count)):
        return by_index | by_name
    if has_only_indices and not has_only_names:
        return by_index
    raise ValueError(
        f"label {conflicts[0]!r} may be a class index or one of the class names {list(class_names)}; "
        "use only names or only indices, and include a row of every class"
    )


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


def _parse_probability(column: str, text: str) -> float:
    if text.lower() in ("", "nan"):
        return math.nan
    if not -1e-6 <= (value := _parse_value(column, text, "float32")) <= 1 + 1e-6:
        raise ValueError(f"column {column!r} is {text!r}; expected a probability from 0 to 1, not a logit")
    return value
