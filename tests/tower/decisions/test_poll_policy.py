import math

import pytest

from cellcascade.tower.decisions.poll_policy import PollPolicy


def record_calls(policy, durations_ms):
    for duration_ms in durations_ms:
        policy.record_model_call(int(duration_ms * 1e6))


@pytest.mark.parametrize(
    ("slack_ms", "call_ms", "expected_ms"),
    [
        (45, 0.1, 8),
        (30, 0.1, 5),
        (45, 1, 3),
        (45, 1.8, 3),
        (45, 2.4, 4),
        (45, 6, 5),
        (14, 1.8, 2),
        (9, 0.1, 1),
        (-1, 0.1, 1),
    ],
)
def test_slow_model_and_long_link_shorten_the_interval(slack_ms, call_ms, expected_ms):
    policy = PollPolicy(lambda: slack_ms * 1e6)
    record_calls(policy, [call_ms] * 1000)
    assert policy.get_interval_ns() == expected_ms * 10**6


def test_interval_follows_the_current_model_and_ignores_stalls():
    policy = PollPolicy(lambda: math.inf)
    record_calls(policy, [1.5] * 1000)
    assert policy.is_model_slow
    record_calls(policy, [0.1, 0.1, 0.1, 6] * 250)
    assert policy.get_interval_ns() == 8 * 10**6
    assert not policy.is_model_slow
