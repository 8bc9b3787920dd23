# A site that reached only the witness kept the lead

Found by a model testing the core. No rollback reached a tower while the partition lasted, although the other site reached the witness and every hub.

**Cause.** An etcd member needs a direct link to Raft's leader, and no election starts while that leader has one follower. The connected site therefore
had no quorum, and never compared the sites' tower counts. The simulation's etcd had no leader, so it could not show this.

**Fix.** A node with a quorum that cannot reach one peer asks the other to ping it. If that succeeds, the forwarding node has both links,
and gets Raft's leadership. At first the node without a quorum started this, which [failed during an upgrade](old-site-without-link-to-raft-leader.md). The simulation's etcd now has a leader.

**Rejected.** Tunnelling etcd's traffic through the third node needs a new wire protocol, and puts two members' traffic on one budget. A leader
that stops its member when it hears no tower would also stop the only quorum during an outage of all hubs.

**Cost.** A site can lack a quorum for about 5 s after the cut. Both forwarding methods are new, so Raft's leader and the node with both links must be upgraded.

**Test.** `tests/core/recovery/test_cut_links.py` cuts each link and each pair of core links, with each Raft leader, and before a reboot.
`test_etcd_cluster.py` moves a real leader.
