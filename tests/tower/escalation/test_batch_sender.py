"""Retries, copies and the handling of responses."""

from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellcascade.protocol.client import FallbackReason
from tests.link.virtual_link import VirtualLink


def test_short_link_recovers_losses_with_retries_alone():
    link = VirtualLink(loss=0.002)
    link.apply_load(200, 10)
    assert link.measure_on_time_share() == 1
    assert link.context.metrics["hedges_total"] > 0
    assert link.context.metrics["escalation_copies_total"] < 0.01 * len(link.rows)


@pytest.mark.parametrize(("round_trip_ms", "loss", "loss_burst_ms"), [(25, 0.03, 0), (40, 0.01, 0), (24, 0.01, 5)])
def test_long_link_recovers_losses_with_copies_that_are_computed_once(round_trip_ms, loss, loss_burst_ms):
    link = VirtualLink(round_trip_ms=round_trip_ms, loss=loss, loss_burst_ms=loss_burst_ms, jitter_ms=2)
    link.apply_load(100, 25)
    assert link.measure_on_time_share() > 0.998
    assert link.computed_rows.total() < 1.05 * len(link.rows)


def test_redundancy_follows_the_loss_rate():
    copy_counts = []
    for loss in (0, 0.01, 0.05):
        link = VirtualLink(round_trip_ms=35, loss=loss)
        link.apply_load(100, 8)
        copy_counts.append(link.context.metrics["escalation_copies_total"] / len(link.rows))
    assert copy_counts == pytest.approx([0.9, 1.8, 2.7], abs=0.3)


def test_retries_do_not_amplify_a_stall_on_a_busy_link():
    link = VirtualLink()
    for _ in range(5):
        link.apply_load(800, 0.8)
        link.stall_uplink(0.02)
    assert link.measure_on_time_share() == 1


def test_retries_and_copies_add_bounded_load_when_every_machine_is_too_slow():
    link, random = VirtualLink(), Random(1)
    link.get_hub_delay_s = lambda _: random.choice([0.055, 0.15])
    link.apply_load(100, 10)
    assert set(link.count_reasons()) == {FallbackReason.TIMEOUT}
    assert link.request_counts.total() < 1.3 * len(link.rows)


def test_variable_hub_delay_causes_few_repeated_computations():
    link, random = VirtualLink(), Random(1)
    link.get_hub_delay_s = lambda _: random.uniform(0.002, 0.036)  # With a poll and a window, at most 57 ms in all.
    link.apply_load(100, 10)
    assert link.measure_on_time_share() == 1
    assert link.computed_rows.total() < 1.05 * len(link.rows)


@pytest.mark.parametrize("refusing_machines", ["a", "abc"])
def test_refused_generation_is_retried_on_another_machine(refusing_machines):
    link = VirtualLink()
    for machine_id in refusing_machines:
        del link.hub_models[machine_id][1]
    link.apply_load(500, 0.3)
    expected = FallbackReason.NONE if refusing_machines == "a" else FallbackReason.GENERATION_UNAVAILABLE
    assert set(link.count_reasons()) == {expected}


def test_answer_from_another_generation_is_discarded():
    link = VirtualLink()
    link.alter_response = lambda _, response: response[:1] + b"\x02" + response[2:]
    link.add_rows([0.1])
    assert link.count_reasons() == {FallbackReason.TIMEOUT: 1}


def test_answer_that_is_read_after_a_stall_is_not_claimed_as_escalated():
    link = VirtualLink()
    link.add_rows([0.1])
    link.advance_time(0.01)
    link.now_s += 0.048
    assert link.count_reasons() == {FallbackReason.TIMEOUT: 1}


@settings(max_examples=50)
@given(st.integers(0, 30), st.binary(max_size=30))
def test_malformed_response_still_gives_each_row_one_finite_decision(kept_bytes, suffix):
    link = VirtualLink()
    link.alter_response = lambda _, response: response[:kept_bytes] + suffix
    link.add_rows([0.1, 0.2])
    assert link.count_reasons().total() == 2
    assert all(np.isfinite(record["probabilities"]).all() for record in link.decisions.values())
