"""Reads CSV files as recorders and spreadsheets write them."""

import csv
import re
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import TypeVar

from cellcascade.errors import InputError

DELIMITERS = ",\t;"
MAX_TITLE_LINE_COUNT = 20

_DECIMAL_COMMAS = {
    ";": re.compile(r"\A([+-]?\d+),(\d+(?:[eE][+-]?\d+)?)\Z"),
    "\t": re.compile(r"\A([+-]?\d+),(?!\d{3}\Z)(\d+)\Z"),  # With tabs, 1,234 may be a thousands separator.
}

RowT = TypeVar("RowT")


def read_table(
    path: Path,
    required_columns: Collection[str],
    parse_row: Callable[[dict[str, str]], RowT],
    aliases: Mapping[str, str] | None = None,
) -> list[RowT]:
    """Return `parse_row` of each row that is not empty. Its keys are the column names in lower snake case.

    The header is the first line that has `required_columns`. A ValueError of `parse_row` becomes an InputError
    that names the file and the line. `aliases` maps other names to those of absent columns. In a file with
    semicolons or tabs, a decimal comma becomes a point.
    """
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            lines = file.readlines()
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text: {error}") from error
    header_index, delimiter = _find_header(path, lines, required_columns, aliases or {})
    reader = csv.reader(lines[header_index:], delimiter=delimiter, skipinitialspace=True, strict=True)
    rows = []
    try:
        header = _normalize_header(next(reader), aliases or {})
        while header and not header[-1]:
            header.pop()
        if repeated := sorted({name for name in header if name and header.count(name) > 1}):
            raise ValueError(f"repeated columns: {', '.join(repeated)}")
        for fields in reader:
            values = [field.strip() for field in fields]
            if delimiter in _DECIMAL_COMMAS:
                values = [_DECIMAL_COMMAS[delimiter].sub(r"\1.\2", value) for value in values]
            if not any(values):
                continue
            if len(values) < len(header) or any(values[len(header) :]):
                raise ValueError(f"expected {len(header)} fields, found {len(values)}")
            rows.append(parse_row(dict(zip(header, values, strict=False))))
    except (ValueError, csv.Error) as error:
        raise InputError(f"{path}, line {header_index + reader.line_num}: {error}") from error
    if not rows:
        raise InputError(f"{path} has no rows")
    return rows


def _find_header(
    path: Path, lines: list[str], required_columns: Collection[str], aliases: Mapping[str, str]
) -> tuple[int, str]:
    """Return the header's line index and its delimiter."""
    fewest_missing = list(required_columns)
    for index, line in enumerate(lines[: MAX_TITLE_LINE_COUNT + 1]):
        delimiter = max(DELIMITERS, key=line.count)
        fields = next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True))
        names = _normalize_header(fields, aliases)
        missing = [name for name in required_columns if normalize_name(name) not in names]
        if not missing:
            return index, delimiter
        fewest_missing = min(fewest_missing, missing, key=len)
    raise InputError(f"{path} lacks the columns {', '.join(fewest_missing)}")


def _normalize_header(fields: list[str], aliases: Mapping[str, str]) -> list[str]:
    names = list(map(normalize_name, fields))
    return [name if aliases.get(name, name) in names else aliases[name] for name in names]


def normalize_name(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())
