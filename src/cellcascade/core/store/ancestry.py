"""Finds the generations that a rollback discards or brings back. This module does no I/O."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from cellcascade.generation.history import ReleaseRecord

_RELEASED_VERDICTS = ("healthy", "unverified", "unhealthy", "in_trial")


class Ancestry(NamedTuple):
    """The generations that precede a rollback, without those that earlier rollbacks had discarded by then."""

    numbers: set[int]
    repeated: set[int]
    """Those of `numbers` that a later one, or the rollback itself, repeats."""
    end: int
    """The first generation on the way back that has no record. Nothing is known about those below it."""


def trace_ancestry(history: Iterable[ReleaseRecord], restores: int) -> Ancestry:
    records = {record.generation: record for record in history}
    number, numbers, repeated = restores, {restores}, {restores}
    while record := records.get(number):
        numbers.add(number := record.restores or number - 1)
        if record.restores:
            repeated.add(number)
    return Ancestry(numbers, repeated, number)


def apply_rollback(
    history: Sequence[ReleaseRecord], released: Sequence[int], restores: int, generation: int
) -> tuple[tuple[ReleaseRecord, ...], list[int]]:
    """Return `history` and the earlier `released` generations once `generation` has restored `restores`."""
    ancestry, records = trace_ancestry(history, restores), []
    remaining = {number for number in released if number < ancestry.end or number in ancestry.numbers}
    for record in history:
        number, verdict = record.generation, record.verdict
        if number in ancestry.numbers:
            if verdict == "rolled_back":
                reason = f"generation {generation} undid its rollback"
                record = replace(record, verdict=record.earlier_verdict, reason=reason)
            if record.verdict in _RELEASED_VERDICTS:
                remaining.add(number)
        elif number > ancestry.end and verdict in ("healthy", "unverified", "in_trial"):
            earlier, reason = "unverified" if verdict == "in_trial" else verdict, f"by generation {generation}"
            record = replace(record, verdict="rolled_back", earlier_verdict=earlier, reason=reason)
        records.append(record)
    return tuple(records), sorted(remaining - ancestry.repeated)
