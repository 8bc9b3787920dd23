"""The fleet file: the topology and the settings that every node shares."""

import hashlib
import re
from collections import Counter
from enum import StrEnum
from functools import cached_property, partial
from pathlib import Path
from typing import Annotated

import msgspec

from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.config.deltas import DeltaSettings
from cellcascade.config.distribution import DistributionSettings
from cellcascade.config.hosts import normalize_host
from cellcascade.config.learning import LearningSettings
from cellcascade.config.links import LinkSettings
from cellcascade.config.migration import Table, find_obsolete_settings
from cellcascade.config.release import ReleaseSettings
from cellcascade.config.section import NonNegative, Positive, Section, Share, load_toml
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.config.workers import WorkerSettings
from cellcascade.errors import InputError

FLEET_FORMAT_VERSION = 1
MAX_DEFAULT_STANDBY_COUNT = 3
"""The number of hubs over which the towers of one hub are spread by default."""

NODE_ID_PATTERN = r"^[a-z0-9]([a-z0-9-]{0,38}[a-z0-9])?\Z"
LABEL_NAME_PATTERN = r"^(?!(?:id|hub)\Z)[a-z][a-z0-9_]{0,39}\Z"
LABEL_VALUE_PATTERN = r"^[^,;=\x00-\x1f\x7f]{1,64}\Z"
_TOWER_ENTRIES = re.compile(
    r"^(?:\[\[?towers[].].*\n(?:(?![ \t]*\[).*\n)*|towers = \[\n(?: *\{.*\n)*\]\n)", re.MULTILINE
)
"""A `[[towers]]` or `[towers.routes]` table, or an array of inline tables."""

