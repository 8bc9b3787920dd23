"""The production escalator, schedulers and session tables, joined by the lab's link model, in virtual time."""

import heapq
import itertools
import math
from collections import Counter
from functools import cache
from random import Random

import msgspec
import numpy as np

from cellcascade.hub.escalation.request_batch import answer_payload
from cellcascade.lab.network.links import LossBursts, TransmitQueue
from cellcascade.lab.scenario.file import LinkConditions
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram import frames
from cellcascade.link.datagram.call_scheduler import CallScheduler, ScheduledCall
from cellcascade.link.datagram.envelope import CALL_CHANNEL, ENVELOPE_BYTES, IP_UDP_HEADER_BYTES
from cellcascade.model.format.row_encoding import fit_row_encoding
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Gate
from cellcascade.protocol.client import FallbackReason, get_decision_dtype
from cellcascade.protocol.escalation import REQUEST_HEADER, RESPONSE_HEADER, RESPONSE_STATUS
from cellcascade.tower.decisions.row import DecisionRow
from cellcascade.tower.escalation.escalator import Escalator
from tests.cascade import CLASS_COUNT, HEADS, connect_scheduler, create_context

TIMER_DELAY_S = 0.001
LOCAL_PROBABILITIES = [0.5, 0.25, 0.25]


@cache
def draw_rows(feature_count):
    return np.random.default_rng(0).standard_normal((2000, feature_count), np.float32)


@cache
def load_model(generation, feature_count):
    encoding = fit_row_encoding(draw_rows(feature_count), 8)
    gates = [Gate(head.decision_type, 0.2, 1.0, 1.0, row_encoding=encoding) for head in HEADS]
    return ServedModel(generation, feature_count, gates, create_mlp((feature_count, 4), HEADS, generation), False)


