# `backup` and `fleet migrate` deleted the operator's files

Found by a model that tested the operator's tools, with its own files in `blobs/` and `.tmp/`.

**Cause.** The product took every file in directories with those names for its own.

**Fix.** `backup` accepts only an empty directory, or one with its lock file. Temporary files have a prefix, and only
those are deleted. Garbage collection deletes only files that are named like a blob.

**Cost.** None.

**Test.** `tests/admin/test_backup_directory.py`, `tests/storage/test_file_disk.py`.
