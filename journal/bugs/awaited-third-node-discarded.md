# The core waited for its third node, and then deleted that node's newer data

Found by a model that tested the core. Two nodes started from machine images with their watermarks, and waited for the third, because a hub had a newer release.
The third joined with its intact disk, and deleted its newer generations and the validation rows.

**Cause.** A joining node restarted the cluster only with a checkpoint of another set of nodes. The images had also started a later epoch, so their version was the higher one.

**Fix.** A joining node states the release sequence of a checkpoint that matches its watermark. If that is above the state of a cluster that has rebooted and that no hub
has confirmed yet, the cluster starts again from that checkpoint, and asks the hubs.

**Cost.** The request to join has a new field with a default. After a power loss during a commit, the third node can hold a commit that was never used. If it returns before a hub has
confirmed the other two, the core recovers from the hubs needlessly.

**Limit.** Snapshots that include the memory show no reboot, so this does not detect them.

**Test.** `test_two_restored_images_continue_from_the_intact_third_node` in `tests/core/recovery/test_numbering.py`.
