from contextlib import ExitStack, closing
from itertools import count, pairwise

import msgspec
import numpy as np
import pytest

from cellcascade.lab.history import TRAFFIC_DTYPE
from cellcascade.lab.network.links import Impairment, LinkTable, find_route, get_access_state_bytes
from cellcascade.lab.network.traffic import TrafficMeter
from cellcascade.lab.scenario.topology import build_topology


@pytest.fixture
def meters():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def create_table(create_scenario, tmp_path, meters):
    """The tables of one test share their access queues, like the relays of one host."""
    shard_indices = count()
    access_state = memoryview(bytearray(get_access_state_bytes(build_topology(create_scenario(), [], 16).fleet)))

    def create(*overrides):
        scenario = create_scenario(*overrides)
        meter = meters.enter_context(closing(TrafficMeter(tmp_path, next(shard_indices))))
        return LinkTable(build_topology(scenario, [], 16).fleet, scenario.network, {}, meter, 1, access_state)

    return create


@pytest.mark.parametrize(
    ("sender_id", "receiver_id", "expected"),
    [
        ("tower-0-1", "hub-0-c", ("tower.tower-0-1", True)),
        ("core-a", "hub-1-a", ("uplink.hub-1", False)),
        ("witness", "core-b", ("core.core-b.witness", False)),
        ("tower-0-1", "hub-1-a", ("tower.tower-0-1", True)),
        ("tower-0-1", "core-a", ("other.tower-0-1.core-a", True)),
    ],
)
def test_route_names_the_link_and_direction(create_table, sender_id, receiver_id, expected):
    route = find_route(create_table("topology.replicated_core=true").fleet, sender_id, receiver_id)
    assert (route.link_name, route.is_upward) == expected


def test_route_to_another_hub_is_in_the_tree_only_if_that_is_the_standby(create_table):
    assert find_route(create_table().fleet, "tower-0-1", "hub-1-a").access_hub_id == "hub-1"
    fleet = create_table("topology.standby_hubs=false").fleet
    assert find_route(fleet, "tower-0-1", "hub-1-a").link_name == "other.tower-0-1.hub-1-a"


def test_burst_is_serialized_then_dropped_but_counted_in_full(create_table, meters, tmp_path):
    table = create_table(
        "network.tower={rate_mbps=2, queue_bytes=2500, round_trip_ms=10}", "fleet.links.tunnel_overhead_bytes=40"
    )
    arrivals = [table.get_channel(f"hub-0-{letter}", "tower-0-0").send_packet(7.0, 960) for letter in "abcab"]
    assert [time_s for copies in arrivals for time_s in copies] == pytest.approx([7.009, 7.013, 7.017])
    table.get_channel("tower-0-1", "hub-0-a").send_packet(7.025, 60)
    table.get_channel("hub-0-a", "hub-0-b").send_packet(7.0, 60)
    meters.close()
    records = {path.name: np.fromfile(path, TRAFFIC_DTYPE).tolist() for path in tmp_path.glob("*.bin")}
    assert records == {
        "tower.tower-0-0.0.bin": [(7_000_000_000, 0, 5000)],
        "tower.tower-0-1.0.bin": [(7_020_000_000, 100, 0)],
        "access.hub-0.0.bin": [(7_000_000_000, 0, 5000), (7_020_000_000, 100, 0)],
    }


def test_relays_share_the_access_queue_of_a_hub(create_table):
    first, second = (create_table("network.access.rate_mbps=8") for _ in range(2))
    assert first.get_channel("hub-0-a", "tower-0-0").send_packet(1.0, 1000) == pytest.approx((1.001,))
    assert second.get_channel("hub-0-b", "tower-0-1").send_packet(1.0, 1000) == pytest.approx((1.002,))
    assert second.get_channel("hub-1-a", "tower-1-0").send_packet(1.0, 1000) == pytest.approx((1.001,))


