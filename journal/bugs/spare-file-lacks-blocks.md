# A watermark's spare lacked the blocks for a write to a full file system

Suspected by a model that read the code, and reproduced on a tmpfs. The write failed with `ENOSPC`, as without [spares](full-hub-disks-block-rollback.md), in two cases.

| Case | Cause |
| --- | --- |
| The directory was copied by a tool that makes files sparse | The spare's size was taken as proof of its allocation |
| The file grew past a block boundary while the file system was full | A small file's spare had one block. After a write through the spare, the next one had only the blocks of the old version |

**Fix.** The spare is allocated at each start and after each write, whatever its size, to at least 32 KiB [if there is room](spare-starves-first-write.md). After a write through the spare, that takes back
the blocks that the truncation released.

Reserving blocks beyond the end of the file itself was rejected without a trial: it changes the change time, by which a core node detects a restored stamp.

**Cost.** 32 KiB per file, and eight `fallocate` calls per write. Another process can take the released blocks in between. The file can
then be replaced as before, but cannot grow past its last block.

**Test.** The tests of a sparse spare and of a growing file in `tests/storage/test_spare_file_disk.py`.
