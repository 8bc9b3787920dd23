"""Edits of the fleet file that tomlkit alone would get wrong."""

import re

import tomlkit

_ENTRY_HEADER = re.compile(r"""(?m)^[ \t]*\[\[[ \t"']*towers[ \t"']*\]\]""")
_NEXT_HEADER = re.compile(r"""(?m)^[ \t]*\[(?![ \t"']*towers[ \t"']*\.)|\Z""")
"""A `[towers.routes]` table belongs to the preceding entry."""


def parse_document(text: str) -> tomlkit.TOMLDocument:
    """Without a final newline, tomlkit would append the next entry to the last line, which may be a comment."""
    return tomlkit.parse(text if text.endswith("\n") else f"{text}\n")


def delete_tower_table(text: str, index: int) -> str | None:
    """Return `text` without its `[[towers]]` table `index`, or None if the towers are inline tables.

    The comments after the entry's last setting stay, because they describe the next table.
    """
    if not (headers := list(_ENTRY_HEADER.finditer(text))):
        return None
    start, next_header = headers[index].start(), _NEXT_HEADER.search(text, headers[index].end())
    assert next_header
    lines = text[start : next_header.start()].splitlines(keepends=True)
    last_index = max(index for index, line in enumerate(lines) if line.strip() and not line.lstrip().startswith("#"))
    return text[:start] + "".join(lines[last_index + 1 :]).lstrip("\n") + text[next_header.start() :]
