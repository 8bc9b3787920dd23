"""Each miss has one cause, and that is the fault which was injected."""

from collections import Counter

import pytest

from cellcascade.protocol.client import FallbackReason
from cellcascade.telemetry.escalations import MissCause
from tests.link.virtual_link import VirtualLink


def kill_machine(link):
    for machine_id in link.machines:
        link.fix_advice(machine_id, accepts_backups=False)
    link.apply_load(600, 1)
    link.machines["a"].kill()


FAULTS = {
    MissCause.LINK_DELAY: lambda link: link.change_link(jitter_ms=15),
    MissCause.LINK_LOSS: lambda link: link.change_link(loss=0.1, loss_burst_ms=10),
    MissCause.LINK_CAPACITY: lambda link: link.change_link(rate_mbps=0.15),
    MissCause.TOWER_STALL: lambda link: link.stall_periodically(0.04, 0.2),
    MissCause.HUB_QUEUE: lambda link: link.delay_machines(0.04),
    MissCause.FAILOVER: kill_machine,
    MissCause.HUB_UNREACHABLE: lambda link: link.change_link(loss=1),
    MissCause.GENERATION_UNAVAILABLE: lambda link: link.tower.activate_generation(3),
}


@pytest.mark.parametrize("cause", FAULTS, ids=lambda cause: cause.name)
def test_injected_fault_is_named_for_most_misses(cause):
    link = VirtualLink(round_trip_ms=30)
    link.apply_load(600, 1)
    FAULTS[cause](link)
    link.apply_load(600, 10)
    link.advance_time(1)
    reasons, counts = link.count_reasons(), link.tower.account.miss_counts
    assert sum(counts) == pytest.approx(reasons.total() - reasons[FallbackReason.NONE], rel=0.03)
    assert counts[cause] > 0.9 * sum(counts)


def test_rows_that_jitter_keeps_from_being_sent_are_link_delay():
    link = VirtualLink(round_trip_ms=42)
    link.apply_load(200, 1)
    link.change_link(jitter_ms=15)
    link.apply_load(200, 10)
    link.advance_time(1)
    counts = link.tower.account.miss_counts
    assert link.count_reasons()[FallbackReason.LOCAL_DEADLINE] > 20
    assert counts[MissCause.LINK_DELAY] > 0.99 * sum(counts)


@pytest.mark.parametrize(("dead_ids", "cause"), [("ab", MissCause.FAILOVER), ("abc", MissCause.HUB_UNREACHABLE)])
def test_quiet_tower_distinguishes_dead_machines_from_a_dead_hub(dead_ids, cause):
    counts = Counter()
    for seed in range(20):
        link = VirtualLink(seed=seed, round_trip_ms=40)
        link.apply_load(20, 1 + seed / 20)
        for machine_id in dead_ids:
            link.machines[machine_id].kill()
        link.add_rows(1)
        link.advance_time(2.5)
        counts += Counter(dict(zip(MissCause, link.tower.account.miss_counts, strict=True)))
    assert counts[cause] == counts.total() >= 5
