"""Reads CSV files as recorders and spreadsheets write them."""

import csv
import functools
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
_NUMBER_PATTERNS = {
    ".": re.compile(r"[+-]?(?:\d*(?:\.\d*)?(?:[eE][+-]?\d+)?|[1-9]\d{0,2}(?:,\d{3})+(?:\.\d*)?)"),
    ",": re.compile(r"[+-]?(?:\d*(?:,\d*)?(?:[eE][+-]?\d+)?|[1-9]\d{0,2}(?:\.\d{3})+(?:,\d*)?)"),
}
"""By decimal mark. The other mark separates thousands."""
_USUAL_DECIMAL_MARKS = {",": ".", ";": ","}
"""By delimiter."""
_FORMULA = re.compile(r"'*\s*(?!-\d+(?:\.\d+)?\Z)[=+\-@]")
"""Matches what a spreadsheet would evaluate, also after `escape_formula`, which is therefore reversible."""

RowT = TypeVar("RowT")
_ColumnSelector = Callable[[tuple[str, ...]], Collection[str]]
"""Returns the columns of a header that the caller reads as numbers. No other column affects their format."""


class Table:
    """The rows of a file that are not empty, by column names in lower snake case. The file is read once."""

    def __init__(self, path: Path, required_columns: Collection[str], aliases: Mapping[str, str] | None = None) -> None:
        """The header is the first line that has `required_columns`. `aliases` maps other names to absent columns."""
        try:
            with path.open(encoding="utf-8-sig", newline="") as file:
                self._lines = file.readlines()
        except OSError as error:
            raise InputError(f"cannot read {path}: {error.strerror}") from error
        except UnicodeDecodeError as error:
            raise InputError(f"{path} is not UTF-8 text: {error}") from error
        self.path, self._aliases = path, aliases or {}
        self._header_index, self.delimiter = _find_header(path, self._lines, required_columns, self._aliases)

    def list_columns(self) -> list[str]:
        return _normalize_header(_split_line(self._lines[self._header_index], self.delimiter), self._aliases)

    def parse_rows(self, parse_row: Callable[[dict[str, str]], RowT]) -> list[RowT]:
        """Return `parse_row` of each row. Its ValueError becomes an InputError that names the file and the line."""
        lines, rows = self._lines[self._header_index :], []
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True, strict=True)
        has_escapes = any("'" in line for line in lines[1:])
        try:
            header = _normalize_header(next(reader), self._aliases)
            while header and not header[-1]:
                header.pop()
            if repeated := sorted({name for name in header if name and header.count(name) > 1}):
                raise ValueError(f"repeated columns: {', '.join(repeated)}")
            for fields in reader:
                if not any(values := [field.strip() for field in fields]):
                    continue
                if len(values) < len(header) or any(values[len(header) :]):
                    raise ValueError(f"expected {len(header)} fields, found {len(values)}")
                if has_escapes:
                    values = list(map(_unescape_formula, values))
                rows.append(parse_row(dict(zip(header, values, strict=False))))
        except (ValueError, csv.Error) as error:
            raise InputError(f"{self.path}, line {self._header_index + reader.line_num}: {error}") from error
        if not rows:
            raise InputError(f"{self.path} has no rows")
        return rows

    def parse_numeric_rows(
        self, select_columns: _ColumnSelector, parse_row: Callable[[dict[str, str]], RowT]
    ) -> list[RowT]:
        """Like `parse_rows`, but the numbers in the selected columns have a decimal point and no thousands separator.

        All of them must have one format. Raise InputError if no number shows what a separator in another one means.
        """
        select_columns = functools.cache(select_columns)
        decimal_mark = self._find_decimal_mark(select_columns)
        pattern, other_mark = _NUMBER_PATTERNS[decimal_mark], "," if decimal_mark == "." else "."

        def convert_row(row: dict[str, str]) -> RowT:
            for name in select_columns(tuple(row)):
                if ("," in (text := row[name]) or other_mark in text) and pattern.fullmatch(text):
                    row[name] = text.replace(other_mark, "").replace(",", ".")
            return parse_row(row)

        return self.parse_rows(convert_row)

    def _find_decimal_mark(self, select_columns: _ColumnSelector) -> str:
        proofs: dict[str, str] = {}  # By decimal mark, a number that is valid only with it.
        ambiguous_numbers: dict[str, str] = {}  # By separator, a number that is valid with both marks.

        def classify_numbers(row: dict[str, str]) -> None:
            for name in select_columns(tuple(row)):
                if "," in (text := row[name]) or "." in text:
                    marks = [mark for mark, pattern in _NUMBER_PATTERNS.items() if pattern.fullmatch(text)]
                    if len(marks) == 2:
                        ambiguous_numbers.setdefault(text[-4], f"{text!r} in column {name!r}")
                    elif marks and marks[0] not in proofs:
                        proofs[marks[0]] = f"{text!r} in column {name!r}"
            if len(proofs) == 2:
                raise ValueError(f"{proofs['.']} needs a decimal point, but {proofs[',']} a decimal comma; use one")

        self.parse_rows(classify_numbers)
        usual_mark = _USUAL_DECIMAL_MARKS.get(self.delimiter)
        decimal_mark = next(iter(proofs), usual_mark)
        if proofs:  # One stray number must not turn the delimiter's usual decimal mark into a thousands separator.
            number = ambiguous_numbers.get(usual_mark or "") if decimal_mark != usual_mark else None
        else:
            number = next((text for mark, text in ambiguous_numbers.items() if mark != usual_mark), None)
        if number:
            raise InputError(
                f"{self.path}: {number} may have a decimal mark or a thousands separator; "
                "save the numbers without thousands separators, and with more or fewer than three decimals"
            )
        return decimal_mark or "."


def read_table(
    path: Path, required_columns: Collection[str], parse_row: Callable[[dict[str, str]], RowT]
) -> list[RowT]:
    """Return `Table.parse_rows` of a file whose numbers are too few to show their format.

    In a file with semicolons or tabs, an unambiguous decimal comma becomes a point.
    """
    table = Table(path, required_columns)
    if (pattern := _DECIMAL_COMMAS.get(table.delimiter)) is None:
        return table.parse_rows(parse_row)
    return table.parse_rows(lambda row: parse_row({name: pattern.sub(r"\1.\2", text) for name, text in row.items()}))


def _find_header(
    path: Path, lines: list[str], required_columns: Collection[str], aliases: Mapping[str, str]
) -> tuple[int, str]:
    """Return the header's line index and its delimiter."""
    fewest_missing = list(required_columns)
    for index, line in enumerate(lines[: MAX_TITLE_LINE_COUNT + 1]):
        delimiter = max(DELIMITERS, key=line.count)
        names = _normalize_header(_split_line(line, delimiter), aliases)
        missing = [name for name in required_columns if normalize_name(name) not in names]
        if not missing:
            return index, delimiter
        fewest_missing = min(fewest_missing, missing, key=len)
    raise InputError(f"{path} lacks the columns {', '.join(fewest_missing)}")


def _split_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True))


def _normalize_header(fields: list[str], aliases: Mapping[str, str]) -> list[str]:
    names = [normalize_name(_unescape_formula(field)) for field in fields]
    return [name if aliases.get(name, name) in names else aliases[name] for name in names]


def normalize_name(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def escape_formula(text: str) -> str:
    """Return `text` as a field that a spreadsheet does not evaluate. `Table` reads the original text."""
    return f"'{text}" if _FORMULA.match(text) else text


def _unescape_formula(field: str) -> str:
    return field[1:] if field.startswith("'") and _FORMULA.match(field) else field
