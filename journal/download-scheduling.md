# Canaries download first

## Problem

At full size, canaries needed 52 to 142 s for 4 MB on half-empty access links ([time-profile.md](time-profile.md)). On a full access link they also got only the rate of the
towers that prefetch, and the last towers were those on lossy links.

All figures here are seconds for 4 MB in virtual time, with the production link, 2 Mbps, a round trip of 16 ms, and 100 decisions a second. A clean link needs 18.8 s.

## A slow hub machine

The guess was that the slowest of a hub's machines sets the pace. The first reproduction failed: stopping one machine for half of the time cost only a quarter. The cause needs a machine
whose control process is *saturated*, or that loses packets. A tower serves its calls in order, and pauses all transfers while two responses are overdue, so each chunk of that machine holds up the others.

| One of three machines, four towers | Round robin | Fewest calls in flight | Skip the slow machine (chosen) | Both, and count timeouts |
| --- | --- | --- | --- | --- |
| Is stopped for 100 of every 200 ms | 23 to 24 | 23 | 19 to 20 | 19 to 20 |
| Has 2% of a core | 55 to 56 | 36 to 43 | 24 to 26 | 22 to 26 |
| Loses 30% of its packets | 75 to 106 | 40 to 111 | 20 to 42 | 20 to 47 |

A call's duration does not show which machine is slow, because it includes the wait behind the others: 2.7 s against 0.6 to 2.5 s. The time since the previous chunk ended does.
On daemons, 16 towers with one machine at 5% of a core needed 56 s with round robin and 27 s with the chosen rule, in one run each, and had 99.65 and 100% on time.
When all three machines stall, nothing is gained or lost (26 s). The remaining cost is the first chunk from the slow machine, and each later trial of it.

## The access link's credit

A tower's poll now states the bytes that remain, and shows whether they are for its target. That needs no new frame, and a machine's view is at most three polls old.

| 16 towers on 16 Mbps | Equal rates | Targets before prefetches | Also proportional to the remaining bytes (chosen) |
| --- | --- | --- | --- |
| One canary: the canary, and the last tower | 39.5, 39.8 | 21.6, 40.8 | 21.6, 40.5 |
| Three links with 10% loss: the median, and the last | 39.5, 51.2 | | 42.3, 45.0 |
| Two towers are cut off for 12 s | 38.7, 49.3 | | 41.0, 41.1 |

The median tower pays 2 to 3 s. A weight is at least a quarter, so that a patch does not wait behind other towers' snapshots. Credit still goes to a link that is physically too slow to use it.

## A bug that the new order exposed

A test of a rebooted tower with a full disk began to fail, and failed for 6 of 24 seeds before this work too. Without a lower bound, the tower kept the model of its stored activation, which an earlier
eviction had deleted, and deleted the one that it had served. It now keeps that one. One of the 24 seeds still fails: with both models on the disk, it keeps the older one, serves the newer from memory, and needs a download after the next reboot.

## The first chunk from a slow machine

In the next full run, canaries needed 29 s in the median and at most 44 s before the trial passed. Three hubs of 270 to 300 towers with one saturated machine finished after 103 to 115 s, against 62 s for an equal hub.
The first chunk from such a machine, and each later trial of it, cost 15 to 40 s, because its late responses pause the other calls. Seconds for half and the last of nine towers, in virtual time:

| | Before | Cancel once three later chunks have ended | Once one has | Cancel after three times the fastest machine's time (chosen) |
| --- | --- | --- | --- | --- |
| No fault | 20.6, 20.7 | 20.7, 20.7 | 20.7, 20.7 | 20.6, 20.7 |
| One machine stops for 2 of 4 s | 27, 31 | 24, 29 | 23, 23 | 23, 24 |
| It has 1% of a core | 34, 34 | 34, 35 | 28, 30 | 23, 23 |
| It has 0.3% | 90, 109 | 29, 102 | 27, 56 | 24, 27 |
| The same, on an access link of 1 Mbps for each tower, which needs 43 | Over 150 | | 88, 91 | 49, 51 |
| The link fades to 0.4 Mbps for 3 of 6 s | 38, 39 | | | 40, 41 |

Waiting for later chunks fails because the slow call holds them up too. A timer cannot tell a slow machine from a fade, so a chunk is cancelled only once, and only one machine's chunks at a time. The last row is the cost.

A second full run with this change was slower: the last tower needed 217 s instead of 158. Its hosts had over three times the steal time, and at the slowest hubs all three machines had 4 to 17%.
Canaries whose hosts had 4 to 10% needed a median of 32 s, against 29 to 30 s before. The logs do not record cancellations, so they cannot exclude this change as a part of the cause. In virtual time,
it costs nothing when all machines stop for 120 of every 200 ms (62 s), and 5 to 9% when all machines or the tower stop for about 1 s of every 4.

**Not fixed.** The last towers of the first run ran on a host with 30% steal time. Stopping a tower for half of the time costs only 36 s in virtual time, but 30 ms of jitter on its link costs
64 to 96 s (65 to 91 without the cancellation, and 52 to 76 on an earlier commit; at 8 and 16 ms the medians of all three are equal), and both together over 150 s.
A trace shows the cause: the link model takes late responses for a queue, and its rate estimate falls from 250 to 40 to 80 kB/s. Pauses for stalls and pings take only a tenth of the time.
Three changes of the estimator, each only above a jitter bound of 20 ms, ran on six towers with a round trip of 6 ms and 30 ms of jitter:

| | Half and last, s | Escalations on time, in three runs |
| --- | --- | --- |
| Unchanged (chosen) | 40, 49 | 86, 83, 86% |
| Four times the drift gain | 28, 29 | 81, 77, 78% |
| A quarter of each correction | 30, 32 | 77, 83, 80% |
| No regression term | 44, 45 | 83, 86, 84% |

Both faster variants cost escalations during the download, and those have priority over sync.
