# An old refusal kept two core nodes from forming a cluster

Suspected by a model that read the code, and reproduced in virtual time. A node was refused by a peer with another fleet file, and still joined a cluster that
the third node proposed. Later all three ran together. When that peer failed and the third node rebooted, the core stayed down.

**Cause.** A node with a quorum polls no peer, so it kept the refusal, and proposed no cluster.

**Fix.** A refused node runs no member, and offers no checkpoint. It therefore keeps polling, and the peer's next answer ends the refusal. A node with a
quorum pings its peers every 2 s, so that it notices a new refusal.

**Cost.** One small call between core nodes (`etcd.ping.v1`). A node whose fleet file lacks a peer stops that peer's member, even if the peer has a quorum.
So a site that returns with a file from before the replacement of another node stops commits, until it has the current settings.

**A peer that was stopped.** The refusal outlasts the peer, as a second model that read the code suspected. That stays: a removed node sees the same while the
remaining site is down, and a timeout would let it form a second core. But a node that was refused from its start logged nothing, and the condition told even a removed
node's operator to give the peer the old fleet file. The node now logs `core_node_refused`. The event, the condition and the runbook give the remedy for both cases.

**A restart forgets the refusal.** A third model suspected that; it is no further bug. A restarted node that reaches the peer is refused again before it proposes a
cluster. One that does not is in the state of a removed node that has [never reached the site](removed-nodes-form-second-core.md), or has an old disk, and a stored refusal
would prevent neither. It would also remove the remedy above: if the refusing peer never returned, no restart could restore the quorum.

**Test.** The tests that start with `test_refusal_` in `tests/core/recovery/test_regrown_core.py`.
