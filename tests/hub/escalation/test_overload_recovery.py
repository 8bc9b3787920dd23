"""An overload must leave no lasting effect, in virtual time."""

import pytest

from cellcascade.hub.escalation.load_controller import LoadController
from cellcascade.hub.escalation.requests import TowerState
from cellcascade.model.serving.cost import ModelCost
from tests.hub.escalation.single_worker import create_hub
from tests.link.virtual_link import FAST_TOWER_COSTS, VirtualLink


@pytest.mark.parametrize(("round_trip_ms", "rows_per_s"), [(10, 550), (35, 250)])
def test_worker_that_dropped_requests_serves_its_normal_load_again(round_trip_ms, rows_per_s):
    with create_hub(
        (8, rows_per_s),
        (3, 8000),
        (6, rows_per_s),
        costs={"hub_call_us": 50, "hub_row_us": 2, "worker_datagram_us": 100, "worker_iteration_us": 50},
        quotas={"hub_cores": 0.15, "tower_cores": 1},
        network={"tower": {"rate_mbps": 2, "round_trip_ms": round_trip_ms}},
    ) as fleet:
        assert fleet.measure_interval(5, 8).on_time_share > 0.999
        assert fleet.measure_interval(13, 17).on_time_share > 0.999


def test_model_whose_every_call_looks_like_a_backlog_does_not_hide_link_loss(monkeypatch):
    monkeypatch.setitem(FAST_TOWER_COSTS, "hub_call_us", 24_000)
    link = VirtualLink(round_trip_ms=4)
    link.apply_load(100, 5)
    assert link.scheduler.losses.is_lossless()
    link.change_link(loss=0.02)
    link.apply_load(100, 20)
    assert link.scheduler.losses.get_loss_rate() > 0.015


@pytest.mark.parametrize("rows_per_s", [4000, 200_000])
def test_rate_limit_ends_with_the_overload_of_a_worker_of_any_capacity(rows_per_s):
    controller, towers, rate_limits = LoadController(1, 0), [TowerState() for _ in range(100)], []
    controller.cost = ModelCost(0, 1 / rows_per_s)
    for index, demand_ratio in enumerate([2] * 3 + [0.3] * 20, start=1):
        totals, row_count = controller.totals, round(demand_ratio * rows_per_s / 8)
        totals.answered_row_count = min(row_count, rows_per_s // 8)
        totals.shed_row_count = row_count - totals.answered_row_count
        totals.busy_s = totals.row_s = totals.answered_row_count / rows_per_s
        for tower in towers:
            tower.row_count = row_count // len(towers)
        controller.update_advice(towers, index / 8)
        rate_limits.append(controller.advice.rate_limit)
    assert rate_limits[2] > 0 == rate_limits[-1]
