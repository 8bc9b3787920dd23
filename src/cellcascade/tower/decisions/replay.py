"""Runs a new generation on the last requests of its predecessor (journal/release-trials.md)."""

import asyncio
from collections.abc import Generator

import numpy as np

from cellcascade.background.jobs import run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.tower.decisions.recent_rows import AnsweredRow, RecentRows
from cellcascade.tower.deltas.scoring import evaluate_rows
from cellcascade.tower.deltas.tower_model import TowerModel


class RequestReplay:
    """Tells a weak generation from an avalanche: only the generation raises the low-confidence share of equal rows."""

    def __init__(self, context: NodeContext) -> None:
        self.recent_rows = RecentRows()
        self._context = context
        self._inputs: object = None
        self._pending: tuple[TowerModel, list[AnsweredRow]] | None = None
        self._activated = asyncio.Event()

    def start_replay(self, model: TowerModel) -> None:
        """`model` has just been activated. It cannot replay the rows of a generation with other inputs."""
        self._context.metrics.update(replayed_rows=0, replayed_low_confidence_increase=0)
        rows, self._pending = self.recent_rows.take_rows(), None
        if self._inputs == model.schema.inputs:
            requests = [row for row in rows if row.decision_type in model.class_counts]
            self._pending = (model, requests) if requests else None
        self._inputs = model.schema.inputs
        self._activated.set()

    async def run(self) -> None:
        while await self._activated.wait():
            self._activated.clear()
            if pending := self._pending:
                cpu_share = self._context.fleet.learning.training_cpu_share
                try:
                    increase = await run_long_job(cpu_share, _count_increase, pending[0].background_copy, pending[1])
                except OSError:  # The background process has failed.
                    continue
                if pending is self._pending:
                    metrics = self._context.metrics
                    metrics.update(replayed_rows=len(pending[1]), replayed_low_confidence_increase=increase)


def _count_increase(model: BackgroundObject[ServedModel], requests: list[AnsweredRow]) -> Generator[None, None, int]:
    decision_types, rows, previous_flags = zip(*requests, strict=True)
    features = np.frombuffer(b"".join(rows), np.float32).reshape(len(rows), -1)
    _, _, is_low = yield from evaluate_rows(model.value, np.array(decision_types, np.uint8), features)
    return max(int(is_low.sum()) - previous_flags.count(True), 0)