NodeId = Annotated[str, msgspec.Meta(pattern=NODE_ID_PATTERN)]
LabelName = Annotated[str, msgspec.Meta(pattern=LABEL_NAME_PATTERN)]
LabelValue = Annotated[str, msgspec.Meta(pattern=LABEL_VALUE_PATTERN)]
Serial = Annotated[str, msgspec.Meta(pattern=r"^[1-9a-f][0-9a-f]*\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65400)]
OptionalPort = Annotated[int, msgspec.Meta(ge=0, le=65535)]
"""Port 0 disables the listener."""


class Role(StrEnum):
    TOWER = "tower"
    HUB = "hub"
    CORE = "core"
    OPERATOR = "operator"


class Node(Section, frozen=True, kw_only=True):
    id: NodeId
    """Unique in the fleet: 1 to 40 lower-case letters, digits or inner hyphens."""
    routes: dict[str, str] = {}
    """Peer ID to the host that this node dials instead of the peer's `host` (NAT, tunnel). Ports are unchanged."""
    http_host: str = "127.0.0.1"
    """Address of the plain HTTP listener: metrics, a tower's inference API and a core's dashboard."""
    watermark_directory: Annotated[str, msgspec.Meta(pattern=r"^(/[A-Za-z0-9_.-]+)+/?\Z")] | None = None
    """Absolute path that the node's systemd unit passes as `--watermark-directory`."""

    def __post_init__(self) -> None:
        if isinstance(self, HubMachine | CoreNode):
            normalize_host(self.host, f"host of {self.id}")
        if self.http_host not in ("", "127.0.0.1"):
            normalize_host(self.http_host, f"http_host of {self.id}")
        for peer_id, host in self.routes.items():
            normalize_host(host, f"route from {self.id} to {peer_id}")


class Tower(Node, frozen=True, kw_only=True):
    hub: NodeId
    """ID of the tower's home hub."""
    standby_hub: NodeId | bool = True
    """ID of the hub that takes over from `hub`; `true` selects one of the next three hubs in the file, `false` none."""
    http_port: OptionalPort = 8000
    """Port of the inference API and the metrics; 0 disables them."""
    budget_mbps: Positive | None = None
    """Overrides `links.tower_budget_mbps`."""
    round_trip_ms: NonNegative = 10.0
    """Expected round trip to the hub, for capacity planning."""
    loss: Share = 0.0
    """Expected share of lost packets in each direction, for capacity planning."""
    peak_decisions_per_s: Positive = 2000.0
    """Expected request rate in the busy hour, for capacity planning."""
    rows_per_request: Annotated[int, msgspec.Meta(ge=1)] = 1
    """Expected number of decisions that a client requests together, for capacity planning."""
    rehome_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """How often the tower has changed its hub or standby. A push raises it for each change."""
    labels: dict[LabelName, LabelValue] = {}
    """For selectors and for trials by region, such as `{ region = "west" }`. Only the core and operators read them."""


class HubMachine(Node, frozen=True, kw_only=True):
    host: str
    """IP address or DNS name on which the node listens and at which its peers reach it."""
    port: Port = 7400
    """TCP `port`: peer calls. TCP `port`+1: key exchange. UDP `port`: tower calls. UDP `port`+1+i: worker i."""
    http_port: OptionalPort = 9400
    """Port of the metrics; 0 disables them."""
    worker_count: Annotated[int, msgspec.Meta(ge=1, le=64)] = 1
    """Escalation worker processes. Each needs one core."""
    core_count: Annotated[int, msgspec.Meta(ge=0, le=1024)] = 0
    """CPU cores, for `plan` and `publish` only. A large model runs on a worker's share of them. With 0, on one core."""

    @property
    def tcp_ports(self) -> range:
        return range(self.port, self.port + 2)

    @property
    def udp_ports(self) -> range:
        return range(self.port, self.port + 1 + self.worker_count)

    @property
    def reserved_ports(self) -> range:
        return self.udp_ports


class Hub(Section, frozen=True):
    id: NodeId
    """Unique in the fleet: 1 to 40 lower-case letters, digits or inner hyphens."""
    machines: Annotated[tuple[HubMachine, ...], msgspec.Meta(min_length=3, max_length=3)]
    """The hub's three machines, on one LAN."""
    access_budget_mbps: Positive | None = None
    """Overrides `links.hub_access_budget_mbps`."""
    core_budget_mbps: Positive | None = None
    """Overrides `links.hub_core_budget_mbps`."""


class CoreNode(Node, frozen=True, kw_only=True):
    host: str
    """IP address or DNS name on which the node listens and at which its peers reach it."""
    port: Port = 7500
    """TCP `port`: calls. TCP `port`+1: etcd peers. `port`+2 to `port`+4 are reserved for local use."""
    http_port: OptionalPort = 9500
    """Port of the dashboard and the metrics; 0 disables them."""
    witness: bool = False
    """A witness votes and stores recent generations, but never leads."""

    @property
    def tcp_ports(self) -> range:
        return range(self.port, self.port + 2)

    @property
    def reserved_ports(self) -> range:
        return range(self.port, self.port + 5)


class Fleet(Section, frozen=True, kw_only=True, dict=True):
    format_version: int
    """Version of the file format. This release reads 1."""
    cores: tuple[CoreNode, ...]
    """One site (embedded store), or two sites and a witness (etcd)."""
    hubs: tuple[Hub, ...]
    towers: tuple[Tower, ...] = ()
    revoked_certificates: frozenset[Serial] = frozenset()
    """Serial numbers of revoked certificates and groups, in lower-case hexadecimal without leading zeros."""
    retired_authorities: frozenset[str] = frozenset()
    """Names of the certificate authorities that `fleet retire-keys` has retired."""
    settings_version: Annotated[int, msgspec.Meta(ge=0, le=2**48)] = 0
    """Set by `fleet push`. A node that has received a higher version takes only the revocations from this file."""
    capacity: CapacitySettings | None = None
    """Without this table, the recovery time limit is checked only when a model pair is published."""
    links: LinkSettings = LinkSettings()
    learning: LearningSettings = LearningSettings()
    deltas: DeltaSettings = DeltaSettings()
    release: ReleaseSettings = ReleaseSettings()
    distribution: DistributionSettings = DistributionSettings()
    telemetry: TelemetrySettings = TelemetrySettings()
    workers: WorkerSettings = WorkerSettings()
    decision_log: DecisionLogSettings = DecisionLogSettings()

    def __post_init__(self) -> None:
        if self.format_version != FLEET_FORMAT_VERSION:
            raise InputError(f"format_version is {self.format_version}; this release reads {FLEET_FORMAT_VERSION}")
        if sorted(core.witness for core in self.cores) not in ([False], [False, False, True]):
            raise InputError("cores must list one site, or two sites and one witness")
        machines = [machine for hub in self.hubs for machine in hub.machines]
        entries: list[Node | Hub] = [*self.cores, *self.hubs, *machines, *self.towers]
        for entry_id, count in Counter(entry.id for entry in entries).items():
            if count > 1:
                raise InputError(f"id {entry_id!r} is used {count} times")
        for tower in self.towers:
            if tower.hub not in self.hubs_by_id:
                raise InputError(f"tower {tower.id!r} names hub {tower.hub!r}, which is not in the fleet")
            if tower.standby_hub == tower.hub:
                raise InputError(f"tower {tower.id!r} names its own hub {tower.hub!r} as standby_hub")
            if isinstance(tower.standby_hub, str) and tower.standby_hub not in self.hubs_by_id:
                raise InputError(f"standby_hub {tower.standby_hub!r} of tower {tower.id!r} is not in the fleet")

    @cached_property
    def towers_by_id(self) -> dict[str, Tower]:
        return {tower.id: tower for tower in self.towers}

    @cached_property
    def hubs_by_id(self) -> dict[str, Hub]:
        return {hub.id: hub for hub in self.hubs}

    @cached_property
    def machines_by_id(self) -> dict[str, HubMachine]:
        return {machine.id: machine for hub in self.hubs for machine in hub.machines}

    @cached_property
    def cores_by_id(self) -> dict[str, CoreNode]:
        return {core.id: core for core in self.cores}

    @property
    def node_ids(self) -> list[str]:
        return [*self.cores_by_id, *self.machines_by_id, *self.towers_by_id]

    @property
    def site_ids(self) -> list[str]:
        """The core nodes other than the witness."""
        return [core.id for core in self.cores if not core.witness]

    @cached_property
    def towers_by_hub_id(self) -> dict[str, list[Tower]]:
        towers: dict[str, list[Tower]] = {hub.id: [] for hub in self.hubs}
        for tower in self.towers:
            towers[tower.hub].append(tower)
        return towers

    @cached_property
    def standby_hub_ids(self) -> dict[str, str]:
        """The standby hub's ID by tower ID, for the towers that have one.

        The default depends on `hubs`, so a fleet with a subset of the hubs must state each tower's `standby_hub`.
        """
        hub_ids, standby_ids = list(self.hubs_by_id), {}
        for index, hub_id in enumerate(hub_ids):
            candidate_ids = (hub_ids[index + 1 :] + hub_ids[:index])[:MAX_DEFAULT_STANDBY_COUNT]
            for tower in self.towers_by_hub_id[hub_id]:
                if isinstance(tower.standby_hub, str):
                    standby_ids[tower.id] = tower.standby_hub
                elif tower.standby_hub and candidate_ids:
                    standby_ids[tower.id] = _select_standby_id(tower.id, candidate_ids)
        return standby_ids

    @cached_property
    def guests_by_hub_id(self) -> dict[str, list[Tower]]:
        """The towers whose standby is each hub."""
        guests: dict[str, list[Tower]] = {hub.id: [] for hub in self.hubs}
        for tower_id, hub_id in self.standby_hub_ids.items():
            guests[hub_id].append(self.towers_by_id[tower_id])
        return guests

    @cached_property
    def _hubs_by_node_id(self) -> dict[str, Hub]:
        machine_hubs = {machine.id: hub for hub in self.hubs for machine in hub.machines}
        return machine_hubs | {tower.id: self.hubs_by_id[tower.hub] for tower in self.towers}

    def get_role(self, node_id: str) -> Role | None:
        """Return the role of `node_id`, or None if the fleet does not list it."""
        if node_id in self.towers_by_id:
            return Role.TOWER
        if node_id in self.machines_by_id:
            return Role.HUB
        return Role.CORE if node_id in self.cores_by_id else None

    def get_node(self, node_id: str) -> Tower | HubMachine | CoreNode:
        node = self.towers_by_id.get(node_id) or self.machines_by_id.get(node_id) or self.cores_by_id.get(node_id)
        if node is None:
            raise InputError(f"node {node_id!r} is not in the fleet file")
        return node

    def get_hub(self, node_id: str) -> Hub:
        """Return the hub of the tower or hub machine `node_id`."""
        if node_id not in self._hubs_by_node_id:
            raise InputError(f"node {node_id!r} is neither a tower nor a hub machine in the fleet file")
        return self._hubs_by_node_id[node_id]

    def get_standby_hub(self, tower_id: str) -> Hub | None:
        hub_id = self.standby_hub_ids.get(tower_id)
        return None if hub_id is None else self.hubs_by_id[hub_id]

    def is_guest_of_hub(self, tower_id: str, hub_id: str) -> bool:
        return self.standby_hub_ids.get(tower_id) == hub_id

    def is_tower_of_hub(self, tower_id: str, hub_id: str) -> bool:
        return tower_id in self.towers_by_id and self.towers_by_id[tower_id].hub == hub_id

    def get_tower_budget_mbps(self, tower_id: str) -> float:
        return self.towers_by_id[tower_id].budget_mbps or self.links.tower_budget_mbps

    def get_access_budget_mbps(self, hub_id: str) -> float:
        return self.hubs_by_id[hub_id].access_budget_mbps or self.links.hub_access_budget_mbps

    def get_core_budget_mbps(self, hub_id: str) -> float:
        return self.hubs_by_id[hub_id].core_budget_mbps or self.links.hub_core_budget_mbps

    def get_address(self, source_id: str | None, peer_id: str) -> tuple[str, int]:
        """Return the host and first port that `source_id` (None for an operator) dials to reach `peer_id`."""
        peer = self.machines_by_id.get(peer_id) or self.cores_by_id[peer_id]
        routes = {} if source_id is None else self.get_node(source_id).routes
        return routes.get(peer_id, peer.host), peer.port


def _select_standby_id(tower_id: str, candidate_ids: list[str]) -> str:
    """Use rendezvous hashing, so that a tower keeps its standby when other towers or candidates are removed."""
    return max(candidate_ids, key=lambda hub_id: hashlib.sha256(f"{tower_id}:{hub_id}".encode()).digest())


def check_node_id(value: str, name: str = "ID") -> None:
    if not re.match(NODE_ID_PATTERN, value):
        raise InputError(f"{name} is {value!r}; expected 1 to 40 lower-case letters, digits or inner hyphens")


def load_fleet(path: Path) -> Fleet:
    return load_toml(path, Fleet, _reject_obsolete_settings)


def load_fleet_without_towers(path: Path) -> Fleet:
    """Skip the tower entries that have the usual layout. Parsing 9,000 of them takes most of an operator's command."""
    try:
        return load_toml(path, Fleet, _reject_obsolete_settings, partial(_TOWER_ENTRIES.sub, ""))
    except InputError:
        return load_fleet(path)  # Its errors have the correct line numbers.


def _reject_obsolete_settings(document: Table) -> None:
    if names := find_obsolete_settings(document):
        raise InputError(f"this release no longer has {', '.join(names)}; run `cellcascade fleet migrate`")
