"""The [learning] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Count, NonNegative, Positive, Section, Share

MAX_CLIP_NORM = 100.0

TrainerName = Annotated[str, msgspec.Meta(pattern=r"^[\w.]+:\w+\Z")]


class LearningSettings(Section, frozen=True):
    delta_period_s: Positive = 900.0
    """Interval between a tower's deltas."""
    min_outcome_rows: Count = 16
    """A tower with fewer new outcomes than this keeps them for the next period."""
    max_outcome_rows: Count = 4096
    """A tower trains on a uniform sample of at most this many of a period's outcomes."""
    epoch_count: Count = 2
    """Passes over the outcomes for each delta."""
    batch_rows: Count = 64
    """Rows in each gradient step."""
    learning_rate: Positive = 0.05
    """Step size of gradient descent."""
    tower_trainer: TrainerName | None = None
    """Trainer plug-in for imported tower models, as `module:function`. The default trains dense layers."""
    hub_trainer: TrainerName | None = None
    """Trainer plug-in with which the core trains imported hub models."""
    max_hub_training_s: Positive | None = None
    """Time for which the core may train the hub model in each round. The default is an eighth of `delta_period_s`."""
    training_cpu_share: Annotated[float, msgspec.Meta(ge=0.001, le=1)] = 0.1
    """Share of one core that a tower uses while it trains."""
    sample_rows: Annotated[int, msgspec.Meta(ge=0, le=4096)] = 32
    """Labelled rows in each delta, with which the core validates, calibrates and trains the hub model."""
    clip_norm: Annotated[float, msgspec.Meta(gt=0, le=MAX_CLIP_NORM)] = 4.0
    """A hub scales a delta down to this Euclidean norm, which bounds the influence of one tower."""
    recent_sample_rows: Annotated[int, msgspec.Meta(ge=1, le=1 << 17)] = 32768
    """The core keeps this many of the newest labelled rows."""
    escalation_share: Share = 0.05
    """The core sets each learned generation's thresholds so that this share of the recent rows escalates."""
    max_import_escalation_share: Share = 0.2
    """Validation rejects a published pair that escalates more than this share of the recent rows."""
    max_import_loss_increase: NonNegative = 0.25
    """Validation rejects a published pair whose log loss exceeds the current pair's by more than this fraction."""
    max_trusted_loss_increase: NonNegative = 0.05
    """Validation rejects a pair whose log loss on the trusted validation set rises by more than this fraction."""
