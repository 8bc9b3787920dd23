"""The request schedule of one tower's client."""

import time
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from cellcascade.lab.load.arrivals import BURST_INTERVAL_NS, draw_arrivals
from cellcascade.lab.load.connection import Connection
from cellcascade.lab.load.recorder import Recorder
from cellcascade.lab.load.row_pool import RowPool
from cellcascade.lab.scenario.file import Scenario
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, FrameKind, Records, encode_frame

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

    def send_requests(self, start_ns: int) -> Iterator[int]:
        """Send the requests of all phases. Before each step, yield the time at which the caller must resume."""
        rows_per_request = self.scenario.load.rows_per_request
        requests_per_s = max(1.0, self.decisions_per_s / rows_per_request)
        slice_ns = int(np.clip(1e9 * REQUESTS_PER_SLICE / requests_per_s, BURST_INTERVAL_NS, 1e9 * self.max_slice_s))
        # The random offset keeps the towers of one process from planning at the same time.
        first_slice_ns = start_ns - int(self.random.integers(slice_ns))
        end_ns = start_ns + int(self.scenario.duration_s * 1e9)
        for slice_start_ns in range(first_slice_ns, end_ns, slice_ns):
            requests = self._plan_requests(start_ns, slice_start_ns, slice_start_ns + slice_ns)
            payload, payload_bytes = requests.tobytes(), rows_per_request * requests.itemsize
            frames = [
                encode_frame(FrameKind.REQUESTS, self.pool.feature_count, payload[offset : offset + payload_bytes])
                for offset in range(0, len(payload), payload_bytes)
            ]
            sent_ns = []
            for frame, due_ns in zip(frames, requests["issued_ns"][::rows_per_request].tolist(), strict=True):
                yield due_ns
                sent_ns.append(now_ns := time.monotonic_ns())
                self.connection.send_frame(frame, now_ns)
            if slice_start_ns + slice_ns >= end_ns:
                # The last slices of all towers end together. Recording them now would delay the last responses.
                yield end_ns + 2 * ESCALATED_DEADLINE_NS
            if sent_ns:
                self.recorder.record_requests(requests, np.repeat(sent_ns, rows_per_request))
            else:
                yield slice_start_ns
            self.record_decisions()

    def send_outcomes(self, start_ns: int) -> Iterator[int]:
        """Report outcomes in evenly spaced frames. Yields like `send_requests`."""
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

    def record_decisions(self) -> None:
        for decisions, received_ns in self.connection.take_decisions():
            self.recorder.record_decisions(decisions, received_ns)

    def _plan_requests(self, load_start_ns: int, slice_start_ns: int, slice_end_ns: int) -> Records:
        settings = self.scenario.load
        times_ns, pool_indices = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
        phase_end_ns = load_start_ns
        for phase in self.scenario.phases:
            start_ns = max(slice_start_ns, phase_end_ns)
            phase_end_ns += int(phase.duration_s * 1e9)
            if start_ns < (end_ns := min(slice_end_ns, phase_end_ns)):
                load = next((load for name, load in phase.groups.items() if name in self.group_names), phase)
                rate = self.decisions_per_s * load.rate_factor
                arrivals_ns = draw_arrivals(self.random, settings, rate, start_ns, end_ns)
                times_ns.append(np.repeat(arrivals_ns, settings.rows_per_request))
                pool_indices.append(
                    self.pool.choose_requests(self.random, len(times_ns[-1]), phase.drift, load.low_confidence_share)
                )
        return self.recorder.create_requests(self.random, np.concatenate(pool_indices), np.concatenate(times_ns))
