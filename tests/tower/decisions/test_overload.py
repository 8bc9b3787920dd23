"""An overload costs only the excess rows. The model's calls advance a simulated clock."""

import asyncio
import itertools
import socket
from collections import defaultdict

import numpy as np
import pytest

from cellcascade.client import OverloadedError, Source
from cellcascade.protocol.client import (
    DecisionFlag,
    ErrorCode,
    FrameDecoder,
    FrameKind,
    build_requests,
    encode_frame,
    get_decision_dtype,
)
from cellcascade.telemetry.escalations import EscalationAccount, MissCause
from cellcascade.tower.decisions.decider import Decider
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.decisions.model_health import ModelHealth
from cellcascade.tower.decisions.recent_rows import RecentRows
from cellcascade.tower.deltas.tower_model import TowerModel
from tests.cascade import FEATURE_COUNT, create_context, create_pair, draw_features, load_served_model
from tests.tower.decisions.slow_model import CAPACITY_ROWS_PER_S, create_distilled_pair, slow_down_model
from tests.waiting import wait_until

RESULT_DTYPE = [("issued_s", "f8"), ("latency_ms", "f8"), ("is_shed", "?"), ("is_low", "?"), ("caller", "i8")]


def mark_shed_records(records):
    return (records["error"] == ErrorCode.OVERLOADED) | (records["flags"] == DecisionFlag.FALLBACK_MODEL)


def draw_requests(rows_per_s, start_s, end_s, row_count=1, caller=0):
    """Return the issue time, the row count and the caller of Poisson arrivals. The caller None stands for HTTP."""
    random = np.random.default_rng(0)
    times_s = random.uniform(start_s, end_s, int(rows_per_s * (end_s - start_s) / row_count))
    return [(time_s, row_count, caller) for time_s in times_s]


class SimulatedTower:
    """A Decider that reads all arrived requests before each model call."""

    def __init__(self, has_fallback=False, **costs):
        self.now_ns = 0
        self.metrics, self.account = defaultdict(float), EscalationAccount()
        history = DecisionHistory(create_context())
        self._decider = Decider(self.metrics, RecentRows(), history, lambda: self.now_ns, lambda: None, self.account)
        pair = create_distilled_pair() if has_fallback else create_pair(1)
        self._decider.active = model = TowerModel(1, FEATURE_COUNT, pair.gates, pair.tower)
        self._decider.health = ModelHealth(model)
        self._decider.queue.max_standing_time_s = 0.010
        slow_down_model(self, model, **costs)

    def serve_requests(self, requests, stall_s=(0, 0)):
        """Return a RESULT_DTYPE record for each row. The tower does not run within the interval `stall_s`."""
        requests = sorted(requests, key=lambda request: request[0])
        results = np.zeros(sum(request[1] for request in requests), RESULT_DTYPE)
        features, sinks, answered_ids, row_id = draw_features(len(results)), {}, [], 0

        def store_records(width, payload):
            records = np.frombuffer(payload, get_decision_dtype(width))
            answered_ids.extend(ids := records["request_id"].tolist())
            results["latency_ms"][ids] = self.now_ns / 1e6 - 1000 * results["issued_s"][ids]
            results["is_shed"][ids] = mark_shed_records(records)
            results["is_low"][ids] = records["flags"] & DecisionFlag.PROVISIONAL

        for index, (time_s, row_count, caller) in enumerate(requests):
            self._run_until(issued_ns := int(time_s * 1e9))
            self.now_ns = max(self.now_ns, issued_ns, int(stall_s[1] * 1e9) if time_s > stall_s[0] else 0)
            ids, row_id = np.arange(row_id, row_id + row_count), row_id + row_count
            results["issued_s"][ids], results["caller"][ids] = time_s, index if caller is None else caller
            sink = sinks.setdefault(results["caller"][ids[0]], lambda *arguments: store_records(*arguments))
            payload = build_requests(ids, issued_ns, 0, features[ids]).tobytes()
            self._decider.queue_requests(FEATURE_COUNT, payload, sink, (issued_ns, self.now_ns))
        self._run_until(np.inf)
        assert sorted(answered_ids) == list(range(len(results)))
        return results

    def _run_until(self, time_ns):
        while self._decider.queued_row_count and self.now_ns < time_ns:
            self._decider.decide_batch([])


