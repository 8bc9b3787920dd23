# An archived branch of release 0.5.0 went unnoticed if its mark was lost before the upgrade

Found by a model reading [the fix for missing archives](missing-archive-counted-as-read.md). Release 0.5.0 marked a tip only in the leader's archive. If that archive was replaced, the other site had the generation without a mark.
Once any other tip had a mark, a recovery missed its ledger, so its deltas could be folded again, and `backup` omitted it.

**Cause.** The marks were the only record, although the archive's manifests imply them.

**Fix.** Before a site first writes `in-use` into its archive, it marks each last fold there whose weights no retained generation has or extends. It does so only with a current state and no open read-back, when such a fold must have left the core.

**Open.** No record remains of a branch that no archive has.

**Cost.** One pass over the archive's manifests after the upgrade. The last fold before a gap in an archive is marked too, and enlarges backups.

**Test.** `test_tip_of_release_0_5_0_whose_mark_was_lost_before_the_upgrade_is_marked_again` in `tests/core/recovery/test_archived_branches.py`.
