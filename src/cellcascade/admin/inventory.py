"""Builds a fleet from a site inventory: a CSV file with one row per tower, hub machine and core node."""

import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import (
    FLEET_FORMAT_VERSION,
    LABEL_NAME_PATTERN,
    LABEL_VALUE_PATTERN,
    CoreNode,
    Fleet,
    Hub,
    HubMachine,
    Node,
    Tower,
    check_node_id,
)
from cellcascade.config.hosts import format_endpoint, normalize_host
from cellcascade.csv_table import read_table
from cellcascade.errors import InputError

EXAMPLE_INVENTORY_PATH = Path(__file__).with_name("example_inventory.csv")
DEFAULT_WATERMARK_DIRECTORY = "/var/cache/cellcascade"
"""It outlasts a reboot, and backups conventionally omit it. A lost watermark is safe, and a restored one is not."""
NODE_TYPES: dict[str, type[Node]] = {"tower": Tower, "hub": HubMachine, "core": CoreNode, "witness": CoreNode}
HUB_COLUMNS = ("access_budget_mbps", "core_budget_mbps")
"""Properties of a hub, given in the rows of its machines."""
SMALL_DECIMAL_COLUMNS = ("budget_mbps", "round_trip_ms", "loss")
DECIMAL_COLUMNS = {*SMALL_DECIMAL_COLUMNS, "peak_decisions_per_s", *HUB_COLUMNS}
NODE_COLUMNS = {name for node_type in NODE_TYPES.values() for name in node_type.__struct_fields__} - {
    "labels",
    "rehome_count",
    "routes",
    "witness",
}
STANDBY_KEYWORDS = {"none": False, "false": False, "default": True, "true": True}

EntryT = TypeVar("EntryT")
_Entry = tuple[Node, dict[str, str]]
"""A node with its row."""


@dataclass(frozen=True)
class Inventory:
    fleet: Fleet
    label_names: list[str]
    ignored_columns: list[str]


@dataclass(frozen=True)
class TowerInventory:
    towers: dict[str, Tower]
    setting_names: list[str]
    """The settings of a tower for which the file has a column."""
    other_nodes: list[HubMachine | CoreNode]
    label_names: list[str]
    ignored_columns: list[str]


def read_tower_inventory(path: Path) -> TowerInventory:
    """Read a whole inventory, or a list of towers, which needs only the columns `id` and `hub`."""
    node_ids: set[str] = set()

    def parse_row(row: dict[str, str]) -> _Entry:
        if (node := _parse_node({"role": "tower"} | row)).id in node_ids:
            raise InputError(f"id {node.id!r} is used twice")
        node_ids.add(node.id)
        return node, row

    entries = read_table(path, ("id", "hub"), parse_row)
    towers, label_names, ignored_columns = _label_towers(entries)
    return TowerInventory(
        {tower.id: tower for tower in towers},
        [name for name in Tower.__struct_fields__ if name in entries[0][1].keys() & NODE_COLUMNS - {"id"}],
        [node for node, _ in entries if isinstance(node, HubMachine | CoreNode)],
        label_names,
        ignored_columns,
    )


def _label_towers(entries: Sequence[_Entry]) -> tuple[tuple[Tower, ...], list[str], list[str]]:
    """Return the towers with their labels, the columns that became labels, and the ignored ones, such as free text."""
    rows = [(node, row) for node, row in entries if isinstance(node, Tower)]
    columns = entries[0][1].keys() - {"", "role", *NODE_COLUMNS, *HUB_COLUMNS}
    names = sorted(
        name
        for name in columns.difference(Tower.__struct_fields__, CoreNode.__struct_fields__)
        if re.match(LABEL_NAME_PATTERN, name)
        and all(re.match(LABEL_VALUE_PATTERN, row[name]) for _, row in rows if row[name])
    )
    towers = tuple(
        msgspec.structs.replace(tower, labels={name: row[name].lower() for name in names if row[name]})
        for tower, row in rows
    )
    return towers, names, sorted(columns.difference(names))


