"""The nine promises, and the record of their violations."""

from typing import Literal, get_args

import msgspec

Promise = Literal[
    "deadline",
    "generation_match",
    "delta_durability",
    "exactly_once",
    "staleness",
    "monotonic_generation",
    "content_hash",
    "convergence",
    "link_budget",
]
SimulatedPromise = Literal["command_durability", "held_import"]
"""Only the simulation checks these, so a lab report has no count for them."""
MAX_EXAMPLES = 12


class Violations(msgspec.Struct):
    counts: dict[str, int] = msgspec.field(default_factory=lambda: dict.fromkeys(get_args(Promise), 0))
    examples: dict[str, list[str]] = {}

    def add_violation(self, promise: Promise | SimulatedPromise, message: str, count: int = 1) -> None:
        self.merge_violations(Violations({promise: count}, {promise: [message]}))

    def merge_violations(self, other: "Violations") -> None:
        for promise, messages in other.examples.items():
            self.counts[promise] = self.counts.get(promise, 0) + other.counts[promise]
            self.examples[promise] = (self.examples.get(promise, []) + messages)[:MAX_EXAMPLES]
