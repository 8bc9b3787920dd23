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
