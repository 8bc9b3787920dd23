"""A request row that waits for the hub, and the encoding and delivery of results."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from cellcascade.client_protocol import ErrorCode, FallbackReason, Source, get_decision_struct
from cellcascade.model.served_model import ServedModel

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
    probabilities: Sequence[float]
    """The tower's answer, until the hub's replaces it."""
    confidence: float
    is_delivered: bool = False


def encode_decision(
    model: ServedModel,
    request_id: int,
    decision_type: int,
    probabilities: Sequence[float],
    confidence: float,
    source: Source = Source.LOCAL,
    reason: FallbackReason = FallbackReason.NONE,
) -> bytes:
    action, class_count = probabilities.index(max(probabilities)), model.class_counts[decision_type]
    return get_decision_struct(len(probabilities)).pack(
        request_id, model.generation, confidence, 0, source, reason, action, class_count, *probabilities
    )


def mark_late(record: bytes, probability_count: int) -> bytes:
    """Return the `LOCAL` decision `record` as a fallback with the reason `LOCAL_DEADLINE`."""
    layout = get_decision_struct(probability_count)
    request_id, generation, confidence, error, _, _, *answer = layout.unpack(record)
    source, reason = Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE
    return layout.pack(request_id, generation, confidence, error, source, reason, *answer)


def deliver_decisions(rows: Sequence[DecisionRow], source: Source, reason: FallbackReason) -> None:
    """Send the current answer of each of `rows`, which share one model, with one call per sink."""
    model = rows[0].model
    records: dict[DecisionSink, list[bytes]] = {}
    for row in rows:
        assert not row.is_delivered, f"request {row.request_id} has two decisions"
        row.is_delivered = True
        record = encode_decision(
            model, row.request_id, row.decision_type, row.probabilities, row.confidence, source, reason
        )
        records.setdefault(row.sink, []).append(record)
    for sink, parts in records.items():
        sink(model.gate.class_count, b"".join(parts))


def deliver_errors(sink: DecisionSink, request_ids: Sequence[int], code: ErrorCode, feature_count: int) -> None:
    pack = get_decision_struct(0).pack
    sink(0, b"".join([pack(request_id, 0, 0, code, 0, 0, 0, feature_count) for request_id in request_ids]))
