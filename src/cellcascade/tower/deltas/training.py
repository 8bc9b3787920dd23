"""Collects a tower's outcomes and turns them into one delta per period."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Generator
from random import Random
from typing import NamedTuple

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
from cellcascade.model.format.rows import check_rows, select_rows
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import convert_features, list_breaking_changes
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
from cellcascade.tower.deltas.reservoir import OutcomeReservoir, OutcomeSample
from cellcascade.tower.deltas.scoring import OutcomeScorer, measure_excess_loss
from cellcascade.tower.deltas.tower_model import TowerModel

_REQUEST_SAMPLES_PER_PERIOD = 8


class _Training(NamedTuple):
    manifest: Manifest
    schema: Schema
    sample: OutcomeSample


class TowerTrainer:
    """At the end of each period, trains a copy of the active model on the period's outcomes and seals the change.

    Invariant: each accepted outcome is represented in the reservoir, in `_training` or in a durable delta, unless a
    successor has taken it or `_discard_sample` has counted it.
    """

    def __init__(self, context: NodeContext, seal_delta: Callable[[DeltaContent, str], Awaitable[object]]) -> None:
        self.scorer = OutcomeScorer(context)
        self.list_requests: Callable[[], dict[int, Floats]] = dict
        """Returns the features of the active generation's last requests, by decision type."""
        self._context = context
        self._seal_delta = seal_delta
        self._active: tuple[Manifest, Model, TowerModel] | None = None
        self._reservoir: OutcomeReservoir | None = None
        self._training: _Training | None = None
        """Set until the delta is on the disk."""
        self._is_not_sealing = asyncio.Event()
        self._is_not_sealing.set()
        self._first_generation = 0
        """The generation that was active when the reservoir got its first row."""
        self._objective = PLAIN_OBJECTIVE
        self._requests: dict[int, Floats] = {}
        """By decision type, a sample of the recent requests, newest first."""

    def set_generation(self, manifest: Manifest, model: Model, served_model: TowerModel) -> None:
        previous, self._active = self._active, (manifest, model, served_model)
        if previous is not None and previous[0].lineage != manifest.lineage:
            self._objective, self._requests = PLAIN_OBJECTIVE, {}
            can_stay = previous[2].schema == served_model.schema and not _has_rollback_between(previous[0], manifest)
            if not can_stay and (sample := self._take_sample()):
                self._return_sample(previous[0], previous[2].schema, sample)
            if self._is_not_sealing.is_set():  # The hub would refuse a delta of the replaced lineage.
                self._abandon_training()
        self.scorer.set_model(served_model)

    def get_scores(self) -> Scores:
        """Return the active tower model's scores on a sample of the outcomes since its activation."""
        return self.scorer.scores

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Take ownership of `rows` for the next delta. Raise InputError if they do not fit the active model."""
        if self._active is None:
            return
        check_rows(rows, self._active[1].spec)
        self._get_reservoir(rows.features.shape[1], self._active[0].number).add_rows(rows)
        self.scorer.add_outcomes(rows)

    def add_sample(self, sample: OutcomeSample) -> None:
        """Merge `sample`, which has the active schema, into the current period's outcomes."""
        reservoir = self._get_reservoir(sample.rows.features.shape[1], sample.first_generation)
        reservoir.merge_sample(sample.rows, sample.outcome_count)

    def take_outcomes(self) -> OutcomeSample | None:
        """Remove and return the outcomes of the current period, and of a training that has not begun to seal."""
        if self._is_not_sealing.is_set():
            self._abandon_training()
        return self._take_sample()

    async def take_unsealed_outcomes(self, timeout_s: float) -> OutcomeSample | None:
        """Like `take_outcomes`, with those of a delta whose write fails or does not end within `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._is_not_sealing.wait(), timeout_s)
        self._abandon_training()
        return self._take_sample()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.scorer.run())
                tasks.create_task(self._sample_requests())
                tasks.create_task(self._produce_deltas())
        finally:
            if sample := self.take_outcomes():
                self._discard_sample(sample, "the tower stops without a handover")

    def _get_reservoir(self, feature_count: int, generation: int) -> OutcomeReservoir:
        if self._reservoir is None:
            capacity = self._context.fleet.learning.max_outcome_rows
            self._reservoir = OutcomeReservoir(capacity, feature_count, self._context.random)
            self._first_generation = generation
        if feature_count != self._reservoir.feature_count:
            raise InputError(f"outcomes have {feature_count} features; expected {self._reservoir.feature_count}")
        self._first_generation = min(self._first_generation, generation)
        return self._reservoir

    def _take_sample(self) -> OutcomeSample | None:
        reservoir, self._reservoir = self._reservoir, None
        return OutcomeSample(reservoir.get_rows(), reservoir.added_count, self._first_generation) if reservoir else None

    def _abandon_training(self) -> None:
        training, self._training = self._training, None
        if training:
            self._return_sample(*training)

    def _return_sample(self, manifest: Manifest, schema: Schema, sample: OutcomeSample) -> None:
        """Add `sample`, which was collected up to `manifest`, unless the active generation must not train on it."""
        assert self._active
        active_manifest, model, served_model = self._active
        try:
            if active_manifest.lineage != manifest.lineage and _has_rollback_between(manifest, active_manifest):
                raise InputError("they may have caused a rollback")
            if schema != served_model.schema:
                if changes := list_breaking_changes(served_model.schema, schema):
                    raise InputError(f"the schema has changed: {changes[0]}")
                features = convert_features(sample.rows.features, schema, served_model.schema)
                sample = sample._replace(rows=LabelledRows(sample.rows.decision_types, features, sample.rows.labels))
            check_rows(sample.rows, model.spec)
            self.add_sample(sample)
        except InputError as error:
            self._discard_sample(sample, str(error))

    def _discard_sample(self, sample: OutcomeSample, reason: str) -> None:
        self._context.metrics["discarded_outcomes_total"] += sample.outcome_count
        self._context.log.emit_event("outcomes_discarded", "warning", outcome_count=sample.outcome_count, reason=reason)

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
        (manifest, model, served_model), sample = self._active, self._take_sample()
        assert sample
        origin = SampleOrigin(
            self._context.node_id, sample.outcome_count, sample.first_generation, 0.0, end_unix_s=time.time()
        )
        seed = self._context.random.getrandbits(64)
        arguments = model, manifest.number, manifest.lineage, sample.rows, settings, seed, origin
        self._add_requests()
        preserved = dict(self._requests), self._objective
        self._training = _Training(manifest, served_model.schema, sample)
        try:
            content, objective = await run_long_job(
                settings.training_cpu_share, _train_period, served_model.background_copy, *arguments, *preserved
            )
        except Exception as error:  # Divergence or a faulty trainer plug-in must not stop decisions.
            self._context.log.emit_event("training_failed", "error", generation=manifest.number, error=repr(error))
            self._context.metrics["training_failures_total"] += 1
            if self._training:
                self._training = None
                self._discard_sample(sample, "their training has failed")
            return
        if self._training is None:
            return
        self._objective = objective
        self._context.metrics["trained_rows_total"] += content.row_count
        self._is_not_sealing.clear()
        try:
            await self._seal_delta(content, manifest.provenance.fleet_token)
            self._training = None
        except OSError as error:
            self._context.log.emit_event("delta_seal_failed", "warning", error=str(error))
            self._abandon_training()
        finally:
            self._is_not_sealing.set()


def _has_rollback_between(earlier: Manifest, later: Manifest) -> bool:
    """A tower can skip the rollback's own generation, or the import that a rollback restores."""
    ranges = [*later.provenance.discarded_ranges, (later.restores or later.number, later.number)]
    return any(restores <= earlier.number < number for restores, number in ranges)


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
    has_plugin = bool(settings.tower_trainer)
    rows = yield from select_trainable_rows(served.compute_logits, served.heads, rows, settings.batch_rows, has_plugin)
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
