"""The interface of a source of labelled requests. The radio simulator and recorded traces implement it."""

from typing import Protocol

from cellcascade.model.spec import Head, LabelledRows


class Workload(Protocol):
    """Rows are normalized, `hub_feature_count` wide, and mix the decision types. Equal arguments give equal rows."""

    heads: tuple[Head, ...]
    tower_feature_count: int
    """The leading columns, which the tower model reads. The other columns hold history."""
    hub_feature_count: int

    def draw_training_rows(self, row_count: int, seed: int) -> LabelledRows:
        """Return at most `row_count` rows, from all towers and without drift, for the first model pair."""

    def draw_evaluation_rows(self, row_count: int, seed: int, tower_index: int = 0, drift: float = 0.0) -> LabelledRows:
        """Return `row_count` rows of one tower. None is a training row. `drift` is 0 (none) to 1 (full)."""
