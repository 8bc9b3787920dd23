"""Which answers the upgrade rehearsal counts as changed."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.model.format.row_encoding import RowCodec, fit_row_encoding
from cellcascade.model.spec import LabelledRows
from tests.cascade import FEATURE_COUNT, compute_expected, create_pair, draw_features
from tools.upgrade import check

FEATURES, TYPES = draw_features(200), np.zeros(200, np.uint8)
GATES = tuple(replace(gate, row_encoding=fit_row_encoding(FEATURES, 8)) for gate in create_pair(1).gates)
PAIR = dataclasses.replace(create_pair(1), gates=GATES)
INDEX = 3
EXACT = compute_expected(PAIR.hub, FEATURES)[INDEX]
REDUCED = compute_expected(PAIR.hub, RowCodec(GATES, FEATURE_COUNT).round_features(TYPES, FEATURES))[INDEX]
CHANGE = np.array([2e-4, -2e-4, 0])
FLAG = "REDUCED_PRECISION"


@pytest.mark.parametrize(
    ("answers", "expected_count"),
    [
        pytest.param([(EXACT, "NONE"), (REDUCED, FLAG), (EXACT, "NONE")], 0, id="exact_first"),
        pytest.param([(REDUCED, FLAG), (EXACT, "NONE"), (REDUCED, FLAG)], 0, id="reduced_first"),
        pytest.param([(EXACT, "NONE"), (REDUCED + CHANGE, FLAG)], 1, id="only_reduced_answer_changed"),
        pytest.param([(REDUCED + CHANGE, FLAG)] * 2, 2, id="all_reduced_answers_changed"),
        pytest.param([(EXACT, "NONE"), (REDUCED, FLAG), (EXACT + CHANGE, "NONE")], 1, id="exact_answer_changed"),
        pytest.param([(REDUCED, FLAG), (EXACT + CHANGE, "NONE")], 1, id="only_exact_answer_changed"),
        pytest.param([(EXACT, "NONE"), (REDUCED, "NONE")], 1, id="missing_flag"),
        pytest.param([(EXACT, "NONE"), (EXACT, FLAG)], 1, id="false_flag"),
        pytest.param([(REDUCED * np.nan, FLAG)], 1, id="not_a_number"),
    ],
)
def test_each_answer_is_compared_at_its_own_precision(tmp_path, monkeypatch, answers, expected_count):
    requests = [[1, 0.01, INDEX, [["ESCALATED", 1, values.tolist(), reason]]] for values, reason in answers]
    upgrade = check.Upgrade(
        SimpleNamespace(directory=tmp_path), SimpleNamespace(core_count=1, hub_count=1, towers_per_hub=1)
    )
    upgrade.rows, upgrade.tower_ids = LabelledRows(TYPES, FEATURES, TYPES), {"east": ["tower"]}
    upgrade.phase_starts_s, upgrade.restarts_s = {"upgrade": 0}, {"tower": (-2, -1)}
    monkeypatch.setattr(upgrade, "read_requests", lambda tower_id: requests)
    monkeypatch.setattr(check, "load_archived_pair", lambda directory, generation: PAIR, raising=False)

    upgrade.check_requests()

    assert upgrade.violations["changed answers"] == expected_count
