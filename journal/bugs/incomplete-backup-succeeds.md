# `backup` succeeded without a lost generation

Found by a model that fixed the handling of read errors. On a single site that had lost the blobs of a retained generation, or the
trusted validation rows, `backup` left them out and exited 0. A script could then delete the last backup that held them.

**Cause.** The command printed what the core had listed, and did not compare that list with the state.

**Fix.** The command writes the rest, names each retained or pinned generation and the validation rows that the backup lacks, and
exits 2. It compares on the operator's machine, so this also works with a core of release 0.3.

**Cost.** Backups fail until the lost generation is restored, unpinned or no longer retained.

**Test.** `tests/core/store/test_incomplete_backup.py`.
