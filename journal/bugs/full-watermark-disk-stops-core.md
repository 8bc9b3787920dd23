# A full watermark disk stopped a restored core node at its start

Suspected by a model that read the code. A core node whose watermark was restored from a file backup onto a full file system exited with `ENOSPC` at each start.
It never trusted the restored stamp.

**Cause.** The node replaces a restored stamp through a temporary file, and its `WatermarkDisk` did not use the [spares](full-hub-disks-block-rollback.md).

**Fix.** It uses them. A backup may lack the spares, so a stamp that still cannot be written is replaced in memory; the next start detects it again.
The record of the stamp's change time is overwritten in place, because truncating it first would release its block.

**Cost.** None measured. Without a spare, the node starts, but cannot lead until it can write its stamp.

**Test.** The tests with `full_file_system` in their names in `tests/core/store/test_watermark_disk.py`.
