import numpy as np
import pytest

from cellcascade.lab.bench.hub.traffic import BATCH_WINDOW_S, draw_request_times


@pytest.mark.parametrize("requests_per_s", [2000, 19_000])
def test_towers_reach_the_total_rate_with_at_most_one_request_per_batch_window(requests_per_s):
    times_s, towers = draw_request_times(np.random.default_rng(0), 100, requests_per_s, 4)
    assert len(times_s) == pytest.approx(4 * requests_per_s, rel=0.03)
    assert min(np.diff(times_s[towers == index]).min(initial=1) for index in range(100)) > 0.999 * BATCH_WINDOW_S
