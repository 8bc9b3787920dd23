"""Small budgets, slow uplinks and changed link settings, in virtual time."""

import asyncio
import contextlib
import dataclasses
import math

import pytest
from msgspec.structs import replace

from cellcascade.lab.network.links import Impairment
from cellcascade.lab.virtual.sync import _POLL, _TRANSFER
from cellcascade.link.datagram.loss_monitor import LossMonitor
from cellcascade.link.rpc import CallError, Priority
from tests.link.virtual_link import TOWER_ID, VirtualLink


@pytest.mark.parametrize(("rows_per_s", "round_trip_ms"), [(100, 20), (100, 30), (150, 20)])
def test_download_makes_no_escalation_late_on_a_slow_uplink(rows_per_s, round_trip_ms):
    link = VirtualLink(rate_mbps=8, round_trip_ms=round_trip_ms)
    uplink = Impairment(frozenset([TOWER_ID]), frozenset(), "outbound", {"rate_mbps": 0.25})
    link.fleet.network.links.set_impairments([uplink])
    link.apply_load(rows_per_s, 3)
    link.start_download()
    assert link.measure_on_time_share(link.apply_load(rows_per_s, 15)) >= 0.99
    assert link.synced_bytes / 15 > 100_000


LOW_RATE_ESTIMATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/slotted-uplink-slows-download.md"
)


@pytest.mark.parametrize(
    ("slot_s", "round_trip_ms"), [(0.04, 40), (0.08, 30), pytest.param(0.1, 30, marks=LOW_RATE_ESTIMATE)]
)
def test_escalating_tower_downloads_at_40_mb_in_30_minutes_over_a_slotted_uplink(slot_s, round_trip_ms):
    link = VirtualLink(round_trip_ms=round_trip_ms)
    deliver_datagram = link.fleet.network.deliver_datagram

    def deliver_in_slot(arrival_s, source, *arguments):
        if source[0] == TOWER_ID:  # The packets of a slot keep their order.
            arrival_s = math.ceil(arrival_s / slot_s) * slot_s + arrival_s % slot_s / 1000
        deliver_datagram(arrival_s, source, *arguments)

    link.fleet.network.deliver_datagram = deliver_in_slot
    link.apply_load(10, 8)
    link.start_download()
    link.apply_load(10, 60)
    assert link.synced_bytes / 60 > 40e6 / 1800


def create_small_link(**links):
    link = VirtualLink(links=links)
    link.advance_time(15)
    assert len(link.scheduler.list_live_machines()) == 3
    return link


def test_small_access_budget_carries_a_release_beside_escalations_polls_and_heartbeats():
    link, sizes_bytes = create_small_link(hub_access_budget_mbps=0.07), []
    link.apply_load(40, 80)  # The control bucket's initial bytes are spent by then.

    async def read_release():
        method = dataclasses.replace(_TRANSFER, priority=Priority.CONTROL)
        with contextlib.suppress(CallError):
            sizes_bytes.append(len(await link.tower.link.call_method("hub-0-a", method, (b"", 2000))))

    link.tower.main_process.call_soon(lambda: asyncio.ensure_future(read_release()))
    link.apply_load(40, 60)
    assert sizes_bytes == [2000]


@pytest.mark.parametrize("round_trip_ms", [800, 1500])
@pytest.mark.parametrize("is_route_changed", [False, True])
def test_round_trip_does_not_count_against_the_timeout_of_a_call(monkeypatch, round_trip_ms, is_route_changed):
    monkeypatch.setattr("cellcascade.lab.virtual.system._KEY_TIMEOUT_S", 5)  # As on daemons.
    link, responses = VirtualLink(round_trip_ms=10 if is_route_changed else round_trip_ms), []
    link.advance_time(20)
    link.change_link(round_trip_ms=round_trip_ms)
    link.advance_time(20)

    async def poll_machines():
        for machine_id in 2 * list(link.fleet.machines):
            with contextlib.suppress(CallError):  # The hub holds it for 1 s.
                responses.append(await link.tower.link.call_method(machine_id, _POLL, b"", 1.75))

    link.tower.main_process.call_soon(lambda: asyncio.ensure_future(poll_machines()))
    link.start_download()
    link.advance_time(30)
    assert len(responses) == 6 and link.synced_bytes > 500_000


def test_queued_chunks_of_a_slow_download_are_kept_at_the_hub():
    link = create_small_link(tower_budget_mbps=0.07)
    link.apply_load(40, 5)
    link.start_download()
    link.apply_load(40, 175)
    assert link.synced_bytes > 0
    assert not any(link.tower.sync._retry_times_s.values()), "a call has failed"


def test_new_tunnel_overhead_counts_toward_the_budget_without_a_restart():
    link = VirtualLink(rate_mbps=8)
    fleet = link.context.fleet
    link.context.set_fleet(replace(fleet, links=replace(fleet.links, tunnel_overhead_bytes=200)))
    link.advance_time(2)
    link.start_download()
    link.traffic.clear()
    link.advance_time(10)
    assert max(size_bytes for _, size_bytes in link.traffic) + 200 == 1500
    assert 2_000_000 < sum(size_bytes + 200 for _, size_bytes in link.traffic) <= 2_500_000


def test_policed_rate_expires_without_traffic():
    monitor = LossMonitor()
    monitor._start_window(0.0)
    monitor.policed_bytes_per_s = 10.0
    monitor.settle_exchanges(50)
    assert monitor.policed_bytes_per_s == 10
    monitor.settle_exchanges(101)
    assert monitor.policed_bytes_per_s == math.inf


def test_manifest_uses_the_share_of_transfers_on_a_full_link():
    link, sizes_bytes = create_small_link(tower_budget_mbps=0.07), []
    link.apply_load(200, 80)

    async def read_manifest():
        method = dataclasses.replace(_TRANSFER, priority=Priority.CONTROL)
        sizes_bytes.append(len(await link.tower.link.call_method("hub-0-a", method, (b"", 10_000))))

    link.tower.main_process.call_soon(lambda: asyncio.ensure_future(read_manifest()))
    link.apply_load(200, 25)
    assert sizes_bytes == [10_000]
