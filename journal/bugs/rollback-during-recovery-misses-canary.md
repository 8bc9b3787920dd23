# A `rollback` that waited for a recovery discarded the healthy released generation

Found by a model that tested the core. An import ran on a canary when the site lost its disk. `rollback` restored the generation before the released one.

**Cause.** Between the recovery's commit and the repeated import, the release names no stage, so the default target was the rollback target.

**Fix.** An interrupted import counts as an open stage [until the next release](rollback-after-lost-import-changes-nothing.md).

With that fix alone, a rerun on daemons still served the import: the core had already begun to repeat it, lost the compare-and-swap to the rollback, and tried
again. Each attempt now checks that the import is still pending.

**Cost.** None.

**Test.** `test_rollback_before_the_repeated_import_restores_the_released_generation` and
`test_rollback_ends_a_repeated_import_that_has_started` in `tests/core/recovery/test_command_survival.py`.
