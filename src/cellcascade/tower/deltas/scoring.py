"""Scores reported outcomes with the generation that the tower serves, and compares its actions with its baseline's."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Generator

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.jobs import run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows
from cellcascade.model.training.action_costs import Actions, Comparisons, compare_costs, merge_comparisons
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.scores import Scores, merge_scores, score_answers
from cellcascade.node.context import NodeContext
from cellcascade.tower.deltas.reservoir import OutcomeReservoir
from cellcascade.tower.deltas.tower_model import TowerModel

_INTERVAL_S = 1.0
_MAX_ROWS = 256
_MAX_COMPARED_ROWS = 4096
_CALL_ROWS = 8  # A call cannot be interrupted, and 32 rows of a dense 40 MB model take 5 ms.
_CPU_SHARE = 0.02


class OutcomeScorer:
    """Scores a uniform sample of each interval's outcomes. A costly model lengthens the interval."""

    def __init__(self, context: NodeContext) -> None:
        self.scores: Scores = ()
        self.comparisons: Comparisons | None = None
        """Of the served generation with its baseline. None if the tower cannot run the baseline on its rows."""
        self.on_sample: Callable[[LabelledRows], None] = lambda rows: None
        self._context = context
        self._model: TowerModel | None = None
        self._baseline: BackgroundObject[ServedModel] | None = None
        self._baseline_expiry_s = 0.0
        self._reservoir: OutcomeReservoir | None = None

    def set_model(self, model: TowerModel) -> None:
        self._model, self._reservoir, self.scores = model, None, ()

    def set_baseline(self, baseline: BackgroundObject[ServedModel] | None) -> None:
        """Compare the next outcomes with `baseline`, which reads their leading columns. Each activation calls it."""
        self._baseline, self.comparisons = baseline, None if baseline is None else ()
        if baseline:
            self._baseline_expiry_s = asyncio.get_running_loop().time() + self._context.fleet.release.canary_timeout_s

    def add_outcomes(self, rows: LabelledRows) -> None:
        if self._reservoir is None:
            self._reservoir = OutcomeReservoir(_MAX_ROWS, rows.features.shape[1], self._context.random)
        self._reservoir.add_rows(rows)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            with contextlib.suppress(OSError):  # The background process has failed.
                await self._score_outcomes()
            row_count = sum(item.row_count for item in self.comparisons or () if not item.uses_reference_costs)
            if row_count >= _MAX_COMPARED_ROWS or asyncio.get_running_loop().time() > self._baseline_expiry_s:
                self._baseline = None  # This frees its model.

    async def _score_outcomes(self) -> None:
        if self._model is None or self._reservoir is None:
            return
        model, baseline, rows, self._reservoir = self._model, self._baseline, self._reservoir.get_rows(), None
        self.on_sample(rows)
        scores, comparisons = await run_long_job(_CPU_SHARE, _score_rows, model.background_copy, baseline, rows)
        if model is self._model:
            self.scores = merge_scores([self.scores, scores])
            if baseline and baseline is self._baseline:
                self.comparisons = merge_comparisons([self.comparisons or (), comparisons])


def _score_rows(
    model: BackgroundObject[ServedModel], baseline: BackgroundObject[ServedModel] | None, rows: LabelledRows
) -> Generator[None, None, tuple[Scores, Comparisons]]:
    probabilities, actions = yield from choose_actions(model.value, rows)
    scores = score_answers(rows, compute_losses(probabilities, rows, model.value.gates), actions)
    if baseline is None or not (mask := np.isin(rows.decision_types, list(baseline.value.class_counts))).any():
        return scores, ()
    _, reference = yield from choose_actions(baseline.value, rows := select_rows(rows, mask))
    return scores, compare_costs(rows, actions.select_rows(mask), reference)


def choose_actions(model: ServedModel, rows: LabelledRows) -> Generator[None, None, tuple[Floats, Actions]]:
    features = np.ascontiguousarray(rows.features[:, : model.feature_count])
    probabilities, _, _ = yield from evaluate_rows(model, rows.decision_types, features)
    indices = model.gate.choose_actions(probabilities, rows.decision_types)
    return probabilities, Actions(indices, model.schema, model.gates)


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
    logits = yield from compute_logits(model, features)
    with np.errstate(all="ignore"):
        return model.gate.evaluate_tower(logits, decision_types, features)


def compute_logits(model: ServedModel, features: Floats) -> Generator[None, None, Floats]:
    """Yield after each model call."""
    logits = np.empty((len(features), sum(head.class_count for head in model.heads)), np.float32)
    for start in range(0, len(features), _CALL_ROWS):
        with np.errstate(all="ignore"):  # A row without an answer gets the highest loss.
            logits[start : start + _CALL_ROWS] = model.compute_logits(features[start : start + _CALL_ROWS])
        yield
    return logits
