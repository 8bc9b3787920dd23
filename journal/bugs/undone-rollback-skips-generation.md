# `rollback` skipped the newest healthy generation after a rollback was undone

Found by a model that tested the core. `rollback`, `rollback --to 3`, `rollback` restored generation 1 instead of 2.

**Cause.** A rollback removed generations from the released ones for good, and overwrote their verdicts. Hubs likewise
counted an undone rollback.

**Fix.** Each rollback traces its ancestry through the manifests. What is not on that path is rolled back, and what is on
it gets its earlier verdict again. The trace stops at a missing manifest, so it never brings back a generation across an
unknown rollback.

A model that tested this fix found two faults in it. The trace took the previous number as a fold's parent, so
`rollback --to` a withheld fold brought back an unrelated import; it now follows the lineages in the manifests. And an
import got `healthy` back without its open deferred validation; the state now remembers that, and a rollback resumes it.

**Cost.** None.

**Test.** `tests/core/release/test_rollback_ancestry.py`: `test_undone_rollback_discards_nothing`.
