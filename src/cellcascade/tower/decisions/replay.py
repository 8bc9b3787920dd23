"""Compares a new generation with its predecessor on the same requests (journal/release-trials.md)."""

import asyncio
import contextlib
from collections.abc import Generator
from dataclasses import dataclass

import numpy as np

from cellcascade.background.jobs import run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.tower.decisions.recent_rows import AnsweredRow, RecentRows
from cellcascade.tower.deltas.scoring import evaluate_rows
from cellcascade.tower.deltas.tower_model import TowerModel

_COMPARED_ROW_COUNT = 256
_POLL_INTERVAL_S = 0.2


@dataclass
class _Comparison:
    model: BackgroundObject[ServedModel]
    previous_model: BackgroundObject[ServedModel]
    decision_types: set[int]
    """Those that both generations answer."""
    previous_rows: list[AnsweredRow]
    row_count: int = 0
    increase: int = 0


class RequestReplay:
    """Tells a weak generation from an avalanche: only the generation raises the low-confidence share of equal rows.

    The new model runs on the last rows of the previous one. If those are too few, the previous model runs on new rows.
    """

    def __init__(self, context: NodeContext) -> None:
        self.recent_rows = RecentRows()
        self._context = context
        self._active: TowerModel | None = None
        self._pending: _Comparison | None = None
        self._activated = asyncio.Event()

    def start_replay(self, model: TowerModel) -> None:
        """`model` has just been activated. It cannot be compared with a generation that has other inputs."""
        self._context.metrics.update(replayed_rows=0, replayed_low_confidence_increase=0)
        rows, previous, self._active, self._pending = self.recent_rows.take_rows(), self._active, model, None
        if previous is not None and _list_input_layouts(previous) == _list_input_layouts(model):
            decision_types = model.class_counts.keys() & previous.class_counts.keys()
            self._pending = _Comparison(model.background_copy, previous.background_copy, decision_types, rows)
        self._activated.set()

    async def run(self) -> None:
        while await self._activated.wait():
            self._activated.clear()
            while self._pending is not None:
                with contextlib.suppress(OSError):  # The background process has failed.
                    await self._extend_comparison(self._pending)
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def _extend_comparison(self, comparison: _Comparison) -> None:
        rows, model, sign = comparison.previous_rows, comparison.model, 1
        comparison.previous_rows = []
        if not rows:
            rows, model, sign = self.recent_rows.take_rows(), comparison.previous_model, -1
        rows = [row for row in rows if row.decision_type in comparison.decision_types]
        if not (rows := rows[: _COMPARED_ROW_COUNT - comparison.row_count]):
            return
        change = await run_long_job(self._context.fleet.learning.training_cpu_share, _count_change, model, rows)
        if comparison is self._pending:
            comparison.row_count += len(rows)
            comparison.increase += sign * change
            self._context.metrics.update(
                replayed_rows=comparison.row_count, replayed_low_confidence_increase=max(comparison.increase, 0)
            )
            if comparison.row_count == _COMPARED_ROW_COUNT:
                self._pending = None  # This frees the previous model.


def _list_input_layouts(model: TowerModel) -> list[object]:
    """Defaults do not change what a row means."""
    return [(item.name, item.dtype, item.shape, item.value_names) for item in model.schema.inputs]


def _count_change(model: BackgroundObject[ServedModel], requests: list[AnsweredRow]) -> Generator[None, None, int]:
    """Return how many more of `requests` have low confidence with `model` than they had when they were answered."""
    decision_types, rows, answered_flags = zip(*requests, strict=True)
    features = np.frombuffer(b"".join(rows), np.float32).reshape(len(rows), -1)
    _, _, is_low = yield from evaluate_rows(model.value, np.array(decision_types, np.uint8), features)
    return int(is_low.sum()) - answered_flags.count(True)
