"""A request row on its way through the tower, and the delivery of its result."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import (
    DELIVERY_MARGINS_NS,
    ESCALATED_DEADLINE_NS,
    PROTOCOL_VERSION,
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Source,
    get_decision_struct,
)
from cellcascade.protocol.labelling import get_max_age_ns, label_record

_VERSION_1_READ_NS = 1_000_000
"""Allowance for the time between the tower's last clock reading and a version 1 client's."""


class DecisionSink(Protocol):
    def __call__(self, width: int, records: bytes, expiry_ns: float = math.inf, /) -> int | None:
        """Send decision records of `width` probabilities. After `expiry_ns`, send nothing and return the time."""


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
    protocol_version: int = PROTOCOL_VERSION
    action: int = 0
    is_delivered: bool = False
    provisional_record: bytes | None = None
    """Kept for a version 1 client, for which the tower sets the final label."""

    @property
    def deadline_ns(self) -> int:
        """The last time at which the tower may deliver a hub answer. A fallback is due then."""
        return self.issued_ns + ESCALATED_DEADLINE_NS - DELIVERY_MARGINS_NS[self.protocol_version]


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
    version_1_records: dict[DecisionSink, dict[DecisionRow, bytes]] = {}
    for rows, source, group_reason, group_flags in groups:
        is_final = group_flags != DecisionFlag.PROVISIONAL
        for row in rows:
            assert not row.is_delivered, f"request {row.request_id} has two decisions"
            row.is_delivered = is_final
            values, reason, flags = row.probabilities, group_reason, group_flags
            if row.protocol_version == 1:
                reason, flags = FallbackReason.TIMEOUT if reason == FallbackReason.LINK_LATENCY else reason, 0
            action, class_count = row.action, class_counts[row.decision_type]
            record = pack(
                row.request_id, generation, row.confidence, 0, source, reason, action, class_count, flags, *values
            )
            if row.protocol_version > 1:
                records.setdefault(row.sink, []).append(record)
            elif is_final:
                version_1_records.setdefault(row.sink, {})[row] = record
            else:
                row.provisional_record = record
    for sink, parts in records.items():
        sink(width, b"".join(parts))
    for sink, records_by_row in version_1_records.items():
        _write_with_final_labels(sink, width, records_by_row)


def _write_with_final_labels(sink: DecisionSink, width: int, records: dict[DecisionRow, bytes]) -> None:
    """Apply the clients' rule on behalf of a version 1 client, at the time of the system call."""
    while True:
        expiry_ns = min([row.issued_ns + get_max_age_ns(record) for row, record in records.items()])
        if (now_ns := sink(width, b"".join(records.values()), expiry_ns - _VERSION_1_READ_NS)) is None:
            return
        for row, record in records.items():
            age_ns = now_ns + _VERSION_1_READ_NS - row.issued_ns
            records[row] = label_record(record, row.provisional_record, age_ns)
            assert age_ns <= get_max_age_ns(records[row]), f"request {row.request_id} has no local answer"


def deliver_errors(sink: DecisionSink, request_ids: Sequence[int], code: ErrorCode, feature_count: int) -> None:
    pack = get_decision_struct(0).pack
    sink(0, b"".join([pack(request_id, 0, 0, code, 0, 0, 0, feature_count, 0) for request_id in request_ids]))
