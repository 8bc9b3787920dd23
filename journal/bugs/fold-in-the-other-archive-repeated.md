# A final fold that only the other site's archive had was repeated

Found by a model that tested the fix of [the late final folds](late-final-fold-taken-for-void.md). The core lost its disks, the only hub with a final fold was destroyed and
removed, and the leading site had a new archive. One delta of the fold was folded again, although `export` still returned the first fold. Another, which its tower had deleted, was `unknown`.

**Cause.** Before the end of such a read-back, the core searched only the leader's archive.

**Fix.** It searches both.

**Open.** No record names such a fold, so the core cannot tell an unmounted archive from a new one, or a stopped site from a destroyed one. Waiting for them would hold the deltas for good
after the loss of a site. If no reachable archive has the fold, its deltas are folded again, and `export` and `rollback --to` can later return the first fold.

**Cost.** The call `core.archived_last_folds.v1`, once for each such read-back.

**Test.** `test_fold_of_a_removed_hub_is_not_repeated_while_archives_are_unmounted`, with an expected failure for the open case.
