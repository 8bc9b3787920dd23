"""`compare`, and the comparison with its parent that each generation records."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.cli import comparison as command
from cellcascade.cli.releases import _format_generations, fetch_generation_rows
from cellcascade.core.validation.comparison import compare_pairs
from cellcascade.core.validation.recent_rows import HOLDOUT_INTERVAL, weight_equally
from cellcascade.errors import InputError
from cellcascade.generation.comparison import Z_95, Comparison
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.rows_csv import format_rows_csv
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.evaluation import PairAnswers, mark_held_out_rows
from cellcascade.model.training.pair import train_model_pair
from tests.core.support import build_delta, build_pair, build_rows
from tests.core.virtual_core import run_on_core


def build_noisy_rows(row_count, seed):
    rows, random = build_rows(row_count, seed), np.random.default_rng([seed, 1])
    rows.labels[:] ^= random.random(row_count) < 0.1
    return rows


def build_inverted_pair():
    rows = build_rows(2000, 0)
    rows.labels[:] ^= 1
    return train_model_pair(rows, build_pair().tower.spec.heads, 4, tower_widths=(8,), hub_widths=(8,), step_count=50)


def compute_figures(pair, reference, rows):
    (result,) = compare_pairs(pair, reference, rows, pair.schema)
    return {figure.name: figure for figure in result.figures}


def test_figures_are_those_of_the_served_actions_with_the_weights_of_the_rows():
    pairs, rows = (build_pair(), build_pair(1)), build_noisy_rows(3000, 5)
    counts = np.random.default_rng(0).integers(1, 4, len(rows))
    weighted = dataclasses.replace(weight_equally(rows), weights=counts.astype(np.float32))
    repeated = select_rows(rows, np.repeat(np.arange(len(rows)), counts))

    figures = compute_figures(pairs[1], pairs[0], weighted)

    for key, pair in zip(("reference", "candidate"), pairs, strict=True):
        answers = PairAnswers(pair, repeated)
        actions, labels = answers.choose_actions().indices, repeated.labels
        expected = {"cost": (actions != labels).mean(), "log loss": answers.losses["cascade"].mean()}
        for index, name in enumerate(pair.schema.outputs[0].class_names):
            expected[f"precision of {name}"] = (labels[actions == index] == index).mean()
            expected[f"recall of {name}"] = (actions[labels == index] == index).mean()
        assert {name: getattr(figure, key).mean for name, figure in figures.items()} == pytest.approx(expected, 1e-4)


def test_intervals_cover_the_true_differences_without_being_wide():
    pair, reference, population = build_pair(1), build_pair(), weight_equally(build_noisy_rows(100_000, 0))
    truths = compute_figures(pair, reference, population)

    draws = [compute_figures(pair, reference, population[index::100]) for index in range(100)]

    means, errors = np.array([[draw[name].difference for name in truths] for draw in draws]).transpose(2, 0, 1)
    z_scores = (means - [truth.difference.mean for truth in truths.values()]) / errors
    assert (np.abs(z_scores) < Z_95).mean(axis=0).min() >= 0.88
    assert 0.8 < z_scores.std() < 1.2  # Unpaired errors would give 0.65.


def test_few_rows_of_a_class_give_a_wide_interval_and_none_give_no_figure():
    pair, rows = build_pair(), weight_equally(build_rows(2000, 0))
    clear = np.abs(rows.rows.features[:, 0]) > 1.5
    negative, positive = (np.flatnonzero(clear & (rows.rows.labels == label)) for label in (0, 1))
    name = f"recall of {pair.schema.outputs[0].class_names[1]}"

    recall = compute_figures(pair, pair, rows[np.concatenate([negative, positive[:4]])])[name].describe_fields()
    assert (recall["candidate"]["mean"], recall["verdict"]) == (1, "unclear")
    assert 0.2 < recall["candidate"]["interval"][0] < 0.5 and recall["candidate"]["interval"][1] == 1
    assert compute_figures(pair, pair, rows[negative])[name].describe_fields()["difference"] is None


@pytest.mark.parametrize(
    ("reference", "row_count", "message"),
    [(build_pair(), 31, "31 labelled rows fit both"), (build_pair(decision_type=DecisionType.INTERFERENCE), 99, "^0 ")],
)
def test_too_few_common_rows_are_refused(reference, row_count, message):
    with pytest.raises(InputError, match=message):
        compare_pairs(build_pair(), reference, weight_equally(build_rows(row_count, 0)), build_pair().schema)


@run_on_core()
async def test_compare_finds_the_worse_generation_on_rows_that_no_model_has_trained_on(core, tmp_path):
    with pytest.raises(InputError, match=r"no labelled rows.*--rows FILE"):
        await command.fetch_comparison(core.client, 1, 1)
    await core.fold_deltas(build_delta(0, rows=(rows := build_rows(1000, 7))))
    await core.client.publish_models(worse := build_inverted_pair(), skip_validation=True, skip_canary=True)
    (path := tmp_path / "rows.csv").write_text(format_rows_csv(build_rows(100, 1), worse.schema))

    for arguments, row_count, verdict in [
        ((2, 3), mark_held_out_rows(rows, HOLDOUT_INTERVAL).sum(), "worse"),
        ((3, 2, "tower", path), 100, "better"),
        ((2, 2, "hub", path), 100, "unclear"),
    ]:
        fields = (await command.fetch_comparison(core.client, *arguments)).describe_fields()
        (item,) = fields["types"]
        assert (item["row_count"], [figure["verdict"] for figure in item["figures"]]) == (row_count, [verdict] * 6)
        assert command._format_comparison(fields, arguments[1]).count(f"  {verdict}\n") == 6
    with pytest.raises(InputError, match="generation 9 does not exist"):
        await command.fetch_comparison(core.client, 2, 9)


@run_on_core()
async def test_generations_shows_each_one_against_its_parent_on_the_same_rows(core):
    await core.fold_deltas(build_delta(0, rows=build_rows(1000, 7)))
    await core.fold_deltas(build_delta(1, rows=build_noisy_rows(1000, 8)))
    expected = (await command.fetch_comparison(core.client, 2, 3)).describe_fields()["types"][0]
    core.nodes[await core.get_leader_id()].process.kill()

    rows = await fetch_generation_rows(core.client, 20)

    assert [row["comparison"] and row["comparison"]["reference"] for row in rows] == [2, 1, None]
    assert rows[0]["comparison"]["types"] == [expected | {"figures": expected["figures"][:2]}]
    old, new = (expected["figures"][1][key]["mean"] for key in ("reference", "candidate"))
    assert f"{old:.4f} -> {new:.4f}" in _format_generations(rows)


@run_on_core()
async def test_import_is_compared_with_the_generation_that_it_replaces(core):
    await core.fold_deltas(build_delta(0, rows=build_rows(1000, 7)))
    number = await core.client.publish_models(build_pair(1))

    recorded = core.get_snapshot().state.get_record(number).comparison
    (expected,) = (await command.fetch_comparison(core.client, 2, number)).types
    assert recorded == Comparison(2, (replace(expected, figures=expected.figures[:2]),))
    assert expected.changed_share > 0
