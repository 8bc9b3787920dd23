# An import could wait without being in the queue

Found by a model that read the importer, and reproduced in virtual time.

**Cause.** If its commit into the queue met another commit, the import slept for a heartbeat before the next attempt. A `publish --skip-canary` in that time
could not supersede it, so its command would have replaced the newer import.

**Fix.** An import waits only after it is in the queue.

**Cost.** None.

**Test.** `test_import_is_queued_at_once_after_a_conflict`.
