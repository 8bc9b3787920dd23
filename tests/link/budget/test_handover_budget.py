"""Two processes of a tower, which both send all that they may, keep to one budget."""

import heapq

import numpy as np
import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import LinkBudget, TrafficClass, compute_link_rate
from cellcascade.link.budget.tower_budget import BudgetPart, build_tower_limits, select_budget_part

LIMITS = build_tower_limits(LinkSettings())
WHOLE, SHARED, BORROWED, DRAINING, RESTARTED = BudgetPart
HANDOVER = [{0: WHOLE, 20: SHARED, 23: DRAINING, 28: None}, {19: DRAINING, 20.5: BORROWED, 23: RESTARTED, 43: WHOLE}]
FAILED_HANDOVER = [{0: WHOLE, 20: SHARED, 23: RESTARTED, 43: WHOLE}, {19: DRAINING, 20.5: BORROWED, 23: None}]
CRASH = [{0: WHOLE, 23: None}, {23.3: RESTARTED, 43.3: WHOLE}]


def measure_window_ratio(schedules, budget_mbps, burst_s):
    """Each schedule has the budget parts of one process by time. Escalations and transfers start at `burst_s`."""
    rate, budgets, responses, packets = compute_link_rate(budget_mbps, LIMITS), {}, [], []
    for now_s in np.arange(0, 45, 0.02).round(2).tolist():
        for index, schedule in enumerate(schedules):
            if now_s in schedule and schedule[now_s] is None:
                del budgets[index]
            elif now_s in schedule:
                limits = select_budget_part(LIMITS, schedule[now_s])
                budgets.setdefault(index, LinkBudget(limits, False, rate, now_s)).set_limits(limits, rate, now_s)
        while responses and responses[0][0] <= now_s:
            _, index, traffic_class = heapq.heappop(responses)
            packets.append((now_s, 900))
            if index in budgets:
                budgets[index].release_bytes(traffic_class, 100, 900, 0, now_s)
        for index, budget in budgets.items():
            for traffic_class in TrafficClass if now_s >= burst_s else [TrafficClass.CONTROL]:
                while budget.reserve_bytes(traffic_class, 100, 900, now_s):
                    packets.append((now_s, 100))
                    delay_s = 1.2 if traffic_class is TrafficClass.CONTROL else 0.02
                    heapq.heappush(responses, (now_s + delay_s, index, traffic_class))
    times_s, sizes = np.array(packets).T
    totals = np.concatenate([[0], np.cumsum(sizes)])
    return (totals[np.searchsorted(times_s, times_s + 10, "right")] - totals[:-1]).max() / (budget_mbps * 1.25e6)


@pytest.mark.parametrize("schedules", [HANDOVER, FAILED_HANDOVER, CRASH], ids=["handover", "failure", "crash"])
@pytest.mark.parametrize("budget_mbps", [0.3, 2])
def test_every_window_is_within_the_budget(schedules, budget_mbps):
    ratios = [measure_window_ratio(schedules, budget_mbps, burst_s) for burst_s in (0, 15, 22.9, 23.5, 24, 27.9)]
    assert 0.9 < max(ratios) <= 1


def test_two_whole_budgets_exceed_it():
    assert measure_window_ratio([{0: WHOLE, 23: None}, {20.5: WHOLE}], 2, 15) > 1.2


def test_the_parts_of_the_two_processes_add_up_to_the_whole():
    def sum_limits(*parts):
        return np.sum([limit for part in parts for limit in select_budget_part(LIMITS, part).values()], axis=0)

    assert sum_limits(SHARED, BORROWED) == pytest.approx(sum_limits(WHOLE))
