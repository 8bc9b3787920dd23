"""The escalator and real hub engines in virtual time."""

import heapq
from collections import Counter
from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.protocol.client import FallbackReason, Source, get_decision_dtype
from cellcascade.protocol.escalation import REQUEST_HEADER, RESPONSE_HEADER, RESPONSE_STATUS
from cellcascade.tower.decisions.row import DecisionRow
from cellcascade.tower.escalation.escalator import Escalator
from tests.cascade import (
    CLASS_COUNT,
    FEATURE_COUNT,
    MACHINE_IDS,
    MemoryLink,
    compute_expected,
    create_context,
    create_engine,
    create_pair,
    draw_features,
    load_served_model,
)

MS = 1_000_000
LOCAL_PROBABILITIES = [0.5, 0.25, 0.25]
FEATURES = draw_features(5000)


class Cascade:
    def __init__(self, **settings):
        self.context = create_context(**settings)
        self.link = MemoryLink(self._transmit)
        self.escalator = Escalator(self.context, self.link)
        self.engines = {machine_id: create_engine(1, 2) for machine_id in MACHINE_IDS}
        self.models = {generation: load_served_model(generation, for_hub=False) for generation in (1, 2, 3)}
        self.list_delays_ms = lambda machine_id: [12]
        """One delay for each copy of a response that arrives."""
        self.alter_response = lambda machine_id, response: response
        self.now_ns = 1000 * MS
        self.requests = []
        self.issue_times_ns = []
        self.decisions = {}
        self.uplink_ns_per_byte = 0
        self.uplink_free_ns = 0
        self._responses = []

    def add_rows(self, confidences, generation=1, age_ms=0):
        rows = []
        for confidence in confidences:
            index = len(self.issue_times_ns)
            self.issue_times_ns.append(self.now_ns - age_ms * MS)
            request = (index, self.issue_times_ns[-1], 0, FEATURES[index].tobytes())
            rows.append(DecisionRow(self._record, self.models[generation], *request, LOCAL_PROBABILITIES, confidence))
        self.escalator.add_rows(rows)

    def advance_time(self, duration_ms):
        self.escalator.handle_timers(self.now_ns)
        for _ in range(duration_ms):
            self.now_ns += MS
            while self._responses and self._responses[0][0] <= self.now_ns:
                self.escalator.handle_response(heapq.heappop(self._responses)[1], self.now_ns)
            if self.escalator.get_next_timer_ns() <= self.now_ns:
                self.escalator.handle_timers(self.now_ns)

    def apply_load(self, row_count, interval_ms=2):
        for _ in range(row_count):
            self.add_rows([0.1])
            self.advance_time(interval_ms)

    def set_rate_limits(self, **rate_limits):
        self.alter_response = lambda machine_id, response: (
            response[: REQUEST_HEADER.size]
            + RESPONSE_STATUS.pack(FallbackReason.NONE, rate_limits.get(machine_id, 0))
            + response[RESPONSE_HEADER.size :]
        )

    def collect_reasons(self):
        self.advance_time(60)
        return [FallbackReason(self.decisions[index]["reason"]) for index in range(len(self.issue_times_ns))]

    def _transmit(self, machine_id, payload, response_bytes):
        if len(payload) > REQUEST_HEADER.size:
            self.requests.append(machine_id)
        (response,) = self.engines[machine_id].answer_requests([payload], str)
        assert len(response) <= response_bytes
        self.uplink_free_ns = max(self.uplink_free_ns, self.now_ns) + self.uplink_ns_per_byte * len(payload)
        for delay_ms in self.list_delays_ms(machine_id):
            heapq.heappush(
                self._responses, (self.uplink_free_ns + delay_ms * MS, self.alter_response(machine_id, response))
            )

    def _record(self, width, payload):
        for record in np.frombuffer(payload, get_decision_dtype(width)):
            index = int(record["request_id"])
            assert index not in self.decisions
            assert self.now_ns - self.issue_times_ns[index] <= 60 * MS
            self.decisions[index] = record


