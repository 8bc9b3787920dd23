# A generation with a refolded delta returned

Found by a model that tested the core. A void fold returned as the base of a late delta, and `restore` returned a fold of which only some deltas had been folded again.
The check for the second case had been [removed from its test](delta-in-two-generations.md).

**Cause.** Hubs' offers were checked only after `exclude`, and not for a base. `restore` left a fold out only if all its deltas were repeated, and an old disk was not checked.

**Fix.** All three sources pass `list_refolded`, which compares receipts with the ledgers of the other branch. For a base, the core prefers the archive, which has only final folds.

**Open.** The core still releases such a fold if the newest `rollback` names it. A second fold goes unnoticed if the receipts of both folds are gone.

**Cost.** A fold cannot be split, so the other deltas of such a fold stay in the backup or at the hub. Before, they returned together with a duplicate. A pin no longer overrides the check.

**Test.** `tests/core/recovery/test_duplicates.py` and `test_void_folds.py`. An expected failure shows the cost.
