# Replacing the core's disks one at a time dropped a queued import

Found by a model that tested the core. An import waited behind a paused canary. Each core node got an empty disk after the
previous one's `recovery_finished`, and the import never committed.

**Cause.** Garbage collection kept the blobs of a queued import, but the repair did not fetch them.

**Fix.** The repair fetches them, after the retained generations, and `recovery_finished` waits for them.

**Cost.** The third core node downloads an import when it is queued, and not only when it commits.

**Test.** `tests/core/store/test_queued_import_repair.py`.
