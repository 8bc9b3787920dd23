# Two full hub disks kept a rollback from healthy towers

Found by a model that tested the operator's tools. By default, a hub machine's data and watermark share a file system. With two of
them full, the towers still served the rolled-back generation after 60 s, awaiting two records of the activation.

**Cause.** The activation register is in the watermark, and `write_file` needs space for a temporary file. A tower's own watermark
had the same fault.

**Fix.** Each watermark file has a preallocated spare of twice its size. After `ENOSPC` or `EDQUOT`, the
writer overwrites the spare and exchanges the two files atomically, so the old blocks become the next spare. A reserve file that is deleted on
demand was rejected: the process that fills the disk takes its blocks, and on ext4 they may count toward the blocks reserved for root.

**Cost.** Twice the watermark's size in space. A write still fails on a full copy-on-write file system, without `RENAME_EXCHANGE`, or
if the file [outgrows its spare](spare-file-lacks-blocks.md).

**Test.** `tests/storage/test_spare_file_disk.py`.
