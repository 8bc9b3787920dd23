"""The reports that travel up the tree. Counters are cumulative, so a lost or repeated report changes no total."""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Empty, Method
from cellcascade.protocol.client import FallbackReason

LINK_COUNTERS = ("link_bytes_total:up", "link_bytes_total:down")
FALLBACK_REASONS = tuple(reason.name.lower() for reason in FallbackReason if reason)
COUNTER_NAMES = (
    *LINK_COUNTERS,
    "decisions_total",
    "low_confidence_total",
    "escalated_total",
    "training_failures_total",
    *(f"fallbacks_total:{reason}" for reason in FALLBACK_REASONS),
)
"""Keys of `NodeContext.metrics`, in wire order. Only append: nodes of different releases share the common prefix."""

Unsigned = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class NodeReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state of a tower or a hub machine. A value that the role does not have is 0."""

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

    def compute_increments(self, earlier: "NodeReport") -> list[int]:
        """Return the growth of each of COUNTER_NAMES since `earlier`, a report of the same boot."""
        pairs = zip(self.counters[: len(COUNTER_NAMES)], earlier.counters, strict=False)
        increments = [new - old if new > old else 0 for new, old in pairs]
        return increments + [0] * (len(COUNTER_NAMES) - len(increments))


GAUGE_NAMES = NodeReport.__struct_fields__[3:]
"""The fields after `counters` are named after their keys in `NodeContext.metrics`."""


class HubReport(msgspec.Struct, frozen=True, array_like=True):
    machine: NodeReport
    towers: dict[str, NodeReport]
    """By tower ID. The core ignores the IDs that are not towers of the sender's hub."""


REPORT_TOWER = Method("telemetry.tower.v1", NodeReport, Empty, (Role.TOWER,))
REPORT_HUB = Method("telemetry.hub.v1", HubReport, Empty, (Role.HUB,))
