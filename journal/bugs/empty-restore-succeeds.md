# `restore` succeeded without a generation

Found by a model that tested the operator's tools, by reading the code. If the deltas of all the backup's generations had been folded
again, `restore` listed them as left out and exited 0.

**Cause.** The core refuses an empty result only before it removes such duplicates, and the command did not check its result.

**Fix.** The command prints its result and exits 2 if no generation has returned. The core still commits, because the backup's
pause, pins and validation rows must return.

**Cost.** None.

**Test.** `tests/cli/test_restore.py`.
