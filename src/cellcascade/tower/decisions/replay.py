"""Compares a new generation with an earlier one on the same requests (journal/release-trials.md)."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.jobs import run_long_job, run_to_completion
from cellcascade.background.objects import BackgroundObject
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.waiting import CancelScope
from cellcascade.model.schema import Schema
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, Model
from cellcascade.node.context import NodeContext
from cellcascade.tower.decisions.recent_rows import AnsweredRow, RecentRows
from cellcascade.tower.deltas.scoring import evaluate_rows
from cellcascade.tower.deltas.tower_model import TowerModel, load_tower_model

LoadBaseline = Callable[[int, int], Awaitable[tuple[Manifest, Model] | None]]
"""From the active and the previous generation to the baseline of the trial, if the previous one is not that."""

_COMPARED_ROW_COUNT = 256
_POLL_INTERVAL_S = 0.2
_TIMED_ROW_COUNT = 32
_TIMED_CALL_COUNT = 5


@dataclass
class _Comparison:
    model: BackgroundObject[ServedModel]
    earlier_model: BackgroundObject[ServedModel] | None
    """None if the new rows lack inputs of it."""
    decision_types: set[int]
    """Those that both generations answer."""
    earlier_rows: list[AnsweredRow]
    default_rows: tuple[Floats, Floats] | None
    """The defaults of the new and of the earlier schema for the columns of `earlier_model`, if any differ."""
    row_count: int = 0
    increase: int = 0


class RequestReplay:
    """Tells a weak generation from an avalanche: only the generation raises the low-confidence share of equal rows.

    The new model runs on the last rows of the previous one. If those are too few, the previous model runs on new rows.
    After a restart, or after a generation that is not the trial's baseline, the baseline runs on new rows instead.
    """

    def __init__(self, context: NodeContext) -> None:
        self.recent_rows = RecentRows()
        self.load_baseline: LoadBaseline | None = None
        self.on_earlier_model: Callable[[BackgroundObject[ServedModel] | None], None] = lambda model: None
        """Receives the model with which each replay compares, if it can run on the active generation's rows."""
        self._context = context
        self._active: TowerModel | None = None
        self._previous_number = 0
        self._pending: _Comparison | None = None
        self._activated = asyncio.Event()
        self._baseline_scope = CancelScope()

    def start_replay(self, model: TowerModel) -> None:
        """`model` has just been activated."""
        rows, previous, self._active = self.recent_rows.take_rows(), self._active, model
        self._previous_number = previous.generation if previous else 0
        self._set_comparison(_plan_comparison(model, previous, rows) if previous else None, baseline_number=0)
        self._baseline_scope.cancel_operation()
        self._activated.set()

    async def run(self) -> None:
        while await self._activated.wait():
            self._activated.clear()
            await self._baseline_scope.run_operation(self._compare_with_baseline())
            while self._pending is not None and not self._activated.is_set():
                with contextlib.suppress(OSError):  # The background process has failed.
                    await self._extend_comparison(self._pending)
                await asyncio.sleep(_POLL_INTERVAL_S)

    def _set_comparison(self, comparison: _Comparison | None, baseline_number: int) -> None:
        self._pending = comparison
        self.on_earlier_model(comparison.earlier_model if comparison else None)
        self._context.metrics.update(
            replayed_rows=0,
            replayed_low_confidence_increase=0,
            replayed_baseline=baseline_number,
            replayed_time_percent=0,
        )

    async def _compare_with_baseline(self) -> None:
        if (model := self._active) is None or self.load_baseline is None:
            return
        self._context.metrics["baseline_loading"] = 1
        try:
            stored = await self.load_baseline(model.generation, self._previous_number)
            baseline = stored and await load_tower_model(*stored)
        except AssertionError:
            raise
        except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
            self._context.log.emit_event("baseline_unavailable", generation=model.generation, error=str(error))
            return
        finally:
            self._context.metrics["baseline_loading"] = 0
        if baseline and model is self._active and (comparison := _plan_comparison(model, baseline, [])):
            self._set_comparison(comparison, baseline.generation)

    async def _extend_comparison(self, comparison: _Comparison) -> None:
        rows, model, sign = comparison.earlier_rows, comparison.model, 1
        comparison.earlier_rows = []
        if not rows:
            if comparison.earlier_model is None:
                self._pending = None
                return
            rows, model, sign = self.recent_rows.take_rows(), comparison.earlier_model, -1
        rows = [row for row in rows if row.decision_type in comparison.decision_types]
        if not (rows := rows[: _COMPARED_ROW_COUNT - comparison.row_count]):
            return
        cpu_share = self._context.fleet.learning.training_cpu_share
        change = await run_long_job(cpu_share, _count_change, model, rows, comparison.default_rows)
        if comparison is self._pending:
            comparison.row_count += len(rows)
            comparison.increase += sign * change
            self._context.metrics.update(
                replayed_rows=comparison.row_count, replayed_low_confidence_increase=max(comparison.increase, 0)
            )
        if comparison.earlier_model and comparison.row_count == len(rows):
            percent = await run_long_job(cpu_share, _compare_times, comparison.model, comparison.earlier_model, rows)
            if comparison is self._pending:
                self._context.metrics["replayed_time_percent"] = percent
        if comparison is self._pending and comparison.row_count == _COMPARED_ROW_COUNT:
            self._pending = None  # This frees the earlier model.


