"""The [[expectations]] tables of a scenario: the targets that a run must meet."""

from typing import Annotated, Literal

import msgspec

from cellcascade.config.section import Count, Section
from cellcascade.errors import InputError

ALL_TOWERS = "tower-*"
EXPECTATIONS_NAME = "expectations.v1.jsonl"

Figure = Literal[
    "on_time_share",
    "connected_on_time_share",
    "low_confidence_share",
    "on_time_rows_per_s",
    "answered_share",
    "shed_share",
    "computed_rows_per_s",
    "accuracy",
    "local_p999_ms",
    "escalated_p999_ms",
    "release_count",
    "rollback_count",
    "rollout_seconds",
    "delivery_seconds",
    "rollback_seconds",
    "rejected_tower_share",
    "deltas_folded",
]


class Expectation(Section, frozen=True):
    figure: Figure
    min: float | None = None
    max: float | None = None
    towers: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] = (ALL_TOWERS,)
    """Glob patterns of tower IDs, or group names."""
    start_s: Annotated[int, msgspec.Meta(ge=0)] = 0
    end_s: Count | None = None
    """The interval selects requests by their scheduled time, and generations by the time of their commit."""

    def __post_init__(self) -> None:
        if self.min is None and self.max is None:
            raise InputError(f"the expectation for {self.figure} needs `min` or `max`")
        if self.figure == "deltas_folded" and (self.start_s or self.end_s):
            raise InputError("deltas_folded covers the whole run, and takes no start_s or end_s")

    @property
    def selection(self) -> str:
        return ", ".join(self.towers)

    def is_met_by(self, value: float | None) -> bool:
        """A figure without data meets no expectation."""
        return value is not None and (self.min is None or value >= self.min) and (self.max is None or value <= self.max)

    def __str__(self) -> str:
        parts: list[str] = [self.figure]
        if self.selection != ALL_TOWERS:
            parts.append(f"of {self.selection}")
        parts += [f"{word} {time_s} s" for word, time_s in (("from", self.start_s), ("until", self.end_s)) if time_s]
        limits = (("at least", self.min), ("at most", self.max))
        return " ".join([*parts, " and ".join(f"{word} {limit:g}" for word, limit in limits if limit is not None)])


class ResolvedExpectation(msgspec.Struct, frozen=True):
    expectation: Expectation
    tower_ids: frozenset[str]
