# `rollback` skipped the newest healthy generation after a rollback was undone

Found by a model that tested the core. `rollback`, `rollback --to 3`, `rollback` restored generation 1 instead of 2.

**Cause.** A rollback removed generations from the released ones for good, and overwrote their verdicts. Hubs likewise
counted an undone rollback.

**Fix.** Each rollback traces its ancestry through the records. What is not on that path is rolled back, and what is on
it gets its earlier verdict again. The trace stops at a missing record, so it never brings back a generation across an
unknown rollback.

**Cost.** None.

**Test.** `tests/core/release/test_rollback_ancestry.py`: `test_undone_rollback_discards_nothing`.
