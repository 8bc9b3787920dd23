"""The fleet file settings that earlier releases had, and their conversion by `cellcascade fleet migrate`."""

from collections.abc import MutableMapping
from typing import Any

Table = MutableMapping[str, Any]

REMOVED_SETTINGS = {
    "deltas.admission_control": "a hub machine always enforces deltas.max_concurrent_uploads",
    "learning.preload_onnx_runtime": "towers always load ONNX Runtime at start",
    "release.canary_enabled": "every generation has a trial; with release.canary_share = 0, it follows the release",
} | {
    f"{table}.{key}": replacement
    for table, keys, replacement in (
        ("cascade", "client_poll_ms batch_window_ms hub_poll_ms", "waits follow the slack of each link"),
        ("cascade", "local_margin_ms escalated_margin_ms", "the client library sets the final label"),
        ("cascade", "hub_batch_limit_ms", "hub workers schedule by deadline"),
        ("cascade", "latency_aware_routing hedging least_confident_first", "it is always on"),
        ("cascade", "hub_shedding fair_shedding hub_rate_limit", "it is always on"),
        ("links", "sync_target_delay_ms", "towers measure the jitter of their links"),
        ("links", "sync_pacing sync_backoff escalation_backoff access_credit", "it is always on"),
    )
    for key in keys.split()
}
"""`table.key`, and what the software does instead."""

REMOVED_TABLES = ("cascade",)


def find_obsolete_settings(document: Table) -> list[str]:
    return _find_obsolete_keys(document) or [f"[{table}]" for table in REMOVED_TABLES if document.get(table) == {}]


def _find_obsolete_keys(document: Table) -> list[str]:
    paths = (name.split(".") for name in REMOVED_SETTINGS)
    return [
        f"{table}.{key}"
        for table, key in paths
        if isinstance(document.get(table), MutableMapping) and key in document[table]
    ]


def migrate_settings(document: Table) -> list[str]:
    """Convert `document` in place, and return a description of each change."""
    changes = []
    for name in _find_obsolete_keys(document):
        table, key = name.split(".")
        value = document[table].pop(key)
        if (name, value) == ("release.canary_enabled", False):
            document[table]["canary_share"] = 0.0
            changes.append(f"Replaced {name} = false by release.canary_share = 0.")
        else:
            changes.append(f"Removed {name}: {REMOVED_SETTINGS[name]}.")
    for table in REMOVED_TABLES:
        if document.get(table) == {}:
            del document[table]
            changes.append(f"Removed the empty table [{table}].")
    return changes
