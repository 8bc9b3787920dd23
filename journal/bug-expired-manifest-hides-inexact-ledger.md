# An expired manifest hid that a ledger descends from release 0.2

Found by a model that read the [earlier fix](bug-inexact-ledger-drops-deltas.md), and reproduced in virtual time. An operator rolled back twice to a generation of release 0.2,
pinned the first rollback, and the fleet learned after each. Once the other manifests had expired, the search for duplicates named the only generation with
a delta of the first branch, so a recovery would have dropped it.

**Cause.** The second branch's ledger lists the deltas of both. Only the manifests of the 0.2 generation and of the second rollback showed that. The
pinned rollback has the same weights, so the ancestry looked complete without them.

**Fix.** A tip's ledger is no proof of a second fold if a later fold among its ancestors is linked to the earlier ones only through another lineage.

**Cost.** In that case, a delta that really was folded twice stays in both branches. It is still once in each generation.

**Second fix.** Two automatic rollbacks to the same 0.2 generation share a lineage, so that rule did not see a missing second one. The test reproduces this
by committing both directly; in a fleet, the first normally replaces that generation as a target. A ledger is now no proof either if the tip's first ancestor after
the suspected duplicate is a fold whose preceding manifest is missing.

**Open.** A retained generation of another lineage between the second rollback and that fold hides the gap, because a manifest does not name a fold's parent.
Counting every gap was rejected without a trial: each recovery skips numbers, so real second folds of a replaced lineage would stay. One case of the test is expected to fail.

**Test.** `tests/core/recovery/test_expired_inexact_ledgers.py`.
