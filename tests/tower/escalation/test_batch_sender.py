"""Retries, copies and the handling of responses."""

import itertools

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from cellcascade.hub.escalation import request_server
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import Advice, Response, encode_payload
from tests.link.virtual_link import TOWER_ID, VirtualLink


def test_short_link_recovers_losses_with_retries_alone():
    link = VirtualLink(loss=0.002)
    link.apply_load(200, 10)
    assert link.measure_on_time_share() == 1
    assert (
        0
        < link.context.metrics["hedges_total"] + link.context.metrics["escalation_copies_total"]
        < 0.01 * link.row_count
    )


@pytest.mark.parametrize("accepts_backups", [False, True])
@pytest.mark.parametrize(("round_trip_ms", "loss", "loss_burst_ms"), [(25, 0.03, 0), (40, 0.01, 0), (24, 0.01, 5)])
def test_long_link_recovers_losses_with_copies_that_are_computed_once(
    round_trip_ms, loss, loss_burst_ms, accepts_backups
):
    link = VirtualLink(round_trip_ms=round_trip_ms, loss=loss, loss_burst_ms=loss_burst_ms, jitter_ms=2)
    for machine_id in link.machines:
        link.fix_advice(machine_id, accepts_backups=accepts_backups)
    link.advance_time(2)
    link.apply_load(100, 25)
    assert link.measure_on_time_share() > 0.998
    assert link.count_computed_rows().total() < 1.05 * link.row_count
    backup_count = sum(link.get_server(machine_id).backup_row_count for machine_id in link.machines)
    assert backup_count <= link.row_count * (1 if accepts_backups else 0.001)


def test_redundancy_follows_the_loss_rate():
    copy_counts = []
    for loss in (0, 0.01, 0.05):
        link = VirtualLink(round_trip_ms=35, loss=loss)
        link.apply_load(100, 8)
        copy_counts.append(
            (link.context.metrics["escalation_copies_total"] + link.context.metrics["hedges_total"]) / link.row_count
        )
    assert copy_counts == pytest.approx([0.9, 1.8, 2.7], abs=0.3)


def test_retries_do_not_amplify_a_stall_on_a_busy_link():
    link = VirtualLink()
    for _ in range(5):
        link.apply_load(800, 0.8)
        link.stall_uplink(0.02)
    assert link.measure_on_time_share() == 1


def test_retries_and_copies_add_bounded_load_when_every_machine_is_too_slow():
    link = VirtualLink()
    link.delay_machines(0.15)
    link.apply_load(100, 10)
    assert link.measure_on_time_share() < 0.5
    assert link.context.metrics["hedges_total"] + link.context.metrics["escalation_copies_total"] < 0.3 * link.row_count


def test_variable_hub_delay_causes_few_repeated_computations():
    link = VirtualLink()
    link.delay_machines(0.034)  # With a tick and the link, at most 57 ms in all.
    link.apply_load(100, 10)
    assert link.measure_on_time_share() == 1
    assert link.count_computed_rows().total() < 1.05 * link.row_count


def test_rows_are_not_retried_while_every_worker_limits_the_rate():
    link = VirtualLink()
    for machine_id in link.machines:
        link.fix_advice(machine_id, accepts_backups=False, rate_limit=20)
    link.apply_load(500, 5)
    assert link.count_reasons()[FallbackReason.HUB_OVERLOADED] > 0.8 * link.row_count
    assert link.context.metrics["hedges_total"] == 0


@pytest.mark.parametrize("seed", range(4, 8))
def test_copies_are_sent_although_the_first_responses_measured_no_round_trip(seed):
    link = VirtualLink(round_trip_ms=35, loss=0.02, seed=seed)
    link.tower.restart()
    for machine in link.machines.values():
        machine.workers[0].process.pauses.append((link.now_s, link.now_s + 0.3 + 0.1 * seed))
    link.advance_time(0.05)
    link.apply_load(200, 3)
    indices = link.apply_load(200, 3)
    link.advance_time(0.1)
    assert (link.tower.client.list_outcomes()["reason"][indices] == FallbackReason.NONE).mean() > 0.995


@pytest.mark.parametrize("refusing_machines", ["a", "abc"])
def test_refused_generation_is_retried_on_another_machine(refusing_machines):
    link = VirtualLink()
    for machine_id in refusing_machines:
        link.machines[machine_id].set_generations([2])
    link.apply_load(500, 0.3)
    expected = FallbackReason.NONE if refusing_machines == "a" else FallbackReason.GENERATION_UNAVAILABLE
    assert set(link.count_reasons()) == {expected}


