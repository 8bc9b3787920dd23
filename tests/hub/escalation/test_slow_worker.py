"""The overload control of a worker whose processor becomes four times slower, in virtual time."""

from types import SimpleNamespace

import pytest

from tests.hub.escalation.single_worker import create_hub, get_server

ROWS_PER_REQUEST = 2


@pytest.fixture(scope="module", params=[(1000, 250, 10), (10, 1, 200)], ids=["model_bound", "io_bound"])
def slowdown(request):
    """Goodputs are shares of the slowed worker's capacity. The demand is 2.8 times that capacity."""
    call_us, row_us, request_us = request.param
    rows_per_s = 1e6 / (row_us + request_us / ROWS_PER_REQUEST)
    costs = {"hub_call_us": call_us, "hub_row_us": row_us, "worker_datagram_us": request_us / 2}
    costs |= {"worker_iteration_us": 1, "worker_wake_up_us": 1}
    quotas = {"hub_cores": 1, "tower_cores": 1}
    with create_hub((7, 0.7 * rows_per_s), tower_count=60, costs=costs, quotas=quotas) as fleet:
        fleet.advance_time(1)
        initial_rate_limit = get_server(fleet).controller.advice.rate_limit
        process = fleet.machines["hub-0-a"].workers[0].process
        spend_cpu = process.spend_cpu
        process.spend_cpu = lambda cpu_s: spend_cpu(4 * cpu_s)
        return SimpleNamespace(
            initial_rate_limit=initial_rate_limit,
            mean_goodput=fleet.measure_interval(1, 7).on_time_count / 6 / (rows_per_s / 4),
            final_goodput=fleet.measure_interval(3, 7).on_time_count / 4 / (rows_per_s / 4),
            final_rate_limit=get_server(fleet).controller.advice.rate_limit,
        )


def test_rate_limit_engages_and_goodput_does_not_collapse(slowdown):
    assert slowdown.initial_rate_limit == 0 < slowdown.final_rate_limit
    assert slowdown.final_goodput > 0.5


def test_mean_goodput_exceeds_70_percent_of_the_capacity(slowdown):
    assert slowdown.mean_goodput > 0.7
