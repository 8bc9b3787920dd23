# The fallback to a missed rollback kept a tower from a target that fitted

Found by a model that tested [the fallback](full-tower-misses-rollback.md) on daemons; no release has the bug. A full tower stored a large
model and ran a small one. It missed a rollback to the large model and a medium import, activated the rollback, and never the import.

**Cause.** The first `ENOSPC` selected the fallback, before any eviction. The large model became active, and so could not be evicted.

**Fix.** The tower copies the candidates into memory and evicts them like any other model. It falls back only if the target fails after
that eviction. Each download of a target clears the failure, so that an older target's failure selects no fallback.

**Cost.** The fallback takes one more download attempt, and its model is [written back](tower-write-back-never-evicts.md) from memory.
If another process has taken the freed blocks, a restart leaves the tower `not_ready` until the disk has room.

**Test.** `test_missed_rollback_is_skipped_if_its_successor_fits_after_an_eviction` in `tests/tower/generations/test_full_disk.py`.