def _plan_comparison(model: TowerModel, earlier: TowerModel, earlier_rows: list[AnsweredRow]) -> _Comparison | None:
    """Return None if neither model can run on the rows of the other."""
    rows = earlier_rows if _is_row_prefix(model.schema, earlier.schema) else []
    earlier_model = earlier.background_copy if _is_layout_prefix(earlier.schema, model.schema) else None
    if not (rows or earlier_model):
        return None
    default_rows = None
    if not (rows or _is_row_prefix(earlier.schema, model.schema)):
        default_rows = model.schema.default_row[: earlier.schema.column_count], earlier.schema.default_row
    decision_types = model.class_counts.keys() & earlier.class_counts.keys()
    return _Comparison(model.background_copy, earlier_model, decision_types, rows, default_rows)


def _is_row_prefix(schema: Schema, source: Schema) -> bool:
    """Return whether a request yields, as its row of `schema`, the leading columns of its row of `source`."""
    if not _is_layout_prefix(schema, source):
        return False
    difference = schema.default_row - source.default_row[: schema.column_count]
    return not np.nan_to_num(difference).any()  # NaN marks a value that the requests of one schema must supply.


def _is_layout_prefix(schema: Schema, source: Schema) -> bool:
    """Return whether the columns of `schema` are the leading columns of `source`.

    Moved columns may be what makes a generation weak, and a replay would hide that.
    """
    if len(schema.inputs) > len(source.inputs):
        return False
    for item, other in zip(schema.inputs, source.inputs, strict=False):
        has_same_start = schema.column_slices[item.name].start == source.column_slices[other.name].start
        if not (item.name == other.name and has_same_start and item.is_prefix_of(other)):
            return False
    return True


def _count_change(
    model: BackgroundObject[ServedModel], requests: list[AnsweredRow], default_rows: tuple[Floats, Floats] | None
) -> Generator[None, None, int]:
    """Return how many more of `requests` have low confidence with `model` than they had when they were answered.

    A value that equals its new default was sent or omitted. With `default_rows`, a row must have low confidence in
    both cases, so that a default which makes the new generation weak does not lower the confidence of `model` too.
    """
    types, features = _decode_requests(model.value, requests)
    _, _, is_low = yield from evaluate_rows(model.value, types, features.copy())
    if default_rows:
        new_row, earlier_row = default_rows
        earlier_features = np.where((features == new_row) & ~np.isnan(earlier_row), earlier_row, features)
        is_low = is_low & (yield from evaluate_rows(model.value, types, earlier_features))[2]
    return int(is_low.sum()) - sum(was_low for _, _, was_low in requests)


def _compare_times(
    model: BackgroundObject[ServedModel], earlier_model: BackgroundObject[ServedModel], requests: list[AnsweredRow]
) -> Generator[None, None, int]:
    """Return the time of the fastest call of `model`, in percent of that of `earlier_model` on the same rows."""
    requests, times_s = (requests * _TIMED_ROW_COUNT)[:_TIMED_ROW_COUNT], [math.inf, math.inf]
    for _ in range(_TIMED_CALL_COUNT):
        for index, item in enumerate((model.value, earlier_model.value)):
            types, features = _decode_requests(item, requests)
            start_s = time.perf_counter()
            run_to_completion(evaluate_rows(item, types, features.copy()))
            times_s[index] = min(times_s[index], time.perf_counter() - start_s)
            yield
    return math.ceil(100 * times_s[0] / times_s[1])


def _decode_requests(model: ServedModel, requests: list[AnsweredRow]) -> tuple[NDArray[np.uint8], Floats]:
    decision_types, rows, _ = zip(*requests, strict=True)
    features = np.frombuffer(b"".join(rows), np.float32).reshape(len(rows), -1)[:, : model.feature_count]
    return np.array(decision_types, np.uint8), features
