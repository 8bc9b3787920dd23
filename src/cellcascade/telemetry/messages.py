"""The reports that travel up the tree. Counters are cumulative, so a lost or repeated report changes no total."""

import functools
import itertools
from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.config.fleet import Role
from cellcascade.generation.load_report import LoadReport
from cellcascade.link.rpc import Empty, Method
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import Comparisons
from cellcascade.model.training.scores import ClassCounts, Scores
from cellcascade.protocol.client import ErrorCode, FallbackReason
from cellcascade.telemetry.decision_messages import PendingQueries
from cellcascade.telemetry.escalations import HISTOGRAM_BYTES, MISS_CAUSES

LINK_COUNTERS = ("link_bytes_total:up", "link_bytes_total:down")
FALLBACK_REASONS = tuple(reason.name.lower() for reason in FallbackReason if reason)
CLIENT_ERRORS = tuple(code.name.lower() for code in ErrorCode if code)
ERROR_COUNTERS = tuple(f"client_errors_total:{code}" for code in CLIENT_ERRORS)
MISS_COUNTERS = tuple(f"escalation_misses_total:{cause}" for cause in MISS_CAUSES)
REQUEST_COUNTERS = ("decisions_total", *ERROR_COUNTERS)
COUNTER_NAMES = (
    *LINK_COUNTERS,
    "decisions_total",
    "low_confidence_total",
    "escalated_total",
    "training_failures_total",
    *(f"fallbacks_total:{reason}" for reason in FALLBACK_REASONS),
    *ERROR_COUNTERS,
    *MISS_COUNTERS,
    "model_failures_total",
    "client_errors_total:protocol",
    "overflow_rows_total",
    "standby_escalated_total",
    "expired_outcomes_total",
    *(f"unlogged_decisions_total:{name}" for name in ("rare_action", "escalation_or_fallback", "unclassified")),
    "shed_rows_total",
)
"""Keys of `NodeContext.metrics`, in wire order. A change other than an append needs new method versions."""
_COUNTER_INDICES = {name: index for index, name in enumerate(COUNTER_NAMES)}

MAX_CONDITION_COUNT = 8
MAX_DRIFTED_INPUT_COUNT = 3
DRIFT_CONDITION = "input_drift"
MAX_NAME_LENGTH = 48
MAX_EXPLANATION_LENGTH = 300

Unsigned = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
Name = Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)]
Explanation = Annotated[str, msgspec.Meta(max_length=MAX_EXPLANATION_LENGTH)]