def test_answer_that_is_read_after_a_stall_is_not_claimed_as_escalated():
    link = VirtualLink()
    link.add_rows(1)
    link.tower.pause(0.048, 0.01)
    assert link.count_reasons() == {FallbackReason.TIMEOUT: 1}
    assert link.tower.client.list_outcomes()["reason"] == FallbackReason.TIMEOUT


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"generation": 2}, FallbackReason.TIMEOUT),
        ({"answers": []}, FallbackReason.TIMEOUT),
        ({"answers": [bytes(7)], "reason": 200}, FallbackReason.HUB_ERROR),
        ({"answers": [bytes(48)]}, FallbackReason.TIMEOUT),
        ({"answers": [b"\xff" * 32]}, FallbackReason.HUB_ERROR),
        ({"advice": "text"}, FallbackReason.TIMEOUT),
    ],
)
def test_malformed_response_gives_each_row_one_fallback(monkeypatch, changes, expected):
    link = VirtualLink()
    monkeypatch.setattr(
        request_server, "encode_payload", lambda item: encode_payload(msgspec.structs.replace(item, **changes))
    )
    assert link.count_reasons(link.add_rows(2)) == {expected: 2}


def test_arbitrary_response_gives_each_row_one_timely_decision(monkeypatch):
    link = VirtualLink()
    answers = st.lists(st.none() | st.binary(max_size=40) | st.binary(min_size=32, max_size=32), max_size=3)
    responses = st.builds(Response, st.just(1), st.integers(0, 300), st.sampled_from([None, Advice()]), answers)

    @settings(max_examples=60, suppress_health_check=list(HealthCheck))
    @given(st.binary(max_size=60) | responses.map(encode_payload))
    def check_response(payload):
        with monkeypatch.context() as patch:
            patch.setattr(request_server, "encode_payload", lambda _: payload)
            indices = link.add_rows(2)
            link.advance_time(0.06)
        outcomes = link.tower.client.list_outcomes()[indices]
        assert outcomes["source"].all() and (outcomes["generation"] == 1).all()
        link.advance_time(1)

    check_response()
    indices = link.add_rows(2)
    link.advance_time(0.06)
    assert not link.tower.client.list_outcomes()["reason"][indices].any()


def test_independent_loss_takes_fewer_datagrams_than_bursts_and_costs_no_row():
    datagram_counts = []
    for loss_burst_ms in (5, 0):
        link = VirtualLink(round_trip_ms=24, jitter_ms=2, loss=0.01, loss_burst_ms=loss_burst_ms)
        link.apply_load(400, 4)
        link.traffic.clear()
        indices = link.apply_load(400, 2)
        assert link.scheduler.losses.has_independent_loss() == (loss_burst_ms == 0)
        datagram_counts.append(len(link.traffic))
    assert datagram_counts[1] < 0.65 * datagram_counts[0]
    assert link.measure_on_time_share(indices) == 1


def test_late_copy_outlasts_a_long_burst_during_a_download():
    link = VirtualLink(round_trip_ms=29, loss=0.005, loss_burst_ms=5)
    link.start_download()
    link.apply_load(40, 6)
    indices = []
    for _ in range(30):
        end_s = link.now_s + 0.017
        link.fleet.network.filter_datagram = lambda source, _, datagram, end_s=end_s: (
            source[0] != TOWER_ID or len(datagram) < 50 or link.now_s > end_s
        )
        indices += link.add_rows(1)
        link.advance_time(0.06)
        link.apply_load(40, 0.2)
    assert link.measure_on_time_share(indices) > 0.6


def test_batch_without_room_for_a_copy_is_retried_just_after_its_usual_delay():
    link = VirtualLink(feature_count=180, round_trip_ms=22, rate_mbps=8)
    counter = itertools.count(1)
    link.fleet.network.filter_datagram = lambda _, __, datagram: len(datagram) < 400 or next(counter) % 25 > 0
    link.apply_load(800, 2)
    assert link.measure_on_time_share(link.apply_load(800, 6)) > 0.97


def test_wide_rows_stay_on_time_under_light_random_loss():
    link = VirtualLink(feature_count=160, round_trip_ms=18, loss=0.005)
    link.apply_load(800, 2)
    assert link.measure_on_time_share(link.apply_load(800, 6)) > 0.995
