"""A tower's client in virtual time. It sends only the low-confidence rows, and charges the tower for the others."""

from heapq import heappop
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.checker.decisions import Counts, count_by_second, count_latencies
from cellcascade.lab.load.connection import join_records
from cellcascade.lab.virtual.models import POOL_ROW_COUNT, create_generation, draw_requests
from cellcascade.lab.virtual.network import VirtualSocket
from cellcascade.lab.virtual.process import Process
from cellcascade.model.format.answer_encoding import compute_answer_step
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.hub_answers import EXACT_LEVEL
from cellcascade.protocol.client import (
    COARSE_LEVEL_SHIFT,
    DecisionFlag,
    FallbackReason,
    FrameDecoder,
    FrameKind,
    Source,
    encode_frame,
)
from cellcascade.protocol.labelling import FALLBACK_AGE_NS

MAX_PROBABILITY_ERROR = 1e-5
OUTCOME_DTYPE = np.dtype(
    [
        *[(name, "<i8") for name in ("request_id", "issued_ns", "latency_ns")],
        *[(name, "u1") for name in ("generation", "source", "reason", "flags", "is_wrong")],
    ]
)
"""A row's final record, as the tower sent it. `is_wrong` marks an answer that its source's model does not give."""


class ClientStream(VirtualSocket):
    """The tower's end of the connection."""

    def __init__(self, process: Process, model_cost: ModelCost, escalated_row_s: float) -> None:
        super().__init__(process)
        self.writes: list[tuple[bytes, int]] = []
        self._model_cost = model_cost
        self._escalated_row_s = escalated_row_s

    def recv(self, size_bytes: int) -> bytes:
        messages, now_s = self.messages, self.process.clock.now_s
        data, confident_count, escalated_count = b"", 0, 0
        while messages and messages[0][0] <= now_s and len(data) < size_bytes:
            _, _, frame, row_counts = heappop(messages)
            data += frame
            confident_count += row_counts[0]
            escalated_count += row_counts[1]
        if not data:
            raise BlockingIOError
        fixed_s, row_s = self._model_cost
        self.process.spend_cpu(confident_count * row_s + (escalated_count * self._escalated_row_s or fixed_s))
        return data

    def send(self, data: bytes) -> int:
        if self.process.is_alive:
            self.writes.append((data, int(self.process.clock.now_s * 1e9)))
        return len(data)


