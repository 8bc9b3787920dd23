"""The [release] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Count, NonNegative, Positive, Section, Share
from cellcascade.errors import InputError


class ReleaseSettings(Section, frozen=True):
    generation_period_s: Positive = 900.0
    """Time between learned generations. A period in which no hub submits a delta commits nothing."""
    retained_generations: Annotated[int, msgspec.Meta(ge=2, le=256)] = 32
    """Recent generations whose weights and receipts the core keeps, besides those that are pinned or in use."""
    retained_branches: Annotated[int, msgspec.Meta(ge=1, le=256)] = 32
    """Limit of the unserved generations that the core and hubs keep for acknowledged deltas, one or more a lineage."""
    expire_branches: bool = False
    """At `retained_branches`, delete the oldest such generation with its deltas, instead of holding new rounds."""
    canary_share: Annotated[float, msgspec.Meta(ge=0, le=0.05)] = 0.04
    """Share of the towers that run a canary, rounded down. If that is none, the trial follows the release."""
    canary_duration_s: NonNegative = 60.0
    """Time for which a canary must pass before all towers get it; at most a quarter of `generation_period_s`."""
    canary_timeout_s: Positive = 1200.0
    """Limit of each trial stage, doubled during a download. An import that is not released by then is rejected."""
    canary_min_decisions: Count = 500
    """Decisions that the canary towers must report, in total, before an import can pass."""
    canary_max_increase: Share = 0.1
    """Largest absolute rise of the canary towers' low-confidence share, beyond the rise on the other towers."""
    heartbeat_interval_s: Positive = 0.5
    """Interval at which the leader writes its heartbeat and every core node reads the committed state."""
    leader_timeout_s: Positive = 4.0
    """Time without a heartbeat after which the other site takes over."""

    def __post_init__(self) -> None:
        if self.leader_timeout_s < 2 * self.heartbeat_interval_s:
            raise InputError(
                f"leader_timeout_s is {self.leader_timeout_s}; "
                f"it must be at least twice heartbeat_interval_s, which is {self.heartbeat_interval_s}"
            )

    @property
    def trial_duration_s(self) -> float:
        return min(self.canary_duration_s, self.generation_period_s / 4)
