"""Delays rounds that would add a rejected branch tip, or make the towers' deltas stale. This module does no I/O."""

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import CoreState
from cellcascade.generation.commands import VALIDATION_SCHEMA, get_command_sequences

UNDELAYED_REJECTION_COUNT = 8
MAX_PERIOD_COUNT = 32
"""Half of the default `deltas.max_unfolded_per_tower`, so that hubs keep acknowledging."""


class RoundBackoff:
    def __init__(self) -> None:
        self._command_sequences: dict[str, int] | None = None
        self._min_generation, self._min_generation_s = 0, 0.0
        self._command_head = 0
        """The head when this site last saw a new command of an operator, which may have removed the cause."""

    def is_round_due(self, state: CoreState, fleet: Fleet, period_start_s: float, now_s: float) -> bool:
        """Before the numbers jump, each tower gets the time to offer its outbox to the three machines of its hub."""
        if state.min_generation != self._min_generation:
            self._min_generation, self._min_generation_s = state.min_generation, now_s
        is_jump = state.next_generation > state.release.head + 1
        if is_jump and now_s < self._min_generation_s + 3 * fleet.deltas.max_retry_delay_s:
            return False
        return now_s - period_start_s >= self._count_periods(state) * fleet.release.generation_period_s

    def _count_periods(self, state: CoreState) -> int:
        """Return the number of periods between the last round and the next one."""
        sequences = get_command_sequences(state.release)
        sequences.pop(VALIDATION_SCHEMA, None)  # The core itself commits it.
        if self._command_sequences not in (None, sequences):
            self._command_head = state.release.head
        self._command_sequences = sequences if state.release.head else None
        rejection_count = 0
        for record in reversed(state.history):
            if record.generation <= self._command_head or record.kind == "import":
                break
            if record.kind == "learned" and record.verdict == "rejected":
                rejection_count += 1
            elif record.kind == "learned" and record.verdict != "withheld":
                break
        return min(1 << max(rejection_count - UNDELAYED_REJECTION_COUNT, 0), MAX_PERIOD_COUNT)
