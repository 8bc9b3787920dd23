"""Failover to the standby hub and back, with production towers and hubs in virtual time."""

import math

import pytest
from msgspec.structs import replace

from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import NO_GUEST_ROWS, Advice
from tests.tower.escalation.standby_fleet import count_misses, create_two_hubs, describe_fault, sum_metric

OUTAGES = {
    "kill": {"kind": "kill"},
    "pause": {"kind": "pause"},
    "partition": {"kind": "partition"},
    "lost_requests": {"kind": "partition", "direction": "inbound"},
    "lost_responses": {"kind": "partition", "direction": "outbound"},
}


def lengthen_path(hub_id, at_s, duration_s, round_trip_ms):
    link = {"round_trip_ms": round_trip_ms}
    return describe_fault("degrade", "tower-0-*", at_s, duration_s, peers=[f"{hub_id}-*"], link=link)


@pytest.mark.parametrize("outage", OUTAGES)
def test_rows_fail_over_within_a_second_and_return_without_a_miss(outage):
    fault = describe_fault(targets="hub-0-*", at_s=2, duration_s=3, **OUTAGES[outage])
    with create_two_hubs(14, (100, 100), faults=[fault]) as fleet:
        fleet.run_until(4)
        assert sum_metric(fleet, "is_escalating_to_standby") == 3
        assert count_misses(fleet, 3, 14) == count_misses(fleet, towers="hub1") == 0
        assert 0 < count_misses(fleet, 0, 3) < 0.25 * 300
        assert sum_metric(fleet, "is_escalating_to_standby") == 0
        assert sum_metric(fleet, "escalation_failovers_total") == 3
        assert sum_metric(fleet, "standby_escalated_total") > 1500


def test_tower_without_a_standby_falls_back_while_its_hub_is_down():
    with create_two_hubs(4, (100, 0), faults=[describe_fault("kill", "hub-0-*", 1, 9)], standby_hubs=False) as fleet:
        interval = fleet.measure_interval(2, 4)
        assert interval.fallback_counts == {"hub_unreachable": interval.low_confidence_count}


@pytest.mark.parametrize("row_s", [1.0, 1.2, 1.4, 1.6, 1.7])
@pytest.mark.parametrize("outage_delay_s", [0.07, 0.5])
def test_quiet_tower_fails_over_within_a_second_by_its_probes_alone(row_s, outage_delay_s):
    outage_s = row_s + outage_delay_s
    with create_two_hubs(5, (0, 0), (1, 1), [describe_fault("kill", "hub-0-*", outage_s, 9)]) as fleet:
        for time_s in (row_s, outage_s + 1):
            fleet.run_until(time_s)
            assert fleet.count_reasons("tower-0-0", fleet.send_rows("tower-0-0", 1)) == {FallbackReason.NONE: 1}


def test_rows_stay_on_the_standby_while_the_home_hub_flaps():
    faults = [describe_fault("partition", "hub-0-*", at_s, 1.2) for at_s in (1, 3.5, 6, 8.5)]
    with create_two_hubs(10, (100, 0), faults=faults) as fleet:
        assert count_misses(fleet, 2) == 0
        assert sum_metric(fleet, "escalation_failovers_total") == 3


def test_rows_return_at_once_if_the_standby_fails_before_the_home_hub_is_steady():
    faults = [describe_fault("partition", "hub-0-*", 1, 1), describe_fault("kill", "hub-1-*", 3.2, 9)]
    with create_two_hubs(6, (100, 0), faults=faults) as fleet:
        assert count_misses(fleet, 3, 4) < 0.15 * 300
        assert count_misses(fleet, 4) == 0


def test_brief_outage_of_the_home_hub_ends_as_soon_as_without_a_standby_that_refuses_guests():
    with create_two_hubs(4, (100, 0), faults=[describe_fault("partition", "hub-0-*", 2, 0.25)]) as fleet:
        for machine_id in ("hub-1-a", "hub-1-b", "hub-1-c"):
            controller = fleet.machines[machine_id].workers[0].server.controller
            controller.guest_advice, controller.totals.start_s = Advice(rate_limit=NO_GUEST_ROWS), math.inf
        assert count_misses(fleet) < 0.4 * 300
        assert sum_metric(fleet, "escalation_failovers_total") == 3


@pytest.mark.parametrize("outage_s", [2, 45])
def test_rows_fall_back_at_once_while_both_hubs_are_down_and_use_the_first_that_returns(outage_s):
    faults = [describe_fault("partition", "hub-0-*", 1, 99), describe_fault("partition", "hub-1-*", 1, outage_s)]
    with create_two_hubs(outage_s + 4, (200, 0), (1, 1), faults) as fleet:
        interval = fleet.measure_interval(2, 3)
        assert interval.fallback_counts == {"hub_unreachable": interval.low_confidence_count}
        assert count_misses(fleet, outage_s + 2) == 0


