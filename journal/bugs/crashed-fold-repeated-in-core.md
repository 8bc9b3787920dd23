# The core repeated a crashed child's work in its own process

Found by a model that tested imported models. An outcome that made a model divide the lowest int64 by -1 ended both core sites on
every start.

## Cause

Besides the unguarded division, `fold_batches` answered any failure of its child process by doing the same work in a thread of the
core.

## Fix

The work is repeated once, in a child. After a second failure, a child folds the deltas without labelled rows, and the generation
is rejected. The deltas stay in that generation, and the next round starts without the rows.

## Cost

Such a round is not served. Small rounds and imports [followed later](core-evaluates-models-in-process.md).

## Test

`test_round_whose_rows_keep_crashing_the_child_is_folded_without_them_and_rejected`.
