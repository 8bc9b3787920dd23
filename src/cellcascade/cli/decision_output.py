"""The table, the CSV, the JSON and the notes of the `decisions` command."""

import csv
import io
from dataclasses import asdict
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Any

import numpy as np

from cellcascade.admin.decision_records import DecisionRecord
from cellcascade.cli.tables import format_table
from cellcascade.csv_table import escape_formula
from cellcascade.protocol.client import DecisionFlag
from cellcascade.protocol.request_ids import MIN_UNIQUE_ID
from cellcascade.telemetry.decision_messages import CRASH, DAMAGED, DecisionAnswer, DecisionQuery

EPOCH = datetime.fromtimestamp(0, UTC)
MAX_CLOCK_ERROR_S = 2.0


def format_time(time_ms: int, zone: tzinfo | None) -> str:
    """Without a `zone`, use local time. The result always has an offset."""
    return (EPOCH + timedelta(milliseconds=time_ms)).astimezone(zone).isoformat(timespec="milliseconds")


def build_json_records(records: list[DecisionRecord], zone: tzinfo | None, has_inputs: bool) -> list[dict[str, Any]]:
    results = []
    for record in records:
        inputs = _unpack_inputs(record) if has_inputs else {}
        results.append(
            _describe_record(record, zone)
            | {"class_names": record.class_names, "probabilities": record.probabilities}
            | {"tower_probabilities": record.tower_probabilities, "hub_probabilities": record.hub_probabilities}
            | {"inputs": {name: values.tolist() for name, values in inputs.items()} or None}
            | {"replay": record.replay and asdict(record.replay) | {"source": record.replay.source.name.lower()}}
        )
    return results


def format_records(records: list[DecisionRecord], zone: tzinfo | None) -> str:
    def format_values(values: list[float] | None) -> str:
        return ",".join(f"{value:.3f}" for value in values or ())

    rows, has_replay = [], any(record.replay for record in records)
    for record in records:
        fields = _describe_record(record, zone)
        row = {name: fields[name] for name in ("time", "request_id", "decision_type", "generation", "source", "reason")}
        row |= {"action": record.action_name, "confidence": f"{record.tower_confidence:.3f}"}
        row |= {"tower": format_values(record.tower_probabilities), "hub": format_values(record.hub_probabilities)}
        row |= {"probabilities": format_values(record.probabilities)}
        if has_replay:
            replay = record.replay
            row["replay_source"] = replay and replay.source.name.lower()
            row["replay_action"] = replay and replay.action_name
            row["replay_probabilities"] = replay and format_values(replay.probabilities)
        rows.append(row)
    return format_table(rows)


def format_csv(records: list[DecisionRecord], zone: tzinfo | None, has_inputs: bool) -> bytes:
    """The prefixes of the columns keep users' names apart from each other and from formulas."""
    rows = []
    for record in records:
        row = _describe_record(record, zone)
        lists = {"": record.probabilities, "tower_": record.tower_probabilities, "hub_": record.hub_probabilities}
        if replay := record.replay:
            row |= {"replay_generation": replay.generation, "replay_source": replay.source.name.lower()}
            row |= {"replay_action": replay.action, "replay_action_name": replay.action_name}
            lists["replay_"] = replay.probabilities
        for prefix, values in lists.items():
            row |= {f"{prefix}probability_{index}": np.float32(value) for index, value in enumerate(values or ())}
        if has_inputs and (inputs := _unpack_inputs(record)):
            for item in record.schema.inputs:
                names = (f"input.{item.name}.{name}" for name in item.value_names or range(item.value_count))
                row |= zip(names, inputs[item.name].flat, strict=True)
        rows.append({name: escape_formula(value) if isinstance(value, str) else value for name, value in row.items()})
    writer = csv.DictWriter(text := io.StringIO(), dict.fromkeys(name for row in rows for name in row) or ["time"])
    writer.writeheader()
    writer.writerows(rows)
    content = text.getvalue()
    return content.encode("ascii" if content.isascii() else "utf-8-sig")  # Excel needs the byte order mark.


def list_notes(
    query: DecisionQuery,
    answer: DecisionAnswer,
    records: list[DecisionRecord],
    zone: tzinfo | None,
    call_times_s: tuple[float, float],
) -> list[str]:
    """Explain why records may be missing. `call_times_s` are the Unix times around the query."""
    notes = [answer.problem] if answer.problem else []
    is_found = records and (query.request_id or 0) >= MIN_UNIQUE_ID
    if (dropped := answer.dropped) and not is_found:
        counts = ", ".join(f"{count:,} {name}" for name, count in sorted(dropped.counts.items()) if count)
        first, last = format_time(dropped.first_ms, zone), format_time(dropped.last_ms, zone)
        if total := sum(dropped.counts.values()):
            notes.append(f"the log has dropped {total:,} decisions from {first} to {last}: {counts}")
        if CRASH in dropped.counts:
            notes.append(f"the tower crashed after {first}; its last decisions, up to {last}, may be missing uncounted")
        if DAMAGED in dropped.counts:
            notes.append(f"an index file is damaged; decisions from {first} to {last} may be missing uncounted")
    if answer.oldest_ms is None:
        notes.append("the log is empty")
    elif query.since_ms < answer.oldest_ms and not is_found:
        notes.append(f"the log begins at {format_time(answer.oldest_ms, zone)}")
    if answer.next_ms is not None:
        skip = f" --skip {answer.next_skip_count}" if answer.next_skip_count else ""
        notes.append(f"the result is cut short; continue with --since {format_time(answer.next_ms, zone)}{skip}")
    if query.request_id is not None and len(records) > 1:
        notes.append(f"{len(records):,} decisions have this request ID, because their clients chose equal IDs")
    tower_time_s = answer.tower_time_ms / 1000
    if abs(error_s := tower_time_s - np.clip(tower_time_s, *call_times_s)) > MAX_CLOCK_ERROR_S:
        notes.append(f"times are by the tower's clock, which differs from this machine's by {error_s:+.0f} s")
    return notes


def _describe_record(record: DecisionRecord, zone: tzinfo | None) -> dict[str, Any]:
    return {
        "time": format_time(record.time_ms, zone),
        "request_id": record.request_id,
        "decision_type": record.decision_type.label,
        "generation": record.generation,
        "source": record.source.name.lower(),
        "reason": record.reason.name.lower(),
        "action": record.action,
        "action_name": record.action_name,
        "tower_confidence": record.tower_confidence,
        "is_reduced_precision": DecisionFlag.REDUCED_PRECISION in record.flags,
        "is_fallback_model": DecisionFlag.FALLBACK_MODEL in record.flags,
    }


def _unpack_inputs(record: DecisionRecord) -> dict[str, Any]:
    if record.features is None:
        return {}
    return {name: values[0] for name, values in record.schema.unpack_rows(record.features[np.newaxis]).items()}
