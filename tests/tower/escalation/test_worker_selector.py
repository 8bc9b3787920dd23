"""Failover between hub machines, and the tower's side of hub overload."""

import pytest

from cellcascade.lab.network.links import Impairment
from cellcascade.protocol.client import FallbackReason
from tests.link.virtual_link import VirtualLink


def set_rate_limits(link, **rate_limits):
    for machine_id in link.machines:
        link.fix_advice(machine_id, rate_limit=rate_limits.get(machine_id, 0), accepts_backups=not rate_limits)


@pytest.mark.parametrize("is_dead", [True, False], ids=["dead", "slow"])
def test_failed_machine_costs_no_row_and_gets_work_again_after_recovery(is_dead):
    link = VirtualLink()
    link.apply_load(500, 0.4)
    previous_counts = link.count_computed_rows()
    changes = None if is_dead else {"round_trip_ms": 45}
    link.fleet.network.links.set_impairments([Impairment(frozenset(["hub-0-a"]), frozenset(), "both", changes)])
    link.apply_load(500, 2)
    counts = link.count_computed_rows() - previous_counts
    assert counts["a"] + link.context.metrics["hedges_total"] < 0.03 * counts.total()
    link.change_link()
    link.apply_load(500, 1.5)
    previous_counts = link.count_computed_rows()
    link.apply_load(500, 1)
    counts = link.count_computed_rows() - previous_counts
    assert counts["a"] > 0.2 * counts.total()
    assert link.measure_on_time_share() == 1


@pytest.mark.parametrize("accepts_backups", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_machine_death_on_a_long_link_costs_no_row_with_backups_and_one_round_trip_without(seed, accepts_backups):
    missed_count = 0
    for dead_id in "abc":
        link = VirtualLink(seed=seed, round_trip_ms=35)
        for machine_id in link.machines:
            link.fix_advice(machine_id, accepts_backups=accepts_backups)
        link.apply_load(200, 0.5)
        link.machines[dead_id].kill()
        reasons = link.count_reasons(link.apply_load(200, 2))
        missed_count += reasons.total() - reasons[FallbackReason.NONE]
    assert missed_count <= (0 if accepts_backups else 0.06 * 200)


@pytest.mark.parametrize("rows_per_s", [2, 300])
def test_graceful_restart_costs_no_row_even_without_backups(rows_per_s):
    link = VirtualLink(round_trip_ms=35)
    for machine_id in link.machines:
        link.fix_advice(machine_id, accepts_backups=False)
    link.apply_load(rows_per_s, 1)
    link.machines["a"].main_process.call_soon(link.machines["a"].terminate)
    link.apply_load(rows_per_s, 4)
    link.tower.main_process.call_soon(link.machines["a"].restart)
    link.apply_load(rows_per_s, 10)
    assert link.measure_on_time_share() == 1
    assert link.count_computed_rows()["a"] > 0


def test_rows_follow_the_idle_share_of_the_workers():
    link = VirtualLink()
    for machine_id, percent in zip("abc", (25, 65, 85), strict=True):
        link.fix_advice(machine_id, utilization_percent=percent)
    link.apply_load(700, 2)
    assert link.count_computed_rows() == pytest.approx({"a": 800, "b": 400, "c": 200}, rel=0.1)


def test_rows_beyond_the_rate_limits_are_shed_unsent_until_the_limits_end():
    link = VirtualLink()
    set_rate_limits(link, a=20, b=40, c=60)
    link.apply_load(250, 5)
    assert link.count_reasons()[FallbackReason.HUB_OVERLOADED] == link.row_count - link.count_computed_rows().total()
    assert link.count_computed_rows() == pytest.approx({"a": 100, "b": 200, "c": 300}, abs=15)
    set_rate_limits(link)
    link.apply_load(500, 0.2)
    assert link.measure_on_time_share(link.apply_load(500, 0.5)) == 1


def test_large_batches_keep_to_a_low_rate_limit():
    link = VirtualLink()
    set_rate_limits(link, a=5, b=5, c=5)
    link.apply_load(30, 1)
    previous_count = link.count_computed_rows().total()
    for _ in range(100):
        link.add_rows(10)
        link.advance_time(0.1)
    assert link.count_computed_rows().total() - previous_count == pytest.approx(150, abs=30)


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
    link.delay_machines(0.03, "c")
    link.apply_load(500, 2)
    assert link.measure_on_time_share(link.apply_load(500, 2)) == 1


def test_rate_limit_is_spent_on_the_least_confident_batches():
    link = VirtualLink()
    confidences = link.get_confidences(range(2000))
    set_rate_limits(link, a=20, b=20, c=20)
    for _ in confidences:
        link.add_rows(1)
        link.advance_time(0.008)
    link.count_reasons()
    is_answered = link.tower.client.list_outcomes()["reason"] == FallbackReason.NONE
    ranks = confidences.argsort().argsort() / len(confidences)
    assert ranks[is_answered].mean() < is_answered.mean() / 2 + 0.125


def test_dead_machine_gets_no_rows_while_the_others_are_overloaded():
    link = VirtualLink()
    set_rate_limits(link, a=100, b=100, c=100)
    link.delay_machines(0.028)
    link.apply_load(500, 1)
    link.machines["a"].kill()
    link.apply_load(500, 1.2)
    assert set(link.count_reasons(link.apply_load(500, 4))) == {FallbackReason.NONE, FallbackReason.HUB_OVERLOADED}
