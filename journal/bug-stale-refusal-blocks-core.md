# An old refusal kept two core nodes from forming a cluster

Suspected by a model that read the code, and reproduced in virtual time. A node was refused by a peer with another fleet file, and still joined a cluster that
the third node proposed. Later all three ran together. When that peer failed and the third node rebooted, the core stayed down.

**Cause.** A node with a quorum polls no peer, so it kept the refusal, and proposed no cluster.

**Fix.** A refused node runs no member, and offers no checkpoint. It therefore keeps polling, and the peer's next answer ends the refusal. A node with a
quorum pings its peers every 2 s, so that it notices a new refusal.

**Cost.** One small call between core nodes (`etcd.ping.v1`). A node whose fleet file lacks a peer stops that peer's member, even if the peer has a quorum.
So a site that returns with a file from before the replacement of another node stops commits, until it has the current settings.

**Test.** `test_refusal_does_not_outlast_a_cluster_with_the_refusing_node` in `tests/core/recovery/test_regrown_core.py`.
