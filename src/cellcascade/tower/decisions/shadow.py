"""Scores the tower model of a shadow run against the served one, on samples of the live requests and outcomes.

The candidate exists only in the background process, so it cannot answer or delay a client.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Generator

import numpy as np

from cellcascade.background.jobs import run_job, run_long_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.generation.manifest import Manifest
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.runtime import needs_quantization, quantize_model
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Floats, LabelledRows, Model
from cellcascade.model.training.action_costs import Comparisons, compare_costs, merge_comparisons
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.messages import ShadowScores
from cellcascade.tower.decisions.recent_rows import RecentRows
from cellcascade.tower.deltas.scoring import choose_actions
from cellcascade.tower.deltas.tower_model import TowerModel

CONDITION_NAME = "shadow_failed"
_INTERVAL_S = 1.0
_RETRY_DELAY_S = 60.0
"""A candidate may end the background process, which training and downloads need too."""
_CPU_SHARE = 0.02

_Candidate = BackgroundObject[ServedModel]


class ShadowScorer:
    def __init__(
        self,
        context: NodeContext,
        recent_rows: RecentRows,
        get_active: Callable[[], object],
        get_shadow: Callable[[], Manifest | None],
        read_model: Callable[[Manifest], Awaitable[Model]],
    ) -> None:
        """`get_shadow` returns the generation that this tower is to score, once it has downloaded it."""
        self.scores: ShadowScores | None = None
        self._context = context
        self._recent_rows = recent_rows
        self._get_active = get_active
        self._get_shadow = get_shadow
        self._read_model = read_model
        self._candidate: _Candidate | None = None
        self._outcomes: LabelledRows | None = None

    def set_outcomes(self, rows: LabelledRows) -> None:
        """`rows` is a sample of the newest outcomes. It replaces one that the CPU share has left no time for."""
        self._outcomes = rows if self._candidate else None

    async def run(self) -> None:
        retry_time_s, loop = 0.0, asyncio.get_running_loop()
        while True:
            await asyncio.sleep(_INTERVAL_S)
            manifest = self._get_shadow()
            if self.scores and not (manifest and manifest.number == self.scores.generation):
                self.scores = self._candidate = self._outcomes = None
                self._context.set_condition(CONDITION_NAME, None)
                retry_time_s = 0.0
            if manifest is None or loop.time() < retry_time_s:
                continue
            try:
                await self._score_sample(manifest)
                self._context.set_condition(CONDITION_NAME, None)
            except AssertionError:
                raise
            except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
                self._context.set_condition(CONDITION_NAME, f"cannot score generation {manifest.number}: {error}")
                self._candidate, retry_time_s = None, loop.time() + _RETRY_DELAY_S

    async def _score_sample(self, manifest: Manifest) -> None:
        scores = self.scores = self.scores or ShadowScores(manifest.number)
        if self._candidate is None:
            model = await self._read_model(manifest)
            model = await run_job(quantize_model, model) if needs_quantization(model) else model
            arguments = manifest.number, manifest.feature_count, manifest.gates, model
            self._candidate = BackgroundObject(ServedModel, *arguments, for_hub=False)
        served, requests = self._get_active(), self._recent_rows.read_new_features("shadow")
        outcomes, self._outcomes = self._outcomes, None
        if isinstance(served, TowerModel) and (requests or outcomes):
            models = self._candidate, served.background_copy
            changed_counts, comparisons = await run_long_job(_CPU_SHARE, _compare_models, *models, requests, outcomes)
            row_counts = Counter({key: len(requests[key]) for key in changed_counts})
            self.scores = ShadowScores(
                manifest.number,
                dict(row_counts + Counter(scores.row_counts)),
                dict(Counter(changed_counts) + Counter(scores.changed_counts)),
                merge_comparisons([scores.comparisons, comparisons]),
            )


def _compare_models(
    candidate: _Candidate, served: _Candidate, requests: dict[int, Floats], outcomes: LabelledRows | None
) -> Generator[None, None, tuple[dict[DecisionType, int], Comparisons]]:
    """Return the number of `requests` whose action changes, and the costs on `outcomes`, for the shared types."""
    if not candidate.value.schema.can_score_rows(served.value.schema):
        raise ValueError(f"generation {served.value.generation} has other inputs or classes")
    shared_types, changed_counts = candidate.value.class_counts.keys() & served.value.class_counts.keys(), {}
    for decision_type in shared_types & requests.keys():
        features = requests[decision_type]
        rows = LabelledRows(
            np.full(len(features), decision_type, np.uint8), features, np.zeros(len(features), np.uint8)
        )
        _, actions = yield from choose_actions(candidate.value, rows)
        _, reference = yield from choose_actions(served.value, rows)
        changed_counts[DecisionType(decision_type)] = int((actions.indices != reference.indices).sum())
    if outcomes is None or not (mask := np.isin(outcomes.decision_types, list(shared_types))).any():
        return changed_counts, ()
    _, actions = yield from choose_actions(candidate.value, outcomes := select_rows(outcomes, mask))
    _, reference = yield from choose_actions(served.value, outcomes)
    return changed_counts, compare_costs(outcomes, actions, reference)
