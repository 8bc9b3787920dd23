"""Writes what one tower's client sent and received to the history."""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.history import DECISION_DTYPE, REQUEST_DTYPE, SOURCE_ERROR, SOURCE_NOT_READY, SampledDecision
from cellcascade.lab.load.row_pool import RowPool
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, ErrorCode, FallbackReason, Records, Source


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
        self._pool = pool
        self._appender = appender
        self._progress = progress
        self._sample_share = sample_share
        self._row_count = 0
        self._scheduled_ns = np.zeros(max_outstanding_rows, np.int64)
        self._pool_indexes = np.zeros(max_outstanding_rows, np.int32)
        self._is_sampled = np.zeros(max_outstanding_rows, bool)

    def create_requests(
        self, random: np.random.Generator, pool_indexes: NDArray[np.int64], scheduled_ns: NDArray[np.int64]
    ) -> Records:
        """Return the request records of the next rows."""
        request_ids = np.arange(self._row_count, self._row_count + len(pool_indexes))
        self._row_count += len(pool_indexes)
        slots = request_ids % len(self._pool_indexes)
        self._scheduled_ns[slots] = scheduled_ns
        self._pool_indexes[slots] = pool_indexes
        self._is_sampled[slots] = random.random(len(slots)) < self._sample_share
        requests = self._pool.requests.take(pool_indexes)
        requests["request_id"] = request_ids
        requests["issued_ns"] = scheduled_ns
        return requests

    def record_requests(self, requests: Records, sent_ns: NDArray[np.int64]) -> None:
        records = np.empty(len(requests), REQUEST_DTYPE)
        records["scheduled_ns"] = requests["issued_ns"]
        records["send_lag_us"] = (sent_ns - requests["issued_ns"]) // 1000
        records["decision_type"] = requests["decision_type"]
        records["label"] = self._pool.labels[self._pool_indexes[requests["request_id"] % len(self._pool_indexes)]]
        self._appender.append_bytes(self._request_path, records.tobytes())

    def record_decisions(self, decisions: Records, received_ns: NDArray[np.int64]) -> None:
        slots = np.asarray(decisions["request_id"] % len(self._pool_indexes), np.intp)
        pool_indexes = self._pool_indexes[slots]
        labels = self._pool.labels[pool_indexes]
        is_decided = decisions["error"] == ErrorCode.NONE
        records = np.zeros(len(decisions), DECISION_DTYPE)
        records["row_index"] = np.minimum(decisions["request_id"], np.iinfo(np.uint32).max)
        records["received_ns"] = received_ns
        for field in ("generation", "reason", "action", "tower_confidence"):
            records[field] = decisions[field]
        error_sources = np.where(decisions["error"] == ErrorCode.NOT_READY, SOURCE_NOT_READY, SOURCE_ERROR)
        records["source"] = sources = np.where(is_decided, decisions["source"], error_sources)
        records["label_probability"][is_decided] = decisions["probabilities"][is_decided, labels[is_decided]]
        self._appender.append_bytes(self._decision_path, records.tobytes())

        samples = [
            SampledDecision(
                int(decisions["request_id"][index]),
                self._pool.requests["features"][pool_indexes[index]].tobytes(),
                decisions["probabilities"][index].tolist(),
            )
            for index in np.flatnonzero(self._is_sampled[slots] & is_decided)
        ]
        self._appender.append_bytes(self._sample_path, msgspec.json.Encoder().encode_lines(samples))

        shows_confidence = is_decided & (decisions["reason"] != FallbackReason.LOCAL_DEADLINE)
        is_low_confidence = sources[shows_confidence] != Source.LOCAL
        self._pool.is_low_confidence[pool_indexes[shows_confidence]] = is_low_confidence
        is_on_time = (sources == Source.ESCALATED) & (received_ns - self._scheduled_ns[slots] <= ESCALATED_DEADLINE_NS)
        self._progress.decision_count += int(is_decided.sum())
        self._progress.correct_count += int((is_decided & (decisions["action"] == labels)).sum())
        self._progress.low_confidence_count += int(is_low_confidence.sum())
        self._progress.on_time_count += int(is_on_time.sum())
