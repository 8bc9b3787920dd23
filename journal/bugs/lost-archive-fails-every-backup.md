# After the accepted loss of an archive, every `backup` failed

Found by a model that tested the fix of [the missing archive](missing-archive-counted-as-read.md), which had caused it, by following the runbook.

**Cause.** `release.expire_branches` ended the recovery's wait, but nothing recorded the loss. Once the setting was off again, each `backup` exited with 2 and each
later loss of the core's disks held the deltas again, until 32 further branches had left.

**Fix.** While the setting is on and every site answers, the leader removes the tips that no archive has from the release. `has_archived_tips` cannot be cleared, because
a hub's older release then looks like a missed command and starts a recovery. The loss of those tips is a command subject of its own instead.

**Cost.** With the setting on, one listing of both archives for each branch that leaves.

**Test.** `test_accepted_loss_of_the_archive_delays_no_later_backup_or_recovery`.
