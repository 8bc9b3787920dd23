import asyncio
import contextlib
import dataclasses
import time
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.content import validate_delta
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.sample import decode_sample
from cellcascade.errors import InputError
from cellcascade.generation.provenance import Provenance
from cellcascade.model.format.rows import allocate_rows, decode_rows, select_rows
from cellcascade.model.format.tensors import attach_schema, get_trainable_vector, replace_trainable_vector
from cellcascade.model.schema import InputSpec, Schema
from cellcascade.model.spec import Gate
from cellcascade.model.training.scores import summarize_scores
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.tower.deltas import training
from cellcascade.tower.deltas.reservoir import OutcomeReservoir
from cellcascade.tower.deltas.tower_model import TowerModel
from cellcascade.tower.deltas.training import TowerTrainer
from tests.model.synthetic import draw_rows, get_trained_pair
from tests.model.training.test_training import compute_loss


def activate_model(trainer, model, number, lineage, feature_count=8, restores=None, discarded_ranges=()):
    gates = [Gate(head.decision_type, 0.1, 1.0, 1.0) for head in model.spec.heads]
    with np.errstate(all="ignore"):
        served_model = TowerModel(number, feature_count, gates, model)
    provenance = Provenance(discarded_ranges=discarded_ranges)
    manifest = SimpleNamespace(number=number, lineage=lineage, restores=restores, provenance=provenance)
    trainer.set_generation(manifest, model, served_model)


@contextlib.asynccontextmanager
async def run_trainer(seal_delta=None):
    """Yield a trainer on generation 5, and a queue of its deltas and log records."""
    results = asyncio.Queue()
    fleet = SimpleNamespace(learning=LearningSettings(delta_period_s=0.01, training_cpu_share=0.5))
    context = NodeContext("tower-1", fleet, None, EventLog("tower-1", results.put_nowait), Random(0))
    trainer = TowerTrainer(context, seal_delta or (lambda content, fleet_token: results.put(content)))
    activate_model(trainer, get_trained_pair().tower, number=5, lineage=1)
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(trainer.run())
        yield trainer, results
        task.cancel()


async def test_delta_improves_the_model_and_leaves_the_served_weights_unchanged():
    model, test_rows = get_trained_pair().tower, draw_rows(2000, seed=2, drift=1)
    loss_before = compute_loss(model, test_rows)
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(1000, seed=1, drift=1))
        content = await results.get()
    validate_delta(content, model.spec)
    assert (content.base_generation, content.row_count, len(decode_sample(content.sample).rows)) == (5, 968, 32)
    assert compute_loss(apply_patch(model, content.update), test_rows) < 0.9 * loss_before
    assert compute_loss(model, test_rows) == loss_before


async def test_sample_states_the_end_of_its_period():
    async with run_trainer() as (trainer, results):
        start_unix_s = time.time()
        trainer.add_outcomes(draw_rows(100))
        content = await results.get()
    assert start_unix_s <= decode_sample(content.sample).origin.end_unix_s <= time.time()


async def test_too_few_outcomes_carry_over_to_the_next_period_and_generation():
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(10))
        await asyncio.sleep(0.05)
        activate_model(trainer, get_trained_pair().tower, number=6, lineage=1)
        trainer.add_outcomes(draw_rows(10))
        content = await results.get()
    assert (content.base_generation, content.row_count + len(decode_sample(content.sample).rows)) == (6, 20)


def delay_training(monkeypatch):
    """Return an event that a training sets, and one that it awaits."""
    has_started, may_finish, run_long_job = asyncio.Event(), asyncio.Event(), training.run_long_job

    async def run_delayed_job(*arguments):
        has_started.set()
        await may_finish.wait()
        return await run_long_job(*arguments)

    monkeypatch.setattr(training, "run_long_job", run_delayed_job)
    return has_started, may_finish


@pytest.mark.parametrize(("restores", "discarded_count"), [(None, 0), (5, 200)], ids=["import", "rollback"])
async def test_new_lineage_takes_or_counts_the_outcomes_in_training(monkeypatch, restores, discarded_count):
    has_started, may_finish = delay_training(monkeypatch)
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(200))
        await has_started.wait()
        activate_model(trainer, get_trained_pair().tower, number=7, lineage=7, restores=restores)
        assert trainer._context.metrics["discarded_outcomes_total"] == discarded_count
        if discarded_count:
            assert (await results.get())["event"] == "outcomes_discarded"
        trainer.add_outcomes(draw_rows(132))
        may_finish.set()
        content = await results.get()
    assert (content.lineage, content.row_count) == (7, 300 - discarded_count)


