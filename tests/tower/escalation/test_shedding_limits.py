"""How well a tower spends a scarce link budget or rate limit."""

import numpy as np
import pytest

from cellcascade.lab.virtual.models import POOL_ROW_COUNT
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.protocol.client import FallbackReason
from cellcascade.tower.escalation import escalator
from tests.link.virtual_link import VirtualLink


def test_rate_limit_is_spent_on_the_least_confident_of_200_rows_per_s(monkeypatch):
    link = VirtualLink()
    pool_confidences = np.sort(link.get_confidences(range(POOL_ROW_COUNT)))
    get_confidence = escalator._get_relative_confidence

    def compute_ranks(confidences):
        return pool_confidences.searchsorted(confidences) / POOL_ROW_COUNT

    # The virtual model's confidences span a small part of its threshold. Their ranks are uniform from 0 to 1.
    monkeypatch.setattr(escalator, "_get_relative_confidence", lambda rows: compute_ranks(get_confidence(rows)))
    for machine_id in link.machines:
        link.fix_advice(machine_id, rate_limit=20, accepts_backups=False)
    for _ in range(2000):
        link.add_rows(1)
        link.advance_time(0.005)
    link.count_reasons()
    (indices,) = (link.tower.client.list_outcomes()["reason"] == FallbackReason.NONE).nonzero()
    assert compute_ranks(link.get_confidences(indices)).mean() == pytest.approx(0.2, abs=0.075)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two compact rows and their answers take 260 bytes on the wire"
)
def test_credit_of_240_bytes_escalates_two_rows():
    link = VirtualLink()
    spent_bytes = link.scheduler.get_escalation_credit_bytes(link.now_s) - 240
    link.scheduler.budget.reserve_bytes(TrafficClass.ESCALATION, spent_bytes, 0, link.now_s)
    assert link.count_reasons(link.add_rows(4)) == {FallbackReason.NONE: 2, FallbackReason.LINK_BUDGET: 2}
