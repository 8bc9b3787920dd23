# After an upgrade, `rollback` discarded the healthy generation before an interrupted import

Suspected by a model that reviewed [the end of an interrupted stage](rollback-after-lost-import-changes-nothing.md). A core of 0.4.0 or 0.3.0 lost its
disks while an import was on canaries, recovered, and was upgraded. `rollback` then restored the generation before the released one.

**Cause.** The import's stage counted as open only while `interrupted_baseline` was released. 0.4.0 does not store that field, in its state or at the hubs,
and 0.3.0 does not store `interrupted_import` either.

**Fix.** Without the field, the stage is open if a recovery committed the released generation, and its chain of `restores` leads to a generation before the
import. For 0.3.0, the import is that of the release from which the core recovered. Any later release ends the stage, as before.

**Cost.** No format changed. If only automatic rollbacks and a second recovery have followed the first, the stage counts as open again, and the first
`rollback` keeps the released content.

**Test.** `tests/core/release/test_upgraded_rollback.py`.