async def test_taken_outcomes_include_those_in_training_and_yield_no_delta(monkeypatch):
    has_started, may_finish = delay_training(monkeypatch)
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(200))
        await has_started.wait()
        trainer.add_outcomes(draw_rows(5))
        assert len(trainer.take_outcomes().rows) == 205
        trainer.add_outcomes(draw_rows(132))
        may_finish.set()
        assert (await results.get()).row_count == 100
        assert trainer.take_outcomes() is None


async def test_import_with_the_same_schema_copies_no_outcome():
    async with run_trainer() as (trainer, _):
        trainer.add_outcomes(draw_rows(500))
        features = trainer._reservoir.get_rows().features
        activate_model(trainer, get_trained_pair().tower, number=6, lineage=6)
        assert np.shares_memory(trainer.take_outcomes().rows.features, features)


def test_merge_does_not_import_numpy_random(monkeypatch):
    reservoir, rows = OutcomeReservoir(100, 8, Random(0)), draw_rows(100)
    monkeypatch.setattr(np, "random", None)
    for _ in range(2):
        reservoir.merge_sample(rows, outcome_count=150)
    assert (reservoir.added_count, len(reservoir.get_rows())) == (300, 100)


@pytest.mark.parametrize("has_new_input", [False, True])
async def test_compatible_import_keeps_the_outcomes(has_new_input):
    model, rows = get_trained_pair().tower, draw_rows(500)
    if has_new_input:
        schema = model.resolve_schema(8)
        model = attach_schema(model, Schema((*schema.inputs, InputSpec("load", "float32", (), (7,))), schema.outputs))
    async with run_trainer() as (trainer, _):
        trainer.add_outcomes(rows)
        activate_model(
            trainer, model, number=8, lineage=6, feature_count=8 + has_new_input, restores=6, discarded_ranges=((1, 5),)
        )
        sample = trainer.take_outcomes()
    assert (sample.outcome_count, sample.first_generation) == (500, 5)
    assert sorted(sample.rows.features.tolist()) == sorted(row + [7] * has_new_input for row in rows.features.tolist())


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"feature_count": 12}, "schema"),
        ({"restores": 5}, "rollback"),
        ({"discarded_ranges": ((4, 6),)}, "rollback"),
    ],
)
async def test_outcomes_that_a_new_lineage_cannot_use_are_counted_and_logged(change, reason):
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(500))
        activate_model(trainer, get_trained_pair().tower, number=7, lineage=7, **change)
        trainer.add_outcomes(allocate_rows(132, change.get("feature_count", 8)))
        event, content = await results.get(), await results.get()
    assert (event["event"], event["outcome_count"]) == ("outcomes_discarded", 500) and reason in event["reason"]
    assert (content.lineage, content.row_count) == (7, 100)
    assert trainer._context.metrics["discarded_outcomes_total"] == 500


@pytest.mark.parametrize(("result", "expected_count"), [("written", 0), ("failed", 200), ("stalled", 200)])
async def test_outcomes_of_a_delta_are_passed_on_unless_its_write_succeeds(result, expected_count):
    has_started, may_finish = asyncio.Event(), asyncio.Event()

    async def seal_slowly(content, fleet_token):
        has_started.set()
        await may_finish.wait()
        if result == "failed":
            raise OSError("injected")

    async with run_trainer(seal_slowly) as (trainer, _):
        trainer.add_outcomes(draw_rows(200))
        await has_started.wait()
        assert trainer.take_outcomes() is None
        if result != "stalled":
            may_finish.set()
        sample = await trainer.take_unsealed_outcomes(0.01 if result == "stalled" else 30)
    assert (len(sample.rows) if sample else 0) == expected_count


