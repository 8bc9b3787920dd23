"""The rule by which a client sets a decision's final label from its own clock. This module performs no I/O."""

import math
from collections.abc import Callable
from itertools import repeat
from typing import Any, TypeVar

from cellcascade.protocol.client import (
    DELIVERY_MARGIN_NS,
    ESCALATED_DEADLINE_NS,
    LOCAL_DEADLINE_NS,
    DecisionFlag,
    FallbackReason,
    Source,
    get_decision_struct,
)

FALLBACK_AGE_NS = ESCALATED_DEADLINE_NS - DELIVERY_MARGIN_NS
"""A client waits for a row's final record until the row has this age. It then returns the provisional record."""
_RETURN_MARGIN_NS = 500_000
"""Allowance for the time between the client's last clock reading and its caller's."""
_CONVERSION_NS_PER_ROW = 5_000
MAX_LOCAL_AGE_NS = LOCAL_DEADLINE_NS - _RETURN_MARGIN_NS
_MAX_ESCALATED_AGE_NS = ESCALATED_DEADLINE_NS - _RETURN_MARGIN_NS
_SOURCE_OFFSET, _FLAGS_OFFSET, _HEADER_BYTES = 17, 22, 24
_LATE_LOCAL_LABEL = bytes([Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE])
_PROVISIONAL = DecisionFlag.PROVISIONAL.value

ResultT = TypeVar("ResultT")


def split_records(width: int, payload: bytes) -> list[tuple[int, bool, bytes]]:
    """Return the request ID, whether it is provisional, and the bytes of each record of a DECISIONS frame."""
    size_bytes, items = _HEADER_BYTES + 4 * width, []
    for offset in range(0, len(payload), size_bytes):
        record = payload[offset : offset + size_bytes]
        items.append((int.from_bytes(record[:8], "little"), record[_FLAGS_OFFSET] & _PROVISIONAL > 0, record))
    return items


def unpack_record(record: bytes) -> tuple[Any, ...]:
    return get_decision_struct((len(record) - _HEADER_BYTES) // 4).unpack(record)


def get_fallback_reason(record: bytes) -> FallbackReason:
    return FallbackReason(record[_SOURCE_OFFSET + 1])


def label_record(record: bytes, provisional_record: bytes | None, age_ns: int) -> bytes:
    """Return `record` if its source is true `age_ns` after the request was issued, and otherwise the fallback."""
    if age_ns > MAX_LOCAL_AGE_NS and record[_SOURCE_OFFSET] == Source.LOCAL:
        return record[:_SOURCE_OFFSET] + _LATE_LOCAL_LABEL + record[_SOURCE_OFFSET + len(_LATE_LOCAL_LABEL) :]
    if age_ns > _MAX_ESCALATED_AGE_NS and record[_SOURCE_OFFSET] == Source.ESCALATED and provisional_record:
        return provisional_record
    return record


class PendingCall:
    """Collects the decision records of rows that were issued together and are returned together."""

    def __init__(self, request_ids: range, issued_ns: int) -> None:
        self.request_ids = request_ids
        self._issued_ns = issued_ns
        self._records: dict[int, bytes] = {}
        self._provisional_records: dict[int, bytes] = {}
        self._final_count = 0

    @property
    def return_at_ns(self) -> float:
        """When the call returns unless another record arrives. Infinity while a row has no answer at all."""
        if self._final_count == len(self.request_ids):
            return -math.inf
        if len(self._records) < len(self.request_ids):
            return math.inf
        return self._issued_ns + FALLBACK_AGE_NS - _CONVERSION_NS_PER_ROW * len(self._records)

    def add_record(self, request_id: int, is_provisional: bool, record: bytes) -> None:
        self._records[request_id] = record
        if is_provisional:
            self._provisional_records[request_id] = record
        else:
            self._final_count += 1

    def list_local_records(self) -> list[bytes]:
        """Return the record with the tower model's answer of each row."""
        return list(map((self._records | self._provisional_records).__getitem__, self.request_ids))

    def build_result(
        self,
        convert: Callable[[list[bytes]], ResultT],
        get_time_ns: Callable[[], int],
        send: Callable[[ResultT], None] | None = None,
    ) -> ResultT:
        """Return `convert` of the labelled records, in row order. Label again if a deadline passes meanwhile.

        `send` receives the result directly after the last clock reading.
        """
        records, now_ns = list(map(self._records.__getitem__, self.request_ids)), get_time_ns()
        while True:
            if (age_ns := now_ns - self._issued_ns) <= MAX_LOCAL_AGE_NS:
                result = convert(records)
                expiry_ns: float = self._issued_ns + MAX_LOCAL_AGE_NS
            else:
                provisional_records = map(self._provisional_records.get, self.request_ids)
                result = convert(list(map(label_record, records, provisional_records, repeat(age_ns))))
                expiry_ns = self._issued_ns + _MAX_ESCALATED_AGE_NS if age_ns <= _MAX_ESCALATED_AGE_NS else math.inf
            if (now_ns := get_time_ns()) <= expiry_ns:
                if send:
                    send(result)
                return result
