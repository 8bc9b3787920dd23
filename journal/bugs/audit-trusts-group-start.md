# The audit took a manifest's word for a group of folds

Found by a model reading [the change that groups folds](one-replaced-lineage-per-period.md). The audit's staleness check omitted every generation with a `group_start`, so it would have passed a core that grouped served generations.

**Fix.** Like the lab's checker, it accepts a group only if its members are folds of different lineages that no tower has run.

**Test.** `test_audit_verifies_the_group_that_a_manifest_claims` in `tests/lab/checker/test_audit_staleness.py`.
