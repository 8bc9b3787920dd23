"""Finds the records that match a query in the files of the log. This runs as a background job."""

import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Generator, Iterator
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import map_class_names
from cellcascade.model.schema import Schema
from cellcascade.protocol.client import Source
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import read_record
from cellcascade.telemetry.decision_messages import (
    CRASH,
    MAX_ANSWER_BYTES,
    DecisionAnswer,
    DecisionCounts,
    DecisionQuery,
    RecordGroup,
    get_input_dtype,
    get_record_dtype,
    pack_rows,
    unpack_rows,
)
from cellcascade.tower.log.batches import HOUR_MS, INPUTS_SUFFIX, ORDINARY
from cellcascade.tower.log.store import CRASH_LOSS_MS, IndexEntry, Segment, SegmentHeader, list_files, read_index

MAX_SEARCH_S = 20.0

_Matches = tuple[Schema, NDArray[Any], NDArray[Any] | None]
"""Records, and their inputs."""


def search_log(
    disk: Disk, query: DecisionQuery, unsaved_counts: list[DecisionCounts]
) -> Generator[None, None, DecisionAnswer]:
    """Return the earliest matches. Raise OSError if the directory is unreadable."""
    files = list_files(disk)
    segments = [segment for segment, part in files if part == "index"]
    crashes = {segment for segment, part in files if part == CRASH}
    first_entries = (entry for segment in segments for entry in read_index(disk, segment))
    answer = DecisionAnswer(oldest_ms=next((entry.decisions.first_ms for entry in first_entries), None))
    found: list[_Matches] = []
    class_names: set[str] = set()
    end_s, limit, match_count = time.monotonic() + MAX_SEARCH_S, query.limit, 0
    skip_count = query.skip_count
    for schema, segment, entry in _iterate_entries(disk, segments, crashes, query):
        yield
        if answer.next_ms is not None and entry.decisions.first_ms > answer.next_ms:
            break
        if time.monotonic() > end_s:
            answer.next_ms = max(entry.decisions.first_ms, query.since_ms)
            break
        if schema and query.action_name is not None:
            class_names.update(*map_class_names(schema).values())
        for name, count in entry.decisions.counts.items():
            if name == ORDINARY and query.source not in (None, Source.LOCAL):
                continue
            records = _read_part(disk, segment, entry, name, get_record_dtype(schema)) if schema else None
            if schema is None or records is None:
                dropped = DecisionCounts(entry.decisions.first_ms, entry.decisions.last_ms, {name: count})
                answer.dropped = dropped.merge(answer.dropped)
                continue
            is_match = _match_records(query, schema, records)
            skipped = np.flatnonzero(is_match & (records["time_ms"] == query.since_ms))[:skip_count]
            is_match[skipped], skip_count = False, skip_count - len(skipped)
            if is_match.any():
                input_dtype, inputs = get_input_dtype(schema), None
                if query.includes_inputs:
                    inputs = _read_part(disk, segment, entry, name + INPUTS_SUFFIX, input_dtype)
                found.append((schema, records[is_match], None if inputs is None else inputs[is_match]))
                row_bytes = records.itemsize + (0 if inputs is None else input_dtype.itemsize)
                limit, match_count = min(limit, MAX_ANSWER_BYTES // row_bytes), match_count + len(found[-1][1])
        if match_count > limit:
            found, next_ms = _keep_earliest(found, limit)
            answer.next_ms, match_count = min(next_ms, answer.next_ms or next_ms), limit
    if class_names and query.action_name not in class_names and answer.next_ms is None:
        answer.error = f"no class is named {query.action_name!r} in that range; expected one of {sorted(class_names)}"
    for counts in unsaved_counts:
        if _can_match(IndexEntry(counts), query):
            answer.dropped = counts.merge(answer.dropped)
    answer.next_skip_count = sum(int((records["time_ms"] == answer.next_ms).sum()) for _, records, _ in found)
    if answer.next_ms == query.since_ms:
        answer.next_skip_count += query.skip_count
    answer.groups = _pack_groups(found)
    return answer


def _iterate_entries(
    disk: Disk, segments: list[Segment], crashes: set[Segment], query: DecisionQuery
) -> Iterator[tuple[Schema | None, Segment, IndexEntry]]:
    """Yield the entries that can match by their first time. A clock step makes that differ from the file order.

    An empty entry precedes each hour, so that the caller can pause or stop even if nothing matches. The
    entries of `crashes` can last for any number of hours.
    """
    first_hour = (query.since_ms - CRASH_LOSS_MS) // HOUR_MS
    last_hour = query.until_ms // HOUR_MS
    segments = [item for item in segments if (first_hour <= item.hour or item in crashes) and item.hour <= last_hour]
    for hour, group in itertools.groupby(sorted(segments, key=attrgetter("hour")), attrgetter("hour")):
        yield None, Segment(0, hour), IndexEntry(DecisionCounts(hour * HOUR_MS, hour * HOUR_MS, {}))
        entries: list[tuple[Schema | None, Segment, IndexEntry]] = []
        for segment in group:
            header = None
            with contextlib.suppress(OSError, InputError):
                header = read_record(disk, segment.get_file_name("header"), SegmentHeader)
            schema, index = header.schema if header else None, read_index(disk, segment)
            entries += [(schema, segment, entry) for entry in index if _can_match(entry, query)]
        yield from sorted(entries, key=lambda item: item[2].decisions.first_ms)


def _can_match(entry: IndexEntry, query: DecisionQuery) -> bool:
    if entry.decisions.last_ms < query.since_ms or entry.decisions.first_ms >= query.until_ms:
        return False
    if query.request_id is None or not entry.id_ranges:
        return True
    return any(low <= query.request_id <= high for low, high in entry.id_ranges)


def _read_part(
    disk: Disk, segment: Segment, entry: IndexEntry, name: str, dtype: np.dtype[np.void]
) -> NDArray[Any] | None:
    """Return None if the part was not written, has been deleted or is damaged."""
    with contextlib.suppress(KeyError, OSError, InputError):
        return unpack_rows(disk.read_file(segment.get_file_name(name), *entry.extents[name]), dtype)
    return None


def _match_records(query: DecisionQuery, schema: Schema, records: NDArray[Any]) -> NDArray[np.bool_]:
    decisions, types = records["decision"], records["decision_type"]
    is_match: NDArray[np.bool_] = (query.since_ms <= records["time_ms"]) & (records["time_ms"] < query.until_ms)
    columns = decisions["request_id"], types, decisions["source"]
    for column, value in zip(columns, (query.request_id, query.decision_type, query.source), strict=True):
        if value is not None:
            is_match &= column == value
    if query.action_name is not None:
        for decision_type, names in map_class_names(schema).items():
            action = names.index(query.action_name) if query.action_name in names else -1
            is_match &= (types != decision_type) | (decisions["action"] == action)
    return is_match


def _keep_earliest(found: list[_Matches], limit: int) -> tuple[list[_Matches], int]:
    """Also return the time of the earliest record that is left out."""
    times_ms = np.concatenate([records["time_ms"] for _, records, _ in found])
    order, is_kept = times_ms.argsort(kind="stable"), np.zeros(len(times_ms), bool)
    is_kept[order[:limit]] = True
    masks = np.split(is_kept, np.cumsum([len(records) for _, records, _ in found])[:-1])
    kept = [
        (schema, records[mask], None if inputs is None else inputs[mask])
        for (schema, records, inputs), mask in zip(found, masks, strict=True)
        if mask.any()
    ]
    return kept, int(times_ms[order[limit]])


def _pack_groups(found: list[_Matches]) -> list[RecordGroup]:
    groups = defaultdict[tuple[Schema, bool], list[Any]](list)
    for schema, records, inputs in found:
        groups[schema, inputs is not None].append((records, inputs))
    return [
        RecordGroup(
            schema,
            pack_rows(np.concatenate([records for records, _ in parts])),
            pack_rows(np.concatenate([inputs for _, inputs in parts])) if has_inputs else None,
        )
        for (schema, has_inputs), parts in groups.items()
    ]
