"""The request schedule of one tower's client."""

import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from cellcascade.lab.load.arrivals import BURST_INTERVAL_NS, draw_phase_arrivals
from cellcascade.lab.load.connection import Connection
from cellcascade.lab.load.recorder import Recorder
from cellcascade.lab.load.row_pool import RowPool
from cellcascade.lab.scenario.file import Scenario
from cellcascade.protocol.client import FrameKind, Records, encode_frame

REQUESTS_PER_SLICE = 200
OUTCOMES_PER_FRAME = 64


@dataclass
class TowerLoad:
    """Array operations plan and record one slice of time at once, so that a request costs only its system calls."""

    scenario: Scenario
    decisions_per_s: float
    max_slice_s: float
    group_names: list[str]
    random: np.random.Generator
    pool: RowPool
    connection: Connection
    recorder: Recorder
    _unsent: deque[tuple[int, bytes]] = field(default_factory=deque)
    """The due time of each frame. An empty frame marks the end of a slice."""
    _sent_ns: list[int] = field(default_factory=list)
    _unrecorded: deque[Records] = field(default_factory=deque)

    def list_schedules(self, start_ns: int) -> list[Iterator[int]]:
        """Before each step, a schedule yields the time at which the caller must resume it."""
        return [self._process_slices(start_ns), self._send_requests(start_ns), self._send_outcomes(start_ns)]

    def record_slices(self) -> Iterator[None]:
        """Record the slices that have been sent, and the decisions so far. Yield between short steps."""
        rows_per_request = self.scenario.load.rows_per_request
        while self._unrecorded and (count := len(self._unrecorded[0]) // rows_per_request) <= len(self._sent_ns):
            yield
            self.recorder.record_requests(
                self._unrecorded.popleft(), np.repeat(self._sent_ns[:count], rows_per_request)
            )
            del self._sent_ns[:count]
        for decisions, received_ns in (yield from self.connection.take_decisions()):
            yield
            self.recorder.record_decisions(decisions, received_ns)

    def _process_slices(self, start_ns: int) -> Iterator[int]:
        """Plan each slice in the middle of the previous one. A long step would delay the requests of all towers."""
        rows_per_request = self.scenario.load.rows_per_request
        requests_per_s = max(1.0, self.decisions_per_s / rows_per_request)
        slice_ns = int(np.clip(1e9 * REQUESTS_PER_SLICE / requests_per_s, BURST_INTERVAL_NS, 1e9 * self.max_slice_s))
        # The random offset keeps the towers of one process from planning at the same time.
        first_slice_ns = start_ns - int(self.random.integers(slice_ns))
        end_ns = start_ns + int(self.scenario.duration_s * 1e9)
        for slice_start_ns in range(first_slice_ns, end_ns, slice_ns):
            yield slice_start_ns - slice_ns // 2
            for _ in self.record_slices():
                yield min(time.monotonic_ns(), slice_start_ns - 1)
            yield min(time.monotonic_ns(), slice_start_ns - 1)
            requests = self._plan_requests(start_ns, slice_start_ns, slice_start_ns + slice_ns)
            yield min(time.monotonic_ns(), slice_start_ns - 1)
            payload, size_bytes = requests.tobytes(), rows_per_request * requests.itemsize
            for index, due_ns in enumerate(requests["issued_ns"][::rows_per_request].tolist()):
                rows = payload[index * size_bytes : (index + 1) * size_bytes]
                self._unsent.append((due_ns, encode_frame(FrameKind.REQUESTS, self.pool.feature_count, rows)))
            self._unsent.append((min(slice_start_ns + slice_ns, end_ns), b""))
            self._unrecorded.append(requests)

    def _send_requests(self, start_ns: int) -> Iterator[int]:
        yield start_ns
        while self._unsent:
            due_ns, frame = self._unsent.popleft()
            yield due_ns
            if frame:
                self._sent_ns.append(now_ns := time.monotonic_ns())
                self.connection.send_frame(frame, now_ns)

    def _send_outcomes(self, start_ns: int) -> Iterator[int]:
        """Report outcomes in evenly spaced frames."""
        outcomes_per_s = self.scenario.load.outcomes_per_s
        if not outcomes_per_s:
            return
        row_count = int(np.clip(outcomes_per_s * self.max_slice_s, 1, OUTCOMES_PER_FRAME))
        interval_ns = int(1e9 * row_count / outcomes_per_s)
        due_ns, phase_end_ns = start_ns + int(self.random.integers(interval_ns)), start_ns
        for phase in self.scenario.phases:
            phase_end_ns += int(phase.duration_s * 1e9)
            while due_ns < phase_end_ns:
                yield due_ns
                rows = self.pool.take_outcomes(row_count, phase.drift).tobytes()
                frame = encode_frame(FrameKind.OUTCOMES, self.pool.feature_count, rows)
                self.connection.send_frame(frame, time.monotonic_ns())
                due_ns += interval_ns

    def _plan_requests(self, load_start_ns: int, slice_start_ns: int, slice_end_ns: int) -> Records:
        times_ns, pool_indices = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
        interval_ns = slice_start_ns - load_start_ns, slice_end_ns - load_start_ns
        for phase, load, arrivals_ns in draw_phase_arrivals(
            self.random, self.scenario, self.group_names, self.decisions_per_s, *interval_ns
        ):
            times_ns.append(np.repeat(load_start_ns + arrivals_ns, self.scenario.load.rows_per_request))
            pool_indices.append(
                self.pool.choose_requests(self.random, len(times_ns[-1]), phase.drift, load.low_confidence_share)
            )
        return self.recorder.create_requests(self.random, np.concatenate(pool_indices), np.concatenate(times_ns))
