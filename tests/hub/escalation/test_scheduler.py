import pytest

from cellcascade.model.serving.cost import ModelCost
from cellcascade.protocol.client import FallbackReason
from tests.hub.escalation.virtual_worker import VirtualTower, VirtualWorker, compute_fair_share_ratios, create_towers

COST = ModelCost(0.001, 0.00025)
MODEL_ROWS_PER_S = 4000


def get_on_time_share(worker):
    return worker.on_time.total() / worker.offered.total()


def test_load_near_capacity_loses_nothing_with_two_generations():
    worker, towers = VirtualWorker(COST), create_towers(0.7 * MODEL_ROWS_PER_S)
    for tower in towers[::2]:
        tower.generation = 2
    worker.serve_towers(towers, 5)
    assert worker.on_time == worker.offered


@pytest.mark.parametrize("demand_ratio", [3, 8])
def test_overload_keeps_goodput_and_fair_shares_and_ends_within_a_second(demand_ratio):
    worker = VirtualWorker(COST)
    worker.serve_towers(create_towers(demand_ratio * MODEL_ROWS_PER_S), 6)
    assert worker.on_time.total() / 6 > 0.9 * MODEL_ROWS_PER_S
    assert worker.late_count < 0.005 * worker.on_time.total()
    assert min(compute_fair_share_ratios(worker.offered, worker.on_time).values()) > 0.85
    assert 0 < 2 * worker.refusals[FallbackReason.HUB_OVERLOADED] < 0.8 * worker.on_time.total(), "towers shed most"
    assert worker.refusals[FallbackReason.TIMEOUT] == 0
    worker.serve_towers(create_towers(0.6 * MODEL_ROWS_PER_S), 1)
    worker.serve_towers(create_towers(0.6 * MODEL_ROWS_PER_S), 1)
    assert worker.on_time == worker.offered
    assert worker.scheduler.rate_controller.get_rate_limit() == 0


def test_tower_on_a_long_link_gets_its_fair_share_of_an_overloaded_worker():
    worker, towers = VirtualWorker(COST), create_towers(3 * MODEL_ROWS_PER_S)
    towers[-1].slack_s = 0.013
    worker.serve_towers(towers, 5)
    assert compute_fair_share_ratios(worker.offered, worker.on_time)[towers[-1].name] > 0.85


def test_request_that_is_too_large_for_its_deadline_gets_its_leading_rows():
    worker = VirtualWorker(COST, jitter=0)
    worker.serve_towers([VirtualTower("tower", 200, slack_s=0.01, request_rows=100)], 5)
    assert 0.25 < get_on_time_share(worker) < 0.36


def test_nearly_idle_worker_never_reports_overload():
    worker = VirtualWorker(COST)
    worker.serve_towers(create_towers(0.1 * MODEL_ROWS_PER_S, slack_s=0.003), 5)
    assert worker.refusals[FallbackReason.TIMEOUT] > 0
    assert worker.refusals[FallbackReason.HUB_OVERLOADED] == 0


@pytest.mark.parametrize(("cost", "request_s"), [(COST, 1e-5), (ModelCost(1e-5, 1e-6), 2e-4)])
def test_rate_limit_engages_when_the_worker_gets_a_quarter_of_its_cpu(cost, request_s):
    worker, towers = VirtualWorker(cost, request_s), create_towers(0.7 / (cost.row_s + request_s / 2))
    worker.serve_towers(towers, 1)
    assert worker.scheduler.rate_controller.get_rate_limit() == 0
    worker.cost, worker.request_s = ModelCost(4 * cost.fixed_s, 4 * cost.row_s), 4 * request_s
    worker.serve_towers(towers, 6)
    assert worker.scheduler.rate_controller.get_rate_limit() > 0
    assert worker.on_time.total() / 6 > 0.7 / (4 * (cost.row_s + request_s / 2))


def test_short_burst_sets_no_rate_limit():
    worker = VirtualWorker(COST)
    for _ in range(10):
        worker.serve_towers(create_towers(0.3 * MODEL_ROWS_PER_S), 0.5)
        for demand_ratio, duration_s in [(4, 0.04), *4 * [(0.3, 0.05)]]:
            worker.serve_towers(create_towers(demand_ratio * MODEL_ROWS_PER_S), duration_s)
            assert worker.scheduler.rate_controller.get_rate_limit() == 0


def test_model_with_a_high_cost_per_call_keeps_efficient_calls_with_two_generations():
    worker, towers = VirtualWorker(ModelCost(0.0045, 1e-4)), create_towers(20_000)
    for tower in towers[::2]:
        tower.generation = 2
    worker.serve_towers(towers, 2)
    assert worker.on_time.total() / 2 > 5000


def test_overestimated_cost_is_corrected_although_no_row_seems_to_fit():
    worker, towers = VirtualWorker(ModelCost(0.1, 0.01)), create_towers(0.5 * MODEL_ROWS_PER_S)
    worker.cost = COST
    worker.serve_towers(towers, 1)
    worker.serve_towers(towers, 1)
    assert worker.on_time == worker.offered


def test_poll_interval_follows_the_slack_of_the_requests():
    worker = VirtualWorker(ModelCost(1e-5, 1e-6))
    for slack_s, expected_s in [(0.04, 0.0036), (0.015, 0.0013), (0.005, 0.001), (0.04, 0.0036)]:
        worker.serve_towers([VirtualTower("near", 2000), VirtualTower("far", 500, slack_s)], 1)
        assert worker.scheduler.get_poll_interval_s() == pytest.approx(expected_s, abs=0.0003)
        assert worker.on_time == worker.offered
