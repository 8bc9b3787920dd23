"""Collects a tower's outcomes and turns them into one delta per period."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Generator
from random import Random

import numpy as np

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import DeltaContent
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.model.format.rows import allocate_rows, check_rows, concatenate_rows, select_rows
from cellcascade.model.spec import LabelledRows, Model
from cellcascade.model.training.update import (
    compute_update,
    draw_batches,
    draw_permutation,
    draw_random_integers,
    select_trainer,
)
from cellcascade.node.context import NodeContext

_SLICE_CPU_S = 0.001
_MAX_PENDING_ROWS = 512


class OutcomeReservoir:
    """A uniform sample of at most `capacity` of the rows that were added."""

    def __init__(self, capacity: int, feature_count: int, random: Random) -> None:
        self.feature_count = feature_count
        self.added_count = 0
        self._rows = allocate_rows(capacity, feature_count)
        self._random = random
        self._pending: list[LabelledRows] = []
        self._sampled_count = 0

    def add_rows(self, rows: LabelledRows) -> None:
        """Take ownership of `rows`. They are sampled in batches, because the cost is per call rather than per row."""
        if row_count := len(rows):
            self._pending.append(rows)
            self.added_count += row_count
        if self.added_count - self._sampled_count >= _MAX_PENDING_ROWS:
            self._sample_pending_rows()

    def get_shuffled_rows(self) -> LabelledRows:
        if self._pending:
            self._sample_pending_rows()
        row_count = min(self.added_count, len(self._rows))
        return select_rows(self._rows, draw_permutation(self._random, row_count))

    def _sample_pending_rows(self) -> None:
        rows, capacity = concatenate_rows(self._pending), len(self._rows)
        indexes = np.arange(self._sampled_count, self.added_count)
        self._pending, self._sampled_count = [], self.added_count
        if self.added_count > capacity:
            drawn = draw_random_integers(self._random, len(rows)) % (indexes + 1)
            indexes = np.where(indexes < capacity, indexes, drawn)
            is_kept = indexes < capacity
            rows, indexes = select_rows(rows, is_kept), indexes[is_kept]
        self._rows.decision_types[indexes] = rows.decision_types
        self._rows.features[indexes] = rows.features
        self._rows.labels[indexes] = rows.labels


class TowerTrainer:
    """At the end of each period, trains a copy of the active model on the period's outcomes and seals the change."""

    def __init__(self, context: NodeContext, seal_delta: Callable[[DeltaContent], Awaitable[object]]) -> None:
        self._context = context
        self._seal_delta = seal_delta
        self._active: tuple[Manifest, Model] | None = None
        self._reservoir: OutcomeReservoir | None = None

    def set_generation(self, manifest: Manifest, model: Model) -> None:
        if self._active is not None and self._active[0].lineage != manifest.lineage:
            self._reservoir = None  # An imported model may define its features and classes differently.
        self._active = manifest, model

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Take ownership of `rows` for the next delta. Raise InputError if they do not fit the active model."""
        if self._active is None:
            return
        check_rows(rows, self._active[1].spec)
        feature_count = rows.features.shape[1]
        if self._reservoir is None:
            capacity = self._context.fleet.learning.max_outcome_rows
            self._reservoir = OutcomeReservoir(capacity, feature_count, self._context.random)
        if feature_count != self._reservoir.feature_count:
            raise InputError(f"outcomes have {feature_count} features; expected {self._reservoir.feature_count}")
        self._reservoir.add_rows(rows)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        # A random phase spreads the training and the uploads of towers that start together.
        due_s = loop.time() + self._context.fleet.learning.delta_period_s * self._context.random.random()
        while True:
            await asyncio.sleep(due_s - loop.time())
            await self._produce_delta()
            due_s = max(due_s + self._context.fleet.learning.delta_period_s, loop.time())

    async def _produce_delta(self) -> None:
        settings = self._context.fleet.learning
        if self._active is None or self._reservoir is None or self._reservoir.added_count < settings.min_outcome_rows:
            return
        manifest, model = self._active
        rows, self._reservoir = self._reservoir.get_shuffled_rows(), None
        work = train_delta(
            model, manifest.number, manifest.lineage, rows, settings, self._context.random.getrandbits(64)
        )
        try:
            content = await _run_paced(work, settings.training_cpu_share)
        except Exception as error:  # Divergence or a faulty trainer plug-in must not stop decisions.
            self._context.log.emit_event("training_failed", "error", generation=manifest.number, error=repr(error))
            self._context.metrics["training_failures_total"] += 1
            return
        self._context.metrics["trained_rows_total"] += content.row_count
        try:
            await self._seal_delta(content)
        except OSError as error:
            self._context.log.emit_event("delta_seal_failed", "warning", error=str(error))


def train_delta(
    model: Model, generation: int, lineage: int, rows: LabelledRows, settings: LearningSettings, seed: int
) -> Generator[None, None, DeltaContent]:
    """Train on the shuffled `rows`. The sample is held out, so that the core validates on unseen rows."""
    sample_count = min(settings.sample_rows, len(rows) // 2)
    sample, rows = select_rows(rows, slice(sample_count)), select_rows(rows, slice(sample_count, None))
    step_count = settings.epoch_count * math.ceil(len(rows) / settings.batch_rows)
    batches = draw_batches(rows, settings.batch_rows, step_count, seed)
    update = yield from compute_update(
        model, select_trainer(model, settings.tower_trainer), batches, settings.learning_rate
    )
    return build_delta_content(generation, lineage, update, len(rows), sample)


async def _run_paced(work: Generator[None, None, DeltaContent], cpu_share: float) -> DeltaContent:
    """Run `work` off the loop in short slices, with pauses that limit it to `cpu_share` of one core."""
    while True:
        content, cpu_s = await asyncio.to_thread(_run_slice, work)
        if content is not None:
            return content
        await asyncio.sleep(cpu_s * (1 / cpu_share - 1))


def _run_slice(work: Generator[None, None, DeltaContent]) -> tuple[DeltaContent | None, float]:
    """Advance `work` for about _SLICE_CPU_S. Return its result, if it has finished, and the CPU time used."""
    start_s = time.thread_time()
    try:
        with np.errstate(over="raise", invalid="raise"):
            while time.thread_time() - start_s < _SLICE_CPU_S:
                next(work)
    except StopIteration as stop:
        return stop.value, time.thread_time() - start_s
    return None, time.thread_time() - start_s
