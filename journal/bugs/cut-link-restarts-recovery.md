# With one link between core nodes down, a long recovery never ended

Found by a model testing the core. After a reboot, the nodes formed 13 etcd clusters in 220 s, and committed nothing.

**Cause.** A join request stops a cluster that has not recovered yet, so that the next one includes the third node's checkpoint. The proposer could not
reach that node, so it omitted one again.

**Fix.** The node with both links forwards statuses, and a proposer polls an absent node once more before it omits it. All three nodes then form one cluster.

**Rejected.** Letting the middle node propose gives one set of nonces two proposers, whose epochs can differ.

**Cost.** After a reboot, two nodes wait up to 3 s longer for a third that does not answer.

**Test.** `test_long_recovery_after_a_reboot_runs_once` in `tests/core/recovery/test_cut_links.py`.
