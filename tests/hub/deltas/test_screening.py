import dataclasses

import msgspec
import numpy as np
import pytest

from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.delta.sample import SampleOrigin
from cellcascade.hub.deltas.screening import CONDITION_NAME, TowerScreening
from tests.model.synthetic import draw_rows


def encode_delta(tower_index, period, excess_loss=0.0, scale=1.0):
    rows = draw_rows(32, seed=100 * period + tower_index)
    rows = dataclasses.replace(rows, features=rows.features * np.float32(scale))
    origin = SampleOrigin(f"tower-{tower_index}", 1000, period, excess_loss)
    content = build_delta_content(period, 1, np.ones(4, np.float32), 100, rows, origin)
    return msgspec.msgpack.encode(Delta(DeltaId(origin.tower_id, "0" * 16, period), content))


def screen_period(screening, period, first_tower=None, **other_towers):
    """Return the indices of the refused towers. Each delta is seen twice, as at admission and when it is stored."""
    deltas = [
        encode_delta(index, period, **other_towers | (first_tower or {} if index == 0 else {})) for index in range(8)
    ]
    return sorted({index for index in reversed(range(8)) for _ in range(2) if screening.screen_delta(deltas[index])})


@pytest.mark.parametrize(
    ("fault", "explanation"),
    [
        ({"excess_loss": 2.0}, "the labels contradict the model"),
        ({"scale": 1000}, "feature 0 has mean magnitude"),
        ({"scale": [1, 1, 1, 90, 1, 1, 1, 1]}, "feature 3 has mean magnitude"),
    ],
)
def test_faulty_tower_is_refused_from_its_second_period_until_it_is_repaired(fault, explanation):
    screening = TowerScreening(conditions := {})
    assert [screen_period(screening, period, fault) for period in (1, 2, 3)] == [[], [0], [0]]
    assert f"1 of 8 towers: tower-0 ({explanation}" in conditions[CONDITION_NAME]
    assert (screen_period(screening, 4), conditions) == ([], {})


def test_drift_of_all_towers_refuses_none():
    screening = TowerScreening({})
    for period, excess_loss in enumerate((0, 0, 2, 2, 1, 0), 1):
        assert screen_period(screening, period, excess_loss=excess_loss) == []


def test_large_raw_values_are_no_fault_while_the_model_predicts_the_labels():
    screening = TowerScreening({})
    assert [screen_period(screening, period, {"scale": 1e5}, scale=100) for period in (1, 2, 3)] == [[], [], []]