class VirtualClient:
    def __init__(self, feature_count: int, class_count: int) -> None:
        self.stream: ClientStream | None = None
        self.row_count = 0
        self._feature_count, self._class_count = feature_count, class_count
        self._empty_frame = encode_frame(FrameKind.REQUESTS, feature_count, b"")
        self._issued_ns = [np.empty(0, np.int64)]
        self._outcomes = [np.empty(0, OUTCOME_DTYPE)]

    def send_requests(self, times_ns: NDArray[np.int64], escalated_counts: list[int], rows_per_request: int) -> range:
        """Schedule one request for each of `times_ns`, and return the IDs of their low-confidence rows."""
        request_ids = range(self.row_count, self.row_count + sum(escalated_counts))
        self.row_count = request_ids.stop
        self._issued_ns.append(np.repeat(times_ns, escalated_counts))
        indices = np.arange(request_ids.start, request_ids.stop)
        requests = draw_requests(self._feature_count).take(indices % POOL_ROW_COUNT)
        requests["request_id"], requests["issued_ns"] = indices, self._issued_ns[-1]
        payload, size_bytes = requests.tobytes(), requests.itemsize
        if stream := self.stream:
            ends = accumulate(escalated_counts)
            for time_s, count, end in zip((times_ns / 1e9).tolist(), escalated_counts, ends, strict=True):
                frame = self._empty_frame
                if count:
                    rows = payload[(end - count) * size_bytes : end * size_bytes]
                    frame = encode_frame(FrameKind.REQUESTS, self._feature_count, rows)
                stream.add_message(max(time_s, stream.process.clock.now_s), frame, (rows_per_request - count, count))
        return request_ids

    def read_decisions(self) -> None:
        if self.stream is None:
            return
        decoder, frames, width = FrameDecoder(), [], 0
        for data, time_ns in self.stream.writes:
            for kind, frame_width, payloads in decoder.decode_runs(data):
                if kind == FrameKind.DECISIONS and frame_width:  # Errors have no width.
                    width = frame_width
                    frames.append((b"".join(payloads), time_ns))
        self.stream.writes.clear()
        if not frames:
            return
        records, times_ns = join_records(width, frames)
        is_final = records["flags"] & DecisionFlag.PROVISIONAL.value == 0
        records, outcomes = records.compress(is_final), np.zeros(is_final.sum(), OUTCOME_DTYPE)
        for name in ("request_id", "generation", "source", "reason", "flags"):
            outcomes[name] = records[name]
        outcomes["latency_ns"] = times_ns[is_final]
        is_escalated = records["source"] == Source.ESCALATED.value
        is_reduced = records["flags"] & DecisionFlag.REDUCED_PRECISION.value > 0
        levels = np.where(is_reduced, records["flags"].astype(int) >> COARSE_LEVEL_SHIFT, EXACT_LEVEL)
        steps = np.array([compute_answer_step(width, level) for level in range(8)])
        indices = records["request_id"] % POOL_ROW_COUNT
        for number in set(records["generation"].tolist()):
            generation = create_generation(number, self._feature_count, self._class_count)
            remote, local = generation.hub_probabilities[levels, indices], generation.tower_probabilities[indices]
            errors = np.abs(records["probabilities"] - np.where(is_escalated[:, None], remote, local)).max(axis=1)
            is_correct = errors < MAX_PROBABILITY_ERROR + steps[np.maximum(levels, 0)]
            outcomes["is_wrong"] |= (records["generation"] == number) & ~is_correct
        self._outcomes.append(outcomes)

    def list_outcomes(self) -> NDArray[np.void]:
        """Return one OUTCOME_DTYPE record for each request ID. A row without a decision has the source 0."""
        self.read_decisions()
        received, outcomes = np.concatenate(self._outcomes), np.zeros(self.row_count, OUTCOME_DTYPE)
        outcomes[received["request_id"]] = received
        outcomes["is_wrong"] |= np.bincount(received["request_id"], minlength=self.row_count) > 1
        outcomes["issued_ns"] = np.concatenate(self._issued_ns)
        outcomes["latency_ns"] -= outcomes["issued_ns"]
        return outcomes


def label_reasons(outcomes: NDArray[np.void]) -> NDArray[np.uint8]:
    """Return each row's FallbackReason as its client sets it, which is NONE only for a hub answer on time."""
    is_late = (outcomes["latency_ns"] > FALLBACK_AGE_NS) | (outcomes["source"] == 0)
    return np.where(is_late, np.uint8(FallbackReason.TIMEOUT), outcomes["reason"])


def count_outcomes(outcomes: NDArray[np.void], start_ns: int, second_count: int) -> Counts:
    seconds = np.clip((outcomes["issued_ns"] - start_ns) // 10**9, 0, second_count - 1)
    reasons = label_reasons(outcomes)
    is_on_time = (reasons == 0) & (outcomes["source"] == Source.ESCALATED)
    masks = {"low_confidence": seconds >= 0, "on_time": is_on_time, "wrong": outcomes["is_wrong"] > 0}
    masks["unavailable"] = outcomes["source"] == 0
    counts = {name: np.bincount(seconds[mask], minlength=second_count) for name, mask in masks.items()}
    counts["fallbacks"] = count_by_second(seconds, reasons, second_count, len(FallbackReason))
    counts["escalated_latency"] = count_latencies(
        seconds[is_on_time], outcomes["latency_ns"][is_on_time] / 1e6, second_count
    )
    return counts
