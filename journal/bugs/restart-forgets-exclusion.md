# A restart during a recovery undid `exclude`

Found by a model that tested the core. The site restarted while it read a large model back, and waited for the excluded hub again.

**Cause.** The core commits nothing before the recovery ends, so only the leader's memory held the exclusion.

**Fix.** The leader writes it to its disk, with the hash of the state that the recovery started from, and the follower copies it. Each deletes it when the recovery ends.

A model that tested this fix showed that a restored machine image still lost it: after a restart, such a site sees no need for a recovery until a hub
reports, and deleted the file meanwhile. It now stays until the state changes.

**Second fix.** A site that was down from during a recovery until the other two nodes lost their disks again still had the file, and applied it to a second recovery from the
same state. An exclusion now names the store's epoch. It carries over to another epoch only if every site holds it, because the site that ends a recovery deletes its own.

Reading the code showed two more ways in which an `exclude` applied again:

| Case | Fix |
| --- | --- |
| A disk is restored from a copy that was made during the recovery | The watermark directory records the epoch of the last exclusion that ended |
| A site remembered the operator's clock, and skipped numbers after a later reboot of its peers | That skip needs an `exclude` in the same epoch |

**Cost.** Two small files and one call between the sites. The operator must repeat the command after a failover within a heartbeat interval of it, or if the store starts again
while a site lacks the exclusion. `status` then names the hub again. A copy from during a recovery still applies it if the watermark is lost too: that equals a reboot.

**Test.** `tests/core/recovery/test_exclusions.py`.
