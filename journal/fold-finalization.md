# From a fold's commit until it is final

## Problem

With 9,000 real towers a fold needed 3.3 to 27 s to become final ([time-profile.md](time-profile.md)). The limit is 0.15 s: one commit, four uplink round trips and 0.3 MB.
The first guess was a saturated event loop. In a later run of that fleet the sites' loops were 27% busy on average, and folds still took 1.6 to 3.2 s at first,
6.7 s with a hub down, and 4 to 19.5 s later. In most folds, half of the hub machines had begun their last patch within 2 s.

## Method

Two throwaway harnesses ran the production core and the hubs' generation sync.

- **Virtual time** shows only waits: 60 hubs, round trips of 20 ms to the hubs and 30 ms between the core nodes, and no CPU time or budget.
- **Real processes** show CPU time: etcd, one CPU for each site, and 30 hubs on two more CPUs, with 9,000 towers in the fleet file and 9,000 deltas in a round.
  No tower reports, and transfer connections close between folds, as they do with a period of 15 minutes. Other work loaded the machine, with 0.1% steal time.

## Causes

| Cause | Change | Its own gain |
| --- | --- | --- |
| **The choice of canaries** tried up to 64 salts until half of the canaries were among the busier half of the *connected* towers. With 360 canaries and a tenth of the towers away, hardly any salt succeeds. Each hashes 9,000 IDs, in a thread that holds the GIL | 50 busy canaries suffice, which is half of what a trial compares. An idle fleet takes the first salt | 64 rankings to 1. They had 1.4 and 2.3 s of the fleet's profile in two folds, and 1.2 s in the harness |
| A held call has no early answer, so it kept one of 24 start slots for 0.1 s. 180 machines need 0.7 s | 10 ms for a machine that answered its last call | With the next three rows and no pacing at all, 0.79 to 0.83 s became 0.37 to 0.44 s of virtual time. Not separated |
| A write began with a sleep of 1 ms per machine, and collected answers for 50 ms | No sleep, now that the channels stay open; 0.1 ms per pending call | |
| The release and the fold each had a write, and they shared those slots | The fold's write stores the release. A later release, or 2 s, ends that | 180 held calls instead of 360 |
| A hub's register looked for the fold every 50 ms | It is notified | |
| Two specs and two patches took four round trips, and each could wait behind a batch's chunks or a handshake | Those of one chunk are read together. Blobs up to 4 kB use the open channel | With the next row, 0.37 to 0.44 s became 0.30 to 0.36 s |
| The loop that completes a generation first waited for its receipt: 1.25 MB for each hub, beside a ledger of 0.35 MB | Another task downloads it, from the same moment on, and repeats a failed call | Nothing in the real harness, whose hubs lack CPU time. With a receipt whose reads fail after 2 s: 8.3 s to under 1 |
| After a hold of 5 s, the round still waited for a lost hub's calls, which take 7 s on each of two routes | It ends once no quorum is possible | A download of 5.5 s: final after 14.6 s before, and under 6.5 s now |
| A conflict with another commit cost a heartbeat interval | An immediate retry | 0.62 s to under 0.4 |

Rejected: a first version started all calls to connected machines at once. That undoes the bound which protects the lease, so the 10 ms remain; the virtual times above were taken without them.
Fetching the receipt only after the fold is final would take three quarters of the bytes off the path. But a void fold would then usually lack its receipt, which a recovery needs to recognize a second fold.

## Result

Two alternating runs of four folds each, with real processes. The later code also has other changes to the hubs and the event loop.

| | Before | After |
| --- | --- | --- |
| Commit to final | 3.0 to 5.6 s | 1.4 to 2.3 s |
| The leader's CPU time meanwhile | 2.0 to 3.9 s | 0.6 to 1.2 s |

Single runs at other times had 0.8 to 1.2 s and 1.3 to 1.6 s. The two processes of the simulated hubs were about 85% busy throughout, so they set these times, and the harness cannot show the target of 1 s.

One run of 9,000 real towers before and one after, with the incidents and all other changes of this release:

| Commit to final | Before, 14 folds | After, 16 folds |
| --- | --- | --- |
| Shortest, median, longest | 1.6, 5.2, 19.5 s | 1.2, 2.2, 6.7 s |
| With a hub and a site down | 6.7 and 11.0 s | 2.3 and 3.2 s |

**The target of 1 s is missed.** The median machine learned the head after about 0.45 s. The rest was not split, because a hub logs no event when it stores a generation.
The 6.7 s were the second fold of a group, whose hubs outlasted the hold for an unknown reason. Two profile windows still had 0.9 and 1.8 s for the salts:
a large fleet in which fewer than 50 canaries can be busy still tries all 64.

## What stands in the way

- **Bytes.** The sites send each hub the whole ledger and the receipt: 96 MB for 60 hubs, where the limit counts 18. A ledger has no patch.
- **Handshakes.** Each concurrent transfer has its own connection, and those close after 60 s. A fold opened about 210 of them with 30 hubs, at 2.5 ms each for a site.
- **Round trips.** Without CPU time, a fold needs 0.3 s: 0.1 until a hub has the manifest, 0.08 for its blobs, 0.03 for the second round, and 0.09 for the commit.

`tests/core/quorum/test_fold_latency.py` guards the counts and the virtual times.
