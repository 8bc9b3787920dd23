"""Measures how the conditions change on the towers that still run the released generation. This module does no I/O."""

import statistics
from collections.abc import Collection, Mapping

from cellcascade.core.release.checks import MIN_SAMPLE_SIZE, ControlGroup, LossCheck, Sample, TowerCheck
from cellcascade.telemetry.node_reports import NodeReports

MIN_CONTROL_COUNT = 3
REFERENCE_OUTCOME_COUNT = 200
"""Per tower. A loss of 0.3 on this many outcomes has a standard error of about 0.04."""

Reports = Mapping[str, NodeReports]


class ControlInterval:
    """It starts when most of the stage's towers have activated the generation, or when a site or most towers restart.

    A wave that has passed by then may have run for hours, and no control shows the drift of that time. Its loss is
    therefore compared with its own in the first part of this interval, the reference.
    """

    def __init__(self, controls: Reports, towers: Reports, passed_ids: Collection[str]) -> None:
        """`controls` and `towers` are the current reports. `passed_ids` are the towers whose wave has passed."""
        self.control_starts = controls
        self._starts = {**controls, **towers}
        self._passed_ids = towers.keys() & passed_ids
        self._reference_ends: Reports = {}

    def select_covered_ids(self, towers: Reports) -> set[str]:
        """Return the IDs of `towers` that have reported at the start, and have not restarted since."""
        starts = self._starts
        return {key for key, tower in towers.items() if key in starts and starts[key].boot_id == tower.boot_id}

    def covers_majority(self, towers: Reports) -> bool:
        return 2 * len(self.select_covered_ids(towers)) >= len(towers)

    def select_activated_ids(self, towers: Reports) -> set[str]:
        """Return the IDs of `towers` whose whole loss under their generation the controls can be compared with."""
        return self.select_covered_ids(towers) - self._passed_ids

    def measure_controls(self, check: TowerCheck, reports: Reports) -> ControlGroup | None:
        samples = self._measure_since(check, self.control_starts, reports)
        return _summarize_controls({key: check.measure_generation(self._starts[key]) for key in samples}, samples)

    def find_passed_regressions(
        self, check: LossCheck, reports: Reports, min_reference_s: float
    ) -> dict[str, tuple[float, float]]:
        """Return the actual and the expected loss of the towers that had passed at the start, if it has risen."""
        if not self._passed_ids:
            return {}
        references = self._measure_since(check, self._starts, self._reference_ends or reports)
        if not self._reference_ends:
            sizes = [references[key].size for key in self._passed_ids & references.keys()]
            duration_s = max((reports[key].received_s - self._starts[key].received_s for key in references), default=0)
            if (
                duration_s >= min_reference_s
                and statistics.median(list(filter(None, sizes)) or [0]) >= REFERENCE_OUTCOME_COUNT
            ):
                self._reference_ends = {key: reports[key] for key in references}
            return {}
        samples = self._measure_since(check, self._reference_ends, reports)
        control_ids = [key for key in self.control_starts if key in samples and references[key].size]
        if (control := _summarize_controls(references, {key: samples[key] for key in control_ids})) is None:
            return {}
        return {
            key: regression
            for key in self._passed_ids & samples.keys()
            if (
                regression := check.compare_loss(
                    samples[key], references[key].mean + control.rise, references[key].size
                )
            )
        }

    @staticmethod
    def _measure_since(check: TowerCheck, starts: Reports, reports: Reports) -> dict[str, Sample]:
        return {
            key: check.measure_interval(start.newest, reports[key].newest)
            for key, start in starts.items()
            if key in reports and reports[key].encoded_first == start.encoded_first
        }


def _summarize_controls(earlier: Mapping[str, Sample], later: Mapping[str, Sample]) -> ControlGroup | None:
    means = {key: sample.mean for key, sample in later.items() if sample.size >= MIN_SAMPLE_SIZE / 2}
    if len(means) < MIN_CONTROL_COUNT:
        return None
    rise = statistics.median(mean - earlier[key].mean for key, mean in means.items())
    return ControlGroup(statistics.median(means.values()), max(rise, 0))
