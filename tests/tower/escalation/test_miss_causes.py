"""Each miss has one cause, and that is the fault which was injected."""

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
