# Learning restarted from the served weights after 32 withheld rounds

Found by a model that read the rollback, and reproduced in virtual time. In a fleet whose canaries have no traffic, each round builds on the withheld one
before it, until the 33rd or so did not.

**Cause.** The rollback after a withheld round traced the chain through the release records, of which the core keeps 64.

**Fix.** If the rollback only repeats the released generation, a withheld head of its lineage continues. Each earlier rollback has checked the rest of the chain.

**Cost.** None.

**Test.** `tests/core/release/test_withheld_rounds.py`.
