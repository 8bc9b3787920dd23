# Restored models claimed the deltas of another generation

Found by the simulation, in 1 of about 400 seeds with extra core losses. An acknowledged delta ended in no retained generation.

**Cause.** `read_ledger` returns the core's ledger if a generation names the same blob. During a `restore`, the state still named the
blob from before the backup's ledger was merged. The released rollback so got the merged ledger, without those deltas in its weights.
Hubs deleted a delta that it listed, and its real generation was lost with the next disk.

**Fix.** The state names no ledger between a merge and its commit.

**Cost.** None.

**Test.** `test_restored_models_do_not_claim_the_deltas_of_another_generation` in `tests/core/recovery/test_duplicates.py`.
