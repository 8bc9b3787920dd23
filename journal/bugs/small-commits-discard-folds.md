# Any small commit discarded a fold in progress

Found by a model testing the core. While a script repeated `pin`, the core computed nine folds in 75 s, and committed none.

**Cause.** The state is one compare-and-swap. After a conflict, the round was computed again, once.

**Fix.** The finished fold is applied to the newer state, up to 30 times, if its parent, the head, the released generation, the samples and the trusted rows are unchanged.
Otherwise it is computed again. Giving the fold priority over other commits would delay a rollback.

**Cost.** None. Commits that follow each other faster than the fold's files are replicated can still discard it.

**Test.** `tests/core/folding/test_concurrent_commits.py`.