@pytest.mark.parametrize("has_fallback", [False, True])
@pytest.mark.parametrize("load_ratio", [1.2, 2, 5])
@pytest.mark.parametrize(
    ("row_count", "caller"), [(1, 0), (1, None), (50, 0), (50, None)], ids=["native", "http", "batches", "http_batches"]
)
def test_overload_costs_only_the_excess_rows(load_ratio, row_count, caller, has_fallback):
    tower = SimulatedTower(has_fallback)
    overload = draw_requests(load_ratio * CAPACITY_ROWS_PER_S, 1, 2, row_count, caller)
    rows = tower.serve_requests(overload + draw_requests(2000, 2, 2.5))
    during, after = rows[rows["issued_s"] < 2], rows[rows["issued_s"] > 2.05]
    assert (~during["is_shed"]).sum() > 0.85 * CAPACITY_ROWS_PER_S
    assert rows["latency_ms"].max() < 57
    standing = during[during["issued_s"] > 1.1]
    assert np.quantile(standing["latency_ms"], 0.9) < (19 if row_count == 1 else 30)
    assert not after["is_shed"].any() and after["latency_ms"].max() < 19
    assert tower.metrics["shed_rows_total"] == rows["is_shed"].sum()
    assert tower.metrics["decisions_total"] == (len(rows) if has_fallback else (~rows["is_shed"]).sum())


def test_load_below_the_capacity_sheds_nothing():
    assert not SimulatedTower().serve_requests(draw_requests(0.85 * CAPACITY_ROWS_PER_S, 1, 3))["is_shed"].any()


@pytest.mark.parametrize("has_fallback", [False, True])
def test_bursts_that_fit_the_deadline_are_computed_also_after_an_overload(has_fallback):
    bursts = [(1.6 + index / 10, 200, 0) for index in range(5)]
    rows = SimulatedTower(has_fallback).serve_requests(draw_requests(2 * CAPACITY_ROWS_PER_S, 1, 1.5) + bursts)
    assert not rows["is_shed"][rows["issued_s"] > 1.55].any()


def test_fast_model_answers_every_row_after_a_stall():
    rows = SimulatedTower(call_ns=50_000, row_ns=5000).serve_requests(draw_requests(2000, 1, 3), stall_s=(1.5, 2.5))
    assert rows["latency_ms"].max() > 900 and not rows["is_shed"].any()


def test_fast_model_answers_every_row_of_one_large_request():
    tower = SimulatedTower(has_fallback=True, call_ns=50_000, row_ns=15_000)
    rows = tower.serve_requests([*draw_requests(2000, 1, 2), (1.5, 7000, 1)])
    assert rows["latency_ms"].max() > 100 and not rows["is_shed"].any()


def test_fast_model_sheds_in_few_calls_of_the_fallback_model_and_never_idles():
    tower, row_counts = SimulatedTower(has_fallback=True, call_ns=50_000, row_ns=10_000), []
    fallback = tower._decider.active.fallback
    answer_rows = fallback.answer_rows
    fallback.answer_rows = lambda types, features: row_counts.append(len(types)) or answer_rows(types, features)
    rows = tower.serve_requests(draw_requests(200_000, 1, 1.3, row_count=10))
    assert np.median(row_counts) > 400 and (~rows["is_shed"]).sum() > 0.3 * 128 / 0.00133


def test_queue_is_sized_by_wall_time_when_a_quota_suspends_every_third_call():
    def suspend_tower():
        tower.now_ns += 12_000_000 * next(is_suspended)

    is_suspended = itertools.cycle([False, False, True])
    tower = SimulatedTower(has_fallback=True, call_ns=50_000, row_ns=10_000, on_call=suspend_tower)
    rows = tower.serve_requests(draw_requests(30_000, 1, 2))
    assert rows["is_shed"].any() and rows["latency_ms"][rows["issued_s"] > 1.2].max() < 30


def test_slow_model_is_on_time_soon_after_a_stall():
    rows = SimulatedTower().serve_requests(draw_requests(2000, 1, 3), stall_s=(1.5, 2.5))
    later = rows[rows["issued_s"] > 2.5]
    assert not later["is_shed"].any() and later["latency_ms"].max() < 45


@pytest.mark.parametrize("has_fallback", [False, True])
def test_light_caller_loses_no_row_to_a_heavy_one(has_fallback):
    requests = draw_requests(3 * CAPACITY_ROWS_PER_S, 1, 2) + draw_requests(500, 1, 2, caller=1)
    rows = SimulatedTower(has_fallback).serve_requests(requests)
    light = rows[rows["caller"] == 1]
    assert not light["is_shed"].any() and light["latency_ms"].max() < 19


