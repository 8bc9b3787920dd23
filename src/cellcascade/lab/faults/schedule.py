"""Draws a scenario's random faults from its seed, and resolves the selectors of all faults."""

import typing
from collections.abc import Mapping, Sequence
from random import Random
from typing import Any

import msgspec

from cellcascade.config.fleet import Fleet
from cellcascade.errors import InputError
from cellcascade.lab.faults.specs import AnyFault, NetworkFault, Restart, UnplannedFault
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.scenario.plan import select_nodes

FAULT_KINDS = tuple(fault_type.__struct_config__.tag for fault_type in typing.get_args(UnplannedFault))
START_WINDOW = (0.05, 0.75)
"""The part of the load in which drawn faults are due. The rest is for those that wait for an event or a recovery."""
TRIGGER_EVENTS = {
    "tower": ("delta_sealed", "delta_acknowledged", "transfer_started", "generation_activated"),
    "hub": ("delta_stored", "delta_saved", "delta_acknowledged", "transfer_started"),
    "core": ("commit_started", "generation_committed"),
}


def resolve_faults(
    scenario: Scenario, fleet: Fleet, groups: Mapping[str, Sequence[str]], host_count: int
) -> list[AnyFault]:
    """Return the listed and the drawn faults, with node IDs in place of patterns and group names."""
    node_ids = [*fleet.cores_by_id, *fleet.machines_by_id, *fleet.towers_by_id]
    faults = []
    for fault in (*scenario.faults, *_draw_faults(scenario, fleet)):
        fields = [name for name in ("targets", "event_sources", "peers") if hasattr(fault, name)]
        selections = {name: select_nodes(getattr(fault, name), node_ids, groups) for name in fields}
        if host_count > 1 and (fault.event_sources or (fault.on_event and isinstance(fault, NetworkFault))):
            raise InputError(
                f"the {fault.kind} fault at {fault.at_s} s depends on logs that only one of the hosts sees; on several "
                "hosts, no fault may use event_sources, and no network fault may use on_event"
            )
        if isinstance(fault, Restart) and not fleet.towers_by_id.keys() >= set(selections["targets"]):
            raise InputError(f"the restart fault at {fault.at_s} s has a target that is not a tower")
        faults.append(msgspec.structs.replace(fault, **selections))
    return faults


def _draw_faults(scenario: Scenario, fleet: Fleet) -> list[AnyFault]:
    """Deal kinds and roles so that every kind occurs before any repeats, and likewise every pair of kind and role."""
    settings, random = scenario.random_faults, Random(f"{scenario.seed}:faults")
    kinds, roles = list(settings.kinds or FAULT_KINDS), list(settings.roles)
    for kind in set(kinds) - set(FAULT_KINDS):
        raise InputError(f"random_faults.kinds has {kind!r}; expected one of {', '.join(FAULT_KINDS)}")
    random.shuffle(kinds)
    random.shuffle(roles)
    faults = []
    for index in range(settings.count):
        round_index, kind_index = divmod(index, len(kinds))
        kind, role = kinds[kind_index], roles[(round_index + kind_index) % len(roles)]
        fields = {
            "kind": kind,
            "at_s": round(random.uniform(*START_WINDOW) * scenario.duration_s, 3),
            "duration_s": round(random.uniform(settings.min_duration_s, settings.max_duration_s), 3),
            **_draw_target(random, fleet, role, is_triggered=random.random() < settings.event_share),
            **_draw_parameters(random, kind),
        }
        if kind in ("wipe", "restore", "corrupt"):
            fields["reboot"] = random.random() < 0.5
        if "on_event" in fields:
            fields["event_timeout_s"] = settings.max_duration_s
        if kind == "partition" and role != "tower":
            fields["peers"] = random.choice([[], ["hub-*"], ["core-*"]])
        faults.append(msgspec.convert(fields, AnyFault))
    return sorted(faults, key=lambda fault: fault.at_s)


def _draw_target(random: Random, fleet: Fleet, role: str, is_triggered: bool) -> dict[str, Any]:
    node_ids = {"tower": list(fleet.towers_by_id), "hub": list(fleet.machines_by_id), "core": list(fleet.cores_by_id)}
    target_id = random.choice(node_ids[role])
    if not is_triggered:
        return {"targets": [target_id]}
    event = random.choice(TRIGGER_EVENTS[role])
    if role == "core":
        return {"targets": [core.id for core in fleet.cores if not core.witness], "on_event": event}
    if role == "hub" and event == "delta_acknowledged":
        tower_ids = [tower.id for tower in fleet.towers if tower.hub == fleet.get_hub(target_id).id]
        return {"targets": [target_id], "on_event": event, "event_sources": tower_ids}
    return {"targets": [target_id], "on_event": event}


def _draw_parameters(random: Random, kind: str) -> dict[str, Any]:
    match kind:
        case "throttle":
            return {"cores": random.choice([0.01, 0.02, 0.05])}
        case "restore":
            return {"age_s": random.randint(5, 40)}
        case "corrupt":
            return {"file_count": random.choice([1, 3, 1000])}
        case "step_clock":
            return {"offset_s": random.choice([-1, 1]) * random.choice([30, 3600, 30 * 86_400])}
        case "partition":
            return {"direction": random.choice(["both", "inbound", "outbound"])}
        case "degrade":
            return {"link": {name: random.choice([0.02, 0.1, 0.3]) for name in ("loss", "duplication", "reordering")}}
    return {}
