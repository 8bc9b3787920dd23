# Any small commit discarded a fold in progress

Found by a model testing the core. While a script repeated `pin`, the core computed nine folds in 75 s, and committed none.

**Cause.** The state is one compare-and-swap. After a conflict, the round was computed again, once.

**Fix.** The finished fold is applied to the newer state, up to 30 times, if its parent, the head, the released generation, the samples and the trusted rows are unchanged.
Otherwise it is computed again. Giving the fold priority over other commits would delay a rollback.

**Second fix.** With three core nodes on 3 Mbps, a model testing the core repeated `pin` every 2.6 s, and no fold was committed in 110 s; without it, four were.
Each commit ended the pins of the fold's files, so their transfer of 3 s started again in each of the 30 attempts. A retry now pins them through 30 commits.

**Cost.** The files of a retried fold that is discarded stay for up to 30 commits. Commits that leave no gap for building and swapping one state can still discard a fold.

**Test.** `tests/core/folding/test_concurrent_commits.py`.