@pytest.mark.parametrize("caller", [0, None], ids=["native", "http"])
def test_request_is_refused_whole_or_not_at_all(caller):
    rows = SimulatedTower().serve_requests(draw_requests(2 * CAPACITY_ROWS_PER_S, 1, 2, 100, caller))
    assert set(rows["is_shed"].reshape(-1, 100).sum(axis=1)) == {0, 100}


@pytest.mark.parametrize("has_fallback", [False, True])
def test_shed_rows_that_would_have_escalated_count_as_misses(has_fallback):
    tower = SimulatedTower(has_fallback)
    rows = tower.serve_requests(draw_requests(2 * CAPACITY_ROWS_PER_S, 1, 3))
    model, features = load_served_model(1, for_hub=False), draw_features(len(rows))
    _, _, is_low = model.gate.evaluate_tower(model.compute_logits(features), np.zeros(len(rows), np.uint8), features)
    expected = (is_low & rows["is_shed"]).sum()
    assert expected > 1000 and tower.account.miss_counts[MissCause.TOWER_STALL] == pytest.approx(expected, rel=0.1)
    share = tower.metrics["low_confidence_total"] / tower.metrics["decisions_total"]
    assert share == pytest.approx(is_low.mean(), rel=0.1)


async def test_rows_do_not_wait_in_the_socket_buffer(tower):
    """Ten times the capacity arrives during each model call."""
    await tower.activate_generation(1, threshold=0)
    issued_ns, latencies_ns, decoder = [], [], FrameDecoder()

    def exchange_frames():
        if len(issued_ns) < 10_000:
            ids = np.arange(len(issued_ns), len(issued_ns) + 320)
            issued_ns.extend(times_ns := (tower.now_ns - 15_000 * np.arange(320)[::-1]).tolist())
            records = build_requests(ids, times_ns, 0, draw_features(320))
            connection.sendall(encode_frame(FrameKind.REQUESTS, FEATURE_COUNT, records.tobytes()))

    def receive_frames():
        for kind, width, payload in decoder.decode_frames(connection.recv(1 << 20)):
            ids = np.frombuffer(payload, get_decision_dtype(width))["request_id"] if kind == FrameKind.DECISIONS else ()
            latencies_ns.extend(tower.now_ns - issued_ns[index] for index in ids)

    slow_down_model(tower, tower.service.active, on_call=exchange_frames)
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
        connection.connect(str(tower.socket_path))
        asyncio.get_running_loop().add_reader(connection, receive_frames)
        exchange_frames()
        await wait_until(lambda: len(latencies_ns) == len(issued_ns))
        asyncio.get_running_loop().remove_reader(connection)
    assert len(issued_ns) >= 10_000 and max(latencies_ns) < 57_000_000


async def test_python_client_gets_overloaded_for_the_excess_calls(tower, client):
    async def request_rows(age_ns):
        return await client.request_decisions(0, draw_features(100), tower.now_ns - age_ns)

    await tower.activate_generation(1, threshold=0)
    slow_down_model(tower, tower.service.active)
    await request_rows(0)
    results = await asyncio.gather(*map(request_rows, range(10, 0, -1)), return_exceptions=True)
    assert {type(result) for result in results} == {list, OverloadedError}


async def test_model_call_waits_for_a_hub_answer_that_is_due_before_its_end(tower):
    """A call takes 30 ms, as under a small CPU quota. The hub answers 2 ms after the call that escalates the row."""
    await tower.activate_generation(1, threshold=2)
    slow_down_model(tower, tower.service.active, call_ns=30_000_000, row_ns=0)
    for _ in range(2):
        await tower.service.request_decisions(0, draw_features(1))
    tower.held_responses = asyncio.Queue()
    first = asyncio.create_task(tower.service.request_decisions(0, draw_features(1)))
    response = await tower.held_responses.get()
    tower.held_responses = None
    second = asyncio.create_task(tower.service.request_decisions(0, draw_features(1)))
    await asyncio.sleep(0.01)
    tower.now_ns += 2_000_000
    tower.link.deliver_response(response)
    assert (await first)["source"] == Source.ESCALATED
    await second


@pytest.mark.parametrize("has_fallback", [False, True])
def test_full_queue_takes_the_row_of_a_quiet_caller(has_fallback):
    rows = SimulatedTower(has_fallback).serve_requests([(1, 1024, None)] * 12 + [(1, 1, 100)])
    assert rows["is_shed"][-1025:-1].all() and not rows["is_shed"][-1]
