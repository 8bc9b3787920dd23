# A restart during a recovery undid `exclude`

Found by a model that tested the core. The site restarted while it read a large model back, and waited for the excluded hub again.

**Cause.** The core commits nothing before the recovery ends, so only the leader's memory held the exclusion.

**Fix.** The leader writes it to its disk, with the hash of the state that the recovery started from, and the follower copies it. Each deletes it when the recovery ends.

A model that tested this fix showed that a restored machine image still lost it: after a restart, such a site sees no need for a recovery until a hub
reports, and deleted the file meanwhile. It now stays until the state changes.

**Open.** A site that is down from during a recovery until the other two nodes have lost their disks again still has the file, and the second recovery starts from the
same state. It then continues without that hub, whose commands apply only when it returns. Only the hubs' releases could show that the first recovery ended. Ending an exclusion
at a newer report was considered and not built: a machine that merely reports late would undo the command. An expected failure shows the case.

**Cost.** One small file and one call between the sites. A failover within a heartbeat interval of the command still loses it; `status` then names the hub again.

**Test.** `tests/core/recovery/test_exclusions.py`.
