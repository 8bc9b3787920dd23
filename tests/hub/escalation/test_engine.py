from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.config.cascade import CascadeSettings
from cellcascade.hub.escalation.engine import EscalationEngine
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import RESPONSE_HEADER
from tests.cascade import (
    compute_expected,
    create_engine,
    create_pair,
    decode_response,
    draw_features,
    encode_request,
    load_served_model,
)

FEATURES = draw_features(40)


class CostlyHub:
    """An engine whose virtual clock advances by `row_cost_s` for each computed row."""

    def __init__(self, call_cost_s=0.0, row_cost_s=1e-4, **settings):
        self.row_cost_s = row_cost_s
        self.latest_rate_limit = 0
        self._call_cost_s = call_cost_s
        self.now_s = 0.0
        self.engine = EscalationEngine(CascadeSettings(hub_batch_limit_ms=9, **settings), lambda: self.now_s)
        models = [load_served_model(generation, for_hub=True) for generation in (1, 2)]
        for model in models:
            model.compute_logits = self._add_cost(model.compute_logits)
        self.engine.set_models(models)
        self.now_s = 0.0  # Exclude the calibration.

    def serve_demands(self, demands, batch_count):
        """Return the rows answered per tower, where `demands` gives each tower's rows per batch."""
        tower_ids, answered = list(demands), Counter()
        payloads = [encode_request(1 + index % 2, FEATURES[:count]) for index, count in enumerate(demands.values())]
        for _ in range(batch_count):
            for index, response in enumerate(self.engine.answer_requests(payloads, tower_ids.__getitem__)):
                reason, probabilities = decode_response(response)
                self.latest_rate_limit = RESPONSE_HEADER.unpack_from(response)[-1]
                expected = compute_expected(create_pair(1 + index % 2).hub, FEATURES[: len(probabilities)])
                assert np.allclose(probabilities, expected, atol=1e-4)
                assert len(probabilities) == demands[tower_ids[index]] or reason == FallbackReason.HUB_OVERLOADED
                answered[tower_ids[index]] += len(probabilities)
        return answered

    def serve_arrivals(self, duration_s, tower_rows_per_s, request_cost_s):
        """Run a worker's loop for 50 towers whose requests of 2 rows expire after 30 ms. Return the last rate limit."""
        payload, generator = encode_request(1, FEATURES[:2]), np.random.default_rng(0)
        arrival_s, end_s, rate_limit = self.now_s, self.now_s + duration_s, 0
        while self.now_s < end_s:
            start_s = self.now_s = max(self.now_s, arrival_s)
            tower_ids, late_count = [], 0
            while arrival_s <= start_s:
                if arrival_s + 0.03 < start_s + self.engine.min_lifetime_s:
                    late_count += 1
                else:
                    tower_ids.append(f"tower{generator.integers(50)}")
                arrival_s += generator.exponential(2 / 50 / min(tower_rows_per_s, rate_limit or np.inf))
            batch = self.engine.create_batch()
            batch.add_requests([payload] * len(tower_ids))
            self.now_s += request_cost_s * len(tower_ids)
            for response in self.engine.answer_batch(batch, tower_ids.__getitem__, late_count):
                rate_limit = RESPONSE_HEADER.unpack_from(response)[-1]
            self.engine.record_batch_duration(self.now_s - start_s)
        return rate_limit

    def get_rate_limit(self):
        (response,) = self.engine.answer_requests([encode_request(1, FEATURES[:0])], str)
        return RESPONSE_HEADER.unpack(response)[-1]

    def _add_cost(self, compute_logits):
        def compute_slowly(features):
            self.now_s += self._call_cost_s + self.row_cost_s * len(features)
            return compute_logits(features)

        return compute_slowly


def test_each_request_is_answered_by_the_generation_that_it_names():
    payloads = [encode_request(generation, FEATURES[:3]) for generation in (2, 1, 3)]
    second, first, third = map(decode_response, create_engine(1, 2).answer_requests(payloads, str))
    np.testing.assert_allclose(first[1], compute_expected(create_pair(1).hub, FEATURES[:3]), atol=1e-4)
    np.testing.assert_allclose(second[1], compute_expected(create_pair(2).hub, FEATURES[:3]), atol=1e-4)
    assert (third[0], len(third[1])) == (FallbackReason.GENERATION_UNAVAILABLE, 0)


def test_overload_is_shared_max_min_fairly_within_the_time_limit():
    hub = CostlyHub()
    answered = hub.serve_demands({f"busy{index}": 20 + 2 * index for index in range(10)} | {"quiet": 3}, 50)
    assert answered.pop("quiet") == 3 * 50
    assert max(answered.values()) < 1.02 * min(answered.values())
    assert 0.008 < hub.now_s / 50 < 0.012


