# A rolled-back canary's pending delta was folded into the restored weights

Found by a model that tested the deltas. The next generation served it.

**Cause.** A rollback to the released generation continued its lineage, and a canary is not yet the head of a lineage.

**Fix.** The rollback starts a lineage, and makes the canary the head of the old one.

**Cost.** The pending deltas of the other towers go to that unserved branch too.

**Test.** `tests/core/release/test_rollback_ancestry.py`:
`test_pending_delta_of_a_rolled_back_canary_is_folded_into_the_canary`.
