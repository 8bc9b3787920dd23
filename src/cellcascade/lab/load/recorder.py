"""Writes what one tower's client sent and received to the history."""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.history import (
    DECISION_DTYPE,
    REASON_FALLBACK_MODEL,
    REASON_REDUCED_PRECISION,
    REQUEST_DTYPE,
    SOURCE_ERROR,
    SOURCE_NOT_READY,
    SOURCE_OVERLOADED,
    SampledDecision,
    mark_shed_rows,
)
from cellcascade.lab.load.row_pool import RowPool
from cellcascade.protocol.client import (
    ESCALATED_DEADLINE_NS,
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Records,
    Source,
    get_coarse_level,
)


class LoadProgress(msgspec.Struct):
    """Cumulative counts for the progress display. The checker counts again, from the history."""

    decision_count: int = 0
    correct_count: int = 0
    low_confidence_count: int = 0
    on_time_count: int = 0
    is_finished: bool = False


class Recorder:
    """A row's request ID is its index in the tower's request file. Ring buffers hold the outstanding rows."""

    def __init__(
        self,
        host_directory: Path,
        tower_id: str,
        pool: RowPool,
        appender: FileAppender,
        progress: LoadProgress,
        max_outstanding_rows: int,
        sample_share: float,
    ) -> None:
        self._request_path = host_directory / "requests" / f"{tower_id}.bin"
        self._decision_path = host_directory / "decisions" / f"{tower_id}.bin"
        self._sample_path = host_directory / "samples" / f"{tower_id}.jsonl"
        self._shed_path = host_directory / "samples" / f"{tower_id}.shed.bin"
        self._pool = pool
        self._appender = appender
        self._progress = progress
        self._sample_share = sample_share
        self._row_count = 0
        self._scheduled_ns = np.zeros(max_outstanding_rows, np.int64)
        self._pool_indices = np.zeros(max_outstanding_rows, np.int32)
        self._is_sampled = np.zeros(max_outstanding_rows, bool)

    def create_requests(
        self, random: np.random.Generator, pool_indices: NDArray[np.int64], scheduled_ns: NDArray[np.int64]
    ) -> Records:
        """Return the request records of the next rows."""
        request_ids = np.arange(self._row_count, self._row_count + len(pool_indices))
        self._row_count += len(pool_indices)
        slots = request_ids % len(self._pool_indices)
        self._scheduled_ns[slots] = scheduled_ns
        self._pool_indices[slots] = pool_indices
        self._is_sampled[slots] = random.random(len(slots)) < self._sample_share
        requests = self._pool.requests.take(pool_indices)
        requests["request_id"] = request_ids
        requests["issued_ns"] = scheduled_ns
        return requests

    def get_scheduled_ns(self, decisions: Records) -> NDArray[np.int64]:
        return self._scheduled_ns[np.asarray(decisions["request_id"] % len(self._scheduled_ns), np.intp)]

    def record_requests(self, requests: Records, sent_ns: NDArray[np.int64]) -> None:
        records = np.empty(len(requests), REQUEST_DTYPE)
        records["scheduled_ns"] = requests["issued_ns"]
        records["send_lag_us"] = (sent_ns - requests["issued_ns"]) // 1000
        records["decision_type"] = requests["decision_type"]
        records["label"] = self._pool.labels[self._pool_indices[requests["request_id"] % len(self._pool_indices)]]
        self._appender.append_bytes(self._request_path, records.tobytes())

    def record_decisions(self, decisions: Records, received_ns: NDArray[np.int64]) -> None:
        slots = np.asarray(decisions["request_id"] % len(self._pool_indices), np.intp)
        pool_indices = self._pool_indices[slots]
        labels = self._pool.labels[pool_indices]
        is_decided = decisions["error"] == ErrorCode.NONE.value
        records = np.zeros(len(decisions), DECISION_DTYPE)
        records["row_index"] = np.minimum(decisions["request_id"], np.iinfo(np.uint32).max)
        records["received_ns"] = received_ns
        for field in ("generation", "reason", "action", "tower_confidence"):
            records[field] = decisions[field]
        records["reason"][decisions["flags"] & DecisionFlag.REDUCED_PRECISION.value > 0] = REASON_REDUCED_PRECISION
        records["reason"][decisions["flags"] & DecisionFlag.FALLBACK_MODEL.value > 0] = REASON_FALLBACK_MODEL
        error_sources = np.where(decisions["error"] == ErrorCode.NOT_READY.value, SOURCE_NOT_READY, SOURCE_ERROR)
        error_sources[decisions["error"] == ErrorCode.OVERLOADED.value] = SOURCE_OVERLOADED
        records["source"] = sources = np.where(is_decided, decisions["source"], error_sources)
        records["label_probability"][is_decided] = decisions["probabilities"][is_decided, labels[is_decided]]
        self._appender.append_bytes(self._decision_path, records.tobytes())
        if len(shed_indices := pool_indices[mark_shed_rows(records)]):
            self._appender.append_bytes(self._shed_path, self._pool.requests["features"][shed_indices].tobytes())

        samples = [
            SampledDecision(
                int(decisions["request_id"][index]),
                self._pool.requests["features"][pool_indices[index]].tobytes(),
                decisions["probabilities"][index].tolist(),
                get_coarse_level(int(decisions["flags"][index])),
            )
            for index in np.flatnonzero(self._is_sampled[slots] & is_decided)
        ]
        self._appender.append_bytes(self._sample_path, msgspec.json.Encoder().encode_lines(samples))

        shows_confidence = is_decided & (decisions["reason"] != FallbackReason.LOCAL_DEADLINE.value)
        is_low_confidence = sources[shows_confidence] != Source.LOCAL.value
        self._pool.is_low_confidence[pool_indices[shows_confidence]] = is_low_confidence
        ages_ns = received_ns - self._scheduled_ns[slots]
        is_on_time = (sources == Source.ESCALATED.value) & (ages_ns <= ESCALATED_DEADLINE_NS)
        self._progress.decision_count += int(is_decided.sum())
        self._progress.correct_count += int((is_decided & (decisions["action"] == labels)).sum())
        self._progress.low_confidence_count += int(is_low_confidence.sum())
        self._progress.on_time_count += int(is_on_time.sum())
