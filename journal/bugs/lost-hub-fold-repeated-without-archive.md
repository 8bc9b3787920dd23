# The final fold of a lost hub was repeated while no archive was reachable

Found by models testing the core. The core lost its disks, and the only hub with a final fold was destroyed and removed while the archives were unmounted or lost. The other hubs' deltas of that fold were folded again.
A later `restore` then [left the fold out](refolded-generation-adopted.md) with the destroyed hub's deltas, or released it with duplicates if the newest `rollback` named it.
If the hub was rebuilt with empty disks before the recovery, even a mounted archive was not read.

**Cause.** The end of a read-back took an empty archive as evidence that no such fold exists, and read the archives only after `exclude`.

**Fix.** The second fold is prevented, because it cannot be undone. `ReadBack.has_lost_hub` records that a hub which may alone have stored a fold was removed or emptied. Hubs then hold their older deltas until the core has read an archive
with the file `in-use`. A site writes that file only while no read-back is open, so neither a new archive nor the directory below a mount point gets it in time. If the archives are lost, `restore` now precedes the second fold, and `release.expire_branches` ends the wait.

| Option for a fold that has been repeated in part | Why it fails |
| --- | --- |
| Subtract the repeated deltas | Needs their raw form, which hubs delete after the second fold. The first patch is also rounded, so no receipt could reproduce the result |
| Keep each hub's sum with a fold | About 40 MB for each of 60 hubs in every generation and backup, and a hub's sum can be repeated in part too |
| Fold the held deltas on a branch of their own, and drop it if the first fold returns | That branch also has the deltas that arrived after the first round had closed |
| Adopt the fold with its duplicates, as release 0.5.0 did | Trades one broken promise for the other. Leaving it out destroys nothing, because the backup or the hub keeps it |
| Take the archive's old manifests as the evidence | The recovered core writes the recent ones into an empty archive at once |
| Require both archives | Holds the deltas after every loss of a site |

**Open.** The second fold still happens if the operator sets `expire_branches` before `restore`, if no site has an archive, or if the one reachable archive has missed the fold. The two expected failures in `test_duplicates.py` show what follows.

**Cost.** After the loss of the core's disks, a hub and both archives, the older deltas wait for the operator, and `backup` exits with 2 meanwhile. Learning continues. One byte in a release during a read-back.

**Test.** `test_fold_of_a_lost_hub_is_not_repeated_while_archives_are_unmounted` and `test_fold_of_a_removed_hub_waits_for_its_backup_after_the_loss_of_the_archives` in `tests/core/recovery/test_duplicates.py`.
