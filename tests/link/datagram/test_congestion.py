from collections import deque

import numpy as np
import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.link.datagram.congestion import EscalationWindow, Pacer, SyncWindow

BUDGET_BYTES_PER_S, ROUND_TRIP_S, DURATION_S = 250_000, 0.01, 200


def simulate_download(settings, physical_bytes_per_s, host_delay_s=0.0):
    """Return the share of the link that is used, and the queueing delay in each millisecond."""
    pacer, window = Pacer(settings, BUDGET_BYTES_PER_S), SyncWindow(settings)
    in_flight, idle_s, delays_s, packet_count = deque(), 0.0, [], 0
    for tick in range(DURATION_S * 1000):
        now_s = tick / 1000
        delays_s.append(max(0.0, idle_s - now_s))
        if tick % 1003 == 0:
            window.record_heartbeat(now_s - delays_s[-1] - ROUND_TRIP_S, now_s, 0.0)
        while in_flight and in_flight[0][1] <= now_s:
            window.record_delivery(in_flight.popleft()[0], now_s, host_delay_s, BUDGET_BYTES_PER_S)
            packet_count += 1
        while len(in_flight) + 1 <= min(window.get_packet_count(), 100) and now_s >= pacer.next_sync_s:
            pacer.record_exchange(67, 1500, now_s)
            idle_s = max(idle_s, now_s) + 1500 / physical_bytes_per_s
            in_flight.append((now_s, idle_s + ROUND_TRIP_S + host_delay_s))
    return packet_count * 1500 / DURATION_S / physical_bytes_per_s, np.array(delays_s)


@pytest.mark.parametrize(
    ("physical_bytes_per_s", "min_share"),
    [(250_000, 0.95), (187_500, 0.6), (125_000, 0.6), (90_000, 0.6), (62_500, 0.6)],
)
def test_download_keeps_the_queue_short_on_a_link_at_or_below_its_budget(physical_bytes_per_s, min_share):
    share, delays_s = simulate_download(LinkSettings(), physical_bytes_per_s)
    assert share > min_share
    assert np.quantile(delays_s, 0.999) < 0.03


def test_busy_host_is_not_mistaken_for_a_slow_link():
    share, _ = simulate_download(LinkSettings(), BUDGET_BYTES_PER_S, host_delay_s=0.03)
    assert share > 0.95


def test_one_mismeasured_round_trip_does_not_pin_the_window():
    window = SyncWindow(LinkSettings())
    for host_delay_s in (0.0, 0.0, 0.5, 0.0):
        window.record_heartbeat(0.0, ROUND_TRIP_S, host_delay_s)
        window.record_delivery(0.0, ROUND_TRIP_S, host_delay_s, BUDGET_BYTES_PER_S)
    for sent_s in range(100):
        window.record_delivery(sent_s, sent_s + ROUND_TRIP_S + 0.008, 0.0, BUDGET_BYTES_PER_S)
    assert window.get_packet_count() > 4


def test_without_backoff_a_slow_link_builds_a_queue():
    _, delays_s = simulate_download(LinkSettings(sync_backoff=False), 125_000)
    assert np.median(delays_s) > 0.06


def simulate_escalations(settings, get_physical_bytes_per_s, is_answered=lambda index: True):
    """Offer 500 bytes every 4 ms for 20 s, and return each request's round trip: NaN if it was shed."""
    window, in_flight, idle_s, round_trips_s = EscalationWindow(settings), deque(), 0.0, np.full(5000, np.nan)
    for index in range(len(round_trips_s)):
        now_s = index * 0.004
        while in_flight and in_flight[0][1] <= now_s:
            window.record_response(in_flight.popleft()[0])
        if window.is_open(now_s):
            window.record_request(500, now_s)
            idle_s = max(idle_s, now_s) + 500 / get_physical_bytes_per_s(now_s)
            round_trips_s[index] = idle_s + ROUND_TRIP_S - now_s
            if round_trips_s[index] < 0.05 and is_answered(index):
                in_flight.append((now_s, idle_s + ROUND_TRIP_S))
    return round_trips_s


def test_escalations_above_a_slow_link_rate_are_shed_until_the_link_recovers():
    def get_physical_bytes_per_s(now_s):
        return 62_500 if now_s < 16 else 250_000

    round_trips_s = simulate_escalations(LinkSettings(), get_physical_bytes_per_s)
    assert np.mean(round_trips_s[:4000] < 0.05) > 0.25 and np.nanmax(round_trips_s) < 0.25
    assert np.all(round_trips_s[4250:] < 0.05)
    round_trips_s = simulate_escalations(LinkSettings(escalation_backoff=False), get_physical_bytes_per_s)
    assert np.mean(round_trips_s[:4000] < 0.05) < 0.01


def test_dead_hub_machines_do_not_close_the_escalation_window():
    round_trips_s = simulate_escalations(LinkSettings(), lambda _: 250_000, lambda index: index % 3 == 0)
    assert np.all(round_trips_s < 0.05)
