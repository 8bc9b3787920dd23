"""The rotation over workers whose rows are costly, in virtual time."""

from cellcascade.lab.virtual.fleet import create_fleet
from tests.link.virtual_link import VirtualLink

DENSE_TOWER_COSTS = {"tower_call_us": 600, "tower_row_us": 300, "tower_datagram_us": 80}


def test_copies_do_not_concentrate_a_busy_towers_rows_on_one_worker():
    with create_fleet(
        phases=[{"duration_s": 4, "low_confidence_share": 0.4}],
        topology={"towers_per_hub": [2], "worker_count": 1},
        quotas={"tower_cores": 1, "hub_cores": 1},
        load={"decisions_per_s": 2000, "peak_decisions_per_s": 2000, "outcomes_per_s": 0},
        network={"tower": {"rate_mbps": 2, "round_trip_ms": 12, "loss": 0.001}},
        costs={"hub_call_us": 1500, "hub_row_us": 1200} | DENSE_TOWER_COSTS,
    ) as fleet:
        assert fleet.measure_interval(1, 4).on_time_share >= 0.998


def test_batches_still_share_datagrams_with_copies_if_datagrams_are_the_hubs_cost():
    datagram_counts = []
    for send_interval_ms in (0, 1):
        link = VirtualLink(round_trip_ms=30, loss=0.01)
        for machine_id in link.machines:
            link.fix_advice(machine_id, accepts_backups=False, send_interval_ms=send_interval_ms)
        link.apply_load(500, 2)
        datagram_counts.append(len(link.traffic))
    assert datagram_counts[1] < 0.95 * datagram_counts[0]
