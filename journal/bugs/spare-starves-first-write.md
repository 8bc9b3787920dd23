# A spare took the last free blocks, and the other watermark files were never created

Found by a model that tested [the larger spares](spare-file-lacks-blocks.md) on daemons; no release has the bug. With an empty watermark
directory and 32 KiB free, a tower stayed `not_ready`, hub machines recorded no activation, and the core suspended its commits.

**Cause.** The spare of the first file took every free block, up to 32 KiB. The next file had neither a block nor a spare.

**Fix.** With less than 1 MiB free, a spare gets twice its file's size, as in 0.4.2. A write through the spare still regains the blocks that it released.

Truncating the other spares after a failed write was rejected without a trial: another process can take the released blocks.

**Cost.** A spare that was created with so little room limits its file's growth as in 0.4.2, until a start or a write finds 1 MiB free.

**Limit.** The free space does not reflect a user or group quota, under which each spare still takes up to 32 KiB.

**Test.** `test_spares_leave_room_for_new_files_on_a_nearly_full_file_system` in `tests/storage/test_spare_file_disk.py`.
