# What the deterministic simulation runs

## Problem

The promises that matter most fail only when several faults coincide, and a lab run applies a few dozen faults in five
minutes. The simulation had to run production code, replay exactly, and be able to fail.

## Options

| Option | Outcome |
| --- | --- |
| Drive only the sans-IO classes from a hand-written scheduler | Not built. The order of fsyncs and replies lives in the coroutines around those classes, and would have been a second, untested copy. |
| Run the coroutines on a virtual asyncio loop | **Chosen.** About 2 CPU-seconds a seed. The profile is flat: the loop's own dispatch is the largest entry, at 6%. |
| Run etcd's Raft as well | Not possible in one Python thread. The store is a model, and the lab tests the real one. |

Three sources of nondeterminism had to go. `TaskGroup` cancels its tasks in set order, which follows memory addresses, so
virtual tasks hash by creation order. The trainer paces itself by CPU time, so the simulation calls the training step
directly. The decision service read the system clock, and now takes its clock as an argument.

Two days at 1 s polls would cost about 40 minutes a seed. Polls are stretched to 60 s in those seeds, and one seed in 100 is long.

## Can it fail?

| Mutation | Seeds that catch it |
| --- | --- |
| No deduplication | 2 of 2 |
| No fsync of the second copy | 4 of 4 |
| No generation pin | 4 of 4 |
| No catch-up after a hub machine restarts | 7 of 60 |

The last needs four faults in order: one machine misses a delta, a second loses its disk, the third stops, and the tower
repeats the delta after it has become stale. Independent faults would rarely line up so, and one fault kind therefore
applies the whole sequence. The rate without that kind was not measured.

## What it found

The first 2,300 seeds had three failures.

- Two: a corrupt delta file that no peer could replace stayed on a hub's disk.
- One was the simulation's own: it stopped when the hubs had drained, before the core had archived the last receipt.

It missed two faults that `delta-replication.md` describes. One needs the loss of a single-site core's disk, which it never
applies. The other refused deltas needlessly, which breaks none of the promises that it checks.

## Seed 9699

It was the only failure among 10,000 seeds at `74a9140`. A hub held deltas of seven lineages when the faults ended. The core folds
one replaced lineage per period, and the run waited a fixed five periods, so it ended while the core was still folding. No delta
was lost. Folding them all at once would make the towers' current deltas stale, so the product is unchanged. The run now waits one
period per pending lineage. The seed then folds all 275 deltas; the other seeds were not repeated, because the wait only grew.

## Seeds 4807 and 1719

They were the failures among 10,000 seeds at `5a21281`. The first had a delta in two consecutive generations. A single-site core had committed three
generations while every hub machine was off, and then returned with an old disk and watermark. Nothing could show the loss, so it issued the
first of those numbers again and folded the delta there, as [documented](../docs/guarantees.md#limits). The run ended before the second number was
replaced, and the checker joined it to the new chain. It now ignores a number that the core has yet to issue, unless a node has served it.
In seed 1719, a lost rollback that no hub saw was compared in the same way with a new generation of the number that it restored.
