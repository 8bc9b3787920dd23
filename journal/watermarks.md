# Continuing with two of three nodes

## Problem

A restarted hub machine read both peers before it voted, and two restarted core nodes waited for the third. So one dead
node plus one restart stopped learning or rollbacks. Both rules existed because a node cannot tell from its disk that the
disk is old.

## The watermark

A file on the data disk carries a random stamp, and a second device holds the same stamp. The options below were compared
by counterexample; only the chosen ones were built.

| Option | Why not |
| --- | --- |
| A revision counter in the watermark | Revision 8 is written and never confirmed, the disk returns to 7, and another revision 8 is confirmed. A restore of the first 8 then matches |
| Only the newest stamp in the file | A crash between the two writes looks like a restore. The file also lists its predecessor's stamp |
| Reuse the etcd log if its inode and change time are unchanged | A block-level snapshot restores both. etcd writes its log itself, so nothing can advance a watermark before its votes |

So etcd members still start only once, and the watermark covers our own checkpoint of the state. A state is used only
after two nodes have checkpointed it. `etcd-recovery.md` had rejected that as a second replication protocol. It is one
call, and it replaced the barrier write and the reading of logs with `--force-new-cluster`. A single site now needs only
the checkpoint, so SQLite is gone.

With two-node clusters, epochs can collide: A and B start epoch 1 and fail, then B and C start epoch 1 from another
state. A node therefore writes the epoch before it starts its member.

## Hub machines after a reboot

tmpfs loses the watermark. Accepted deltas can still be copied and submitted, because an acceptance is final on any disk.
A vote is safe only if no earlier process of the machine can have voted on that delta.

| Proof that a delta is new | Why not |
| --- | --- |
| It is fresh, so it cannot have been refused as stale | Screening refuses fresh deltas too |
| Its age is below the machine's uptime | A paused peer can hold the message for any time |
| The tower lists the machines' incarnations before its first offer | Chosen. It costs one small call per delta |

One trap: a machine with a full disk shows unwritten votes to a recovering peer. With a valid watermark it could then
restart, trust its disk and forget them. A failed write now clears the watermark.

## Time until a rollback succeeds

Real daemons on a loaded, shared machine, one site paused and the witness restarted (`tests/core/recovery/drill.py`):

| Build | Restart | Reboot |
| --- | --- | --- |
| First | 15.2 s | 18.2 s |
| The new cluster lists only its two nodes, and the survivor's timeout counts from the loss of its quorum | 8.2 to 12.4 s in four runs | 9.4 to 12.2 s |

In the first build etcd needed 4.3 s to elect a leader, because it probed the listed third member. The two changes were
not measured apart.
