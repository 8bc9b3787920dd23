"""Finds the towers whose deltas a hub refuses because their outcomes are faulty (journal/tower-screening.md)."""

import asyncio
import math
import time
import traceback
from collections.abc import Container
from typing import NamedTuple

import msgspec

from cellcascade.delta.outliers import OutlierDetector, summarize_sample
from cellcascade.delta.records import MAX_STALENESS, Delta, DeltaId
from cellcascade.delta.sample import decode_sample
from cellcascade.model.spec import Floats
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog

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
    arrival_unix_s: float
    end_unix_s: float
    """When the tower completed the sample. A later time than its arrival counts as that; without any, -inf."""
    first_outlier: "_Observation | None" = None
    """The first of the tower's consecutive outliers."""
    explanation: str | None = None
    """Why the sample was an outlier, if it was."""
    is_faulty: bool = False


def _select_first_outlier(previous: _Observation | None, summary: Floats) -> _Observation | None:
    """Summaries of different feature counts are not comparable, so only a tower that was faulty keeps its outlier."""
    if previous is None or (first := previous.first_outlier) is None:
        return None
    if len(first.summary) == len(summary):
        return first
    return first._replace(summary=summary) if previous.is_faulty else None


class TowerScreening:
    """A tower is faulty from its second consecutive outlier until its next usual sample.

    Drift makes outliers of the first towers to report it, so both outliers must also be outliers among the samples
    that were completed since the first arrived. Those have at least as much drift, whatever this tower's clock says.
    A machine also sees the copies from its peers, so each compares all towers of the hub. A restart only delays a
    refusal.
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

    def screen_delta(self, data: bytes, now_s: float, period_s: float, now_unix_s: float) -> str | None:
        """Record the validated, encoded delta, unless it is a repeat. Return why its tower is faulty, or None."""
        delta = msgspec.msgpack.decode(data, type=Delta)
        previous, sample = self._observations.get(delta.id.tower_id), decode_sample(delta.content.sample)
        if not sample.rows:
            return None
        if previous is None or previous.delta_id != delta.id:
            content, summary = delta.content, summarize_sample(sample)
            end_unix_s = -math.inf if sample.origin.end_unix_s is None else min(sample.origin.end_unix_s, now_unix_s)
            new = _Observation(
                delta.id, content.base_generation, content.lineage, summary, now_s, now_unix_s, end_unix_s
            )
            self._add_observation(new, _select_first_outlier(previous, summary), period_s)
            self._update_condition()
        observation = self._observations[delta.id.tower_id]
        return observation.explanation if observation.is_faulty else None

    def _add_observation(self, new: _Observation, first_outlier: _Observation | None, period_s: float) -> None:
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
        if not (explanation := OutlierDetector([item.summary for item in items]).explain_outlier(new.summary)):
            return
        first, is_faulty = first_outlier or new, False
        # After an outage, a tower's queued deltas arrive together, and before those of other towers.
        if new.arrival_s >= first.arrival_s + period_s / 2:
            later_summaries = [
                item.summary
                for item in items
                if item is new or (item.arrival_s >= first.arrival_s and item.end_unix_s >= first.arrival_unix_s)
            ]
            detector = OutlierDetector(later_summaries)
            if detector.explain_outlier(new.summary):
                is_faulty = detector.explain_outlier(first.summary) is not None
                first = first if is_faulty else new
        new = new._replace(first_outlier=first, explanation=explanation, is_faulty=is_faulty)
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
        self._failures = FailureLog(context.log, "screening_failed")

    def screen_delta(self, data: bytes) -> str | None:
        """Return why the delta's tower is faulty, or None. An error refuses nothing, and is only logged."""
        try:
            return self._compare_sample(data)
        except Exception as error:  # A repair of copies calls this, and the core screens the samples again.
            self._failures.record_failure(error, traceback=traceback.format_exc())
            return None

    def _compare_sample(self, data: bytes) -> str | None:
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        period_s = fleet.learning.delta_period_s
        tower_ids = {tower.id for tower in fleet.towers_by_hub_id[fleet.get_hub(self._context.node_id).id]}
        max_age_s = _MAX_SAMPLE_AGE * max(period_s, fleet.release.generation_period_s)
        self._screening.expire_samples(now_s - max_age_s, tower_ids)
        return self._screening.screen_delta(data, now_s, period_s, time.time())
