# An expired manifest hid that a ledger descends from release 0.2

Found by a model that read the [earlier fix](inexact-ledger-drops-deltas.md), and reproduced in virtual time. An operator rolled back twice to a generation of release 0.2,
pinned the first rollback, and the fleet learned after each. Once the other manifests had expired, the search for duplicates named the only generation with
a delta of the first branch, so a recovery would have dropped it.

**Cause.** The second branch's ledger lists the deltas of both. Only the manifests of the 0.2 generation and of the second rollback showed that. The
pinned rollback has the same weights, so the ancestry looked complete without them.

**Fix.** A tip's ledger is no proof of a second fold if a later fold among its ancestors is linked to the earlier ones only through another lineage.

**Cost.** In that case, a delta that really was folded twice stays in both branches. It is still once in each generation.

**Open.** Two automatic rollbacks to the same 0.2 generation share a lineage, so the rule does not see a missing second one. One case of the test commits both
directly, and is expected to fail. In a fleet, the first rollback normally replaces that generation as a target.

**Failed attempt.** A ledger was also no proof if the tip's first ancestor after the suspected duplicate was a fold whose preceding manifest was missing.
That passed this case, but kept a real second fold in `test_old_disk_loses_its_fold_when_an_excluded_hub_returns_a_larger_one`, so it was undone.
An exact rule needs the number of a fold's parent, which manifests [now state](../generation-graph.md).

**Test.** `tests/core/recovery/test_expired_inexact_ledgers.py`.
