# Writing a large hub model cost the leader its lease

Found by a model that tested the core, on real daemons. With a 196 MB model on disks of 12.5 MB/s, which stood for 2 GB at 125 MB/s, etcd's requests timed out during each commit, and 4 of 8 rounds were discarded.

**Cause.** One fsync submitted a whole tensor. etcd's log is on the same disk, its syncs queued behind that, and its requests time out after 2 s.

**Fix.** Files and partial blobs are synced after every 4 MiB. A partial blob is discarded if one of those syncs fails, because Linux reports a writeback error only once.

**Cost.** On a fast virtual disk, 512 MiB took 0.5 to 0.8 s instead of typically 0.3 to 0.4 s (three alternating runs of each path), on every kind of node.

**Test.** `tests/storage/test_large_writes.py`.
