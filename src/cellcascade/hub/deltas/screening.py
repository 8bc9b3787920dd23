"""Finds the towers whose deltas a hub refuses because their outcomes are faulty (journal/tower-screening.md)."""

import asyncio
import math
from collections.abc import Container
from typing import NamedTuple

import msgspec

from cellcascade.delta.outliers import OutlierDetector, summarize_sample
from cellcascade.delta.records import MAX_STALENESS, Delta, DeltaId
from cellcascade.delta.sample import decode_sample
from cellcascade.model.spec import Floats
from cellcascade.node.context import NodeContext

CONDITION_NAME = "faulty_towers"

_MAX_NAMED_TOWERS = 8
_MAX_SAMPLE_AGE = 2 * MAX_STALENESS
"""In generations, and in periods."""


class _Observation(NamedTuple):
    delta_id: DeltaId
    base_generation: int
    lineage: int
    summary: Floats
    arrival_s: float
    outlier_since_s: float = math.inf
    """When the first of the tower's consecutive outliers arrived."""
    explanation: str | None = None
    """Why the sample was an outlier, if it was."""
    is_faulty: bool = False


class TowerScreening:
    """A tower is faulty from its second consecutive outlier until its next usual sample.

    Drift makes outliers of the first towers to report it, so the later outlier must also be one among the samples that
    have arrived since the first. A machine also sees the copies from its peers, so each compares all towers of the hub.
    A restart only delays a refusal.
    """

    def __init__(self, conditions: dict[str, str]) -> None:
        self._conditions = conditions
        self._observations: dict[str, _Observation] = {}
        """The latest of each tower."""

    def expire_samples(self, oldest_s: float, tower_ids: Container[str]) -> None:
        """Forget the samples that arrived before `oldest_s`, and those of towers other than `tower_ids`."""
        self._observations = {
            key: item for key, item in self._observations.items() if key in tower_ids and item.arrival_s >= oldest_s
        }
        self._update_condition()

    def screen_delta(self, data: bytes, now_s: float, period_s: float) -> str | None:
        """Record the validated, encoded delta, unless it is a repeat. Return why its tower is faulty, or None."""
        delta = msgspec.msgpack.decode(data, type=Delta)
        previous, sample = self._observations.get(delta.id.tower_id), decode_sample(delta.content.sample)
        if not sample.rows:
            return None
        if previous is None or previous.delta_id != delta.id:
            content, since_s = delta.content, previous.outlier_since_s if previous else math.inf
            summary = summarize_sample(sample)
            self._add_observation(
                _Observation(delta.id, content.base_generation, content.lineage, summary, now_s, since_s), period_s
            )
            self._update_condition()
        observation = self._observations[delta.id.tower_id]
        return observation.explanation if observation.is_faulty else None

    def _add_observation(self, new: _Observation, period_s: float) -> None:
        self._observations = {
            tower_id: item
            for tower_id, item in (self._observations | {new.delta_id.tower_id: new}).items()
            if item.base_generation >= new.base_generation - _MAX_SAMPLE_AGE
        }
        items = [
            item
            for item in self._observations.values()
            if (item.lineage, len(item.summary)) == (new.lineage, len(new.summary))
        ]
        explanation = OutlierDetector([item.summary for item in items]).explain_outlier(new.summary)
        since_s, is_faulty = min(new.outlier_since_s, new.arrival_s) if explanation else math.inf, False
        # After an outage, a tower's queued deltas arrive together, and before those of other towers.
        if new.arrival_s >= since_s + period_s / 2:
            later_summaries = [item.summary for item in items if item.arrival_s >= since_s]
            is_faulty = OutlierDetector(later_summaries).explain_outlier(new.summary) is not None
        new = new._replace(outlier_since_s=since_s, explanation=explanation, is_faulty=is_faulty)
        self._observations[new.delta_id.tower_id] = new

    def _update_condition(self) -> None:
        if not (tower_ids := sorted(tower_id for tower_id, item in self._observations.items() if item.is_faulty)):
            self._conditions.pop(CONDITION_NAME, None)
            return
        names = [f"{tower_ids[0]} ({self._observations[tower_ids[0]].explanation})", *tower_ids[1:_MAX_NAMED_TOWERS]]
        self._conditions[CONDITION_NAME] = (
            f"refusing the deltas of {len(tower_ids)} of {len(self._observations)} towers: {', '.join(names)}"
        )


class HubScreening:
    """Screens with a hub machine's clock, settings and current towers."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._screening = TowerScreening(context.conditions)

    def screen_delta(self, data: bytes) -> str | None:
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        period_s = fleet.learning.delta_period_s
        tower_ids = {tower.id for tower in fleet.towers_by_hub_id[fleet.get_hub(self._context.node_id).id]}
        max_age_s = _MAX_SAMPLE_AGE * max(period_s, fleet.release.generation_period_s)
        self._screening.expire_samples(now_s - max_age_s, tower_ids)
        return self._screening.screen_delta(data, now_s, period_s)
