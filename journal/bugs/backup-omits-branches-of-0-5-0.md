# `backup` exited with 0 without the branches that release 0.5.0 had archived

Found by a model that tested the fix of [the omitted branches](backup-omitted-archived-branches.md), after an upgrade and the replacement of one archive volume.

**Cause.** Release 0.5.0 named no archived tip in the release, and marked each only at the leading site. An empty archive listed none, which `backup` took for "there are none".
The other site held the branches without marks, so a recovery could not read them either.

**Fix.** After the upgrade, each site copies the other's marks. If the release records such tips and no site lists any, `backup` exits with 2.

**Open.** Marks that were lost before the copy cannot be derived: an unmarked fold may be one that a recovery must still adopt. A later archived tip hides their absence.

**Cost.** One listing of the other site's tips after each start, in fleets where 0.5.0 archived a branch.

**Test.** `test_backup_has_or_names_the_tips_of_release_0_5_0_without_the_archive_that_marked_them`.
