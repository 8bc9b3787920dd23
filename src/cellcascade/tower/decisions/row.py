"""A request row on its way through the tower, and the delivery of its result."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import (
    DELIVERY_MARGIN_NS,
    ESCALATED_DEADLINE_NS,
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Source,
    get_decision_struct,
)

DecisionSink = Callable[[int, bytes], None]
"""Sends decision records. The arguments are the number of probabilities per record, and the records."""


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
    action: int = 0
    is_delivered: bool = False

    @property
    def deadline_ns(self) -> int:
        """The last time at which the tower may deliver a hub answer. A fallback is due then."""
        return self.issued_ns + ESCALATED_DEADLINE_NS - DELIVERY_MARGIN_NS


def deliver_decisions(rows: Sequence[DecisionRow], source: Source, reason: FallbackReason, flags: int = 0) -> None:
    """Send the current answer of each of `rows`, which share one model, as its final record."""
    _write_records(rows[0].model, (rows, source, reason, flags))


def deliver_hub_answers(rows: Sequence[DecisionRow], hub_probabilities: Floats, flags: int = 0) -> None:
    """Send the final records of `rows`, which share one model, as `ESCALATED`."""
    gate = rows[0].model.gate
    for row, values in zip(rows, hub_probabilities.tolist(), strict=True):
        row.probabilities = gate.blend_row(row.probabilities, values, row.decision_type)
        row.action = gate.choose_action(row.probabilities, row.decision_type)
    deliver_decisions(rows, Source.ESCALATED, FallbackReason.NONE, flags)


def deliver_local_answers(
    model: ServedModel, confident_rows: Sequence[DecisionRow], uncertain_rows: Sequence[DecisionRow]
) -> None:
    """Send the final records of `confident_rows` and the provisional records of `uncertain_rows` in one write."""
    _write_records(
        model,
        (confident_rows, Source.LOCAL, FallbackReason.NONE, 0),
        (uncertain_rows, Source.LOCAL_FALLBACK, FallbackReason.TIMEOUT, DecisionFlag.PROVISIONAL),
    )


def _write_records(model: ServedModel, *groups: tuple[Sequence[DecisionRow], Source, FallbackReason, int]) -> None:
    generation, class_counts, width = model.generation, model.class_counts, model.gate.class_count
    pack = get_decision_struct(width).pack
    records: dict[DecisionSink, list[bytes]] = {}
    for rows, source, reason, flags in groups:
        is_final = flags != DecisionFlag.PROVISIONAL
        for row in rows:
            assert not row.is_delivered, f"request {row.request_id} has two decisions"
            row.is_delivered = is_final
            values, action, class_count = row.probabilities, row.action, class_counts[row.decision_type]
            records.setdefault(row.sink, []).append(
                pack(row.request_id, generation, row.confidence, 0, source, reason, action, class_count, flags, *values)
            )
    for sink, parts in records.items():
        sink(width, b"".join(parts))


def deliver_errors(sink: DecisionSink, request_ids: Sequence[int], code: ErrorCode, feature_count: int) -> None:
    pack = get_decision_struct(0).pack
    sink(0, b"".join([pack(request_id, 0, 0, code, 0, 0, 0, feature_count, 0) for request_id in request_ids]))
