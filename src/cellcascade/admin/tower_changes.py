"""Computes the changes to a fleet's towers that an inventory or the move of a hub calls for. No I/O."""

from collections.abc import Sequence
from typing import Any

from cellcascade.admin.inventory import TowerInventory
from cellcascade.config.fleet import Fleet, Tower
from cellcascade.errors import InputError

TowerChanges = dict[str, dict[str, Any] | None]
"""By tower ID, the settings to write, or None to remove the tower. A setting of None returns to its default."""

_DEFAULT_TOWER = Tower(id="default", hub="default")


def compare_inventory(fleet: Fleet, inventory: TowerInventory) -> TowerChanges:
    """A setting or a label for which `inventory` has no column keeps its value."""
    changes: TowerChanges = {key: None for key in fleet.towers_by_id if key not in inventory.towers}
    for tower in inventory.towers.values():
        old = fleet.towers_by_id.get(tower.id)
        values = {name: getattr(tower, name) for name in inventory.setting_names}
        kept_labels = (
            {name: text for name, text in old.labels.items() if name not in inventory.label_names} if old else {}
        )
        values["labels"] = kept_labels | tower.labels
        changed = {
            name: None if name != "hub" and value == getattr(_DEFAULT_TOWER, name) else value
            for name, value in values.items()
            if old is None or value != getattr(old, name)
        }
        if changed:
            changes[tower.id] = changed if "standby_hub" in values else _add_standby_reset(old, changed)
    return changes


def plan_tower_move(fleet: Fleet, tower_id: str, hub_id: str) -> TowerChanges:
    if tower_id not in fleet.towers_by_id:
        raise InputError(f"the fleet file has no tower {tower_id!r}")
    return {tower_id: _add_standby_reset(fleet.towers_by_id[tower_id], {"hub": hub_id})}


def plan_hub_move(fleet: Fleet, hub_id: str, target_ids: Sequence[str] = ()) -> TowerChanges:
    """Move each tower of `hub_id` to its standby. With `target_ids`, the others go to the target with the fewest."""
    if unknown_ids := [key for key in (hub_id, *target_ids) if key not in fleet.hubs_by_id]:
        raise InputError(f"the fleet file has no hub {unknown_ids[0]!r}")
    if hub_id in target_ids:
        raise InputError(f"--to names {hub_id!r}, which is the hub that the towers leave")
    tower_counts = {key: len(fleet.towers_by_hub_id[key]) for key in target_ids or fleet.hubs_by_id}
    standby_ids = {tower.id: fleet.standby_hub_ids.get(tower.id, "") for tower in fleet.towers_by_hub_id[hub_id]}
    changes: TowerChanges = {}
    for tower_id, target_id in sorted(standby_ids.items(), key=lambda item: item[1] not in tower_counts):
        if target_id not in tower_counts:
            if not target_ids:
                raise InputError(f"tower {tower_id!r} has no standby hub; name its new hub with --to")
            target_id = min(tower_counts, key=tower_counts.__getitem__)
        tower_counts[target_id] += 1
        changes |= plan_tower_move(fleet, tower_id, target_id)
    return changes


def _add_standby_reset(old: Tower | None, settings: dict[str, Any]) -> dict[str, Any]:
    """A tower that moves to the hub which it names as its standby gets a default one."""
    return settings | {"standby_hub": None} if old and old.standby_hub == settings.get("hub") else settings


def describe_changes(fleet: Fleet, changes: TowerChanges) -> list[dict[str, str]]:
    """Return one row for each tower, with its action and the old and new value of each setting."""
    rows = []
    for tower_id, settings in changes.items():
        old = fleet.towers_by_id.get(tower_id)
        if old is None:
            action = "add"
            details = [
                f"{name} {_format_value(value)}" for name, value in (settings or {}).items() if value is not None
            ]
        elif settings is None:
            action, details = "remove", [f"from hub {old.hub}, and revoke its certificates"]
        else:
            action = "move" if "hub" in settings else "change"
            details = [
                f"{name} {_format_value(getattr(old, name))} -> {_format_value(value)}"
                for name, value in settings.items()
            ]
        rows.append({"action": action, "tower": tower_id, "details": ", ".join(details)})
    return rows


def _format_value(value: object) -> str:
    if value is None or isinstance(value, bool):
        return "none" if value is False else "default"
    if isinstance(value, dict):
        return " ".join(f"{name}={text}" for name, text in value.items()) or "none"
    return f"{value:g}" if isinstance(value, float) else str(value)
