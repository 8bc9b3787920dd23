"""Chooses the next generation number after a loss of state (journal/core-loss.md). This module does no I/O."""

from collections.abc import Collection, Sequence
from random import Random

from msgspec.structs import replace

from cellcascade.core.store.checkpoint import EPOCH_ORIGIN_UNIX_S, MAX_CLOCK_EPOCH
from cellcascade.core.store.commands import MAX_RELEASES_PER_GENERATION, migrate_release
from cellcascade.core.store.state import CoreState
from cellcascade.delta.records import MAX_STALENESS
from cellcascade.generation.manifest import Release
from cellcascade.link.rpc import RetryLaterError

MIN_SKIPPED_GENERATIONS = 1_000_000
"""More than a fleet commits in 25 years at the default period."""
RANDOM_SKIP_RANGE = 1 << 25
GENERATION_LIMIT = 1 << 32
MAX_SKIPPED_SHARE = 1 / 64
"""Of the remaining numbers. Random skips shrink accordingly, so they never reach GENERATION_LIMIT."""
MAX_CLOCK_WAIT_S = 20
MAX_CLOCK_DIFFERENCE_S = 2.0


def select_confirmed_time_s(own_s: float, others_s: Sequence[float]) -> float | None:
    """Return `own_s` if another clock agrees with it, else the time on which most others, at least two, agree."""
    valid_s = [time_s for time_s in (own_s, *others_s) if 0 <= time_s - EPOCH_ORIGIN_UNIX_S < MAX_CLOCK_EPOCH]

    def count_clocks(time_s: float) -> int:
        return sum(abs(other_s - time_s) <= MAX_CLOCK_DIFFERENCE_S for other_s in valid_s)

    confirmed_s = [time_s for time_s in valid_s if count_clocks(time_s) >= 2]
    return own_s if own_s in confirmed_s else max(confirmed_s, key=count_clocks, default=None)


def skip_issued_numbers(
    state: CoreState, releases: Collection[Release], confirmed_time_s: float, random: Random
) -> CoreState:
    """Continue above `releases`, at a number that no lost commit has issued, even one that also skipped numbers.

    A time on which two machines agree orders all skips. If its number is too low, only a random skip can avoid an
    unknown one.
    """
    lowest = max([state.next_generation, *(release.head + 1 for release in releases)])
    lowest += MAX_STALENESS  # A hub takes a smaller gap for missing manifests.
    clock_generation = MIN_SKIPPED_GENERATIONS + int(confirmed_time_s) - EPOCH_ORIGIN_UNIX_S + 1
    min_generation = clock_generation + state.skip_offset
    if not lowest - MAX_CLOCK_WAIT_S <= min_generation < GENERATION_LIMIT:
        skip_range = max(1, min(RANDOM_SKIP_RANGE, int((GENERATION_LIMIT - lowest) * MAX_SKIPPED_SHARE / 2)))
        min_generation = lowest + min(MIN_SKIPPED_GENERATIONS, skip_range) + random.randrange(skip_range)
        state = replace(state, skip_offset=min_generation - clock_generation)
    elif min_generation < lowest:
        raise RetryLaterError(f"waiting {lowest - min_generation} s for the clock to pass the last skip of numbers")
    sequence = max(
        min_generation * MAX_RELEASES_PER_GENERATION, *(item.sequence for item in (state.release, *releases))
    )
    release = replace(migrate_release(state.release), sequence=sequence)
    if state.recovered_until >= state.next_generation:  # It counts commits.
        state = replace(state, recovered_until=state.recovered_until + min_generation - state.next_generation)
    return replace(
        state, release=release, min_generation=min_generation, earlier_min_generation=0, is_skip_pending=False
    )
