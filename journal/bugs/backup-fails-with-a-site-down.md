# `backup` wrote nothing restorable while a site was down

Found by a model that tested the fix of [the omitted branches](backup-omitted-archived-branches.md), which had caused it.
The running site's archive lacked a branch, as after its replacement or a `restore` at the other site. `backup` failed after 30 s, and wrote no index.

**Cause.** The client treated a branch as missing only once both sites had refused it. A stopped site never does.

**Fix.** The index names the tips that no connected site lists, and the client does not ask for them. For a damaged branch, one refusal and the other site's timeout count as missing.

**Cost.** `BackupIndex.absent_tips`. Each damaged branch delays such a backup by 30 s.

**Test.** `test_backup_is_written_while_only_a_stopped_site_has_an_archived_branch`.