def read_inventory(path: Path) -> Inventory:
    entries = read_table(path, ("id", "role", "hub", "host"), lambda row: (_parse_node(row), row))
    towers, label_names, ignored_columns = _label_towers(entries)
    machines_by_hub_id = defaultdict(list)
    for node, row in entries:
        if isinstance(node, HubMachine):
            machines_by_hub_id[row["hub"].lower()].append((node, row))
    try:
        fleet = Fleet(
            format_version=FLEET_FORMAT_VERSION,
            cores=tuple(node for node, _ in entries if isinstance(node, CoreNode)),
            hubs=tuple(_build_hub(hub_id, machines) for hub_id, machines in machines_by_hub_id.items()),
            towers=towers,
            capacity=CapacitySettings(),
        )
        check_addresses(fleet)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    return Inventory(fleet, label_names, ignored_columns)


def check_addresses(fleet: Fleet) -> None:
    """Raise InputError if two nodes would listen on the same host and port."""
    owner_ids: dict[tuple[str, int], str] = {}
    nodes: list[HubMachine | CoreNode] = [*fleet.machines_by_id.values(), *fleet.cores]
    for node in nodes:
        for port in node.reserved_ports:
            owner_id = owner_ids.setdefault((normalize_host(node.host), port), node.id)
            if owner_id != node.id:
                endpoint = format_endpoint(node.host, port)
                raise InputError(f"{owner_id} and {node.id} both need {endpoint}; change a host or a port")


def _parse_node(row: dict[str, str]) -> Node:
    role = row["role"].lower()
    if role not in NODE_TYPES:
        raise InputError(f"role is {row['role']!r}; expected one of {', '.join(NODE_TYPES)}")
    values: dict[str, Any] = {name: value for name, value in row.items() if value and name in NODE_COLUMNS}
    for name in ("id", "hub") if role in ("tower", "hub") else ("id",):
        values[name] = row[name].lower()
        check_node_id(values[name], name)
    for name in values.keys() & {"host", "http_host"}:
        values[name] = re.sub(r"\A\[(.*:.*)\]\Z", r"\1", values[name])  # An IPv6 address as URLs write it.
    if text := values.get("standby_hub", "").lower():
        if text not in STANDBY_KEYWORDS:
            check_node_id(text, "standby_hub")
        values["standby_hub"] = STANDBY_KEYWORDS.get(text, text)
    values["witness"] = role == "witness"
    if role != "tower":
        values.setdefault("watermark_directory", DEFAULT_WATERMARK_DIRECTORY)
    node_type = NODE_TYPES[role]
    return _convert_entry({name: values[name] for name in node_type.__struct_fields__ if name in values}, node_type)


def _build_hub(hub_id: str, machines: list[tuple[HubMachine, dict[str, str]]]) -> Hub:
    if len(machines) != 3:
        raise InputError(f"hub {hub_id!r} has {len(machines)} rows with role hub; expected 3, one per machine")
    values: dict[str, Any] = {"id": hub_id, "machines": [machine for machine, _ in machines]}
    for name in HUB_COLUMNS:
        for text in (row[name] for _, row in machines if row.get(name)):
            if values.setdefault(name, text) != text:
                raise InputError(f"the machines of hub {hub_id!r} give {name} as both {values[name]} and {text}")
    return _convert_entry(values, Hub)


def _convert_decimal_comma(text: str, name: str, can_have_thousands: bool) -> str:
    if re.fullmatch(r"[1-9]\d{0,2}[,.]\d{3}", text) and ("," in text or can_have_thousands):
        thousands = int(re.sub(r"\D", "", text))
        raise InputError(f"{name} is {text!r}, which is ambiguous; write {thousands} or {thousands / 1000:.4f}")
    return text.replace(",", ".") if re.fullmatch(r"\d+,\d+", text) else text


def _convert_entry(values: dict[str, Any], entry_type: type[EntryT]) -> EntryT:
    for name in DECIMAL_COLUMNS & values.keys():
        values[name] = _convert_decimal_comma(
            values[name], f"{name} of {values['id']}", name not in SMALL_DECIMAL_COLUMNS
        )
    try:
        return msgspec.convert(values, entry_type, strict=False)
    except msgspec.ValidationError as error:
        if isinstance(error.__cause__, InputError):
            raise error.__cause__ from None
        message, _, name = str(error).removesuffix("`").partition(" - at `$.")
        context = f"{name} of {values['id']} is {values[name]!r}" if name in values else values["id"]
        raise InputError(f"{context}: {message}") from error
