"""The on-time shares by which the upgrade rehearsal judges a record of requests."""

from collections import Counter
from types import SimpleNamespace

import pytest

from tools.upgrade.check import Upgrade

LOCAL = ["LOCAL", 1, [1.0, 0.0], "NONE"]
LATE_LOCAL = ["LOCAL_FALLBACK", 1, [1.0, 0.0], "LOCAL_DEADLINE"]
ESCALATED = ["ESCALATED", 1, [0.5, 0.5], "NONE"]


@pytest.mark.parametrize(
    ("late_local_count", "late_escalation_count", "expected_share"),
    [(0, 0, 1), (90, 0, 0.1), (10, 0, 100 / 190), (1, 0, 100 / 109), (0, 5, 0.95)],
)
def test_late_confident_rows_and_late_escalations_each_lower_the_share(
    late_local_count, late_escalation_count, expected_share
):
    requests = [
        [
            index,
            0.1 if index < late_escalation_count else 0.04,
            0,
            [LATE_LOCAL if index < late_local_count else LOCAL] * 9 + [ESCALATED],
        ]
        for index in range(100)
    ]
    upgrade = SimpleNamespace(
        phase_starts_s={"towers": 0},
        restarts_s={"tower-1": (-2, -1)},
        violations=Counter(),
        list_tower_ids=lambda: ["tower-1"],
        read_requests=lambda tower_id: requests,
        recompute_answer=lambda generation, index, is_reduced: ESCALATED[2],
    )
    assert Upgrade.check_requests(upgrade)["towers"]["share"] == pytest.approx(expected_share)
