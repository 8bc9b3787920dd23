# A read error during a recovery deleted a pinned generation

Found by a model that tested the core on daemons. One blob of a pinned generation, which the hubs no longer held, returned an I/O error for the 6 s of a recovery.
The core dropped the generation, and garbage collection deleted its intact files. A reboot of a single site while one hub machine was down sufficed.

**Cause.** The recovery took a blob for lost if no peer or hub had it and the local store could not verify it. It waited for a peer's read error, but not for its own.

**Fix.** A blob that has a file is not lost. The recovery waits until the file is readable, another node supplies a copy, or the operator moves it.
It does not wait for a receipt or a patch, whose file stays with the generation.

**Other uses of `list_missing`.** Backups and repair already check for a file, and uploads replace it. An unreadable receipt can keep a branch whose deltas were folded
again, and can make `delta show` omit the generation's number. Neither deletes anything.

**Cost.** A permanently unreadable last copy of a retained generation blocks the recovery, rollbacks included, until the operator moves the file.

**Test.** `tests/core/recovery/test_read_errors.py`.
