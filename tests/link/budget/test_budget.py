import heapq
from random import Random

import numpy as np
import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import LinkBudget, TrafficClass, compute_link_rate
from cellcascade.link.budget.tower_budget import build_tower_limits

LIMITS = build_tower_limits(LinkSettings())
BUDGET_BYTES_PER_S = 250_000


def run_greedy_senders(is_active, per_direction=False, max_delay_s=0.01, duration_s=40):
    """Return rows of (time, class, up bytes, down bytes) for senders that use all the budget that they can get."""
    random = Random(0)
    budget = LinkBudget(LIMITS, per_direction, compute_link_rate(2.0, LIMITS), 0.0)
    responses, packets = [], []
    for now_s in np.arange(0, duration_s, 0.004).tolist():
        while responses and responses[0][0] <= now_s:
            _, traffic_class = heapq.heappop(responses)
            used_bytes = random.randint(500, 1000)
            budget.release_bytes(traffic_class, 700, 1000, 1000 - used_bytes, now_s)
            packets.append((now_s, traffic_class, 0, used_bytes))
        for traffic_class in TrafficClass:
            while is_active(traffic_class, now_s) and budget.reserve_bytes(traffic_class, 700, 1000, now_s):
                packets.append((now_s, traffic_class, 700, 0))
                heapq.heappush(responses, (now_s + random.uniform(0, max_delay_s), traffic_class))
    return np.array(packets)


def compute_max_window_ratio(times_s, sizes):
    totals = np.concatenate([[0], np.cumsum(sizes)])
    return (totals[np.searchsorted(times_s, times_s + 10, "right")] - totals[:-1]).max() / (10 * BUDGET_BYTES_PER_S)


def compute_class_share(packets, traffic_class):
    return packets[packets[:, 1] == traffic_class, 2:].sum() / (packets[-1, 0] * BUDGET_BYTES_PER_S)


@pytest.mark.parametrize("per_direction", [False, True])
@pytest.mark.parametrize("max_delay_s", [0.01, 0.4])
def test_burst_after_an_idle_period_stays_within_every_window(per_direction, max_delay_s):
    times_s, _, up, down = run_greedy_senders(lambda _, now_s: now_s % 20 > 5, per_direction, max_delay_s).T
    for sizes in (up, down) if per_direction else (up + down,):
        assert 0.85 < compute_max_window_ratio(times_s, sizes) <= 1


def test_new_budget_is_empty():
    assert not LinkBudget(LIMITS, False, BUDGET_BYTES_PER_S, 5.0).reserve_bytes(TrafficClass.CONTROL, 1, 0, 5.0)


def test_escalations_get_the_same_share_with_and_without_other_traffic():
    alone = run_greedy_senders(lambda traffic_class, _: traffic_class is TrafficClass.ESCALATION)
    contended = run_greedy_senders(lambda *_: True)
    for packets in (alone, contended):
        assert 0.78 < compute_class_share(packets, TrafficClass.ESCALATION) <= 0.8
    assert compute_class_share(contended, TrafficClass.CONTROL) > 0.045
    assert compute_class_share(contended, TrafficClass.SYNC) > 0.09


def test_sync_uses_what_the_other_classes_leave():
    packets = run_greedy_senders(lambda traffic_class, _: traffic_class is TrafficClass.SYNC)
    assert compute_class_share(packets, TrafficClass.SYNC) > 0.93
