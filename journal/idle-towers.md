# Nearly idle towers

## Problem

In `reconnection_flood`, the 1,112 towers of 0.5.0 used 11.5 to 11.9 cores, against 5.8 to 6.5 with 0.4.3. The fullest link had 14% instead of 7%, and two of three runs had late fallbacks.
The guess was the idle standby. That is only part of it: the towers are cut off for a third of their time, and about half of the added CPU time was spent there.

## Method

A copy of the scenario has two hubs, 53 towers in one process and the same access budget for each tower. Nine tenths of the towers are cut off from 50 to 100 s. It ran beside 0.4.3 on the
same three CPUs of a busy machine, with under 0.1% steal time in the runs of the next table. Wrappers counted requests by kind, and `/proc` gave CPU times and context switches. The copy reproduces the link's peak, and 1.45 to 1.75 of the
CPU ratio of 1.85. Every version has thousands of late fallbacks there, so it says nothing about those.

| For each tower and second | 0.4.3, four runs | 0.5.0, one run | Now, three runs |
| --- | --- | --- | --- |
| Connected: CPU ms of the serving process | 4.4 to 4.9 | 6.2 | 6.2 to 6.6 |
| Its requests; their bytes | 8.5 to 8.7; 880 | 10.9; 1,110 | 9.0 to 9.5; 980 |
| Its heartbeats to the home hub | 2.9 | 2.9 | 1.6 |
| Its context switches | 14 to 16 | 21 | 20 to 21 |
| Hubs' CPU ms: control processes; workers | 8.1 to 9.6; 1.4 to 1.6 | 8.2; 1.5 | 8.6 to 9.2; 1.7 |
| Cut off: CPU ms of the serving process | 7.6 to 8.2 | 12.1 | 6.5 |
| Its requests; their bytes | 18 to 19; 1,870 | 17.7; 1,580 | 8; 620 |
| Cut off: CPU ms of the background process | 0.8 to 1.0 | 1.6 | 1.6 to 1.7 |
| All tower cores, over those of 0.4.3 in the same run | 1 | 1.45 | 1.09, 1.16, 1.14 |

The code before these changes, which had the bug fixes since 0.5.0, had a ratio of 1.74 in one run, and 1.49 in an earlier and shorter one.
The hubs' twelve processes are mostly fixed cost at this size, and no gain shows in them.

## Causes and changes

CPU times on that machine vary by more than most of these gains, so the table gives counts. The changes were not timed apart.

| Cause | Change | Gain |
| --- | --- | --- |
| Calls that waited for a silent hub's reserve were polled every 50 ms, and each poll that began or failed ran the scheduler over all seven | New calls wait outside the scheduler during an [outage](../docs/links.md#outages) | 8,900 to 4,050 function calls a second while cut off, and 17.1 to 12.8 requests |
| Six polls a second began and timed out | The poller waits for the end of the outage | 5.1 to 1.0 polls a second |
| All six machines were probed | One of each hub | 6.5 to 3.4 probes a second |
| The standby got three heartbeats a second while the whole link was down | One | 2.7 to 0.9 |
| Both hubs' silent sessions were replaced every 10 s, and a key exchange that waited for budget went on after the link's return | The standby's every 30 s while both are silent. A waiting one ends if the session answers | 1.9 to 1.2 key exchanges for each returning tower |
| Each silent machine got a new socket every 2 to 3 s | Every 10 s during an outage | By the intervals, a quarter of the sockets |
| [A returning tower moved to its standby](bugs/returning-tower-moves-to-its-standby.md), and fetched each manifest up to six times | It adopts the release once | 32 to 12 kB of manifests for each tower |
| A quiet tower renewed a lease of 3.5 s every second | Every 2 s, which leaves no gap | 2.9 to 1.6 heartbeats a second |
| An idle standby counted as silent between its probes | Only an unanswered request counts, and its clock is sampled every 12 s | 0.8 to 0.35 heartbeats a second |
| Each heartbeat built the limits of all five parts of the budget | Only a changed rate builds them, and only one part | It was 5% of the samples |

**What failed.** The first attempt only replaced the 50 ms timer by the next expiry of an exchange (`d0f1efd3`). It gained nothing, 8,600 against 8,900 calls, because the polls' own starts and ends
ran the scheduler as often. A longer timeout for those polls was not built: a transport without retransmissions, as in the simulator, would then find the hub's return later.

## Full size

One pair on a quiet machine of 32 cores, with 0.17 and 0.06% steal time. There was no time for three. The column of 0.5.0 is from earlier runs.

| Figure | 0.4.3 | Now | 0.5.0 |
| --- | --- | --- | --- |
| Tower cores | 6.43 | **7.77** | 11.5 to 11.9 |
| Hub cores | 3.69 | 4.09 | |
| Late fallbacks | 0 | 0 | 89, 8, 0 |
| Access link at the start; steady; at the return | 4.5; 2.5; 7.8% | 7.7; 2.8; **10.9%** | 14% at most |
| Local p99.9 | 9.6 ms | 14.4 ms | |
| On time, of all towers while their link is up | 99.63% | 99.44% | |

Both runs met the scenario's expectations, and folded every acknowledged delta. The worst local p99.9 of a second is 22 to 44 ms in every second interval of 10 s, which is the period of generations. It was not traced.

## What stands in the way

The target of 0.4.3's figures is missed by a fifth in CPU time, and by 3 points on the link.

- A connected tower still takes 1.3 times the CPU time of 0.4.3, and its own gain is within the noise. Its profile is flat: no function has 5%. The standby has 2 of its 9 requests a second,
  and the rest is the decision history and log, the input monitor and the checks of deltas, with 1 to 3% each. Fewer probes of either hub would find a failure later.
- The background process encodes the decision log, which 0.4.3 lacks. Its added time was not profiled.
- At the start, a tower makes six key exchanges of 4 kB instead of three. Delaying the standby's would leave it without a failover for that time.
- At the return, a manifest is larger than in 0.4.3, and 1.2 key exchanges are still in progress. Rarer attempts with the home hub would delay a tower whose clock was suspended.

## Failover is as fast

Virtual time, before and after:

| Case | Before | After |
| --- | --- | --- |
| `hub_site_loss` without its rollback, and 25 s shorter: misses of 70,873 | 87 | 87 |
| `hub_loss_in_avalanche`: on time over the run; hosts from the loss | 99.530; 99.981% | 99.531; 99.990% |
| `slow_hub_machine`: misses of 478,933 | 48 | 55 |
| A loss after a minute of an idle standby, eight seeds of three towers: misses at 2, 100 and 600 rows/s | 20, 334, 1,782 | 20, 334, 1,798 |

The costs are in double faults. A standby's dead address is replaced after 30 s instead of 10 while the home hub is silent too, and a dead route gets a new source port every 10 s once all of a hub's are dead.

## Moves without a fault

With 9,000 towers, healthy ones logged 37 `escalations_moved` a second, and most returned after 3.2 s. The probable cause is that a quiet tower's three probes leave together, so that one loss burst takes them all.
Sixteen towers with 0.5% loss in bursts made 26 such moves in 240 s of virtual time. They missed none of 7,716 rows, with or without a standby, but 14 rows counted as overflow, which a trial counts as `hub_queue` misses.
This was left: a second probe before the move needs a timer for every round of probes.
