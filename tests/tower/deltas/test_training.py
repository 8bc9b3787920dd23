import asyncio
import contextlib
import dataclasses
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.content import validate_delta
from cellcascade.delta.patch import apply_patch
from cellcascade.errors import InputError
from cellcascade.model.format.rows import allocate_rows, decode_rows, select_rows
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.tower.deltas.training import OutcomeReservoir, TowerTrainer
from tests.model.synthetic import draw_rows, get_trained_pair
from tests.model.training.test_training import compute_loss


@contextlib.asynccontextmanager
async def run_trainer():
    """Yield a trainer on generation 5, and a queue of its deltas and log records."""
    results = asyncio.Queue()
    fleet = SimpleNamespace(learning=LearningSettings(delta_period_s=0.01, training_cpu_share=0.5))
    context = NodeContext("tower-1", fleet, None, EventLog("tower-1", results.put_nowait), Random(0))
    trainer = TowerTrainer(context, results.put)
    trainer.set_generation(SimpleNamespace(number=5, lineage=1), get_trained_pair().tower)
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
    assert (content.base_generation, content.row_count, len(decode_rows(content.sample))) == (5, 968, 32)
    assert compute_loss(apply_patch(model, content.update), test_rows) < 0.9 * loss_before
    assert compute_loss(model, test_rows) == loss_before


async def test_too_few_outcomes_carry_over_to_the_next_period_and_generation():
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(10))
        await asyncio.sleep(0.05)
        trainer.set_generation(SimpleNamespace(number=6, lineage=1), get_trained_pair().tower)
        trainer.add_outcomes(draw_rows(10))
        content = await results.get()
    assert (content.base_generation, content.row_count + len(decode_rows(content.sample))) == (6, 20)


async def test_import_discards_the_outcomes_of_the_previous_lineage():
    async with run_trainer() as (trainer, results):
        trainer.add_outcomes(draw_rows(500))
        trainer.set_generation(SimpleNamespace(number=6, lineage=6), get_trained_pair().tower)
        trainer.add_outcomes(allocate_rows(132, feature_count=12))
        content = await results.get()
    assert (content.lineage, content.row_count) == (6, 100)


async def test_diverged_training_is_logged_and_the_next_period_succeeds():
    model = get_trained_pair().tower
    async with run_trainer() as (trainer, results):
        overflowing = replace_trainable_vector(model, get_trainable_vector(model) * 1e30)
        trainer.set_generation(SimpleNamespace(number=6, lineage=1), overflowing)
        trainer.add_outcomes(draw_rows(100))
        assert (await results.get())["event"] == "training_failed"
        trainer.set_generation(SimpleNamespace(number=7, lineage=1), model)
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


def test_reservoir_is_a_bounded_uniform_sample():
    rows, reservoir = allocate_rows(10_000, 1), OutcomeReservoir(1000, 1, Random(0))
    rows.features[:, 0] = np.arange(len(rows))
    for start in range(0, len(rows), 333):
        reservoir.add_rows(select_rows(rows, slice(start, start + 333)))
    kept = reservoir.get_shuffled_rows().features[:, 0]
    assert len(kept) == len(set(kept)) == 1000
    np.testing.assert_allclose(np.histogram(kept, bins=5)[0], 200, atol=40)
