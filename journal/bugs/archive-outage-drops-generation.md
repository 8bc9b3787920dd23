# A generation without its receipt was deleted unarchived after an archive outage

Found by a model that tested the fix of [lost patches](lost-patch-blocks-archive.md). While the archive was read-only, a generation lost its receipt and then
expired. The archive never received it, `status` reported nothing, and `rollback --to` failed.

**Cause.** The archiver omitted only the receipts and patches that the last repair had failed to fetch. A repair covers only retained generations,
so the expired one counted as incomplete and left the queue.

**Fix.** A generation that is not retained is archived if it lacks only its receipt or patches.

**Cost.** An audit cannot recompute such a generation from that archive.

**Test.** `test_generation_without_an_audit_blob_outlasts_an_archive_outage` in `tests/core/recovery/test_archived_branches.py`.
