# After an upgrade from 0.2, a recovery dropped the only generations with some deltas

Found by a model that tested the recovery. A fleet returned to a generation of release 0.2, and learned. After the core's next recovery, the earlier
branch was gone, and 11 acknowledged deltas were in no retained weights. `restore` also omitted generations as "folded again".

**Cause.** A successor of a generation without an exact ledger inherits the core's ledger, which lists the deltas of all branches. The search for
duplicates took such a ledger as proof of a second fold.

**Fix.** A tip's ledger is no proof if a listed ancestor has no exact ledger, or if a later copy among its ancestors has a ledger that no earlier one has.
This also covers the ledgers that releases 0.3 to 0.4.1 have committed.

**Cost.** While such an ancestor is listed, a delta that really was folded twice stays in both branches. It is still once in each generation.

**Test.** `test_ledger_that_descends_from_an_inexact_one_proves_no_second_fold` in `tests/core/recovery/test_duplicates.py`.
