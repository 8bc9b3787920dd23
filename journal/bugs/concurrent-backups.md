# Two backups into one directory could not be restored

Found by a model that tested the operator's tools. Both commands exited with 0.

**Cause.** Each deleted the blobs that its own index did not list, and nothing excluded a second writer.

**Fix.** `backup` holds a lock on the file `backup-lock`, and checks under it that the directory has no index.

**Cost.** A backup that release 0.3 left unfinished cannot be resumed.

**Test.** `tests/admin/test_backup_directory.py`.
