"""Edits of the fleet file that tomlkit alone would get wrong."""

import re
from collections.abc import Collection

import tomlkit


def parse_document(text: str) -> tomlkit.TOMLDocument:
    """Without a final newline, tomlkit would append the next entry to the last line, which may be a comment."""
    return tomlkit.parse(text if text.endswith("\n") else f"{text}\n")


def parse_without_entries(text: str, array_name: str, indices: Collection[int]) -> tomlkit.TOMLDocument:
    """Parse `text` without the entries `indices` of `array_name`, and without their tables, such as `towers.routes`.

    The comments after an entry's last setting stay, because they describe the next table.
    """
    name_pattern = rf"""[ \t"']*{array_name}[ \t"']*"""
    starts = [header.start() for header in re.finditer(rf"(?m)^[ \t]*\[\[{name_pattern}\]\]", text)]
    if not starts:  # The entries are inline tables.
        document = parse_document(text)
        for index in sorted(indices, reverse=True):
            del document[array_name][index]
        return document
    next_header_pattern = re.compile(rf"(?m)^[ \t]*\[(?!\[?{name_pattern}\.)|\Z")
    parts, offset = [], 0
    for index in sorted(indices):
        next_header = next_header_pattern.search(text, text.index("]]", starts[index]))
        assert next_header
        lines = text[starts[index] : next_header.start()].splitlines(keepends=True)
        last_index = max(index for index, line in enumerate(lines) if line.strip()[:1] not in ("", "#"))
        parts += [text[offset : starts[index]], "".join(lines[last_index + 1 :]).lstrip("\n")]
        offset = next_header.start()
    return parse_document("".join(parts) + text[offset:])
