"""A request row on its way through the tower, and the delivery of its result."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import ErrorCode, FallbackReason, Source, get_decision_struct

DecisionSink = Callable[[int, bytes], None]
"""Receives the probability count and the bytes of one or more decision records."""


@dataclass(slots=True, eq=False)
class DecisionRow:
    sink: DecisionSink
    model: ServedModel
    """The generation that was active when the row arrived. Both the local and the hub answer come from it."""
    request_id: int
    issued_ns: int
    decision_type: int
    features: bytes
    probabilities: Sequence[float] = ()
    """The tower's answer, until the hub's replaces it."""
    confidence: float = 0.0
    is_delivered: bool = False


def deliver_decisions(rows: Sequence[DecisionRow], source: Source, reason: FallbackReason) -> None:
    """Send the current answer of each of `rows`, which share one model, with one call per sink."""
    model = rows[0].model
    generation, class_counts, width = model.generation, model.class_counts, model.gate.class_count
    pack = get_decision_struct(width).pack
    records: dict[DecisionSink, list[bytes]] = {}
    for row in rows:
        assert not row.is_delivered, f"request {row.request_id} has two decisions"
        row.is_delivered = True
        values = row.probabilities
        action, class_count = values.index(max(values)), class_counts[row.decision_type]
        record = pack(row.request_id, generation, row.confidence, 0, source, reason, action, class_count, *values)
        records.setdefault(row.sink, []).append(record)
    for sink, parts in records.items():
        sink(width, b"".join(parts))


def deliver_errors(sink: DecisionSink, request_ids: Sequence[int], code: ErrorCode, feature_count: int) -> None:
    pack = get_decision_struct(0).pack
    sink(0, b"".join([pack(request_id, 0, 0, code, 0, 0, 0, feature_count) for request_id in request_ids]))
