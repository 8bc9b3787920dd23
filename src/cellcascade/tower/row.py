"""A low-confidence row on its way through the tower, and the delivery of final records."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import msgspec

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import DELIVERY_MARGIN_NS, ESCALATED_DEADLINE_NS, get_decision_struct
from cellcascade.telemetry.actions import ACTION_KEYS

ROW_LIFETIME_S = (ESCALATED_DEADLINE_NS - DELIVERY_MARGIN_NS) / 1e9

DecisionSink = Callable[[int, bytes], None]
"""Sends decision records. The arguments are the number of probabilities per record, and the records."""


class UncertainRow(msgspec.Struct, eq=False, gc=False):
    sink: DecisionSink
    model: ServedModel
    """The generation that was active when the row arrived. Both the local and the hub answer come from it."""
    request_id: int
    decision_type: int
    features: bytes
    issued_s: float
    read_s: float
    deadline_s: float
    """The last time at which the tower may deliver a hub answer. A fallback is due then."""
    probabilities: Sequence[float]
    """The tower's answer, until the hub's replaces it."""
    confidence: float
    action: int
    on_delivered: Callable[[list["UncertainRow"], bytes], None] = lambda rows, records: None
    """Receives rows of one sink and one model, and their final records. All rows of a tower have the same function."""
    model_probabilities: Sequence[float] = ()
    """Once the hub has answered, the tower model's probabilities followed by the hub model's."""
    is_delivered: bool = False
    is_overflow: bool = False
    """The home hub has shed the row or has stalled, so the standby has it."""


def get_earliest_deadline_s(rows: list[UncertainRow]) -> float:
    """For a few rows, this loop costs less than `min` and `map`."""
    deadline_s = rows[0].deadline_s
    for row in rows:
        if row.deadline_s < deadline_s:
            deadline_s = row.deadline_s
    return deadline_s


def deliver_decisions(
    rows: Sequence[UncertainRow], source: int, reason: int, flags: int, metrics: defaultdict[str, float]
) -> None:
    """Send the current answer of each of `rows` as its final record."""
    groups: dict[tuple[DecisionSink, ServedModel], tuple[list[UncertainRow], list[bytes]]] = {}
    sink = model = None
    for row in rows:
        assert not row.is_delivered, f"request {row.request_id} has two decisions"
        row.is_delivered = True
        if row.sink is not sink or row.model is not model:
            sink, model = row.sink, row.model
            generation, class_counts, width = model.generation, model.class_counts, model.gate.class_count
            pack, (group, parts) = get_decision_struct(width).pack, groups.setdefault((sink, model), ([], []))
        values, action, count = row.probabilities, row.action, class_counts[row.decision_type]
        metrics[ACTION_KEYS[row.decision_type][action]] += 1
        parts.append(pack(row.request_id, generation, row.confidence, 0, source, reason, action, count, flags, *values))
        group.append(row)
    for (sink, model), (group, parts) in groups.items():
        group[0].on_delivered(group, records := b"".join(parts))  # First, because the sink may relabel a record.
        sink(model.gate.class_count, records)