class ShadowScores(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Compares the tower model of the shadow run `generation` with the served ones, since the tower's start."""

    generation: Unsigned
    row_counts: dict[DecisionType, Unsigned] = {}
    changed_counts: dict[DecisionType, Unsigned] = {}
    """The rows of `row_counts` for which the two models choose different actions."""
    comparisons: Annotated[Comparisons, msgspec.Meta(max_length=2 * len(DecisionType))] = ()


class NodeReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state of a node. A value that the role does not have is 0. An older receiver ignores appended fields."""

    boot_id: Unsigned
    uptime_ms: Unsigned
    counters: Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=64)]
    generation: Unsigned = 0
    generation_decisions: Unsigned = 0
    """Decisions since `generation` was activated."""
    generation_low_confidence: Unsigned = 0
    transfer_size_bytes: Unsigned = 0
    transfer_received_bytes: Unsigned = 0
    outbox_deltas: Unsigned = 0
    certificate_expiry_timestamp_seconds: Unsigned = 0
    reserved: Unsigned = 0
    """Keeps the later fields at their indices."""
    replayed_rows: Unsigned = 0
    """The last requests of the previous generation on which the tower has also run `generation`."""
    replayed_low_confidence_increase: Unsigned = 0
    """How many more of them have low confidence with `generation`."""
    software_version: Name = ""
    settings_version: Unsigned = 0
    has_persistent_watermark: bool = False
    conditions: Annotated[dict[Name, Explanation], msgspec.Meta(max_length=MAX_CONDITION_COUNT)] = {}
    scores: Annotated[Scores, msgspec.Meta(max_length=16)] = ()
    """The tower model's scores on the outcomes that were reported since `generation` was activated."""
    loads: Annotated[dict[Unsigned, LoadReport], msgspec.Meta(max_length=64)] = {}
    """By generation, what the hub machine found when it loaded it."""
    round_trip_ms: Unsigned = 0
    """Of the tower's link, without queueing."""
    loss_ppm: Unsigned | None = None
    """The exchanges per million that get no response on the tower's link."""
    mtu_bytes: Unsigned = 0
    """The path MTU of the tower's link, tunnel overhead included."""
    histograms: Annotated[bytes, msgspec.Meta(max_length=HISTOGRAM_BYTES)] = b""
    """The result of `EscalationAccount.encode_histograms`."""
    worker_utilization_percents: Annotated[tuple[Unsigned | None, ...], msgspec.Meta(max_length=256)] = ()
    """By worker index. None for a worker that does not respond."""
    previous_scores: Annotated[Scores, msgspec.Meta(max_length=16)] = ()
    """The last `scores` of the tower's previous generation, for a site that has restarted since."""
    replayed_baseline: Unsigned = 0
    """The generation with which the replay compares `generation`, or 0 if that is the tower's previous one."""
    is_baseline_loading: bool = False
    fleet_format: Unsigned = 1
    """The node's FLEET_FORMAT."""
    oldest_retained_base: Unsigned = 0
    """The oldest base generation of the deltas in the tower's outbox, acknowledged ones included."""
    is_parent_standby: bool = False
    is_escalating_to_standby: bool = False
    is_standby_usable: bool = False
    """Whether the standby hub is reachable and near enough for escalations, and has the tower's generation."""
    standby_round_trip_ms: Unsigned = 0
    """0 without a measurement."""
    cost_comparisons: Annotated[Comparisons, msgspec.Meta(max_length=2 * len(DecisionType))] | None = None
    """Of `generation` with the replay's generation, on the same outcomes. None if the tower cannot compare them."""
    action_counts: Annotated[tuple[ClassCounts, ...], msgspec.Meta(max_length=len(DecisionType))] = ()
    """The final decisions since the boot, by decision type and action."""
    drifted_inputs: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_DRIFTED_INPUT_COUNT)] = ()
    """The values that the condition `input_drift` describes."""
    shadow: ShadowScores | None = None
    replayed_time_percent: Unsigned = 0
    """The time of a model call with `generation`, relative to that with the replay's generation. 0 if unknown."""

    def sum_counters(self, names: Iterable[str]) -> int:
        return sum(self.counters[index] for name in names if (index := _COUNTER_INDICES[name]) < len(self.counters))


decode_report = functools.lru_cache(2048)(msgspec.msgpack.Decoder(NodeReport).decode)
"""A site stores reports encoded. Decoded, those of a fleet are a million objects that miss every CPU cache."""


def compute_increments(pairs: Sequence[tuple[NodeReport, NodeReport]]) -> NDArray[np.int64]:
    """Return the growth of each of COUNTER_NAMES within each pair of an earlier and a later report of one boot."""
    width = len(COUNTER_NAMES)
    rows = [(report.counters + (0,) * (width - len(report.counters)))[:width] for pair in pairs for report in pair]
    totals = np.fromiter(itertools.chain.from_iterable(rows), np.int64).reshape(-1, 2, width)
    return np.diff(totals, axis=1)[:, 0].clip(0)


GAUGE_NAMES = NodeReport.__struct_fields__[3 : NodeReport.__struct_fields__.index("software_version")]
"""These fields are named after their keys in `NodeContext.metrics`."""


class HubReport(msgspec.Struct, frozen=True, array_like=True):
    machine: NodeReport
    towers: dict[str, NodeReport]
    """By tower ID. The core ignores the IDs that are neither towers nor guests of the sender's hub."""
    unchanged_ids: list[str] = []
    """The other towers that have reported. Their reports are omitted, as the site's last ReportResponse allows."""
    unchanged_mask: bytes = b""
    """Further such towers, in the hub's NodeIndex."""
    index_digest: bytes = b""


class ReportResponse(PendingQueries, frozen=True, omit_defaults=True):
    refresh_interval_ms: Unsigned = 0
    """How often the site needs the report of a tower whose state is unchanged. 0 requests every report."""
    requested_ids: frozenset[str] = frozenset()
    """The towers whose next report the site needs in any case."""
    max_changed_share: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    """Of a machine's towers, how many others one call may carry in full."""
    is_only_site: bool = False
    """Whether this site leads, and gets no report from the other. No machine is then likely to reach that one."""
    index_digest: bytes = b""
    """Of the site's NodeIndex of the hub. A machine with the same one may send `unchanged_mask`."""


REPORT_TOWER = Method("telemetry.tower.v2", NodeReport, PendingQueries, (Role.TOWER,))
REPORT_HUB = Method("telemetry.hub.v2", HubReport, ReportResponse, (Role.HUB,))
REPORT_CORE = Method("telemetry.core.v1", NodeReport, Empty, (Role.CORE,))
