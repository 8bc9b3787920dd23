"""Separates the acknowledgements that a hub machine's key signed before its revocation from later ones."""

import msgspec

CLOCK_TOLERANCE_S = 5.0


class KeyCutoff(msgspec.Struct, frozen=True, array_like=True):
    """The moment at which a push revoked a certificate, or retired an authority."""

    head: int | None
    """The newest generation; None if no core node had a current state."""
    time_s: float
    """Unix time: the latest on the clocks of the operator and of the core nodes."""

    def precedes_acknowledgement(self, base_generation: int, time_s: float) -> bool:
        """`head` binds whoever holds the key. `time_s` binds only nodes that have not heard of the revocation."""
        return (self.head is not None and base_generation > self.head) or time_s > self.time_s + CLOCK_TOLERANCE_S
