"""Finds the towers whose deltas a hub refuses because their outcomes are faulty (journal/tower-screening.md)."""

from typing import NamedTuple

import msgspec

from cellcascade.delta.outliers import OutlierDetector, summarize_sample
from cellcascade.delta.records import MAX_STALENESS, Delta, DeltaId
from cellcascade.delta.sample import decode_sample
from cellcascade.model.spec import Floats

CONDITION_NAME = "faulty_towers"

_MAX_NAMED_TOWERS = 8


class _Observation(NamedTuple):
    delta_id: DeltaId
    base_generation: int
    lineage: int
    summary: Floats
    explanation: str | None = None
    """Why the sample was an outlier, if it was."""
    is_faulty: bool = False


class TowerScreening:
    """A tower is faulty from its second consecutive outlier until its next usual sample.

    Drift makes outliers of the first towers to report it, but the others have followed a period later. A machine also
    sees the copies from its peers, so each compares all towers of the hub. A restart only delays a refusal.
    """

    def __init__(self, conditions: dict[str, str]) -> None:
        self._conditions = conditions
        self._observations: dict[str, _Observation] = {}
        """The latest of each tower."""

    def screen_delta(self, data: bytes) -> str | None:
        """Record the validated, encoded delta, unless it is a repeat. Return why its tower is faulty, or None."""
        delta = msgspec.msgpack.decode(data, type=Delta)
        previous, sample = self._observations.get(delta.id.tower_id), decode_sample(delta.content.sample)
        if not sample.rows:
            return None
        if previous is None or previous.delta_id != delta.id:
            content = delta.content
            observation = _Observation(delta.id, content.base_generation, content.lineage, summarize_sample(sample))
            self._add_observation(observation, was_outlier=previous is not None and previous.explanation is not None)
            self._update_condition()
        observation = self._observations[delta.id.tower_id]
        return observation.explanation if observation.is_faulty else None

    def _add_observation(self, new: _Observation, was_outlier: bool) -> None:
        self._observations = {
            tower_id: item
            for tower_id, item in (self._observations | {new.delta_id.tower_id: new}).items()
            if item.base_generation >= new.base_generation - 2 * MAX_STALENESS
        }
        summaries = [
            item.summary
            for item in self._observations.values()
            if (item.lineage, len(item.summary)) == (new.lineage, len(new.summary))
        ]
        explanation = OutlierDetector(summaries).explain_outlier(new.summary)
        is_faulty = was_outlier and explanation is not None
        self._observations[new.delta_id.tower_id] = new._replace(explanation=explanation, is_faulty=is_faulty)

    def _update_condition(self) -> None:
        if not (tower_ids := sorted(tower_id for tower_id, item in self._observations.items() if item.is_faulty)):
            self._conditions.pop(CONDITION_NAME, None)
            return
        names = [f"{tower_ids[0]} ({self._observations[tower_ids[0]].explanation})", *tower_ids[1:_MAX_NAMED_TOWERS]]
        self._conditions[CONDITION_NAME] = (
            f"refusing the deltas of {len(tower_ids)} of {len(self._observations)} towers: {', '.join(names)}"
        )
