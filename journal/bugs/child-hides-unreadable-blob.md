# An unreadable blob on the leader stopped all rounds

Found by a model that tested [the core's child processes](core-evaluates-models-in-process.md), which caused it. A blob of 1.4 MB began to return read
errors. No round or import committed, and `status` listed no problem.

**Cause.** Only the child read the blob, through a store of its own. The site's store still trusted its earlier verification, so nothing repaired it.

**Fix.** If a child misses a blob, the site verifies the blobs of those models itself. That raises `blobs_unreadable` and starts the repair.

**Cost.** One more read of the models after such an error.

**Test.** `test_site_learns_of_a_blob_that_its_child_cannot_read`.
