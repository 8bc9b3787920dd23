"""The [costs] table of a scenario: the CPU time that a run in virtual time charges (journal/virtual-time.md)."""

from cellcascade.config.section import NonNegative, Positive, Section


class CostSettings(Section, frozen=True):
    """A wake-up includes the cache misses after a sleep. A datagram is charged when sent, and again when received."""

    tower_wake_up_us: Positive = 120.0
    tower_datagram_us: NonNegative = 140.0
    tower_escalated_row_us: NonNegative = 20.0
    tower_call_us: NonNegative = 280.0
    tower_row_us: NonNegative = 13.0
    """A call and a row include the model, the gate and the response."""
    control_wake_up_us: Positive = 100.0
    control_datagram_us: NonNegative = 25.0
    worker_wake_up_us: Positive = 450.0
    worker_iteration_us: Positive = 220.0
    worker_datagram_us: NonNegative = 20.0
    hub_call_us: Positive = 150.0
    hub_row_us: Positive = 4.0
    """A dense or recurrent model of [model] adds its estimated cost to those of a call and a row."""
