"""The [decision_log] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import NonNegative, Section


class DecisionLogSettings(Section, frozen=True):
    max_size_mb: NonNegative = 4000.0
    """Size limit of a tower's decision log. 0 deletes the log, and stores no decision."""
    daily_write_mb: NonNegative = 2000.0
    """A tower appends at most this much to its log in any 24 hours."""
    min_free_mb: NonNegative = 500.0
    """The log shrinks to leave this much of the tower's data disk free."""
    store_inputs: bool = False
    """Also log inputs, which `decisions --replay` needs. They can identify subscribers. `false` deletes stored ones."""
    outcome_window_s: Annotated[float, msgspec.Meta(ge=10, le=600)] = 15.0
    """How long a tower keeps a decision's inputs in memory, so that a client can report its outcome by ID."""
