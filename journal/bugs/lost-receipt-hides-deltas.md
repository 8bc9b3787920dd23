# One corrupt receipt made `delta show` fail for all older deltas

Found by reading, by a model that tested the core.

**Cause.** The search through the receipts ended at one that no core node held.

**Fix.** It skips that receipt. A delta of that generation is `folded`, without a number.

**Cost.** None.

**Test.** `test_lost_receipt_does_not_hide_an_older_delta` in `tests/core/release/test_operator_calls.py`.
