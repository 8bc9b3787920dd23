"""Divides the generation numbers among recoveries. An epoch is named by its first number. This module does no I/O."""

from collections.abc import Iterable
from random import Random

from cellcascade.errors import InputError
from cellcascade.generation.commands import MAX_RELEASES_PER_GENERATION
from cellcascade.generation.manifest import Release

BLOCK_SIZE = 100_000
"""An epoch ends at the next multiple of this. At the default period, a block lasts for over two years."""
BLOCK_COUNT = (1 << 32) // BLOCK_SIZE
UNSEEN_GENERATION_COUNT = 1000
"""Release 0.4.3 has no blocks, so its lost commits may have passed the end of one."""
UNSEEN_BLOCK_COUNT = 16
MAX_RANDOM_BLOCK_COUNT = 512


def count_remaining_numbers(epoch: int, next_generation: int) -> int:
    return _compute_block_end(epoch) - next_generation + 1


def find_highest_number(releases: Iterable[Release]) -> int:
    """Return a number whose successor block is above each generation and sequence of `releases`, or 0."""
    numbers = (
        max(item.min_generation, item.head + UNSEEN_GENERATION_COUNT, item.sequence // MAX_RELEASES_PER_GENERATION)
        for item in releases
        if item.sequence
    )
    return max(numbers, default=0)


def select_epoch(highest_number: int) -> int:
    """Return the start of the block after that of `highest_number`, which is 0 in a new fleet."""
    if (end := _compute_block_end(highest_number)) >= (BLOCK_COUNT - 1) * BLOCK_SIZE:
        raise InputError(f"no block of 32-bit generation numbers is left above {highest_number}")
    return end + 1


def draw_forced_epoch(highest_number: int, random: Random) -> int:
    """Return an epoch for a recovery without a quorum, which may have missed later epochs, forced ones too.

    The range shrinks with the remaining blocks, so the numbers stay within 32 bits.
    """
    first = select_epoch(highest_number)
    block_count = min(MAX_RANDOM_BLOCK_COUNT, (BLOCK_COUNT - first // BLOCK_SIZE) // 128 + 1)
    skipped_count = min(UNSEEN_BLOCK_COUNT, block_count) + random.randrange(block_count)
    return first + skipped_count * BLOCK_SIZE + random.randrange(BLOCK_SIZE // 2)


def _compute_block_end(number: int) -> int:
    return -(-number // BLOCK_SIZE) * BLOCK_SIZE
