"""A tower or a hub machine neither copies a setting at its start nor sleeps through a change of one."""

import ast
import re
from pathlib import Path

import cellcascade

ROOT = Path(cellcascade.__file__).parent
SETTING = re.compile(r"fleet\.(links|learning|deltas|release|distribution|telemetry|workers)\.\w+|\.chunk_bytes")
PERMITTED_USES = {
    ("link/relay.py", ".chunk_bytes"),  # It is created for each attempt.
    ("tower/generations/machine_source.py", ".chunk_bytes"),  # It is created for each download.
}


def list_lasting_expressions(tree):
    """Yield the values that constructors assign, and the durations of plain sleeps."""
    for node in ast.walk(tree):
        if isinstance(node, ast.FunctionDef) and node.name == "__init__":
            yield from (item.value for item in ast.walk(node) if isinstance(item, ast.Assign))
        elif isinstance(node, ast.Call) and ast.unparse(node.func) == "asyncio.sleep":
            yield node.args[0]


def test_no_constructor_or_sleep_keeps_the_value_of_a_setting():
    uses = {
        (str(path.relative_to(ROOT)), match[0])
        for package in ("hub", "link", "tower")
        for path in (ROOT / package).rglob("*.py")
        for expression in list_lasting_expressions(ast.parse(path.read_text()))
        for match in SETTING.finditer(ast.unparse(expression))
    }
    assert uses == PERMITTED_USES