async def test_diverged_training_is_logged_and_the_next_period_succeeds():
    model = get_trained_pair().tower
    async with run_trainer() as (trainer, results):
        overflowing = replace_trainable_vector(model, get_trainable_vector(model) * 1e30)
        activate_model(trainer, overflowing, number=6, lineage=1)
        trainer.add_outcomes(draw_rows(100))
        assert (await results.get())["event"] == "training_failed"
        assert (await results.get())["outcome_count"] == 100
        activate_model(trainer, model, number=7, lineage=1)
        trainer.add_outcomes(draw_rows(100))
        assert (await results.get()).base_generation == 7


async def test_invalid_outcomes_are_refused_and_valid_ones_are_kept():
    rows = draw_rows(132)
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(rows)
        for change in (
            {"labels": rows.labels + 2},
            {"decision_types": rows.decision_types + 1},
            {"features": rows.features * np.inf},
            {"features": rows.features[:, :7]},
        ):
            with pytest.raises(InputError):
                trainer.add_outcomes(dataclasses.replace(rows, **change))
        assert (await results.get()).row_count == 100


async def test_outcomes_are_scored_with_the_served_generation():
    model, rows = get_trained_pair().tower, draw_rows(200, seed=1)
    async with run_trainer() as (trainer, _):
        trainer.add_outcomes(rows)
        while not trainer.get_scores():
            await asyncio.sleep(0.05)
        quality = summarize_scores(trainer.get_scores())
        activate_model(trainer, model, number=6, lineage=1)
        assert trainer.get_scores() == ()
    assert (quality.row_count, quality.log_loss) == (200, pytest.approx(compute_loss(model, rows), rel=1e-4))
    assert quality.accuracy > 0.7 and [len(values) for values in quality.recall.values()] == [3, 2]


async def test_sample_states_its_traffic_and_whether_the_labels_contradict_the_model():
    rows = draw_rows(6000, seed=1)
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(rows)
        healthy = decode_sample((await results.get()).sample).origin
        trainer.add_outcomes(dataclasses.replace(rows, labels=(rows.labels == 0).astype(np.uint8)))
        flipped = decode_sample((await results.get()).sample).origin
    assert (healthy.tower_id, healthy.outcome_count, healthy.first_generation) == ("tower-1", 6000, 5)
    assert healthy.excess_loss < 0.05 < 1 < flipped.excess_loss


async def test_sample_carries_the_valid_requests_of_a_decision_type_without_outcomes():
    rows, requests = draw_rows(400), draw_rows(20, seed=1).features
    requests[0] = np.nan
    async with run_trainer() as (trainer, results):
        trainer.list_requests = lambda: {0: rows.features, 1: requests}
        trainer.add_outcomes(select_rows(rows, rows.decision_types == 0))
        sent = decode_rows(decode_sample((await results.get()).sample).origin.requests)
        trainer.add_outcomes(rows)
        assert decode_sample((await results.get()).sample).origin.requests == b""
    assert sent.decision_types.all() and np.array_equal(sent.features[:19], requests[1:])


def test_reservoir_is_a_bounded_uniform_sample():
    rows, reservoir = allocate_rows(10_000, 1), OutcomeReservoir(1000, 1, Random(0))
    rows.features[:, 0] = np.arange(len(rows))
    for start in range(0, len(rows), 333):
        reservoir.add_rows(select_rows(rows, slice(start, start + 333)))
    kept = reservoir.get_rows().features[:, 0]
    assert len(kept) == len(set(kept)) == 1000
    np.testing.assert_allclose(np.histogram(kept, bins=5)[0], 200, atol=40)


@pytest.mark.parametrize("capacity", [500, 1000, 4000])
def test_merged_sample_counts_as_the_outcomes_that_it_represents(capacity):
    def create_rows(row_count, value):
        rows = allocate_rows(row_count, 1)
        rows.features[:] = value
        return rows

    reservoir = OutcomeReservoir(capacity, 1, Random(0))
    reservoir.add_rows(create_rows(2000, 0))
    reservoir.merge_sample(create_rows(1000, 1), outcome_count=14_000)
    reservoir.add_rows(create_rows(4000, 2))
    values = reservoir.get_rows().features[:, 0].astype(int)
    assert (reservoir.added_count, len(values)) == (20_000, min(capacity, 1000))
    np.testing.assert_allclose(np.bincount(values) / len(values), [0.1, 0.7, 0.2], atol=0.05)
