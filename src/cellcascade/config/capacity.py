"""The [capacity] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import NonNegative, Positive, Section, Share

Width = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class CapacitySettings(Section, frozen=True, omit_defaults=False):
    """The models that the fleet is sized for. `cellcascade plan` and the recovery time limit use these values."""

    tower_model_mb: Positive = 40.0
    """Size of the tower model."""
    hub_model_mb: Positive = 2000.0
    """Size of the hub model."""
    hub_trainable_share: Share = 1.0
    """Share of the hub model's bytes that learning changes. Generations share the remainder."""
    feature_count: Width = 32
    """Columns of a request row, for sizing only. A published model has at most 1,024 values, of 1 to 3 columns each."""
    class_count: Width = 4
    """Classes of the decision type that has the most, for sizing only. A published model has 2 to 255."""
    escalations_per_hub_cpu_second: NonNegative = 0.0
    """Rows per second of the hub model alone. With 0, `plan` estimates it for a dense model of `hub_model_mb`."""

    @property
    def trainable_hub_mb(self) -> float:
        return self.hub_model_mb * self.hub_trainable_share
