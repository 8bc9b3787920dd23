# Bounding the ledger

## Problem

Each tower boot added a key to the ledger for good: 87 MB and a 7 s pause per commit for 9,000 towers that restart weekly
for five years. An ID can be forgotten only if nothing can submit it again, and a hub machine or a tower may return with a
disk of any age.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Ordered boot IDs, and one high-water mark per tower | A restored tower repeats a counter, and refusals leave gaps |
| Keep each tower's last few boots | A hub that is cut off, or a re-homed tower's former hub, may hold unfolded deltas of older boots |
| Expire after a fixed number of generations | The same deltas, after a longer outage, are either lost or folded twice |
| One horizon for the fleet | One hub that never starts would stop all expiry |
| One horizon per hub, which [two of its machines](bugs/horizon-needs-three-machines.md) can raise | Chosen |

A tower that repeats a delta from below the horizon gets `expired`, not `stale`: the delta may have been folded, and a
refusal promises that it never is.

## Result

9,000 towers in 60 hubs, one outage per boot. The ledger of year five was constructed directly, and five further
generations were timed in CPU time.

| Restarts | Size | Add 9,000 IDs and encode | Decode |
| --- | --- | --- | --- |
| Weekly | 1.1 MB | 0.16 to 0.17 s | 0.03 s |
| Daily | 4.7 MB | 0.21 to 0.33 s | 0.08 to 0.13 s |

A hub's IDs from format version 1 have no generation and never expire. That part no longer grows.
