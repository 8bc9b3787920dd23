# A hanging archive blocked rollbacks and commits

Found by a model that tested the operator's tools. While `--archive` hung like a hard NFS mount, one `rollback --to` blocked every later rollback.
A few `delta show` commands used up the site's threads, and then nothing committed. `status` listed no problem.

**Cause.** No access to the archive had a timeout. A hang could also stop a node's start, the rounds at the branch limit,
the fallback to the hubs for a lost model, and all jobs of a tower.

**Fix.** `ArchiveDisk` runs each call in a daemon thread and turns a hang into an `OSError`, so the handling of a failing archive applies.
Until that call returns, further ones fail at once. A review of that handling found two more mistakes:

- An error at the branch limit made the leader resign, and stopped the rounds of all lineages. The tip now counts as not archived.
- `delta show` skipped an unreadable ledger, and could answer `expired` for an archived delta. It now fails with the read error.

**Second fix.** A model that tested this fix found that an archive that was only slow still used up the threads: each retry of `delta show` started another search.
A site now runs one search at a time, and other lookups that need the archive retry.

**Cost.** The first calls still wait for their timeout: a `rollback --to` can delay another rollback by 10 s, and a tower's jobs wait 30 s.
An archive that needs longer counts as failing. If a call never returns, the node needs a restart to use the archive again.
A page fault in a blob that `rollback --to` has just verified and mapped has no timeout.

**Test.** `tests/core/store/test_hanging_archive.py`, and `test_hanging_archive_blocks_no_later_job` in `tests/background/test_process.py`.
