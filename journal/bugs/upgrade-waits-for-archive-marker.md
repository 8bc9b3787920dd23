# An upgrade during a read-back held deltas although the archives were intact

Found by a model testing [the wait for an archive](lost-hub-fold-repeated-without-archive.md). A fleet of release 0.5.0 had excluded a hub, and was then upgraded. When that hub booted again, `hubs_unread` said that
no site had an archive from before the recovery, and the older deltas stayed `saved`. Its advice, `release.expire_branches`, permits the deletion of branches.

**Cause.** Release 0.5.0 does not write `in-use`, and this release writes it only while no read-back is open. The read-back waited for the file, and the file for the read-back.

**Fix.** A site that starts with an earlier release's state writes `in-use-before-upgrade` if its archive has manifests, before it archives anything itself. The name differs because a missing `in-use` also makes the site
[restore lost tip marks](tip-marks-lost-before-upgrade.md).

**Open.** The file is not written if the upgrade is also a reboot, because the archiver then first sees the recovered state. An empty directory that release 0.5.0 has filled during the read-back counts as an archive, as it did in that release.

**Cost.** One listing of the archive at the upgrade.

**Test.** `test_upgrade_during_a_read_back_waits_only_for_a_lost_archive` in `tests/core/recovery/test_duplicates.py`.
