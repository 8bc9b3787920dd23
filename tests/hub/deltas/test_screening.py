import asyncio
import dataclasses
from unittest import mock

import msgspec
import numpy as np
import pytest

from cellcascade.config.fleet import Tower
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.delta.sample import SampleOrigin
from cellcascade.hub.deltas.screening import CONDITION_NAME, HubScreening, TowerScreening
from tests.hub.deltas.delta_cluster import MACHINE_IDS, build_chunk, run_on_cluster
from tests.model.synthetic import draw_rows


def encode_delta(tower_index, period, excess_loss=0.0, scale=1.0, end_unix_s=1e12, feature_count=8):
    """By default, the sample ends at its arrival."""
    rows = draw_rows(32, seed=100 * period + tower_index)
    rows = dataclasses.replace(rows, features=rows.features[:, :feature_count] * np.float32(scale))
    origin = SampleOrigin(f"tower-{tower_index}", 1000, period, excess_loss, end_unix_s)
    content = build_delta_content(period, 1, np.ones(4, np.float32), 100, rows, origin)
    return msgspec.msgpack.encode(Delta(DeltaId(origin.tower_id, "0" * 16, period), content))


def screen_period(screening, period, first_tower=None, **other_towers):
    """Return the indices of the refused towers. Each delta is seen twice, as at admission and when it is stored."""
    deltas = [
        encode_delta(index, period, **other_towers | (first_tower or {} if index == 0 else {})) for index in range(8)
    ]
    indices = [index for index in reversed(range(8)) for _ in range(2)]
    return sorted({index for index in indices if screening.screen_delta(deltas[index], period, 1, period)})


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


@pytest.mark.parametrize(("change_period", "expected_refusals"), [(2, [[], [], [0], [0]]), (3, [[], [0], [0], [0]])])
def test_faulty_tower_is_refused_after_the_feature_count_changes(change_period, expected_refusals):
    screening, feature_counts = TowerScreening({}), {period: 7 + (period >= change_period) for period in (1, 2, 3, 4)}
    refusals = [
        screen_period(screening, period, {"scale": 1000}, feature_count=count)
        for period, count in feature_counts.items()
    ]
    assert refusals == expected_refusals


def test_drift_of_all_towers_refuses_none():
    screening = TowerScreening({})
    for period, excess_loss in enumerate((0, 0, 2, 2, 1, 0), 1):
        assert screen_period(screening, period, excess_loss=excess_loss) == []


def test_large_raw_values_are_no_fault_while_the_model_predicts_the_labels():
    screening = TowerScreening({})
    assert [screen_period(screening, period, {"scale": 1e5}, scale=100) for period in (1, 2, 3)] == [[], [], []]


def test_drift_during_an_outage_refuses_none_of_the_queued_deltas():
    screening = TowerScreening({})
    screen_period(screening, 1)
    for index in range(8):  # Each tower empties its outbox before the next, and the first ones add another period.
        for period in range(2, 6 + (index < 2)):
            now_s = 6 + (index >= 2 or period == 6)
            assert not screening.screen_delta(encode_delta(index, period, excess_loss=2), now_s, 1, now_s)


@pytest.mark.parametrize("excess_losses", [(0, 2, 2, 2), (0, 0.9, 2, 2)], ids=["between_periods", "within_a_period"])
@pytest.mark.parametrize("lag_count", [1, 2])
def test_drift_refuses_no_tower_that_empties_its_outbox_faster_than_the_others(excess_losses, lag_count):
    assert list_refusals_of_lagging_uploads(excess_losses, lag_count, has_end_times=True) == []


def test_drift_refuses_no_faster_tower_whose_samples_have_no_end_time():
    assert list_refusals_of_lagging_uploads((0, 2, 2, 2), lag_count=2, has_end_times=False) == []


def test_drift_refuses_no_faster_tower_whose_clock_is_periods_behind():
    assert list_refusals_of_lagging_uploads((0, 2, 2, 2), lag_count=2, has_end_times=True, clock_offset_s=-3) == []


