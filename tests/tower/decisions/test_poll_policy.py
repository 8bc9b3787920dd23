import pytest

from cellcascade.tower.decisions.poll_policy import PollPolicy


def record_calls(policy, durations_ms):
    for duration_ms in durations_ms:
        policy.record_model_call(int(duration_ms * 1e6))


@pytest.mark.parametrize(
    ("client_poll_ms", "call_ms", "expected_ms"),
    [(5, 0.1, 5), (5, 1, 3), (5, 1.8, 3), (5, 2.4, 4), (5, 6, 5), (2, 1.8, 2), (0, 1.8, 0)],
)
def test_slow_model_is_polled_as_often_as_its_cpu_share_allows(client_poll_ms, call_ms, expected_ms):
    policy = PollPolicy()
    record_calls(policy, [call_ms] * 1000)
    assert policy.get_interval_ns(client_poll_ms) == expected_ms * 10**6


def test_interval_follows_the_current_model_and_ignores_stalls():
    policy = PollPolicy()
    record_calls(policy, [1.5] * 1000)
    record_calls(policy, [0.1, 0.1, 0.1, 6] * 250)
    assert policy.get_interval_ns(5) == 5 * 10**6
