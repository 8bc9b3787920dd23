"""Checks every request of one tower against what its client received, and reduces them to counts."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.client import FallbackReason, Source
from cellcascade.lab.checker.events import DISCONNECTING_FAULTS, PROCESS_FAULTS, EventIndex, read_json_lines
from cellcascade.lab.checker.violations import Promise, Violations
from cellcascade.lab.history import (
    DECISION_DTYPE,
    REASON_FALLBACK_MODEL,
    REASON_REDUCED_PRECISION,
    REQUEST_DTYPE,
    SOURCE_NOT_READY,
    HostInfo,
    SampledDecision,
    mark_shed_rows,
)
from cellcascade.lab.report.fields import FaultRow, TowerRow
from cellcascade.model.spec import DecisionType

LOCAL_DEADLINE_MS = 20.0
ESCALATED_DEADLINE_MS = 60.0
MIN_BACKLOG_S = 0.1
MAX_BACKLOG_S = 0.5
BACKLOG_ROWS_PER_S = 10_000
LATENCY_EDGES_MS = np.concatenate([np.arange(1, 601) / 10, np.geomspace(61, 1e6, 100)])
"""Upper edges of the latency histogram's bins."""

Mask = NDArray[np.bool_]
Counts = dict[str, NDArray[np.int64]]


class Sample(msgspec.Struct, array_like=True):
    """A sampled row with its decision."""

    tower_id: str
    decision_type: int
    label: int
    features: bytes
    generation: int
    is_escalated: bool
    action: int
    tower_confidence: float
    probabilities: list[float]
    is_reduced_precision: bool = False
    is_fallback_model: bool = False
    coarse_level: int = 0


class ShedRows(msgspec.Struct, array_like=True):
    """The rows that one tower shed under one generation. Only the tower model shows which would have escalated."""

    tower_id: str
    selections: list[str]
    generation: int
    distinct_count: int
    distinct_rows: bytes
    """Each is its decision type and then its features, as float32."""
    occurrences: bytes
    """Three int32 arrays: each row's index in `distinct_rows`, its second, and whether the tower was connected."""


def read_records(path: Path, dtype: np.dtype[np.void]) -> NDArray[np.void]:
    return np.fromfile(path, dtype) if path.exists() else np.empty(0, dtype)


def add_counts(total: Counts, counts: Counts) -> None:
    for name, values in counts.items():
        total[name] = values + total.get(name, 0)


def count_by_second(seconds: NDArray[Any], bins: NDArray[Any], second_count: int, bin_count: int) -> NDArray[np.int64]:
    """Return one histogram for each second, concatenated."""
    return np.bincount(seconds * bin_count + bins, minlength=second_count * bin_count)


def count_latencies(seconds: NDArray[Any], latencies_ms: NDArray[Any], second_count: int) -> NDArray[np.int64]:
    bins = np.searchsorted(LATENCY_EDGES_MS[:-1], latencies_ms)
    return count_by_second(seconds, bins, second_count, len(LATENCY_EDGES_MS))


