"""Sorts decisions into priority classes, and compresses each class. This runs as a background job, without I/O."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.schema import MAX_CLASS_COUNT, Schema
from cellcascade.model.spec import DecisionType
from cellcascade.protocol.client import DecisionFlag, Source
from cellcascade.telemetry.decision_messages import DecisionCounts, get_input_dtype, get_record_dtype, pack_rows
from cellcascade.tower.decisions.history import Block

HOUR_MS = 3_600_000
RARE, ESCALATED, ORDINARY = PRIORITY_CLASSES = ("rare_action", "escalation_or_fallback", "ordinary")
INPUTS_SUFFIX = "_inputs"
MAX_RARE_SHARE = 0.2
"""The least frequent actions of a decision type are rare, as long as they add up to at most this share."""
_HALF_LIFE_ROWS = 100_000
_MAX_ID_RANGE_COUNT = 16
_MIN_ID_GAP = 1 << 20

ActionCounts = NDArray[np.float64]
"""Decaying counts by decision type and action."""


class Batch(msgspec.Struct, frozen=True):
    """The decisions of a few seconds, with one schema, and within one hour of the wall clock."""

    decisions: DecisionCounts
    schema: Schema | None = None
    id_ranges: list[tuple[int, int]] = []
    """Inclusive ranges that cover the request IDs."""
    parts: dict[str, bytes] = {}
    """The packed records of each priority class, and under the name with INPUTS_SUFFIX their inputs."""

    @property
    def hour(self) -> int:
        return self.decisions.first_ms // HOUR_MS


def create_action_counts() -> ActionCounts:
    return np.zeros((len(DecisionType), MAX_CLASS_COUNT))


def encode_batches(blocks: list[Block], action_counts: ActionCounts) -> tuple[list[Batch], ActionCounts]:
    """Return the batches and the new `action_counts`. Either all `blocks` have their features, or none has."""
    batches: list[Batch] = []
    for schema in dict.fromkeys(block.schema for block in blocks):
        parts = [block for block in blocks if block.schema == schema]
        records = np.concatenate([_build_record_table(block) for block in parts]).ravel().view(get_record_dtype(schema))
        inputs = np.frombuffer(b"".join(block.features for block in parts), get_input_dtype(schema))
        decisions = records["decision"]
        is_final = (decisions["flags"] & DecisionFlag.PROVISIONAL == 0) & (decisions["error"] == 0)
        keys = records["decision_type"].astype(np.intp) * MAX_CLASS_COUNT + decisions["action"]
        increments = np.bincount(keys[is_final], minlength=action_counts.size).reshape(action_counts.shape)
        action_counts = action_counts * 0.5 ** (len(records) / _HALF_LIFE_ROWS) + increments
        classes = np.select(
            [_mark_rare_actions(action_counts).take(keys), decisions["source"] != Source.LOCAL], [0, 1], 2
        )
        hours = records["time_ms"] // HOUR_MS
        remaining = is_final.copy()
        while remaining.any():
            is_selected = remaining & (hours == hours[remaining.argmax()])
            remaining &= ~is_selected
            indices = {
                name: np.flatnonzero(is_selected & (classes == key)) for key, name in enumerate(PRIORITY_CLASSES)
            }
            indices = {name: rows for name, rows in indices.items() if len(rows)}
            times_ms = records["time_ms"][is_selected]
            counts = {name: len(rows) for name, rows in indices.items()}
            batches.append(
                Batch(
                    DecisionCounts(int(times_ms.min()), int(times_ms.max()), counts),
                    schema,
                    _list_id_ranges(decisions["request_id"][is_selected]),
                    dict(_pack_parts(records, inputs, indices)),
                )
            )
    return batches, action_counts


def count_decisions(block: Block) -> Batch:
    """Return the batch for a block that is dropped before it has been classified."""
    times_ms, records = np.frombuffer(block.times_ms, "<i8"), block.get_records()
    is_final = block.is_final | (records["flags"] & DecisionFlag.PROVISIONAL == 0)
    count = int(np.count_nonzero(is_final & (records["error"] == 0)))
    return Batch(DecisionCounts(int(times_ms.min()), int(times_ms.max()), {"unclassified": count}))


def _build_record_table(block: Block) -> NDArray[np.uint8]:
    """Return the bytes of each row of `get_record_dtype`. NumPy copies those much faster than fields."""
    row_count = len(block.decision_types)
    probabilities = block.model_probabilities or np.full((row_count, 2, block.width), np.nan, "<f4").tobytes()
    columns = block.records, block.times_ms, block.decision_types, probabilities
    table = np.hstack([np.frombuffer(column, np.uint8).reshape(row_count, -1) for column in columns])
    if block.is_final:  # The provisional record has replaced that of a late hub answer.
        table.view(get_record_dtype(block.schema))["decision"]["flags"] &= 255 - DecisionFlag.PROVISIONAL
    return table


def _mark_rare_actions(action_counts: ActionCounts) -> NDArray[np.bool_]:
    order, is_rare = action_counts.argsort(axis=1), np.empty(action_counts.shape, bool)
    totals = np.take_along_axis(action_counts, order, axis=1).cumsum(axis=1)
    np.put_along_axis(is_rare, order, totals <= MAX_RARE_SHARE * totals[:, -1:], axis=1)
    return is_rare


def _list_id_ranges(request_ids: NDArray[np.uint64]) -> list[tuple[int, int]]:
    ids = np.sort(request_ids)
    ends = np.flatnonzero((gaps := np.diff(ids)) > _MIN_ID_GAP)
    ends = np.sort(ends[gaps[ends].argsort()[1 - _MAX_ID_RANGE_COUNT :]])
    return [(int(part[0]), int(part[-1])) for part in np.split(ids, ends + 1)]


def _pack_parts(
    records: NDArray[Any], inputs: NDArray[Any], indices: dict[str, NDArray[np.intp]]
) -> Iterator[tuple[str, bytes]]:
    for name, rows in indices.items():
        yield name, pack_rows(records.take(rows))
        if len(inputs):
            yield name + INPUTS_SUFFIX, pack_rows(inputs.take(rows, axis=0))
