"""Scores reported outcomes with the generation that the tower serves."""

import asyncio
import contextlib
import math
from collections.abc import Generator

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.jobs import run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows
from cellcascade.model.training.scores import Scores, merge_scores, score_answers
from cellcascade.node.context import NodeContext
from cellcascade.tower.deltas.reservoir import OutcomeReservoir
from cellcascade.tower.deltas.tower_model import TowerModel

_INTERVAL_S = 1.0
_MAX_ROWS = 256
_CALL_ROWS = 8  # A call cannot be interrupted, and 32 rows of a dense 40 MB model take 5 ms.
_CPU_SHARE = 0.02


class OutcomeScorer:
    """Scores a uniform sample of each interval's outcomes. A costly model lengthens the interval."""

    def __init__(self, context: NodeContext) -> None:
        self.scores: Scores = ()
        self._context = context
        self._model: TowerModel | None = None
        self._reservoir: OutcomeReservoir | None = None

    def set_model(self, model: TowerModel) -> None:
        self._model, self._reservoir, self.scores = model, None, ()

    def add_outcomes(self, rows: LabelledRows) -> None:
        if self._reservoir is None:
            self._reservoir = OutcomeReservoir(_MAX_ROWS, rows.features.shape[1], self._context.random)
        self._reservoir.add_rows(rows)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            with contextlib.suppress(OSError):  # The background process has failed.
                await self._score_outcomes()

    async def _score_outcomes(self) -> None:
        if self._model is None or self._reservoir is None:
            return
        model, rows, self._reservoir = self._model, self._reservoir.get_rows(), None
        scores = await run_long_job(_CPU_SHARE, _score_rows, model.background_copy, rows)
        if model is self._model:
            self.scores = merge_scores([self.scores, scores])


def _score_rows(model: BackgroundObject[ServedModel], rows: LabelledRows) -> Generator[None, None, Scores]:
    probabilities, _, _ = yield from evaluate_rows(model.value, rows.decision_types, rows.features)
    actions = model.value.gate.choose_actions(probabilities, rows.decision_types)
    return score_answers(model.value.heads, rows, probabilities, actions)


def measure_excess_loss(model: ServedModel, rows: LabelledRows) -> Generator[None, None, float]:
    """Return `SampleOrigin.excess_loss` of the shuffled `rows`. Unlike the loss, it is not high in a difficult cell."""
    rows = select_rows(rows, slice(_MAX_ROWS))
    probabilities, _, _ = yield from evaluate_rows(model, rows.decision_types, rows.features)
    entropies = -np.nansum(probabilities * np.log(np.fmax(probabilities, 1e-7)), axis=1)
    excess = compute_row_losses(probabilities, rows.labels) - entropies
    return float(excess.mean() - 2 * excess.std() / math.sqrt(len(rows)))


def evaluate_rows(
    model: ServedModel, decision_types: NDArray[np.uint8], features: Floats
) -> Generator[None, None, tuple[Floats, Floats, NDArray[np.bool_]]]:
    """Return the result of `ConfidenceGate.evaluate_tower`, and yield after each model call."""
    logits = np.empty((len(features), sum(head.class_count for head in model.heads)), np.float32)
    for start in range(0, len(features), _CALL_ROWS):
        with np.errstate(all="ignore"):  # A row without an answer gets the highest loss.
            logits[start : start + _CALL_ROWS] = model.compute_logits(features[start : start + _CALL_ROWS])
        yield
    with np.errstate(all="ignore"):
        return model.gate.evaluate_tower(logits, decision_types, features)
