"""Plain-text layout of command results."""

from collections.abc import Mapping, Sequence


def format_table(rows: Sequence[Mapping[str, object]]) -> str:
    """Use one line per row, whatever the terminal's width, so that no value is cut and the output suits grep."""
    if not rows:
        return "(none)"
    return _align_columns(
        [[name.upper() for name in rows[0]], *([_format_value(value) for value in row.values()] for row in rows)]
    )


def format_fields(fields: Mapping[str, object]) -> str:
    return _align_columns([[name, _format_value(value)] for name, value in fields.items()])


def format_share(share: float | None, digit_count: int = 0) -> str:
    return "-" if share is None else f"{share:.{digit_count}%}"


def remove_control_characters(text: str) -> str:
    """Text from other nodes must not break a line or send escape sequences to the terminal."""
    return text if text.isprintable() else "".join(item if item.isprintable() else " " for item in text)


def _format_value(value: object) -> str:
    return "-" if value in (None, "") else remove_control_characters(str(value))


def _align_columns(lines: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)
