# The simulated operator never deleted an unreadable delta on a hub

Found by simulation seeds 5195, 5333 and 5693: `convergence`, because one hub machine still stored a delta. This was a fault of the simulation.

**Cause.** In each seed, one machine had stored a delta, and that file became unreadable before a peer copied it. The delta was never acknowledged, and
the tower discarded it from its full outbox. The machine kept the file and reported `deltas_unreadable`, as it must: the file may be intact, and
the machine cannot tell that no second copy was ever acknowledged. The [runbook](../../docs/runbook.md#a-disk-returns-read-errors) has the operator remove it, but the simulated one
did so only on towers and core nodes.

**Fix.** After 15 minutes of draining, the simulated operator deletes such a file. The condition must name it, no other node may hold the delta, and the delta must not be
acknowledged by a hub, even if its tower never got that response, refused or folded. The condition names one file, so the operator repeats the step. Any other remaining file still fails the seed.

**Test.** `test_operator_deletes_only_the_unreadable_last_copy_of_an_undecided_delta` in `tests/lab/simulation/test_simulation.py`.
