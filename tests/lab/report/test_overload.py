from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from cellcascade.client import FallbackReason, Source
from cellcascade.lab.history import MODEL_TIMINGS_NAME, ModelTiming
from cellcascade.lab.report import overload
from cellcascade.lab.scenario.file import Phase, QuotaSettings, Scenario
from tests.lab.checker.synthetic_history import ROWS_PER_S, SyntheticHistory


@pytest.mark.parametrize(("total", "expected"), [(3, [1, 1, 1]), (12, [5, 2, 5]), (17, [9, 2, 6]), (28, [20, 2, 6])])
def test_fair_shares_are_max_min_fair(total, expected):
    assert overload.compute_fair_shares(np.array([20.0, 2.0, 6.0]), total).tolist() == expected


@pytest.mark.parametrize(("missed_bins", "expected_s"), [([], 0), ([10, 11], 0.2), ([10, 30], 2.1), ([45], None)])
def test_recovery_ends_at_the_last_relapse(missed_bins, expected_s):
    demand = np.full(50, 100)
    on_time = np.where(np.isin(np.arange(50), missed_bins), 50, demand)
    assert overload.find_recovery_seconds(demand, on_time, end_s=1) == expected_s


def test_overload_figures_come_from_the_peak_and_the_remaining_cores(tmp_path, monkeypatch):
    history = SyntheticHistory()
    history.add_fault("kill", "m0", 2, 9)
    start, end = 3 * ROWS_PER_S, 7 * ROWS_PER_S
    shed_rows = history.decisions[start : end + 25]
    shed_rows["tower_confidence"] = 0
    shed_rows["source"], shed_rows["reason"] = Source.LOCAL_FALLBACK, FallbackReason.HUB_OVERLOADED
    history.decisions["source"][start:end:4] = Source.ESCALATED
    history.check(tmp_path)
    scenario = Scenario(name="synthetic", phases=(Phase(duration_s=12),), quotas=QuotaSettings(hub_cores=0.5))
    monkeypatch.setattr(overload, "load_plan", lambda _: SimpleNamespace(scenario=scenario))
    timings = [ModelTiming({"m0": 99, "m1": 30, "m2": 34}), ModelTiming({"m0": 99, "m1": 20, "m2": 20})]
    (tmp_path / "history/hosts/0" / MODEL_TIMINGS_NAME).write_bytes(msgspec.json.Encoder().encode_lines(timings))
    figures = overload.measure_overload(tmp_path)
    assert (figures.start_s, figures.end_s, figures.recovery_seconds) == (3, 7, 0.3)
    assert (figures.demand_rows_per_s, figures.goodput_rows_per_s, figures.capacity_rows_per_s) == (100, 25, 32)

    start_ns = overload.History(tmp_path / "history").summaries[0].host.start_ns
    timings += [ModelTiming({"m1": rate}, start_ns + second * 10**9) for second, rate in [(2, 9), (4, 50), (6, 62)]]
    (tmp_path / "history/hosts/0" / MODEL_TIMINGS_NAME).write_bytes(msgspec.json.Encoder().encode_lines(timings))
    assert overload.measure_overload(tmp_path).capacity_rows_per_s == 28
