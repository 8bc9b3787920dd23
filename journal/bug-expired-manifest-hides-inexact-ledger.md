# An expired manifest hid that a ledger descends from release 0.2

Found by a model that read the [earlier fix](bug-inexact-ledger-drops-deltas.md), and reproduced in virtual time. An operator rolled back twice to a generation of release 0.2,
pinned the first rollback, and the fleet learned after each. Once the other manifests had expired, the search for duplicates named the only generation with
a delta of the first branch, so a recovery would have dropped it.

**Cause.** The second branch's ledger lists the deltas of both. Only the manifests of the 0.2 generation and of the second rollback showed that. The
pinned rollback has the same weights, so the ancestry looked complete without them.

**Fix.** A tip's ledger is no proof of a second fold if a later fold among its ancestors is linked to the earlier ones only through another lineage.

**Cost.** In that case, a delta that really was folded twice stays in both branches. It is still once in each generation.

**Not covered.** Two automatic rollbacks to the same 0.2 generation share a lineage, so the rule does not see a missing second one. That was not reproduced:
the first rollback normally replaces that generation as a target.

**Test.** `tests/core/recovery/test_expired_inexact_ledgers.py`.
