# A `publish` that did not fit filled the core's disks for good

Found by a model that tested the core. Restarts did not help.

**Cause.** Nothing checked the free space, and the pin of a failed import never ended. After a restart, garbage
collection needed the state, and reading the state needed a checkpoint write.

**Fix.** Imports, proposals and repairs must leave a reserve. A pin ends when its upload finds the disk full, or after
10 minutes without progress. A single site that cannot rewrite its checkpoint syncs it instead. A node without a store
deletes its unpinned partial blobs and etcd's old log.

The refusal was first a retryable error. `publish` then never ended: the specs were collected and uploaded again, and
each such success reset its timeout.

**Cost.** An import needs twice its size, or its size and 256 MiB. An upload that is interrupted for longer than 10
minutes may start over.

**Test.** `tests/core/store/test_disk_faults.py`.
