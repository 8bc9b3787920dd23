"""Imports point down the list of layers, as docs/architecture.md states."""

import ast
from pathlib import Path

import pytest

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
ROLE_LAYERS = {
    "core": [
        {"daemon"},
        {"service", "settings_service", "dashboard", "decision_queries"},
        {
            "operator_service",
            "release_server",
            "rollout_service",
            "registry_service",
            "revocation_service",
            "confirmed_versions",
            "format_gate",
            "operator_gate",
        },
        {"recovery"},
        {"quorum"},
        {"folding"},
        {"release"},
        {"store", "validation"},
        {"policy"},
        {"audit", "fleet_status", "polling", "heap_trimmer", "http_server"},
        {"admission_queue", "channel_keeper", "contacts", "relay"},
    ],
    "tower": [
        {"process"},
        {"handover"},
        {"daemon"},
        {"api", "generations", "log"},
        {"decisions"},
        {"escalation", "deltas"},
        {"row"},
    ],
    "hub": [{"daemon"}, {"deltas", "escalation", "generations", "query_relay"}, {"topology", "coalescer"}],
}


def list_imported_parts(path, package):
    """Yield the direct parts of `package` that the module at `path` imports."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            for name in (prefix + alias.name for alias in node.names):
                if name.startswith(f"{package}."):
                    yield name.removeprefix(f"{package}.").partition(".")[0]


@pytest.mark.parametrize("role", ["", *ROLE_LAYERS])
def test_imports_point_down(role):
    root, package = Path(cellcascade.__file__).parent / role, f"cellcascade.{role}".rstrip(".")
    depths = {part: depth for depth, parts in enumerate(ROLE_LAYERS.get(role, LAYERS)) for part in parts}
    imports = {
        (path.relative_to(root).with_suffix("").parts[0], imported, path.name)
        for path in root.rglob("*.py")
        for imported in list_imported_parts(path, package)
    }
    assert any(name == "daemon.py" for _, _, name in imports)
    assert [item for item in imports if item[0] != item[1] and depths[item[0]] >= depths[item[1]]] == []