def list_refusals_of_lagging_uploads(excess_losses, lag_count, has_end_times, clock_offset_s=0):
    """`clock_offset_s` applies to tower 0."""
    screening, refusals = TowerScreening({}), []
    screen_period(screening, 1)
    for step in range(4 + lag_count):  # Each upload takes a period, and tower 0 is `lag_count` deltas ahead.
        for index in range(8):
            if 0 <= (position := step - lag_count * (index > 0)) < 4:
                end_unix_s = 2 + position + index / 10 + clock_offset_s * (index == 0) if has_end_times else None
                data = encode_delta(index, 2 + position, excess_losses[position], end_unix_s=end_unix_s)
                if screening.screen_delta(data, now_s=6 + step, period_s=1, now_unix_s=6 + step):
                    refusals.append((index, step))
    return refusals


@pytest.mark.parametrize(
    ("faulty_offset_s", "other_offset_s", "expected_periods"),
    [(0, 0, [2, 3, 4, 5]), (1e6, 0, [2, 3, 4, 5]), (-1e6, 0, [2, 3, 4, 5]), (0, 1e6, [2, 3, 4, 5]), (0, -2, [3, 4, 5])],
)
def test_wrong_clock_at_most_delays_a_refusal(faulty_offset_s, other_offset_s, expected_periods):
    screening, refusals = TowerScreening({}), []
    for period in range(1, 6):
        for index in reversed(range(8)):
            end_unix_s = period + (other_offset_s if index else faulty_offset_s)
            data = encode_delta(index, period, excess_loss=2 * (index == 0), end_unix_s=end_unix_s)
            if screening.screen_delta(data, now_s=period, period_s=1, now_unix_s=period):
                refusals.append((index, period))
    assert refusals == [(0, period) for period in expected_periods]


def test_tower_that_becomes_faulty_just_after_drift_is_refused_from_its_second_faulty_period():
    screening = TowerScreening({})
    screen_period(screening, 1)
    assert not screening.screen_delta(encode_delta(0, 2, excess_loss=2), 2, 1, 2)
    refusals = [screen_period(screening, period, {"excess_loss": 5}, excess_loss=2) for period in (3, 4, 5)]
    assert refusals == [[], [0], [0]]


def test_silent_towers_do_not_make_the_drift_of_the_others_a_fault():
    screening = TowerScreening({})
    screen_period(screening, 1)
    for period in (2, 3, 4):
        for index in range(3):
            assert not screening.screen_delta(encode_delta(index, period, excess_loss=2), period, 1, period)


@pytest.mark.parametrize("is_removed", [True, False])
@run_on_cluster
async def test_sample_of_a_removed_or_long_silent_tower_is_forgotten(cluster, is_removed):
    towers, context = tuple(Tower(id=f"tower-{index}", hub="hub") for index in range(8)), cluster.nodes["a"].context
    cluster.set_fleet(towers=towers)
    screening, period_s = HubScreening(context), context.fleet.learning.delta_period_s
    for period in (1, 2):
        await asyncio.sleep(period_s)
        for index in reversed(range(8)):
            screening.screen_delta(encode_delta(index, period, excess_loss=2 * (index == 0)))
    assert "tower-0" in context.conditions[CONDITION_NAME]
    if is_removed:
        cluster.set_fleet(towers=towers[1:])
    else:
        await asyncio.sleep(7 * period_s)
    screening.screen_delta(encode_delta(1, 3))
    assert CONDITION_NAME not in context.conditions


@run_on_cluster
async def test_error_in_screening_stops_neither_an_upload_nor_a_repair(cluster):
    with mock.patch.object(TowerScreening, "screen_delta", side_effect=ValueError("injected")):
        cluster.isolate_machine("c")
        await cluster.send_chunk("a", chunk := build_chunk(10))
        assert cluster.list_holders(chunk) == ["a", "b"]
        cluster.network.blocked_pairs.clear()
        await asyncio.sleep(10)
    assert cluster.list_holders(chunk) == list(MACHINE_IDS)
    assert {event["node"] for event in cluster.list_events("screening_failed")} == set(MACHINE_IDS)