def test_every_row_gets_one_timely_answer_from_its_own_generation_on_a_faulty_link():
    cascade, random = Cascade(), Random(1)
    cascade.list_delays_ms = lambda _: [random.choice([11, 12, 14, 30, 55, 300]) for _ in range(random.randrange(3))]
    generations = [random.choice([1, 2, 2, 3]) for _ in range(1500)]
    for generation in generations:
        cascade.add_rows([random.random()], generation, age_ms=random.choice([0, 0, 5, 45]))
        cascade.advance_time(random.randrange(4))
    assert {FallbackReason.NONE, FallbackReason.TIMEOUT} <= set(cascade.collect_reasons())
    for index, generation in enumerate(generations):
        record = cascade.decisions[index]
        hub_answer = compute_expected(create_pair(generation).hub, FEATURES[index : index + 1])[0]
        expected = hub_answer if record["source"] == Source.ESCALATED else LOCAL_PROBABILITIES
        assert record["generation"] == generation
        assert np.abs(record["probabilities"] - expected).max() < 1e-4
        assert record["action"] == np.argmax(expected)


@pytest.mark.parametrize(("hedging", "expected"), [(True, FallbackReason.NONE), (False, FallbackReason.TIMEOUT)])
def test_hedge_recovers_a_lost_datagram(hedging, expected):
    cascade = Cascade(hedging=hedging)
    cascade.list_delays_ms = lambda _: [12] if len(cascade.requests) > 1 else []
    cascade.add_rows([0.1])
    assert cascade.collect_reasons() == [expected]
    assert len(set(cascade.requests)) == 1 + hedging


@pytest.mark.parametrize("delays_ms", [[], [45]], ids=["dead", "slow"])
def test_failed_machine_costs_no_row_and_gets_work_again_after_recovery(delays_ms):
    cascade = Cascade()
    cascade.apply_load(200)
    cascade.requests.clear()
    cascade.list_delays_ms = lambda machine_id: delays_ms if machine_id == "a" else [12]
    cascade.apply_load(1000)
    assert cascade.requests.count("a") < 0.03 * len(cascade.requests)
    cascade.list_delays_ms = lambda _: [12]
    cascade.apply_load(500)
    cascade.requests.clear()
    cascade.apply_load(500)
    assert cascade.requests.count("a") > 0.2 * len(cascade.requests)
    assert set(cascade.collect_reasons()) == {FallbackReason.NONE}


def test_hedges_do_not_amplify_a_stall_on_a_busy_link():
    cascade = Cascade()
    cascade.uplink_ns_per_byte = 32_000  # 60% utilization.
    for _ in range(5):
        cascade.apply_load(400)
        cascade.uplink_free_ns += 20 * MS
    assert set(cascade.collect_reasons()) == {FallbackReason.NONE}


def test_burst_that_queues_on_the_link_is_not_hedged():
    cascade = Cascade()
    cascade.uplink_ns_per_byte = 4000  # The budget of 2 Mbps.
    cascade.apply_load(200)
    cascade.add_rows([0.1] * 70)
    assert set(cascade.collect_reasons()) == {FallbackReason.NONE}
    assert cascade.context.metrics["hedges_total"] == 0


def test_partitioned_tower_falls_back_at_once_and_resumes_promptly():
    cascade = Cascade()
    cascade.list_delays_ms = lambda _: []
    cascade.apply_load(500)
    cascade.list_delays_ms = lambda _: [12]
    cascade.apply_load(100)
    reasons = cascade.collect_reasons()
    assert set(reasons[200:500]) == {FallbackReason.HUB_UNREACHABLE}
    assert set(reasons[530:]) == {FallbackReason.NONE}


def test_old_silence_does_not_cost_a_row():
    cascade = Cascade()
    cascade.list_delays_ms = lambda _: []
    cascade.apply_load(500)
    cascade.advance_time(1500)
    cascade.list_delays_ms = lambda _: [12]
    cascade.add_rows([0.1])
    assert cascade.collect_reasons()[-1] == FallbackReason.NONE