@pytest.mark.parametrize(("home_generations", "standby_generations"), [([1], [1, 2]), ([1], [1])])
def test_only_a_hub_with_the_generation_of_the_tower_answers(home_generations, standby_generations):
    with create_two_hubs(4, (100, 0), (1, 1)) as fleet:
        for machine_id, machine in fleet.machines.items():
            machine.set_generations(home_generations if machine_id.startswith("hub-0") else standby_generations)
        fleet.towers["tower-0-0"].activate_generation(2)
        interval = fleet.measure_interval(1, 4)
        expected_count = 0 if 2 in standby_generations else interval.low_confidence_count
        assert count_misses(fleet, 1) == interval.fallback_counts.get("generation_unavailable", 0) == expected_count


@pytest.mark.parametrize("changes", [{"round_trip_ms": 90}, {"loss": 0.5}, {"jitter_ms": 80}])
def test_bad_path_to_the_standby_costs_no_row(changes):
    fault = describe_fault("degrade", "tower-0-*", 1, 20, peers=["hub-1-*"], link=changes)
    with create_two_hubs(12, (400, 0), (1, 1), [fault]) as fleet:
        assert count_misses(fleet) == 0


def test_standby_that_has_become_too_distant_is_reported_and_gets_no_rows():
    faults = [lengthen_path("hub-1", 1, 30, 90), describe_fault("kill", "hub-0-*", 14, 9)]
    with create_two_hubs(16, (100, 0), (1, 1), faults) as fleet:
        fleet.run_until(1)
        assert sum_metric(fleet, "is_standby_usable") == 1
        assert sum_metric(fleet, "standby_round_trip_seconds") == pytest.approx(0.019, abs=0.002)
        assert fleet.measure_interval(15, 16).fallback_counts.keys() == {"hub_unreachable"}
        assert sum_metric(fleet, "is_standby_usable") == sum_metric(fleet, "escalation_failovers_total") == 0
        assert sum_metric(fleet, "standby_round_trip_seconds") == pytest.approx(0.091, abs=0.002)


def test_rows_use_the_standby_while_the_home_hub_is_too_distant():
    with create_two_hubs(12, (100, 0), faults=[lengthen_path("hub-0", 1, 4, 90)]) as fleet:
        assert count_misses(fleet, 2) == 0
        assert sum_metric(fleet, "is_escalating_to_standby") == 0


def test_distant_standby_answers_in_time():
    faults = [lengthen_path("hub-1", 0, 30, 40), describe_fault("kill", "hub-0-*", 2, 9)]
    with create_two_hubs(6, (200, 0), faults=faults) as fleet:
        assert count_misses(fleet, 3) == 0


def test_stalled_workers_of_a_live_hub_count_as_overflow_and_a_dead_hub_does_not():
    with create_two_hubs(8, (100, 0), (1, 1), [describe_fault("kill", "hub-0-*", 1, 9)]) as fleet:
        fleet.run_load()
        assert sum_metric(fleet, "overflow_rows_total") == 0
    with create_two_hubs(8, (100, 0), (1, 1)) as fleet:
        fleet.network.filter_datagram = lambda source, destination, datagram: (
            not (destination[0].startswith("hub-0") and destination[1] in fleet.network.links.worker_ports)
        )
        fleet.run_load()
        assert sum_metric(fleet, "overflow_rows_total") > 0.75 * sum_metric(fleet, "standby_escalated_total") > 500


def test_idle_standby_uses_under_one_percent_of_the_budget():
    sizes_bytes = []

    def count_datagram(source, destination, datagram):
        if "tower-0-0" in (source[0], destination[0]) and "hub-1" in source[0] + destination[0]:
            sizes_bytes.append(len(datagram) + 28)
        return True

    with create_two_hubs(20, (100, 0), (1, 1)) as fleet:
        fleet.network.filter_datagram = count_datagram
        fleet.run_load()
        assert 0 < sum(sizes_bytes) / 20 < 0.003 * 250_000
        assert sum_metric(fleet, "standby_escalated_total") == 0


@pytest.mark.parametrize("rows_per_s", [50, 100])
def test_tower_that_moves_to_its_standby_gets_no_cached_answer_of_an_earlier_row(rows_per_s):
    """The sessions survive the move, and a worker answers a repeated message ID of a session from its cache."""
    with create_two_hubs(8, (rows_per_s, 0), (1, 1), [describe_fault("kill", "hub-0-*", 1, 9)]) as fleet:
        fleet.run_until(4)
        context = fleet.towers["tower-0-0"].context
        moved = replace(context.fleet.towers[0], hub="hub-1", standby_hub="hub-0")
        context.set_fleet(replace(context.fleet, towers=(moved, *context.fleet.towers[1:])))
        assert count_misses(fleet, 5, 8) == 0
