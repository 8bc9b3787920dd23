"""Separates the acknowledgements that a hub machine's key signed before its revocation from later ones.

A wrong order loses an acknowledged delta, so no wall clock takes part. Both moments are measured on the monotonic clock
of one process of a site, and count as unordered if that process has ended in between.
"""

import msgspec

CLOCK_TOLERANCE_S = 5.0
MIN_CLOCK_RATE_RATIO = 0.8
"""A time daemon slews a monotonic clock by at most 10%, so none runs slower than this, relative to another."""


class ClockReading(msgspec.Struct, frozen=True, array_like=True):
    clock_id: int
    """`NodeContext.clock_id` of the process."""
    time_s: float

    def advance_time(self, duration_s: float) -> "ClockReading":
        return ClockReading(self.clock_id, self.time_s + duration_s)


class KeyCutoff(msgspec.Struct, frozen=True, array_like=True):
    """The moment at which a push revoked a certificate, or retired an authority."""

    head: int | None
    """The newest generation; None if no core node had a current state."""
    readings: tuple[ClockReading, ...] = ()
    """An upper bound of that moment on the clock of each site that has answered the push."""

    def precedes_acknowledgement(self, base_generation: int, reading: ClockReading | None) -> bool:
        """`head` binds whoever holds the key. `readings` bind only nodes that have not heard of the revocation."""
        if self.head is not None and base_generation > self.head:
            return True
        return reading is not None and any(
            reading.clock_id == item.clock_id and reading.time_s > item.time_s + CLOCK_TOLERANCE_S
            for item in self.readings
        )

    def advance_time(self, duration_s: float) -> "KeyCutoff":
        """Return the cutoff for `duration_s` later, as measured on the clock of another machine."""
        return KeyCutoff(
            self.head, tuple(item.advance_time(duration_s / MIN_CLOCK_RATE_RATIO) for item in self.readings)
        )
