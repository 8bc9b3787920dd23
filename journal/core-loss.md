# Losing every core disk

## Problem

Three core nodes that were restored together formed a quorum and trusted it. With the most advanced hub disconnected,
generations 4 to 9 got two hashes and 7 acknowledged deltas were never folded. Reading the code showed two more faults. A
hub deleted a delta when one machine held only the *manifest* that folded it, and recovery waited forever for weights that
no hub had downloaded.

## Decisions

A state without two matching watermarks cannot be replaced until the hubs have reported. The store enforces that, because
a flag that a loop sets left a window: in a trace, a rollback started 0.2 s after the new cluster and 1.3 s before the flag.

Recovery continues from the newest generation whose ledger and models some hub stores, and hubs delete deltas only when
two machines store such a generation. Later generations are a lost branch, and their deltas are folded again.

The remaining options were compared on paper.

| Next generation number | Why not |
| --- | --- |
| The newest reported, plus one | An excluded hub, or the silent third machine of a hub, may hold more |
| Commit at most N beyond what every hub has reported, and skip N | A second restore of the same copy skips to the same number |
| Always skip after a start without watermarks | Every reboot of a single site would make the numbers jump |
| A million plus the seconds since 2026, unless every machine has reported and agrees | Chosen. The first skip does not depend on the clock. A repeated one needs a clock that has advanced by more seconds than there were commits |

For two nodes without watermarks, a confirmed command could be on the absent node and on a restored disk only. So a
command returns after a hub has stored its release. Waiting also when *no* hub is connected would be strictly safe, but
would block a rollback during a network outage. That case remains: such a command is lost if both of its disks are.

A hub that reaches only the follower relays through it. The hub chooses the relay, after both direct calls have failed.
If the follower forwarded by itself, half of all batches would cross the link between the sites.

## The simulation

Its store was a set of registers that were never lost, so none of this was simulated. It now runs the production
supervisor and checkpoints on a model of etcd clusters. An audit archive misses generations whose sites lose their disks,
so the checker copies each generation from the leader's disk before the commit.

In its first 2,000 seeds, at least three stalled in a case that no scripted test had: the checkpoints were current, but
every copy of a blob was corrupt. Such a core now recovers from the hubs too. One of them also showed that recovered
blobs stayed on the leader alone until after the commit.

A drill on real daemons then counted six deltas as lost. Their generation had been recovered, but the core was killed before
it archived the receipt. Hubs now keep the receipt with the ledger, and a site archives at the commit instead of at its
next heartbeat.

An independent check then lost 25 deltas by restoring the core just after a rollback. Recovery had not fetched the
abandoned lineage, although hubs still held it. The simulation's checker had excused every loss that the core reported
after a recovery, so it could not have found this. It now excuses one only if no hub had the lineage on two machines.

Two more seeds failed with several losses within a minute. In one, the epoch had not followed the clock because the
checkpoint was current, so a skip repeated a number. In the other, a skip of one number made hubs wait for its manifest.
