# A recovery could erase a suspicion with an older refutation

Suspected by a model that read the recovery, and reproduced on `merge_states` alone, without daemons. An import that replaces a suspect one can be cleared of that fault
while its own validation stays open, and later become suspect by itself. A core that had recovered from a state between the two events dropped the suspicion when a hub returned it.

**Cause.** The merge took the [refutation](refuted-suspicion-returns.md) of the state with the higher sequence for the later event. A new epoch has higher sequences, but can inherit an older refutation.

**Fix.** A refutation ends another state's suspicion only if the validation of that import has finished.

**Cost.** While the validation is open, a cleared suspicion can return until the validator repeats its comparison.

**Limit.** A finished validation still ends a suspicion from a later validation of the same import in a lost epoch.

**Test.** `test_only_a_finished_validation_ends_the_suspicion_of_another_epoch` in `tests/core/recovery/test_merge.py`.
