import pytest

from cellcascade.hub.escalation.worker import compute_idle_time_s


@pytest.mark.parametrize(
    ("busy_ms", "fill_ratio", "expected_ms"),
    [
        pytest.param(1, 0, 2, id="short batch"),
        pytest.param(3, 0, 1, id="batch longer than the poll"),
        pytest.param(9, 0.05, 0, id="slow model"),
        pytest.param(6, 0.5, 1, id="many datagrams"),
        pytest.param(1, 0.9, 2, id="never longer than the poll"),
        pytest.param(1, 1, 0, id="backlog"),
    ],
)
def test_idle_time_after_a_batch(busy_ms, fill_ratio, expected_ms):
    assert compute_idle_time_s(0.002, busy_ms / 1e3, fill_ratio) == pytest.approx(expected_ms / 1e3)
