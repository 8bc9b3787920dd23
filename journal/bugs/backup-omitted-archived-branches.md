# `backup` omitted the archived branches

Known before, and shown by a model that tested the operator's tools. After the loss of a single site's machine and `restore`, no generation had those branches' deltas.

**Cause.** The backup's index listed only retained generations.

**Fix.** It also lists the tips in both archives. The command copies each from either site, and names those that it cannot. `restore` writes them to the leader's archive.

**Cost.** A backup grows by each archived branch: its trainable tensors, or a whole pair for another import. `restore` of such a backup needs a leader with an archive.

**Test.** `test_recovery_without_the_archive_waits_for_a_backup_or_for_the_operator` in `tests/core/recovery/test_archived_branches.py`.
