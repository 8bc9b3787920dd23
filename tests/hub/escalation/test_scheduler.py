"""Many production towers against the workers' scheduling and overload control, in virtual time."""

from unittest import mock

import numpy as np
import pytest

from cellcascade.hub.escalation.requests import QueuedRequest, TowerState
from cellcascade.hub.escalation.scheduler import Scheduler
from cellcascade.lab.virtual.fleet import create_fleet
from cellcascade.model.serving.cost import ModelCost
from tests.hub.escalation.single_worker import COSTS, MODEL_ROWS_PER_S, create_hub, get_server


def compute_fair_share_ratios(fleet, start_s, end_s):
    rows = [fleet.measure_interval(start_s, end_s, tower_id) for tower_id in fleet.towers]
    demands, goodputs = np.array([(row.low_confidence_count, row.on_time_count) for row in rows]).T
    level = next(level for level in range(demands.max() + 1) if np.minimum(demands, level).sum() >= goodputs.sum())
    return goodputs / np.minimum(demands, level)


def split_generations(fleet):
    fleet.machines["hub-0-a"].set_generations([1, 2])
    for tower in list(fleet.towers.values())[::2]:
        tower.activate_generation(2)


def test_load_near_capacity_loses_nothing_with_two_generations():
    with create_hub((5, 0.7 * MODEL_ROWS_PER_S)) as fleet:
        split_generations(fleet)
        assert fleet.measure_interval().on_time_share == 1
        assert not fleet.sum_counts(fleet.towers)["wrong"].any()


@pytest.mark.parametrize("demand_ratio", [1.5, 3, 8])
def test_overload_keeps_goodput_and_fair_shares_and_ends_within_a_second(demand_ratio):
    with create_hub((6, demand_ratio * MODEL_ROWS_PER_S), (2, 0.6 * MODEL_ROWS_PER_S)) as fleet:
        overload = fleet.measure_interval(0, 6)
        assert overload.on_time_count / 6 > 0.9 * MODEL_ROWS_PER_S
        assert fleet.measure_interval(1, 6).fallback_counts.get("timeout", 0) < 0.005 * overload.on_time_count
        assert compute_fair_share_ratios(fleet, 1, 6).min() > 0.85
        assert 0 < get_server(fleet).shed_row_count < 0.4 * overload.on_time_count, "towers shed most"
        assert fleet.measure_interval(7, 8).on_time_share == 1
        assert get_server(fleet).controller.advice.rate_limit == 0


@pytest.mark.parametrize(("rate_factor", "min_ratio"), [(1.5, 0.99), (12, 0.85)])
def test_tower_on_a_long_link_gets_its_fair_share_of_an_overloaded_worker(rate_factor, min_ratio):
    phases = [{"duration_s": 6, "rate_factor": 12, "groups": {"far": {"rate_factor": rate_factor}}}]
    groups = {"far": {"count": 2, "link": {"round_trip_ms": 38}}}
    load = {"decisions_per_s": 62, "busiest_share": 0.05, "burst_factor": 1, "rows_per_request": 2, "outcomes_per_s": 0}
    with create_hub(phases=phases, groups=groups, load=load) as fleet:
        ratios = dict(zip(fleet.towers, compute_fair_share_ratios(fleet, 1, 6), strict=True))
        assert min(ratios[tower_id] for tower_id in fleet.groups["far"]) > min_ratio


def test_contended_call_includes_a_quiet_tower_although_a_busy_one_has_an_earlier_deadline():
    scheduler, model = Scheduler(), mock.Mock()
    scheduler.costs[model] = ModelCost(0.003, 0.001)
    busy, quiet = [
        QueuedRequest(None, TowerState(rows_per_s=rate), model, [], row_count, 0, deadline_s)
        for rate, row_count, deadline_s in [(130, 8, 0.012), (10, 1, 0.013)]
    ]
    scheduler.queue = [busy, quiet]
    with mock.patch("cellcascade.hub.escalation.scheduler.ModelCall") as create_call:
        create_call.return_value = mock.Mock(model=model, row_count=1)
        call, refused = scheduler.take_call(0, 0.009, False)
    assert (call.requests, refused, scheduler.queue) == ([quiet], [], [busy])


def test_request_that_is_too_large_for_its_deadline_gets_its_leading_rows():
    with create_hub((5, 0), costs=COSTS | {"hub_row_us": 2000}) as fleet:
        reasons = fleet.count_reasons("tower-0-0", fleet.send_rows("tower-0-0", 36))
        assert 15 <= reasons[0] < 22


