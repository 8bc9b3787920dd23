"""Updates the verdicts of the generations that a rollback discards or brings back. This module does no I/O."""

from collections.abc import Sequence

from msgspec.structs import replace

from cellcascade.generation.graph import ServedHistory
from cellcascade.generation.history import ReleaseRecord

RELEASED_VERDICTS = ("healthy", "unverified", "unhealthy")


def apply_rollback(
    history: Sequence[ReleaseRecord], released: Sequence[int], ancestry: ServedHistory, generation: int
) -> tuple[tuple[ReleaseRecord, ...], list[int]]:
    """Return `history` and the earlier `released` generations after the rollback `generation`, with `ancestry`."""
    records = []
    remaining = {number for number in released if number < ancestry.end or number in ancestry.numbers}
    for record in history:
        number, verdict = record.generation, record.verdict
        is_in_fleet_trial = verdict == "in_trial" and number in released
        if number in ancestry.numbers:
            if verdict == "rolled_back":
                reason = f"generation {generation} undid its rollback"
                record = replace(record, verdict=record.earlier_verdict, reason=reason)
            if record.verdict in RELEASED_VERDICTS:
                remaining.add(number)
        elif number > ancestry.end and (verdict in ("healthy", "unverified") or is_in_fleet_trial):
            earlier, reason = "unverified" if verdict == "in_trial" else verdict, f"by generation {generation}"
            record = replace(record, verdict="rolled_back", earlier_verdict=earlier, reason=reason)
        records.append(record)
    return tuple(records), sorted(remaining - ancestry.repeated)
