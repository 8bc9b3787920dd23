"""Collects a tower's outcomes and turns them into one delta per period."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Generator
from random import Random

import msgspec
import numpy as np

from cellcascade.background.jobs import run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.config.learning import LearningSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import DeltaContent
from cellcascade.delta.sample import UNKNOWN_ORIGIN, SampleOrigin
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.model.format.rows import check_rows, concatenate_rows, select_rows
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.anchors import MAX_ANCHOR_ROWS
from cellcascade.model.training.row_filter import select_trainable_rows
from cellcascade.model.training.scores import Scores
from cellcascade.model.training.update import (
    compute_update,
    draw_permutation,
    select_trainer,
)
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.tower.deltas.objective import PLAIN_OBJECTIVE, Objective, encode_requests, prepare_objective
from cellcascade.tower.deltas.reservoir import OutcomeReservoir
from cellcascade.tower.deltas.scoring import OutcomeScorer, measure_excess_loss
from cellcascade.tower.deltas.tower_model import TowerModel

_REQUEST_SAMPLES_PER_PERIOD = 8


class TowerTrainer:
    """At the end of each period, trains a copy of the active model on the period's outcomes and seals the change."""

    def __init__(self, context: NodeContext, seal_delta: Callable[[DeltaContent, str], Awaitable[object]]) -> None:
        self.scorer = OutcomeScorer(context)
        self.list_requests: Callable[[], dict[int, Floats]] = dict
        """Returns the features of the active generation's last requests, by decision type."""
        self._context = context
        self._seal_delta = seal_delta
        self._active: tuple[Manifest, Model, TowerModel] | None = None
        self._reservoir: OutcomeReservoir | None = None
        self._training: tuple[int, LabelledRows] | None = None
        """The lineage and the rows of the training in progress."""
        self._first_generation = 0
        """The generation that was active when the reservoir got its first row."""
        self._objective = PLAIN_OBJECTIVE
        self._requests: dict[int, Floats] = {}
        """By decision type, a sample of the recent requests, newest first."""

    def set_generation(self, manifest: Manifest, model: Model, served_model: TowerModel) -> None:
        if self._active is not None and self._active[0].lineage != manifest.lineage:
            self._reservoir = None  # An import may have another schema, and these outcomes may have caused a rollback.
            self._objective, self._requests = PLAIN_OBJECTIVE, {}
        self._active = manifest, model, served_model
        self.scorer.set_model(served_model)

    def get_scores(self) -> Scores:
        """Return the active tower model's scores on a sample of the outcomes since its activation."""
        return self.scorer.scores

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Take ownership of `rows` for the next delta. Raise InputError if they do not fit the active model."""
        if self._active is None:
            return
        check_rows(rows, self._active[1].spec)
        feature_count = rows.features.shape[1]
        if self._reservoir is None:
            capacity = self._context.fleet.learning.max_outcome_rows
            self._reservoir = OutcomeReservoir(capacity, feature_count, self._context.random)
            self._first_generation = self._active[0].number
        if feature_count != self._reservoir.feature_count:
            raise InputError(f"outcomes have {feature_count} features; expected {self._reservoir.feature_count}")
        self._reservoir.add_rows(rows)
        self.scorer.add_outcomes(rows)

    def take_outcomes(self) -> LabelledRows | None:
        """Remove and return the samples of the current period and of a training in progress, which seals no delta."""
        parts = [self._reservoir.get_rows()] if self._reservoir else []
        if self._training and self._active and self._training[0] == self._active[0].lineage:
            parts.append(self._training[1])
        self._reservoir = self._training = None
        return concatenate_rows(parts) if parts else None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.scorer.run())
            tasks.create_task(self._sample_requests())
            tasks.create_task(self._produce_deltas())

    async def _sample_requests(self) -> None:
        while True:
            await sleep_interval(lambda: self._context.fleet.learning.delta_period_s, 1 / _REQUEST_SAMPLES_PER_PERIOD)
            self._add_requests()

    def _add_requests(self) -> None:
        for decision_type, features in self.list_requests().items():
            earlier = self._requests.get(decision_type, features[:0])
            self._requests[decision_type] = np.concatenate([features, earlier])[:MAX_ANCHOR_ROWS]

    async def _produce_deltas(self) -> None:
        loop = asyncio.get_running_loop()
        # A random phase spreads the training and the uploads of towers that start together.
        share = self._context.random.random()
        while True:
            await sleep_interval(lambda: self._context.fleet.learning.delta_period_s, share)
            start_s = loop.time()
            await self._produce_delta()
            share = 1 - (loop.time() - start_s) / self._context.fleet.learning.delta_period_s

    async def _produce_delta(self) -> None:
        settings = self._context.fleet.learning
        if self._active is None or self._reservoir is None or self._reservoir.added_count < settings.min_outcome_rows:
            return
        manifest, model, served_model = self._active
        origin = SampleOrigin(
            self._context.node_id, self._reservoir.added_count, self._first_generation, 0.0, end_unix_s=time.time()
        )
        rows, self._reservoir, seed = self._reservoir.get_rows(), None, self._context.random.getrandbits(64)
        arguments = model, manifest.number, manifest.lineage, rows, settings, seed, origin
        self._add_requests()
        preserved = dict(self._requests), self._objective
        self._training = manifest.lineage, rows
        try:
            content, objective = await run_long_job(
                settings.training_cpu_share, _train_period, served_model.background_copy, *arguments, *preserved
            )
        except Exception as error:  # Divergence or a faulty trainer plug-in must not stop decisions.
            self._context.log.emit_event("training_failed", "error", generation=manifest.number, error=repr(error))
            self._context.metrics["training_failures_total"] += 1
            return
        finally:
            is_taken, self._training = self._training is None, None
        if is_taken:
            return
        if self._active[0].lineage == manifest.lineage:
            self._objective = objective
        self._context.metrics["trained_rows_total"] += content.row_count
        try:
            await self._seal_delta(content, manifest.provenance.fleet_token)
        except OSError as error:
            self._context.log.emit_event("delta_seal_failed", "warning", error=str(error))


def _train_period(
    served_model: BackgroundObject[ServedModel],
    model: Model,
    generation: int,
    lineage: int,
    rows: LabelledRows,
    settings: LearningSettings,
    seed: int,
    origin: SampleOrigin,
    requests: dict[int, Floats],
    previous: Objective,
) -> Generator[None, None, tuple[DeltaContent, Objective]]:
    served = served_model.value
    rows = yield from select_trainable_rows(served.compute_logits, served.heads, rows, settings.batch_rows)
    if not rows:
        raise InputError(f"generation {generation} can evaluate none of the period's outcomes")
    rows = select_rows(rows, draw_permutation(Random(seed + 1), len(rows)))
    objective = yield from prepare_objective(served, rows, requests, previous)
    origin = msgspec.structs.replace(
        origin, requests=encode_requests(served, objective, requests, settings.sample_rows)
    )
    with np.errstate(over="raise", invalid="raise"):
        origin = msgspec.structs.replace(origin, excess_loss=(yield from measure_excess_loss(served, rows)))
        content = yield from train_delta(model, generation, lineage, rows, settings, seed, origin, objective)
    return content, objective


def train_delta(
    model: Model,
    generation: int,
    lineage: int,
    rows: LabelledRows,
    settings: LearningSettings,
    seed: int,
    origin: SampleOrigin = UNKNOWN_ORIGIN,
    objective: Objective = PLAIN_OBJECTIVE,
) -> Generator[None, None, DeltaContent]:
    """Train on the shuffled `rows`. The sample is held out, so that the core validates on unseen rows."""
    sample_count = min(settings.sample_rows, len(rows) // 2)
    sample, rows = select_rows(rows, slice(sample_count)), select_rows(rows, slice(sample_count, None))
    step_count = settings.epoch_count * math.ceil(len(rows) / settings.batch_rows)
    batches, rate_factor = objective.draw_batches(rows, model.spec.heads, settings.batch_rows, step_count, seed)
    update = yield from compute_update(
        model, select_trainer(model, settings.tower_trainer), batches, settings.learning_rate * rate_factor
    )
    return build_delta_content(
        generation, lineage, update, len(rows), sample, origin, model.resolve_schema(rows.features.shape[1])
    )