class TowerHistory:
    """The requests of one tower, each joined with its response. Memory follows one tower, not the fleet."""

    def __init__(self, host_directory: Path, tower_id: str, host: HostInfo, index: EventIndex) -> None:
        self.violations = Violations()
        self._tower_id = tower_id
        self._index = index
        self._sample_path = host_directory / "samples" / f"{tower_id}.jsonl"
        self._requests = read_records(host_directory / "requests" / f"{tower_id}.bin", REQUEST_DTYPE)
        responses = read_records(host_directory / "decisions" / f"{tower_id}.bin", DECISION_DTYPE)
        self._shed_indices = responses["row_index"][mark_shed_rows(responses)]
        self._shed_features = read_records(self._sample_path.with_suffix(".shed.bin"), np.dtype("V4")).view("<f4")
        if (is_unrequested := responses["row_index"] >= len(self._requests)).any():
            message = f"{tower_id}: responses to rows that were never requested"
            self.violations.add_violation("deadline", message, int(is_unrequested.sum()))
            responses = responses[~is_unrequested]
        self._response_counts = np.bincount(responses["row_index"], minlength=len(self._requests))
        self._responses = np.zeros(len(self._requests), DECISION_DTYPE)
        self._responses[responses["row_index"]] = responses
        self._sources = self._responses["source"]
        self._generations = self._responses["generation"]
        self._scheduled_s = (self._requests["scheduled_ns"] - host.start_ns) / 1e9
        self._latency_ms = (self._responses["received_ns"] - self._requests["scheduled_ns"]) / 1e6
        self._is_decided = (self._response_counts > 0) & np.isin(self._sources, list(Source))
        deadline_ms = np.where(self._sources == Source.LOCAL, LOCAL_DEADLINE_MS, ESCALATED_DEADLINE_MS)
        self._is_late = self._latency_ms > deadline_ms
        self._is_stopped = self._mask_faults(PROCESS_FAULTS)
        self._is_shed = mark_shed_rows(self._responses)
        self._is_computed = self._is_decided & ~self._is_shed
        self._is_low_confidence = self._is_computed & (self._responses["tower_confidence"] < self._get_thresholds())
        """`count_shed_escalations` adds the shed rows."""
        self._is_on_time = self._is_low_confidence & (self._sources == Source.ESCALATED) & ~self._is_late
        self._has_wrong_label = self._is_late & np.isin(self._sources, [Source.LOCAL, Source.ESCALATED])
        self._is_late_fallback = self._is_late & (self._sources == Source.LOCAL_FALLBACK) & ~self._is_stopped

    def check_deadlines(self) -> None:
        """A fault on the tower's own process excuses a late fallback or a missing decision, but no wrong label."""
        is_running = ~self._is_stopped
        is_catching_up = (self._sources == SOURCE_NOT_READY) & self._mask_catch_up()
        is_unexplained = (self._sources == Source.LOCAL_FALLBACK) & (self._responses["reason"] == 0)
        is_unmarked = self._is_low_confidence & (self._sources == Source.LOCAL)
        self._report_rows("deadline", self._response_counts > 1, lambda _: "several responses")
        self._report_rows("deadline", is_running & ~self._is_decided & ~is_catching_up, lambda _: "no decision")
        self._report_rows("deadline", self._is_decided & is_unexplained, lambda _: "fallback without a reason")
        self._report_rows("deadline", is_unmarked, lambda _: "low-confidence local answer not marked as a fallback")
        is_mislabelled = self._is_shed & np.isin(self._sources, [Source.LOCAL, Source.ESCALATED])
        self._report_rows("deadline", is_mislabelled, lambda _: "fallback model's answer not marked as a fallback")
        self._report_late_rows(self._has_wrong_label, "wrong label")
        self._report_late_rows(self._is_late_fallback, "late fallback")
        self._report_late_rows(is_running & self._is_late & is_catching_up, "late not_ready error")

    def check_paused_requests(self, client_timeout_s: float) -> None:
        """A pause only delays responses, unless the client gives up first or another fault stops the tower."""
        faults = self._index.get_faults(self._tower_id, PROCESS_FAULTS)
        received_s = np.where(self._response_counts > 0, self._scheduled_s + self._latency_ms / 1000, np.inf)
        for fault in faults:
            due_s = self._compute_backlog_deadline_s(fault)
            adjacent = [
                item for item in faults if item.start_s <= due_s and fault.start_s <= item.end_s + MAX_BACKLOG_S
            ]
            if fault.kind == "pause" and due_s - fault.start_s < client_timeout_s and adjacent == [fault]:
                is_overdue = self._mask_intervals([(fault.start_s, fault.end_s)]) & (received_s > due_s)
                self._report_rows("deadline", is_overdue, lambda _: "no response soon after the pause")

    def check_generation_tags(self) -> None:
        activated = [event.generation for event in self._index.get_events("generation_activated", self._tower_id)]
        self._report_rows(
            "generation_match",
            self._is_decided & ~np.isin(self._generations, activated),
            lambda row: f"tagged with generation {self._generations[row]}, which the tower never activated",
        )
        is_regression = np.zeros(len(self._requests), bool)
        for generation in np.unique(self._generations[self._is_decided]):
            first_ns = self._responses["received_ns"][self._is_decided & (self._generations == generation)].min()
            is_regression |= (self._generations < generation) & (self._requests["scheduled_ns"] > first_ns)
        self._report_rows(
            "monotonic_generation",
            self._is_decided & is_regression,
            lambda row: f"answered by generation {self._generations[row]} after the client had seen a higher one",
        )

    def count_decisions(self, second_count: int) -> Counts:
        """Return arrays that can be added across towers."""
        seconds = np.clip(self._scheduled_s.astype(np.int64), 0, second_count - 1)
        is_connected = ~self._mask_faults(DISCONNECTING_FAULTS)
        masks = {
            "requested": seconds >= 0,
            "decided": self._is_decided,
            "answered": self._is_decided & (self._latency_ms <= ESCALATED_DEADLINE_MS),
            "computed": self._is_computed,
            "shed": self._is_shed,
            "unavailable": ~self._is_decided | (self._is_stopped & self._is_late),
            "correct": self._is_decided & (self._responses["action"] == self._requests["label"]),
            "low_confidence": self._is_low_confidence,
            "on_time": self._is_on_time,
            "reduced_precision": self._is_on_time & (self._responses["reason"] == REASON_REDUCED_PRECISION),
            "wrong_label": self._has_wrong_label,
            "late_fallback": self._is_late_fallback,
            "connected_low_confidence": self._is_low_confidence & is_connected,
            "connected_on_time": self._is_on_time & is_connected,
        }
        counts = {name: np.bincount(seconds[mask], minlength=second_count) for name, mask in masks.items()}
        is_fallback = self._is_decided & (self._sources == Source.LOCAL_FALLBACK)
        reasons = np.where(self._is_shed, FallbackReason.LOCAL_DEADLINE, self._responses["reason"])
        reasons = reasons[is_fallback] % len(FallbackReason)
        counts["fallbacks"] = count_by_second(seconds[is_fallback], reasons, second_count, len(FallbackReason))
        # A slow local answer is labelled as a fallback, so the source would leave the slowest rows out.
        selections = {"local_latency": ~self._is_low_confidence, "escalated_latency": self._sources == Source.ESCALATED}
        for name, is_selected in selections.items():
            mask = self._is_decided & ~self._is_stopped & is_selected
            counts[name] = count_latencies(seconds[mask], self._latency_ms[mask], second_count)
        return counts

    def list_generation_seconds(self) -> set[tuple[int, int]]:
        """Return each (second, generation) in which the tower decided a row."""
        keys = self._scheduled_s[self._is_decided].astype(np.int64) << 32 | self._generations[self._is_decided]
        return {divmod(key, 1 << 32) for key in keys[np.diff(keys, prepend=-1) != 0].tolist()}

    def get_totals(self) -> TowerRow:
        masks = (self._is_decided, self._is_low_confidence, self._is_on_time)
        return TowerRow(self._tower_id, *(int(mask.sum()) for mask in masks))

    def get_escalation_times_s(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the scheduled times of the low-confidence rows, and of those that were escalated on time."""
        return self._scheduled_s[self._is_low_confidence], self._scheduled_s[self._is_on_time]

    def get_max_send_lag_ms(self) -> float:
        return float(self._requests["send_lag_us"][~self._is_stopped].max(initial=0)) / 1000

    def read_samples(self) -> list[Sample]:
        return [
            Sample(
                self._tower_id,
                int(self._requests["decision_type"][row]),
                int(self._requests["label"][row]),
                sample.features,
                int(self._generations[row]),
                bool(self._sources[row] == Source.ESCALATED),
                int(self._responses["action"][row]),
                float(self._responses["tower_confidence"][row]),
                sample.probabilities,
                bool(self._responses["reason"][row] == REASON_REDUCED_PRECISION),
                bool(self._responses["reason"][row] == REASON_FALLBACK_MODEL),
                sample.coarse_level,
            )
            for sample in read_json_lines(self._sample_path, SampledDecision)
            if self._is_decided[row := sample.row_index]
        ]

    def list_shed_rows(self, selections: list[str], second_count: int) -> list[ShedRows]:
        """An `overloaded` error has no generation, so it gets the highest one of the rows up to it."""
        if not ((is_requested := self._shed_indices < len(self._requests)).any() and self._is_decided.any()):
            return []
        rows, features = self._shed_indices[is_requested], self._shed_features.reshape(len(is_requested), -1)
        table = np.column_stack([self._requests["decision_type"][rows], features[is_requested]])
        generations = np.maximum.accumulate(self._generations.clip(self._generations[self._is_decided].min()))[rows]
        seconds = self._scheduled_s[rows].clip(0, second_count - 1)
        is_connected, result = ~self._mask_faults(DISCONNECTING_FAULTS)[rows], []
        for generation in np.unique(generations).tolist():
            mask = generations == generation
            distinct, indices = np.unique(table[mask].view(f"V{table[0].nbytes}").ravel(), return_inverse=True)
            occurrences = np.array([indices, seconds[mask], is_connected[mask]]).astype("<i4").tobytes()
            result.append(
                ShedRows(self._tower_id, selections, generation, len(distinct), distinct.tobytes(), occurrences)
            )
        return result

    def _get_thresholds(self) -> NDArray[np.float32]:
        """Return each row's threshold. `check_content_hashes` compares the logged gates with the signed ones."""
        activations = self._index.get_events("generation_activated", self._tower_id)
        unknown = max((event.generation for event in activations), default=0) + 1
        table = np.zeros((unknown + 1, len(DecisionType)), np.float32)
        for event in activations:
            for gate in event.gates:
                table[event.generation, gate.decision_type] = gate.threshold
        thresholds: NDArray[np.float32] = table[np.minimum(self._generations, unknown), self._requests["decision_type"]]
        return thresholds

    def _mask_intervals(self, intervals: list[tuple[float, float]]) -> Mask:
        """Select the rows that were scheduled, or still had time left, in one of the `intervals`."""
        mask = np.zeros(len(self._requests), bool)
        for start_s, end_s in intervals:
            mask |= (self._scheduled_s >= start_s - ESCALATED_DEADLINE_MS / 1000) & (self._scheduled_s <= end_s)
        return mask

    def _mask_faults(self, kinds: frozenset[str]) -> Mask:
        faults = self._index.get_faults(self._tower_id, kinds)
        return self._mask_intervals([(fault.start_s, self._find_recovery_s(fault)) for fault in faults])

    def _find_recovery_s(self, fault: FaultRow) -> float:
        """A pause or throttle lasts until the tower has answered the requests that queued in its socket meanwhile."""
        if fault.kind not in ("pause", "throttle"):
            return fault.end_s
        is_queued = self._mask_intervals([(fault.start_s, fault.end_s)])
        received_s = self._scheduled_s[is_queued] + self._latency_ms[is_queued] / 1000
        return min(float(received_s.max(initial=fault.end_s)), self._compute_backlog_deadline_s(fault))

    def _compute_backlog_deadline_s(self, fault: FaultRow) -> float:
        """The time allowed grows with the rows that queued, for each tower of the process, during `fault`."""
        row_count = int(self._mask_intervals([(fault.start_s, fault.end_s)]).sum()) * len(fault.node_ids)
        return fault.end_s + min(MIN_BACKLOG_S + row_count / BACKLOG_ROWS_PER_S, MAX_BACKLOG_S)

    def _mask_catch_up(self) -> Mask:
        """Select the rows between a start of the tower and its next activation."""
        starts, activations = (
            [event.time_s for event in self._index.get_events(name, self._tower_id)]
            for name in ("node_started", "generation_activated")
        )
        return self._mask_intervals(
            [(start_s, next((time_s for time_s in activations if time_s >= start_s), np.inf)) for start_s in starts]
        )

    def _report_late_rows(self, mask: Mask, kind: str) -> None:
        self._report_rows(
            "deadline",
            mask,
            lambda row: (
                f"{kind}: source {self._sources[row]} took {self._latency_ms[row]:.1f} ms"
                f" (send lag {self._requests['send_lag_us'][row] / 1000:.1f} ms)"
            ),
        )

    def _report_rows(self, promise: Promise, mask: NDArray[Any], describe_row: Callable[[int], str]) -> None:
        if len(rows := np.flatnonzero(mask)):
            first_s, last_s = self._scheduled_s[rows[[0, -1]]]
            message = (
                f"{self._tower_id}: {len(rows)} rows from {first_s:.3f} to {last_s:.3f} s: {describe_row(int(rows[0]))}"
            )
            self.violations.add_violation(promise, message, len(rows))
