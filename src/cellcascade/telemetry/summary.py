"""The view of the fleet that the dashboard, the core's metrics and `cellcascade status` show."""

from typing import Literal

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.config.labels import MAX_SELECTOR_LENGTH
from cellcascade.errors import InputError
from cellcascade.link.rpc import Empty, Method, OperatorRole
from cellcascade.model.training.scores import Quality
from cellcascade.telemetry.escalations import StageTime

MAX_MATCHED_TOWERS = 500
MAX_LISTED_INPUT_COUNT = 8
MAX_WORST_TOWER_COUNT = 10
MAX_QUERY_LENGTH = MAX_SELECTOR_LENGTH
VOLATILE_WATERMARK_QUERY = "volatile_watermark"

StandbyState = Literal["active", "ready", "unusable", "none"]
"""`active`: a tower's escalations or releases use its standby. `unusable`: it is too far, down or lacks the model."""


class Traffic(msgspec.Struct, frozen=True):
    decisions_per_s: float | None
    """None if no node has reported twice. All rates are then unknown."""
    low_confidence_share: float | None
    on_time_share: float | None
    """Share of the low-confidence decisions that the hub answered in time."""
    fallbacks_per_s: dict[str, float]
    link_mbps: float
    """The rate that counts against the budget: both directions, or the busier one with `budget_per_direction`."""
    errors_per_s: dict[str, float]
    misses_per_s: dict[str, float] = {}
    """By cause."""
    stage_times: dict[str, StageTime] = {}
    """Of the answered escalations."""
    shed_share: float = 0.0
    """Of the requests, those that the tower model had no time for."""

    @property
    def error_share(self) -> float:
        errors_per_s = sum(self.errors_per_s.values())
        return errors_per_s and errors_per_s / (errors_per_s + (self.decisions_per_s or 0))


class NodeSummary(msgspec.Struct, frozen=True):
    id: str
    generation: int | None
    """None if the node is disconnected; 0 if it has no generation yet."""
    traffic: Traffic
    budget_ratio: float
    """Use of a tower's link, or a hub machine's use of its hub's link to the core."""
    transfer_share: float | None
    """Progress of the generation that the node is fetching."""
    outbox_deltas: int
    quality: Quality | None = None
    """Of the tower model, on the outcomes that were reported since the tower activated `generation`."""
    hub_quality: Quality | None = None
    """Of the hub model, on the tower's sample in the last round."""
    conditions: dict[str, str] = {}
    is_degraded: bool = False
    software_version: str | None = None
    settings_version: int | None = None
    has_persistent_watermark: bool | None = None
    round_trip_ms: int | None = None
    loss_ratio: float | None = None
    mtu_bytes: int | None = None
    worker_utilizations: list[float | None] = []
    standby_hub: str | None = None
    standby_state: StandbyState | None = None
    standby_round_trip_ms: int | None = None
    labels: dict[str, str] = {}


class FailingTower(msgspec.Struct, frozen=True, order=True):
    failures_per_s: float
    """Missed escalations and failed requests."""
    id: str
    on_time_share: float | None


class NodeCounts(msgspec.Struct, frozen=True):
    """Numbers of connected nodes."""

    software_versions: dict[str, int]
    settings_versions: dict[int, int]
    volatile_watermark_count: int


class ConditionSummary(msgspec.Struct, frozen=True):
    node_count: int
    node_ids: list[str]
    """The first few."""
    explanation: str
    """Of the first node."""


class TowerGroup(msgspec.Struct, frozen=True):
    tower_count: int
    connected_count: int
    generation_counts: dict[int, int]
    traffic: Traffic
    max_budget_ratio: float
    transfer_share: float | None
    outbox_deltas: int
    quality: Quality | None
    hub_quality: Quality | None
    max_round_trip_ms: int | None = None
    max_loss_ratio: float | None = None
    standby_counts: dict[StandbyState, int] = {}

    @property
    def is_silent(self) -> bool:
        """Whether the group has towers and none reports, so that its figures are unknown."""
        return self.tower_count > 0 and not self.connected_count


class HubSummary(msgspec.Struct, frozen=True):
    id: str
    machines: list[NodeSummary]
    towers: TowerGroup
    tower_generations: list[int | None]
    """`NodeSummary.generation` of each tower, in the order of the fleet file."""
    access_budget_ratio: float
    core_budget_ratio: float
    certificate_expiry_timestamp_seconds: int | None
    """The earliest among the connected towers and machines."""
    degraded_tower_indices: list[int]
    is_unreachable: bool
    """No machine reports, so the figures of the towers that use no standby are unknown rather than 0."""
    nodes: NodeCounts
    condition_counts: dict[str, int]
    max_worker_utilization: float | None = None
    standby_tower_indices: list[int] = []
    """The towers whose `standby_state` is `active`."""
    active_guest_count: int = 0
    """The towers of other hubs that run on this one."""


class FleetSummary(msgspec.Struct, frozen=True):
    towers: TowerGroup
    hubs: list[HubSummary]
    cores: list[NodeSummary]
    nodes: NodeCounts
    conditions: dict[str, ConditionSummary]
    has_outage: bool
    """A hub and some of its towers are unreachable. They probably fall back, which the other figures do not show."""
    drifted_inputs: dict[str, ConditionSummary] = {}
    """By name, the MAX_LISTED_INPUT_COUNT input values that have drifted on the most towers."""
    worst_towers: list[FailingTower] = []
    """The MAX_WORST_TOWER_COUNT connected towers with the most failures, worst first."""
    hub_quality_generation: int | None = None
    """The generation that each `hub_quality` scores. Its towers have usually moved on to the next one."""


class TowerQuery(msgspec.Struct, frozen=True):
    id: str
    """The argument of `FleetSummarizer.list_towers`."""

    def __post_init__(self) -> None:
        if len(self.id) > MAX_QUERY_LENGTH or not self.id.isprintable():
            raise InputError(f"the query must have at most {MAX_QUERY_LENGTH} printable characters")


class TowerList(msgspec.Struct, frozen=True):
    hub_id: str | None
    """The hub of all listed nodes, if they have one in common."""
    towers: list[NodeSummary]
    machines: list[NodeSummary]
    cores: list[NodeSummary]
    omitted_count: int
    """Matching towers beyond MAX_MATCHED_TOWERS."""
    quality: Quality | None
    hub_quality: Quality | None
    group: TowerGroup | None = None
    """Of all matching towers, including the omitted ones."""
    qualities: dict[int, Quality] = {}
    """`quality`, by the generation that the towers serve."""
    hub_quality_generation: int | None = None


GET_FLEET_SUMMARY = Method(
    "operator.fleet.v2", Empty, FleetSummary, (Role.OPERATOR,), operator_role=OperatorRole.VIEWER
)
LIST_TOWERS = Method("operator.towers.v2", TowerQuery, TowerList, (Role.OPERATOR,), operator_role=OperatorRole.VIEWER)
