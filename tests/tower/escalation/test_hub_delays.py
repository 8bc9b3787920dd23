"""Escalations to hub machines that delay or refuse requests, or that fail."""

from random import Random

import pytest
from msgspec.structs import replace

from cellcascade.hub.escalation import request_server
from cellcascade.lab.virtual.models import HEADS
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import encode_payload
from tests.link.virtual_link import VirtualLink, delay_reads

ANSWER_ROW_BYTES = 4 * max(head.class_count for head in HEADS)


def test_random_hub_delay_of_up_to_36_ms_costs_no_row_and_few_repeated_computations():
    link, random = VirtualLink(), Random(1)
    link.hold_requests(lambda _: random.uniform(0.002, 0.036))
    link.apply_load(100, 10)
    assert link.measure_on_time_share() == 1
    assert link.count_computed_rows().total() < 1.05 * link.row_count


def test_every_row_times_out_with_bounded_load_when_every_request_waits_too_long():
    link, random = VirtualLink(), Random(1)
    link.hold_requests(lambda _: random.choice([0.055, 0.15]))
    link.apply_load(100, 10)
    assert set(link.count_reasons()) == {FallbackReason.TIMEOUT}
    assert link.context.metrics["hedges_total"] + link.context.metrics["escalation_copies_total"] < 0.3 * link.row_count


def test_machine_that_holds_requests_for_35_ms_gets_few_rows_and_costs_none():
    link = VirtualLink()
    link.apply_load(500, 0.4)
    previous_counts = link.count_computed_rows()
    delay_reads(link.machines["a"].workers[0]._socket, lambda _: 0.035)
    link.apply_load(500, 2)
    counts = link.count_computed_rows() - previous_counts
    assert counts["a"] + link.context.metrics["hedges_total"] < 0.03 * counts.total()
    assert link.measure_on_time_share() == 1


@pytest.mark.parametrize("seed", range(3))
def test_machine_failure_on_a_long_link_costs_rows_for_at_most_one_of_the_three_machines(seed):
    missed_counts = []
    for machine_id in "abc":
        link = VirtualLink(seed=seed, round_trip_ms=35)
        link.apply_load(200, 0.5)
        link.machines[machine_id].kill()
        reasons = link.count_reasons(link.apply_load(200, 2))
        missed_counts.append(reasons.total() - reasons[FallbackReason.NONE])
    assert missed_counts.count(0) >= 2
    assert max(missed_counts) <= 0.06 * 200


@pytest.mark.parametrize(
    "max_retry_share",
    [
        0.75,
        pytest.param(
            0.1,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="each refused batch is retried once"),
        ),
    ],
)
def test_retries_are_bounded_while_every_machine_sheds_without_a_rate_limit(monkeypatch, max_retry_share):
    request_sizes = []

    def encode_first_rows(response):
        request_sizes.append(len(response.answers))
        answers = [answer and answer[:ANSWER_ROW_BYTES] for answer in response.answers]
        return encode_payload(replace(response, reason=FallbackReason.HUB_OVERLOADED, answers=answers))

    link = VirtualLink()
    monkeypatch.setattr(request_server, "encode_payload", encode_first_rows)
    link.apply_load(500, 2)
    assert set(link.count_reasons()) == {FallbackReason.NONE, FallbackReason.HUB_OVERLOADED}
    assert link.context.metrics["hedges_total"] < max_retry_share * sum(map(bool, request_sizes))