def test_hedges_add_bounded_load_when_every_machine_is_slow():
    cascade, random = Cascade(), Random(1)
    cascade.list_delays_ms = lambda _: [random.choice([55, 150])]
    cascade.apply_load(1000, interval_ms=10)
    assert FallbackReason.NONE not in cascade.collect_reasons()
    assert len(cascade.requests) < 1300


@pytest.mark.parametrize(("least_confident_first", "expected"), [(True, [1, 3]), (False, [0, 1])])
def test_short_credit_escalates_the_least_confident_rows_and_marks_the_rest_at_once(least_confident_first, expected):
    cascade = Cascade(least_confident_first=least_confident_first)
    row_bytes = 1 + 4 * FEATURE_COUNT + 4 * CLASS_COUNT
    cascade.link.credit_bytes = 112 + REQUEST_HEADER.size + RESPONSE_HEADER.size + 2 * row_bytes
    cascade.add_rows([0.15, 0.01, 0.19, 0.02])
    cascade.advance_time(0)
    assert [record["reason"] for record in cascade.decisions.values()] == [FallbackReason.LINK_BUDGET] * 2
    assert [index for index, reason in enumerate(cascade.collect_reasons()) if not reason] == expected


def test_burst_is_split_into_datagrams():
    cascade = Cascade()
    cascade.add_rows([0.1] * 200)
    assert set(cascade.collect_reasons()) == {FallbackReason.NONE}
    assert len(cascade.requests) == 5


@pytest.mark.parametrize("refusing_machines", ["a", "abc"])
def test_refused_generation_is_retried_on_another_machine(refusing_machines):
    cascade = Cascade()
    cascade.engines |= {machine_id: create_engine(2) for machine_id in refusing_machines}
    cascade.apply_load(100)
    expected = FallbackReason.NONE if refusing_machines == "a" else FallbackReason.GENERATION_UNAVAILABLE
    assert set(cascade.collect_reasons()) == {expected}


def test_rows_are_not_hedged_while_every_machine_sheds():
    cascade = Cascade()
    cascade.alter_response = lambda _, response: (
        response[: REQUEST_HEADER.size]
        + RESPONSE_STATUS.pack(FallbackReason.HUB_OVERLOADED, 0)
        + response[RESPONSE_HEADER.size :][: 4 * CLASS_COUNT]
    )
    cascade.apply_load(1000)
    reasons = Counter(cascade.collect_reasons())
    assert set(reasons) == {FallbackReason.NONE, FallbackReason.HUB_OVERLOADED}
    assert reasons[FallbackReason.NONE] == len(cascade.requests)
    assert cascade.context.metrics["hedges_total"] < 0.1 * len(cascade.requests)


def test_rows_beyond_the_rate_limits_are_shed_unsent_until_the_limits_end():
    cascade = Cascade()
    cascade.set_rate_limits(a=20, b=40, c=60)
    cascade.apply_load(1250, interval_ms=4)
    assert Counter(cascade.requests) == pytest.approx({"a": 100, "b": 200, "c": 300}, abs=10)
    assert Counter(cascade.collect_reasons())[FallbackReason.HUB_OVERLOADED] == 1250 - len(cascade.requests)
    cascade.set_rate_limits()
    cascade.apply_load(500)
    assert set(cascade.collect_reasons()[1300:]) == {FallbackReason.NONE}


def test_rate_limit_admits_the_bursts_of_a_tower_below_it():
    cascade = Cascade()
    cascade.set_rate_limits(a=50, b=50, c=50)
    cascade.apply_load(30, interval_ms=30)
    for _ in range(5):
        cascade.apply_load(60)
        cascade.advance_time(600)
    assert set(cascade.collect_reasons()) == {FallbackReason.NONE}


def test_rows_beyond_one_rate_limit_go_to_a_worker_without_a_limit():
    cascade = Cascade()
    cascade.set_rate_limits(a=1, b=1)
    cascade.list_delays_ms = lambda machine_id: [30 if machine_id == "c" else 12]
    cascade.apply_load(2000)
    assert set(cascade.collect_reasons()[1000:]) == {FallbackReason.NONE}


