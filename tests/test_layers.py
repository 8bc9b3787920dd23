"""Imports point down the list of layers, as docs/architecture.md states."""

import ast
from pathlib import Path

import cellcascade

LAYERS = [
    {"__main__"},
    {"cli"},
    {"lab"},
    {"tower", "hub", "core", "client", "admin"},
    {"telemetry", "settings"},
    {"generation"},
    {"delta"},
    {"model", "link"},
    {"background"},
    {"node"},
    {"storage", "config", "protocol", "csv_table"},
    {"errors", "__init__", "__version__"},
]
DEPTHS = {package: depth for depth, packages in enumerate(LAYERS) for package in packages}


def list_imported_packages(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            names = [prefix + alias.name for alias in node.names]
            yield from (name.split(".")[1] for name in names if name.startswith("cellcascade."))


def test_imports_point_down():
    root = Path(cellcascade.__file__).parent
    imports = {
        (path.relative_to(root).with_suffix("").parts[0], imported, path.name)
        for path in root.rglob("*.py")
        for imported in list_imported_packages(path)
    }
    assert ("tower", "link", "daemon.py") in imports
    assert [item for item in imports if item[0] != item[1] and DEPTHS[item[0]] >= DEPTHS[item[1]]] == []