def test_nearly_idle_worker_never_reports_overload():
    with create_hub((5, 0.1 * MODEL_ROWS_PER_S), network={"tower": {"round_trip_ms": 53}}) as fleet:
        counts = fleet.measure_interval().fallback_counts
        assert counts["timeout"] > 0 and "hub_overloaded" not in counts


def test_goodput_of_a_worker_that_io_and_a_quota_limit_does_not_fall_with_demand():
    costs = {"hub_call_us": 50, "hub_row_us": 2, "worker_datagram_us": 100, "worker_iteration_us": 50}
    phases = [(3, rate) for rate in (2000, 4000, 12_000)]
    with create_hub(*phases, costs=costs, quotas={"hub_cores": 0.15, "tower_cores": 1}) as fleet:
        goodputs = [fleet.measure_interval(start_s + 1, start_s + 3).on_time_count / 2 for start_s in (0, 3, 6)]
        assert get_server(fleet).controller.advice.rate_limit > 0
    assert (
        goodputs[0] > 0.5 * 2 * 0.15 / 200e-6
        and min(goodputs[1:]) > 0.9 * goodputs[0]
        and goodputs[2] > 0.9 * goodputs[1]
    )


def test_short_burst_sets_no_rate_limit():
    with create_hub((7, 0.3 * MODEL_ROWS_PER_S)) as fleet:
        for _ in range(10):
            fleet.advance_time(0.4)
            for tower_id in fleet.towers:
                fleet.send_rows(tower_id, 40)
            for _ in range(6):
                fleet.advance_time(0.05)
                assert get_server(fleet).controller.advice.rate_limit == 0


def test_model_with_a_high_cost_per_call_keeps_efficient_calls_with_two_generations():
    with create_hub((2, 20_000), costs=COSTS | {"hub_call_us": 4500, "hub_row_us": 100}) as fleet:
        split_generations(fleet)
        assert fleet.measure_interval().on_time_count / 2 > 5000
        assert compute_fair_share_ratios(fleet, 0, 2).min() > 0.75


def test_overestimated_cost_is_corrected_although_no_row_seems_to_fit():
    with create_hub((2, 0.5 * MODEL_ROWS_PER_S)) as fleet:
        costs = get_server(fleet).scheduler.costs
        costs.update(dict.fromkeys(costs, ModelCost(0.1, 0.01)))
        assert fleet.measure_interval(1, 2).on_time_share == 1


def test_uneven_towers_load_three_busy_workers_evenly():
    tables = {"topology": {"towers_per_hub": [30]}, "model": {"low_confidence_share": 0.5}, "costs": COSTS}
    network = {"tower": {"rate_mbps": 2, "round_trip_ms": 10, "loss": 0.001}}
    load = {"decisions_per_s": 0.7 * 3 * MODEL_ROWS_PER_S / 15, "outcomes_per_s": 0, "burst_factor": 1}
    with create_fleet(phases=[{"duration_s": 5}], load=load, network=network, **tables) as fleet:
        assert fleet.measure_interval(1).on_time_share >= 0.9999
        counts = [machine.workers[0].server.answered_row_count for machine in fleet.machines.values()]
    assert max(counts) < 1.03 * min(counts)


def test_requests_of_a_poll_interval_share_one_call():
    with create_hub((2, 4000), costs=COSTS | {"hub_call_us": 20, "hub_row_us": 2}) as fleet:
        server = get_server(fleet)
        with mock.patch.object(server.scheduler, "record_call", wraps=server.scheduler.record_call) as record_call:
            assert fleet.measure_interval().on_time_share == 1
        assert 0 < record_call.call_count < 2 / 0.003


def test_calls_of_a_model_with_a_high_fixed_cost_last_half_of_the_slack():
    """Calls of 18 ms would compute 1,480 rows per second."""
    with create_hub((3, 4000), costs=COSTS | {"hub_call_us": 14_000, "hub_row_us": 150}) as fleet:
        assert fleet.measure_interval(1, 3).on_time_count / 2 > 1800


@pytest.mark.parametrize(("rows_per_s", "min_percent", "max_percent"), [(500, 15, 30), (4000, 85, 100)])
def test_utilization_counts_only_the_time_that_the_fixed_cost_leaves_to_rows(rows_per_s, min_percent, max_percent):
    with create_hub((6, rows_per_s), tower_count=4, costs=COSTS | {"hub_call_us": 14_000, "hub_row_us": 150}) as fleet:
        fleet.advance_time(6)
        assert min_percent <= get_server(fleet).controller.advice.utilization_percent <= max_percent
