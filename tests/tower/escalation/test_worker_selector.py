"""Failover between hub machines, and the tower's side of hub overload."""

import math
from random import Random

import numpy as np
import pytest

from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import REQUEST_HEADER, RESPONSE_HEADER, RESPONSE_STATUS
from tests.cascade import CLASS_COUNT, MACHINE_IDS
from tests.link.virtual_link import VirtualLink


def set_rate_limits(link, **rate_limits):
    link.alter_response = lambda machine_id, response: (
        response[: REQUEST_HEADER.size]
        + RESPONSE_STATUS.pack(response[REQUEST_HEADER.size], rate_limits.get(machine_id, 0))
        + response[RESPONSE_HEADER.size :]
    )


@pytest.mark.parametrize("delay_s", [math.inf, 0.035], ids=["dead", "slow"])
def test_failed_machine_costs_no_row_and_gets_work_again_after_recovery(delay_s):
    link = VirtualLink()
    link.apply_load(500, 0.4)
    link.request_counts.clear()
    link.get_hub_delay_s = lambda machine_id: delay_s if machine_id == "a" else 0.002
    link.apply_load(500, 2)
    assert link.request_counts["a"] < 0.03 * link.request_counts.total()
    link.get_hub_delay_s = lambda _: 0.002
    link.apply_load(500, 1.5)
    link.computed_rows.clear()
    link.apply_load(500, 1)
    assert link.computed_rows["a"] > 0.2 * link.computed_rows.total()
    assert link.measure_on_time_share() == 1


@pytest.mark.parametrize("seed", range(3))
def test_machine_death_on_a_long_link_costs_one_round_trip_of_rows_and_only_if_the_tower_used_it(seed):
    missed_counts = []
    for dead_id in MACHINE_IDS:
        link = VirtualLink(seed=seed, round_trip_ms=35)
        link.apply_load(200, 0.5)
        link.get_hub_delay_s = lambda machine_id, dead_id=dead_id: math.inf if machine_id == dead_id else 0.002
        reasons = link.count_reasons(link.apply_load(200, 2))
        missed_counts.append(reasons.total() - reasons[FallbackReason.NONE])
    assert missed_counts.count(0) == 2
    assert max(missed_counts) <= 0.06 * 200


def test_rows_are_not_retried_while_every_machine_sheds():
    link = VirtualLink()
    link.alter_response = lambda _, response: (
        response[: REQUEST_HEADER.size]
        + RESPONSE_STATUS.pack(FallbackReason.HUB_OVERLOADED, 0)
        + response[RESPONSE_HEADER.size :][: 4 * CLASS_COUNT]
    )
    link.apply_load(500, 2)
    assert set(link.count_reasons()) == {FallbackReason.NONE, FallbackReason.HUB_OVERLOADED}
    assert link.context.metrics["hedges_total"] < 0.1 * link.request_counts.total()


def test_rows_beyond_the_rate_limits_are_shed_unsent_until_the_limits_end():
    link = VirtualLink()
    set_rate_limits(link, a=20, b=40, c=60)
    link.apply_load(250, 5)
    assert link.count_reasons()[FallbackReason.HUB_OVERLOADED] == len(link.rows) - link.computed_rows.total()
    assert link.computed_rows == pytest.approx({"a": 100, "b": 200, "c": 300}, abs=15)
    set_rate_limits(link)
    link.apply_load(500, 0.2)
    assert link.measure_on_time_share(link.apply_load(500, 0.5)) == 1


def test_rate_limit_admits_the_bursts_of_a_tower_below_it():
    link = VirtualLink()
    set_rate_limits(link, a=50, b=50, c=50)
    link.apply_load(30, 1)
    for _ in range(5):
        link.apply_load(500, 0.12)
        link.advance_time(0.6)
    assert link.measure_on_time_share() == 1


def test_rows_beyond_one_rate_limit_go_to_a_worker_without_a_limit():
    link = VirtualLink()
    set_rate_limits(link, a=1, b=1)
    link.get_hub_delay_s = lambda machine_id: 0.02 if machine_id == "c" else 0.002
    link.apply_load(500, 2)
    assert link.measure_on_time_share(link.apply_load(500, 2)) == 1


def test_rate_limit_is_spent_on_the_least_confident_batches():
    link = VirtualLink()
    set_rate_limits(link, a=20, b=20, c=20)
    confidences = np.random.default_rng(1).uniform(0, 0.2, 2000)
    for confidence in confidences:
        link.add_rows([confidence])
        link.advance_time(0.005)
    link.advance_time(0.06)
    indices = [index for index, record in link.decisions.items() if record["reason"] == FallbackReason.NONE]
    assert confidences[indices].mean() == pytest.approx(0.04, abs=0.015)


def test_dead_machine_gets_no_rows_while_the_others_are_overloaded():
    link, random = VirtualLink(), Random(1)
    set_rate_limits(link, a=100, b=100, c=100)
    link.get_hub_delay_s = lambda _: random.uniform(0.01, 0.03)
    link.apply_load(500, 1)
    link.get_hub_delay_s = lambda machine_id: math.inf if machine_id == "a" else random.uniform(0.01, 0.03)
    link.apply_load(500, 1.2)
    assert set(link.count_reasons(link.apply_load(500, 4))) == {FallbackReason.NONE, FallbackReason.HUB_OVERLOADED}
