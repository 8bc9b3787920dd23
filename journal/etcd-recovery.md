# Running etcd on disks that go back in time

`watermarks.md` describes what replaced the wait for all three nodes, the barrier write and the reading of logs.

## Problem

Raft assumes that a member never forgets a vote or an entry. A core node can return with an old, empty or corrupt disk,
and cannot tell an old disk from a current one. Two members with old logs form a majority that lacks a commit, and the
core would then sign a second generation with the same number.

## Decision

A member is started once and never restarted.

- With a live quorum, a restarted node asks a peer to remove its old member and add a new one. The removal commits only
  on both other nodes, so they hold everything before the node deletes its log.
- Without one, all three nodes stop, each reads the state from its own log, and they form a new cluster from the newest.

The cost is availability: after two nodes restart, the core waits for the third. The core's whole state is one record
(`core-commit.md`), so a new cluster is seeded with one write and no etcd snapshot is restored.

| Option | Why not |
| --- | --- |
| Restart the member on its own log | Unsafe with an old disk |
| Continue from the most advanced node with `--force-new-cluster`, then add the others | It passes through a cluster of one, whose commits are on one disk, and a cluster of two |
| Ignore etcd's log, and sync our own copy of each state on two nodes before using it | A second replication protocol beside Raft |

These three were rejected on paper, not built.

## `--force-new-cluster` loses the last acknowledged write

A node reads its log by running it in isolation with `--force-new-cluster`, which discards the entries above the stored
commit index. etcd 3.4 syncs that index only together with the next entry. Experiment: three members, one transaction,
SIGKILL on all as soon as it returns, then read each log.

| | Logs that show the write, in 12 trials |
| --- | --- |
| Plain transaction | 0 of 3, every time |
| Followed by a write to a `barrier` key | 3 of 3, every time |

So a node uses a new state, whether it wrote or read it, only after a barrier write. That costs one more etcd write per
node and commit; swap and barrier together took 25 to 33 ms on loopback. The daemon-level crash tests cannot be relied on
to see this bug, because a heartbeat acts as a barrier within 0.5 s. `test_etcd_log.py` tests it directly.

## Peer traffic

etcd's traffic must follow the fleet's routes, or lab partitions and byte counts would miss it. The first idea was host
names with `HTTPS_PROXY` and a CONNECT relay. etcd also accepts `unix://` peer URLs, resolved in each member's working
directory, so the daemon listens on one socket per peer and tunnels it over its own mutual TLS. etcd then needs no
certificate and opens no port, and roles, revocation and renewal have one implementation.

## What failed

- **Stale sockets.** A killed member leaves its socket files, and the next one could not bind. Every test restarted the
  whole daemon, which cleared them. The chaos scenario filled a disk, which stopped only the member, and the core stayed
  down for good. Now covered by `test_daemons_replace_their_crashed_members`.
- **A new member never caught up.** The tunnel was paced at 1% of the link budget, on the guess that etcd sends only
  heartbeats. A new member replays up to 5,000 entries beyond the last snapshot, and after about 800 commits that took
  longer than the 10 s stall timeout, so the supervisor replaced it again and again. Two of three runs of
  `test_acknowledged_commits_survive_random_faults` hung (after 10 and 16 faults), and so did the soak. The tunnel now has
  7% of the budget, and the timeout doubles with each stall, which ensures progress at any budget. The two changes were
  not measured apart. The same two seeds then passed.
- **A node outside the quorum filled its disk** (185 to 913 MB in the same soak). It accepted replicated blobs, but could
  not learn which to delete. It now refuses them.