def test_rate_limit_converges_on_the_max_min_fair_rate_and_ends_with_the_overload():
    hub, quiet_demands = CostlyHub(), {f"quiet{index}": 2 for index in range(10)}
    hub.serve_demands(quiet_demands | {f"busy{index}": 40 for index in range(8)}, 20)
    batch_s = hub.now_s / 20
    for _ in range(100):
        row_count = round(hub.latest_rate_limit * batch_s)
        hub.serve_demands(quiet_demands | {f"busy{index}": row_count for index in range(8)}, 5)
    assert 1000 <= hub.get_rate_limit() < 1500  # The busy towers share 7,800 rows/s.
    for _ in range(10):  # 0.7 s, with bursts that must not keep the limit active.
        hub.serve_demands({f"busy{index}": 8 for index in range(8)}, 10)
        hub.serve_demands({f"busy{index}": 15 for index in range(8)}, 1)
    assert hub.get_rate_limit() == 0


@pytest.mark.parametrize(("settings", "batch_count"), [({}, 4), ({"hub_rate_limit": False}, 20)])
def test_no_rate_limit_after_a_short_backlog_or_when_it_is_disabled(settings, batch_count):
    hub = CostlyHub(**settings)
    for _ in range(5):
        hub.serve_demands({f"tower{index}": 30 for index in range(10)}, batch_count)
        assert hub.get_rate_limit() == 0


@pytest.mark.parametrize(("row_cost_s", "request_cost_s"), [(1e-4, 1e-5), (1e-6, 1e-4)])
def test_rate_limit_engages_when_the_worker_gets_a_quarter_of_its_cpu(row_cost_s, request_cost_s):
    hub = CostlyHub(row_cost_s=row_cost_s)
    tower_capacity_rows_per_s = 1 / (row_cost_s + request_cost_s / 2) / 50
    assert hub.serve_arrivals(0.5, 0.7 * tower_capacity_rows_per_s, request_cost_s) == 0
    hub.row_cost_s *= 4
    rate_limit = hub.serve_arrivals(6, 0.7 * tower_capacity_rows_per_s, 4 * request_cost_s)
    assert 0.9 < rate_limit / (tower_capacity_rows_per_s / 4) < 1.6


def test_model_with_a_high_cost_per_row_keeps_the_time_limit():
    hub = CostlyHub(row_cost_s=1e-3)
    hub.serve_demands({f"tower{index}": 30 for index in range(10)}, 1)
    assert 0.007 < hub.now_s < 0.011


def test_earlier_slow_calls_do_not_shed_rows_that_fit():
    hub = CostlyHub()
    hub.row_cost_s = 1e-3
    hub.serve_demands({"tower": 40}, 10)
    hub.row_cost_s = 1e-4
    assert hub.serve_demands({"first": 40, "second": 40}, 1).total() == 80


def test_batches_are_shorter_only_while_requests_expire():
    hub = CostlyHub()

    def measure_batch_s(late_count):
        for _ in range(100):
            batch, start_s = hub.engine.create_batch(), hub.now_s
            batch.add_requests([encode_request(1, FEATURES)] * 5)
            hub.engine.answer_batch(batch, str, late_count)
        return hub.now_s - start_s

    assert measure_batch_s(late_count=1) < 0.005 < 0.008 < measure_batch_s(late_count=0)


def test_model_with_a_high_cost_per_call_keeps_an_efficient_batch():
    hub = CostlyHub(call_cost_s=0.0045)  # With two generations, the calls of one slice take the whole time limit.
    assert hub.serve_demands({f"tower{index}": 30 for index in range(10)}, 20).total() / hub.now_s > 4000


@pytest.mark.parametrize(("settings", "expected_rows"), [({"fair_shedding": False}, 0), ({"hub_shedding": False}, 30)])
def test_shedding_switches(settings, expected_rows):
    assert (
        CostlyHub(**settings).serve_demands({f"tower{index}": 30 for index in range(10)}, 1)["tower9"] == expected_rows
    )


@pytest.mark.parametrize(("value", "decision_type"), [(np.nan, 0), (np.inf, 0), (1e30, 0), (1.0, 9)])
def test_invalid_row_gets_nan(value, decision_type):
    payload = encode_request(1, np.full_like(FEATURES[:1], value), decision_type=decision_type)
    _, probabilities = decode_response(create_engine(1).answer_requests([payload], str)[0])
    assert len(probabilities) == 1 and np.isnan(probabilities).all()


@given(st.integers(0, 9), st.binary(max_size=70) | st.binary(min_size=33, max_size=33))
def test_malformed_request_does_not_affect_the_others(header_bytes, body):
    valid = encode_request(1, FEATURES[:2])
    responses = create_engine(1).answer_requests([valid[:header_bytes] + body, valid[:9] + body, valid], str)
    expected = compute_expected(create_pair(1).hub, FEATURES[:2])
    np.testing.assert_allclose(decode_response(responses[2])[1], expected, atol=1e-4)