class VirtualLink:
    """One tower and three hub machines. The attributes before `_random` may change at any time, or hold results."""

    def __init__(self, feature_count=32, seed=0, links=None, **conditions):
        self.conditions = LinkConditions(**{"rate_mbps": 2, "round_trip_ms": 10} | conditions)
        self.get_hub_delay_s = lambda machine_id: self._random.uniform(0.0005, 0.002)
        """Infinity for a dead machine."""
        self.alter_response = lambda machine_id, response: response
        self.now_s = 10.0
        self.rows, self.decisions, self.latencies_s = [], {}, {}
        self.request_counts, self.computed_rows = Counter(), Counter()
        """By machine."""
        self.traffic = []
        """The time and the wire bytes of each datagram."""
        self.synced_bytes = 0
        self._random = Random(seed)
        self._stall_s = 0
        self.context = create_context(links=links)
        self.context.random = self._random
        self.scheduler, self._tables = connect_scheduler(self.context, self._send_request)
        self.escalator = Escalator(self.context, self.scheduler, self._schedule_timer)
        self.features = draw_rows(feature_count)
        self.models = {generation: load_model(generation, feature_count) for generation in (1, 2, 3)}
        self.hub_models = {machine_id: {1: self.models[1], 2: self.models[2]} for machine_id in self.scheduler.machines}
        self._calls = CallScheduler(self.scheduler, self._random)
        self._directions = [[TransmitQueue(), LossBursts(self._random), 0.0] for _ in range(2)]
        self._events, self._event_ids = [], itertools.count()
        self._timer_s = self._call_timer_s = math.inf
        self._send_heartbeats()
        self.advance_time(1.5)

    def change_link(self, **conditions):
        self.conditions = msgspec.structs.replace(self.conditions, **conditions)

    def stall_uplink(self, duration_s):
        self._directions[0][0].enqueue_bytes(self.now_s, duration_s * 125_000, 1, math.inf)

    def stall_periodically(self, duration_s, period_s):
        """Pause the tower and its packets, as a hypervisor does. No timestamp shows where they waited."""
        self._stall_s = duration_s
        for direction in self._directions:
            direction[2] = max(direction[2], self.now_s + self.conditions.round_trip_ms / 2000 + duration_s)
        self._schedule_event(self.now_s + period_s, self.stall_periodically, duration_s, period_s)
        self.now_s += duration_s

    def advance_time(self, duration_s):
        end_s = self.now_s + duration_s
        while self._events and self._events[0][0] <= end_s:
            time_s, _, callback, arguments = heapq.heappop(self._events)
            self.now_s = max(self.now_s, time_s)
            callback(*arguments)
        self.now_s = max(self.now_s, end_s)

    def add_rows(self, confidences, generation=1, ages_s=None):
        rows = []
        for confidence, age_s in zip(confidences, ages_s or itertools.repeat(0), strict=False):
            index, issued_ns = len(self.rows) + len(rows), int((self.now_s - age_s) * 1e9)
            request = (index, issued_ns, 0, self.features[index % len(self.features)].tobytes())
            rows.append(DecisionRow(self._record, self.models[generation], *request, LOCAL_PROBABILITIES, confidence))
        if rows:
            self.rows += rows
            self.escalator.add_rows(rows)
        self.escalator.handle_timers(int(self.now_s * 1e9))
        self._schedule_timer()

    def apply_load(self, rows_per_s, duration_s):
        """Offer Poisson arrivals, read at the decision service's poll interval. Return the indices of the rows."""
        first_index, end_s = len(self.rows), self.now_s + duration_s
        arrival_s = self.now_s + self._random.expovariate(rows_per_s)
        while self.now_s < end_s:
            self.advance_time(int(min(max(self.escalator.get_slack_ns() / 6e6, 1), 5)) / 1000)
            ages_s = []
            while arrival_s < self.now_s:
                ages_s.append(self.now_s - arrival_s + 0.0003)
                arrival_s += self._random.expovariate(rows_per_s)
            self.add_rows([self._random.uniform(0, 0.2) for _ in ages_s], ages_s=ages_s)
        return range(first_index, len(self.rows))

    def start_download(self, machine_id="a"):
        def finish_chunk(result):
            self.synced_bytes += frames.CHUNK_BYTES
            self._schedule_event(self.now_s, start_chunk)

        def start_chunk():
            slot = min(set(range(3)) - {call.slot for call in self._calls.calls})
            machine = self.scheduler.machines[machine_id]
            self._calls.calls.append(ScheduledCall(machine, TrafficClass.SYNC, slot, b"read", 1e9, finish_chunk))
            self._send_frames()

        self.scheduler.sync_call_count = 3
        for _ in range(3):
            start_chunk()

    def count_reasons(self, indices=None):
        self.advance_time(0.06)
        return Counter(FallbackReason(self.decisions[index]["reason"]) for index in indices or range(len(self.rows)))

    def measure_on_time_share(self, indices=None):
        reasons = self.count_reasons(indices)
        return reasons[FallbackReason.NONE] / reasons.total()

    def _schedule_event(self, time_s, callback, *arguments):
        if time_s < math.inf:
            heapq.heappush(self._events, (time_s, next(self._event_ids), callback, arguments))

    def _schedule_timer(self):
        if (timer_s := self.escalator.get_next_timer_ns() / 1e9) < self._timer_s:
            self._timer_s = timer_s
            self._schedule_event(max(timer_s, self.now_s) + TIMER_DELAY_S, self._handle_timer, timer_s)

    def _handle_timer(self, timer_s):
        if timer_s == self._timer_s:
            self._timer_s = math.inf
            self.add_rows([])

    def _send_frames(self, timer_s=None):
        if timer_s in (None, self._call_timer_s):
            self._call_timer_s = self._calls.send_frames(self.now_s)
            self._schedule_event(self._call_timer_s + TIMER_DELAY_S, self._send_frames, self._call_timer_s)

    def _send_heartbeats(self):
        for machine in self.scheduler.machines.values():
            route = (machine, CALL_CHANNEL, TrafficClass.CONTROL)
            self.scheduler.send_request(*route, bytes(11), 8, lambda *_: None, self.now_s, self.now_s + 1)
        self._schedule_event(self.now_s + 1, self._send_heartbeats)

    def _transmit(self, direction, datagram, callback, *arguments):
        conditions, (queue, bursts, last_arrival_s) = self.conditions, direction
        size_bytes = len(datagram) + IP_UDP_HEADER_BYTES + self.context.fleet.links.tunnel_overhead_bytes
        assert size_bytes <= self.context.fleet.links.mtu_bytes
        self.traffic.append((self.now_s, size_bytes))
        sent_s = queue.enqueue_bytes(self.now_s, size_bytes, conditions.rate_mbps, conditions.queue_bytes)
        if sent_s is not None and not bursts.draw_loss(sent_s, conditions):
            delay_s = (conditions.round_trip_ms / 2 + conditions.jitter_ms * self._random.random()) / 1000
            direction[2] = max(last_arrival_s, sent_s + delay_s)
            arrival_s = round(direction[2], 3) + 0.01 * (self._random.random() < conditions.reordering)
            for _ in range(1 + (self._random.random() < conditions.duplication)):
                self._schedule_event(arrival_s, callback, datagram, *arguments)

    def _send_request(self, datagram, address):
        self.request_counts[address[0]] += (
            address[1] != CALL_CHANNEL and len(datagram) > ENVELOPE_BYTES + REQUEST_HEADER.size
        )
        self._transmit(self._directions[0], datagram, self._receive_request, address)

    def _receive_request(self, datagram, address):
        arrival = (datagram, None, self.now_s)
        self._schedule_event(self.now_s + self.get_hub_delay_s(address[0]), self._answer_request, arrival, *address)

    def _answer_request(self, arrival, machine_id, channel):
        table = self._tables[machine_id, channel]
        payloads, states = table.open_requests([arrival], self.now_s)
        responses = [
            answer_frame(payload) if channel == CALL_CHANNEL else self._compute_rows(machine_id, payload, state[2])
            for payload, state in zip(payloads, states, strict=True)
        ]
        for datagram in table.seal_responses(states, responses, 1400, self.now_s)[1]:
            self._transmit(self._directions[1], datagram, self._receive_response)

    def _compute_rows(self, machine_id, payload, deadline_ms):
        if self.now_s * 1000 > deadline_ms:
            return payload[: REQUEST_HEADER.size] + RESPONSE_STATUS.pack(FallbackReason.TIMEOUT, 0)
        response = answer_payload(self.hub_models[machine_id], payload)
        self.computed_rows[machine_id] += (len(response) - RESPONSE_HEADER.size) // (4 * CLASS_COUNT)
        return self.alter_response(machine_id, response)

    def _receive_response(self, datagram):
        self.scheduler.handle_datagram(datagram, self.now_s)
        if self._calls.is_run_needed:
            self._send_frames()

    def _record(self, width, payload):
        for record in np.frombuffer(payload, get_decision_dtype(width)):
            index = int(record["request_id"])
            assert index not in self.decisions
            self.decisions[index], self.latencies_s[index] = record, self.now_s - self.rows[index].issued_ns / 1e9
            assert self.latencies_s[index] <= 0.06 + self._stall_s


def answer_frame(frame):
    """Answer a call frame as if every call returned one chunk."""
    if not frame:
        return frame
    kind, _, _, limit_bytes = frames.REQUEST_HEADER.unpack_from(frame)
    if kind == frames.RequestKind.INVOKE:
        return frames.RESULT_HEADER.pack(frames.ResponseKind.RESULT, 0, frames.CHUNK_BYTES) + bytes(limit_bytes)
    return frames.DATA_HEADER + bytes(limit_bytes)