@pytest.mark.parametrize("reordering", [0, 0.1])
def test_loss_duplication_and_reordering_follow_their_shares(create_table, reordering):
    table = create_table(f"network.tower={{loss=0.2, duplication=0.25, jitter_ms=3, reordering={reordering}}}")
    channel = table.get_channel("tower-0-0", "hub-0-a")
    arrivals = [channel.send_packet(index / 1000, 100) for index in range(10_000)]
    assert np.bincount(list(map(len, arrivals))) / 10_000 == pytest.approx([0.2, 0.6, 0.2], abs=0.02)
    overtaken_count = sum(earlier[0] > later[0] for earlier, later in pairwise(filter(None, arrivals)))
    assert overtaken_count / 8000 == pytest.approx(reordering, rel=0.2)


@pytest.mark.parametrize(
    ("direction", "expected"), [("both", [False, False]), ("outbound", [False, True]), ("inbound", [True, False])]
)
def test_partition_blocks_its_direction_until_it_heals(create_table, direction, expected):
    table = create_table()
    pairs = [("hub-0-a", "core-a"), ("core-a", "hub-0-a"), ("hub-0-a", "hub-0-b"), ("hub-0-c", "core-a")]
    channels = [table.get_channel(*pair) for pair in pairs]
    table.set_impairments([Impairment(frozenset({"hub-0-a", "hub-0-b"}), frozenset(), direction, None)])
    assert [bool(channel.send_packet(0.0, 100)) for channel in channels] == [*expected, True, True]
    table.set_impairments([])
    assert all(channel.send_packet(0.0, 100) for channel in channels)


def test_loss_bursts_have_their_share_and_length_on_the_paths_to_all_machines(create_table):
    table = create_table("network.tower={loss=0.05, loss_burst_ms=5}")
    channels = [table.get_channel("tower-0-0", f"hub-0-{letter}") for letter in "abc"]
    is_lost = np.array([not channels[index % 3].send_packet(index / 4000, 100) for index in range(200_000)])
    burst_count = (is_lost[1:] & ~is_lost[:-1]).sum()
    assert is_lost.mean() == pytest.approx(0.05, rel=0.15)
    assert is_lost.sum() / 4 / burst_count == pytest.approx(5, rel=0.15)


def test_fade_sets_the_rate_and_the_queue(create_table, create_scenario):
    scenario = create_scenario('faults=[{kind="degrade", targets=["x"], link={rate_mbps=0.8, queue_bytes=1500}}]')
    impairment = Impairment(frozenset({"tower-0-0"}), frozenset(), "both", scenario.faults[0].link)
    table = create_table()
    table.set_impairments([msgspec.json.decode(msgspec.json.encode(impairment), type=Impairment)])
    arrivals = [table.get_channel("tower-0-0", "hub-0-a").send_packet(0.0, 1000) for _ in range(3)]
    assert arrivals == [(0.01,), (0.02,), ()]


def test_policer_drops_the_excess_without_delay(create_table):
    channel = create_table("network.tower.policer_mbps=0.5").get_channel("tower-0-0", "hub-0-a")
    arrivals = {index / 250: channel.send_packet(index / 250, 1000) for index in range(2500)}
    assert all(copies in ((), (time_s,)) for time_s, copies in arrivals.items())
    assert sum(map(len, arrivals.values())) == pytest.approx(625, abs=5)


def test_path_mtu_includes_the_tunnel_overhead(create_table):
    table = create_table("network.tower.path_mtu_bytes=1400", "fleet.links.tunnel_overhead_bytes=60")
    assert [len(table.get_channel("hub-0-a", "tower-0-0").send_packet(0, size)) for size in (1340, 1341)] == [1, 0]


def test_real_round_trip_to_another_host_is_subtracted(create_table):
    table = create_table("network.tower.round_trip_ms=6")
    table.network_round_trips_ms = {"hub-0-a": 2, "hub-0-b": 9}
    arrivals = [table.get_channel(f"hub-0-{letter}", "tower-0-0").send_packet(0, 100) for letter in "abc"]
    assert arrivals == [(0.002,), (0,), (0.003,)]
