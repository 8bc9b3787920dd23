# The simulation's checker raised KeyError for an archived branch

Found by simulation seed 9353. This was a fault of the simulation.

**Cause.** The checker loads manifests only from a current state of the core. At its first look, the core was still restarting, so it had none.
It then looked up the manifest of each archived branch.

**Fix.** A branch whose manifest the checker has not loaded does not count as restorable.

**Test.** `test_archived_branch_is_not_restorable_before_the_checker_has_read_a_state` in `tests/lab/simulation/test_simulation.py`.
