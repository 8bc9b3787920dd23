"""The plan of a run: a scenario with every choice made, so that all hosts agree without communicating."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Literal

import msgspec

from cellcascade.config.fleet import Fleet, HubMachine, Role
from cellcascade.errors import InputError
from cellcascade.lab.faults.specs import LEADER, AnyFault
from cellcascade.lab.scenario.file import LinkConditions, Scenario
from cellcascade.model.spec import Gate
from cellcascade.storage.blob_ref import BlobRef

OPERATOR_ID = "lab-operator"


class ProcessPlan(msgspec.Struct, frozen=True):
    role: Role
    node_ids: tuple[str, ...]
    host_index: int

    @property
    def name(self) -> str:
        return self.node_ids[0]


class StoredPair(msgspec.Struct, frozen=True):
    """A model pair in the plan's blob store."""

    tower: BlobRef
    hub: BlobRef
    gates: tuple[Gate, ...]


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[2] = 2
    scenario: Scenario
    fleet: Fleet
    hosts: list[str]
    """Empty for a run on this machine."""
    processes: list[ProcessPlan]
    addresses: dict[str, str]
    """The IP address of each node: that of its relay, or of its network namespace."""
    groups: dict[str, list[str]]
    tower_links: dict[str, LinkConditions] = {}
    """The towers whose links differ from [network.tower]."""
    faults: list[AnyFault]
    """The listed and the drawn faults. Their selectors are node IDs or `leader`."""
    first_pair: StoredPair
    published_pairs: dict[int, StoredPair]
    """By index in the scenario's actions."""

    @property
    def host_count(self) -> int:
        return len(self.hosts) or 1

    def list_processes(self, host_index: int) -> list[ProcessPlan]:
        return [process for process in self.processes if process.host_index == host_index]

    def list_nodes(self, host_index: int, *roles: Role) -> list[str]:
        processes = self.list_processes(host_index)
        return [node_id for process in processes if process.role in roles for node_id in process.node_ids]


@dataclass(frozen=True)
class HostPaths:
    plan: Path
    """Holds `plan.json`, `credentials/` and `models/`."""
    history: Path
    data: Path
    """Holds each node's data directory."""
    sockets: Path
    traces: Path | None
    host_index: int

    @property
    def watermarks(self) -> Path:
        return self.data / "watermarks"

    @property
    def host_history(self) -> Path:
        return self.history / "hosts" / str(self.host_index)


def load_plan(plan_directory: Path) -> Plan:
    path = plan_directory / "plan.json"
    try:
        return msgspec.json.decode(path.read_bytes(), type=Plan)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path} is not a plan from `cellcascade lab prepare`: {error}") from error


def list_hub_machines(fleet: Fleet, node_id: str) -> tuple[HubMachine, ...]:
    """Return the machines of the hub of `node_id`, and for a tower also those of its standby hub."""
    standby = fleet.get_standby_hub(node_id)
    return fleet.get_hub(node_id).machines + (standby.machines if standby else ())


def select_nodes(
    selectors: Iterable[str], node_ids: Sequence[str], groups: Mapping[str, Sequence[str]]
) -> tuple[str, ...]:
    """Replace each glob pattern and group name with its node IDs. `leader` is kept."""
    selected: list[str] = []
    for selector in selectors:
        matches = groups.get(selector) or [node_id for node_id in node_ids if fnmatchcase(node_id, selector)]
        if not matches and selector != LEADER:
            raise InputError(f"selector {selector!r} matches no node or group")
        selected += matches or [LEADER]
    return tuple(dict.fromkeys(selected))
