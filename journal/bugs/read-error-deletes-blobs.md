# A read error deleted intact blobs

Found by a model that tested the core. Two seconds of `EIO` deleted 24 blobs, those of a pinned generation too, and
`backup` then reported success without them. During `rollback --to`, the same error deleted a blob from the archive.

**Cause.** `FileDisk` returned no data for `EIO`, so that a bad sector would count as corruption. The hash then failed,
and the store deleted the file.

**Fix.** The error is raised. An unreadable blob counts as missing, so that a verified copy replaces it, but it is not
deleted, and it is never a loss: a node that has such a file gives the core and operators an error instead of "absent".
A read error postpones garbage collection, because an unreadable spec hides its tensors. A store on an archive or a
backup deletes nothing on a read. An unreadable checkpoint is replaced only by the state of a live quorum; before, a
start overwrote it with an empty one.

Postponing the deletion of blobs was not enough. In the simulation, a hub dropped a generation with unreadable files from its
stored ones, and then pruned its manifest while the core had lost it. A hub machine now
[protects such a generation](unreadable-file-stops-collection.md).

**Cost.** A single site with a permanently unreadable checkpoint, manifest list or ledger waits for the operator, where
it used to recover from the hubs by itself. Towers postpone at most eight collections in a row.

**Test.** `tests/core/store/test_disk_faults.py`, `tests/storage/test_blob_store.py`,
`tests/generation/test_read_errors.py`.