@pytest.mark.parametrize(("least_confident_first", "expected_confidence"), [(True, 0.04), (False, 0.1)])
def test_rate_limit_is_spent_on_the_least_confident_batches(least_confident_first, expected_confidence):
    cascade = Cascade(least_confident_first=least_confident_first)
    cascade.set_rate_limits(a=20, b=20, c=20)
    confidences = np.random.default_rng(1).uniform(0, 0.2, 2000)
    for confidence in confidences:
        cascade.add_rows([confidence])
        cascade.advance_time(5)
    is_escalated = np.array(cascade.collect_reasons()) == FallbackReason.NONE
    assert confidences[is_escalated].mean() == pytest.approx(expected_confidence, abs=0.015)


def test_dead_machine_gets_no_rows_while_the_others_are_overloaded():
    cascade, random = Cascade(), Random(1)
    cascade.set_rate_limits(a=100, b=100, c=100)
    cascade.list_delays_ms = lambda _: [random.randint(20, 40)]
    cascade.apply_load(500)
    cascade.list_delays_ms = lambda machine_id: [] if machine_id == "a" else [random.randint(20, 40)]
    cascade.apply_load(600)
    cascade.requests.clear()
    cascade.apply_load(2000)
    assert set(cascade.requests) == {"b", "c"}
    assert FallbackReason.TIMEOUT not in cascade.collect_reasons()[1100:]


def test_rows_fall_back_at_once_without_a_session():
    cascade = Cascade()
    cascade.link.live_machines = ()
    cascade.add_rows([0.1])
    cascade.advance_time(0)
    assert cascade.decisions[0]["reason"] == FallbackReason.HUB_UNREACHABLE


def test_answer_from_another_generation_is_discarded():
    cascade = Cascade()
    cascade.alter_response = lambda _, response: response[:1] + b"\x02" + response[2:]
    cascade.add_rows([0.1])
    assert cascade.collect_reasons() == [FallbackReason.TIMEOUT]


def test_answer_that_is_read_after_a_stall_is_not_claimed_as_escalated():
    cascade = Cascade()
    cascade.add_rows([0.1])
    cascade.advance_time(0)
    cascade.now_ns += 55 * MS
    assert cascade.collect_reasons() == [FallbackReason.TIMEOUT]


@given(st.integers(0, 30), st.binary(max_size=40))
def test_malformed_response_still_gives_each_row_one_finite_decision(kept_bytes, suffix):
    cascade = Cascade()
    cascade.alter_response = lambda _, response: response[:kept_bytes] + suffix
    cascade.add_rows([0.1, 0.2])
    assert len(cascade.collect_reasons()) == 2
    assert all(np.isfinite(record["probabilities"]).all() for record in cascade.decisions.values())


@pytest.mark.parametrize(("delays_ms", "expected"), [([], FallbackReason.TIMEOUT), ([12], FallbackReason.NONE)])
def test_an_unresponsive_link_is_still_tried_but_with_a_shorter_timeout(delays_ms, expected):
    cascade = Cascade()
    cascade.link.is_unresponsive = lambda: True
    cascade.list_delays_ms = lambda _: delays_ms
    cascade.add_rows([0.1])
    cascade.advance_time(30)
    assert cascade.decisions[0]["reason"] == expected
    cascade.link.is_unresponsive = lambda: False
    cascade.list_delays_ms = lambda _: [45]
    cascade.add_rows([0.1])
    assert cascade.collect_reasons() == [expected, FallbackReason.NONE]


@pytest.mark.parametrize(("credit", "expected"), [(0, FallbackReason.LINK_BUDGET), (None, FallbackReason.TIMEOUT)])
def test_backoff_after_timeouts_is_not_reported_as_a_full_link(credit, expected):
    cascade = Cascade()
    cascade.link.get_escalation_credit_bytes = lambda: credit
    cascade.add_rows([0.1])
    assert cascade.collect_reasons() == [expected]
    assert cascade.requests == []
