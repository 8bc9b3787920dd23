# Towers that could not activate kept a weak import released

Found by a model that tested the core. Two of four towers could not activate an import. It failed on both others, and was never
rolled back.

## Cause

A failure needed a majority of all towers with traffic, including those that had not run the generation.

## Fix

A tower that has not activated after 5% of the timeout, or all of it during a download, leaves that count. It still counts against
a pass. Counting only active towers from the start was rejected, because the first two of a large rollout would decide.

## Cost

None.

## Test

`test_towers_that_cannot_activate_do_not_outvote_a_failure`.
