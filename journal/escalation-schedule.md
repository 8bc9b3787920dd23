# One schedule per tower

## Problem

Version 0.2.0 had separate adaptive rules for polling, batching, precision, copies and transfers. Each spent the same slack
without knowing of the others. On long links they chose short timers, so towers woke for every datagram and hubs got small
ones: `hub_peak` fell from 90,000 to 44,000 rows per hub CPU-second.

## Decision

`plan_schedule` is a pure function from the path's state to five values: the tick, the send interval, the extra time for exact rows,
the time of a transfer's fragment, and the number of attempts. A busy tower does all its I/O in one step per tick. An idle one
wakes for each request. Only a retry, a deadline and a full link cause a step between ticks.

One run each on a 32-core machine, at an intermediate commit. `lab-baseline` is the old product in the new lab.

| | `lab-baseline` | One schedule |
| --- | --- | --- |
| `hub_peak`: on time | 99.28% | 99.992% |
| Rows per hub CPU-second | 90,336 | 110,245 |
| Local p99.9 | 19.9 ms | 14.5 ms |
| 50 s of `mixed_backhaul`: on time | 99.91% | 99.73 to 99.94% in six runs, with 1 to 3% steal time |
| Its tower cores | 12.7 | 10.4 to 12.0 |

The last two rows were a disappointment. On a good host, the cheaper lab alone had removed most of that scenario's misses.

## Dividing the slack

The remaining misses are loss bursts that cover every attempt of a batch. They fall only if the first and the last attempt are
further apart. Virtual time, 16 towers on microwave links with bursts, 230,000 rows, each change alone:

| Change | Misses |
| --- | --- |
| None | 330 |
| A shorter tick | 246 |
| Less extra link time for exact rows | 243 |
| Smaller fragments on a busy link | 218 |
| A later last copy | 202 |
| Compact rows from a lower utilization, and copies up to a higher one | 187 |
| The adopted combination | 168 |

### A second pass

The last copy seemed to leave about 6 ms too early, and each millisecond should remove 18% of the misses. That guess was wrong:
all ten variants with a later copy or a weaker check of its timeliness were worse, by 14 to 97%. The copy waits behind fragments and shares large datagrams,
so a later one is often late, and the batch then has a single attempt. The time had to come from batching.
Virtual time, 20 towers in an avalanche with a download and 1% loss, 1.8 million rows:

| Change | Misses |
| --- | --- |
| None | 1,765 |
| A later last copy; an earlier one | 1,842; 2,390 |
| Fewer middle copies | 1,977 |
| Smaller fragments and fewer exact rows | 1,714 |
| The last copy has its own timer, instead of leaving on the tick before | 1,556 |
| Headers may take 27% of a busy link instead of 17% | 1,556 |
| That, and two thirds of the tick | 1,287 |

The last three rows also compute backups in any short call, which can account for about 1% of the misses.

A short run on daemons has too few bursts to compare variants. So each row was scored with the probability that a burst covers its first
and its last timely attempt. In 30 s of the full `mixed_backhaul`, the sum was 140 before (134 actual misses from loss), and 94 (84) with
a header share of 24%, the shorter tick, and the timer on links with spare capacity. Tower CPU did not change: 11.8 and 11.7 cores.
A timer on busy links too, or smaller fragments, gave 94 and 91, both with a slightly later copy.

The first version took the loss rate from the estimate that chooses the number of attempts, which starts high and includes a policer's
drops. Five tests failed, among them the download behind a policer. Only measured random loss now shortens the tick.

## Tower CPU

The profile is flat, and every step runs with cold caches. On 20 towers, three changes together took a tower from 52 to 46 ms/s,
and from 74 to 60 ms/s during a download: a limit on wake-ups between ticks, fragments sent in the tick's own step, and a
short path for calls without work. They were not measured apart.

A hub iteration of 208 rows takes 1.8 ms: the model 0.53, decoding 0.3, sending 0.27, receiving 0.18 and decryption 0.12.
Both ctypes bindings are gone.

## What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| At least 1 ms between timer steps | Towers with a dense model had 84 to 90% on time at 36 ms, against 96.5% before | No minimum gap; 97% |
| Align a tick with the next due copy | 99.953% with it, and 99.960% without | Removed |
| Leave Python's collector at its defaults | 375 pauses of 3 to 22 ms in one run, from the young generation | Keep that generation small; about 25 |
| Trust a worker's first response | One with a saturated hold time measures no round trip. The infinity became NaN in an estimator, and the tower sent no more copies: 96.5% at 35 ms and 2% loss | The independent review found it, and it has a test |

## Paths that differ or die

| Fault | Cause | Change | Virtual time |
| --- | --- | --- | --- |
| Calls take 10 ms and escalations 35 | One base round trip for the link made the difference look like a queue | Each flow has its own | 22% before, 100% |
| A policer at 0.5 Mbps | Loss raised the redundancy, which raised the loss | Loss that follows the load limits the rate | 80% before, 99.98% |
| Large packets vanish | Small ones kept the session alive | The tower finds the path's MTU from its own losses | 100% |
| A NAT router keeps a dead mapping | The source port never changed | A silent machine gets a new socket, address and key | Tested on sockets |

The "before" figures are from daemons. Calls and escalations still have separate fragmentation: a call's fragments are
acknowledged and resent singly, whereas the parts of a row's copies are interchangeable and never resent.

## Two kinds of loss

The short tick and the timer for the last copy help only against bursts, but every lossy link paid for them. `avalanche_on_lossy_links` has independent loss, where three attempts
in consecutive datagrams are as good. The loss monitor now compares how often a loss repeats with how often bursts of 5 ms would repeat it.

Virtual time, one tower at 24 ms with 1% loss and 40% escalation. No variant missed a row. The cells give CPU ms/s and datagrams/s:

| Decisions/s | Before | A 7 ms tick; copies wait for the end of the slack | The same with evenly spaced copies (chosen) |
| --- | --- | --- | --- |
| 150 | 112, 132 | 88, 93 | 101, 116 |
| 400 | 195, 233 | 116, 134 | 116, 143 |
| 1,200 | 249, 336 | 139, 169 | 152, 185 |

The middle column had 99.1% on time with 8 ms of jitter, because both copies were late together. The tick now leaves room for the jitter too.

On daemons, the towers of `avalanche_on_lossy_links` used 10.6 cores without this change and 9.3 with it (medians of three alternating runs), while they still read their clients every 4 ms.
With the full tick for those reads and the other changes to the tower, they use 7.4, against 10.1 at `da5a41b`. The target of 5.5 is missed. It is what the towers used without any copy. A tower now takes one step and sends about one
datagram in each 7 ms tick, which the local deadline limits, so what is left is the cost of a step. The price is the local p99.9, which rose from 6.5 to 9.7 ms in this scenario.

**The floor.** Sixty towers take at most 8,600 steps a second. The target allows 640 µs for each, and they take 860, including learning. A [bare loop](tower-latency.md#cpu-with-the-small-model) that only polls, runs the model and the gate, and exchanges
encrypted datagrams takes 300 to 450 µs, which would be 2.6 to 3.9 cores. The rest is routing, copies, the budget and the log, with a flat profile. Cutting it by half needs compiled code.

### Against bursts

With bursts of 5 ms for 0.5% of the time, a row misses with probability 0.01 x exp(-span / 5 ms). The last copy's answer arrived 4 to 7.5 ms before its deadline.
Each row was scored as in the second pass, on a link of 29 ms with the four loads of `mixed_backhaul`, in misses per 10,000 rows:

| Change | Score |
| --- | --- |
| Before | 5.35 |
| The middle copy moves to 80% of the span, and the last one takes a margin of 1.5 deviations | 4.56 |
| Also no fragment for 3 ms after the last copy (chosen) | 4.17 |
| The same with one deviation | 4.37 |
| The same with compact rows only | 4.49 |
| The same with the usual tick | 4.30, for 3% less CPU |
| The same with middle copies up to 72% utilization | 3.86, for 4% more CPU and a slower download |

The second pass had found that every later copy was worse. That holds while it is the only copy: at 26 ms, a busy tower's score rose from 4.6 to 13.3. So the last copy takes the risk only
after another one has left. The first scores at 26 ms understated the gain, because the first answer then often arrives before the last copy is due, and a copy that was not needed counted as skipped.
Halving the fragments gained 3 ms of span during a download, for 12% more CPU, and was not adopted.

Applying these rules on every link made five tests fail. Under an overload or an undetected policer, a copy that is probably late only adds load. They now need a measured loss below 7%.

**The whole scenario did not confirm the score.** `mixed_backhaul` with 150 towers had 99.981% in virtual time, against 99.984% at `d853932` and a target of 99.99%. Loss bursts caused 646 of 701 misses.
With 5% escalation the share was 99.99%, apart from the fade, and in the avalanche 99.975%. There, two workers at 45% utilization hold a request for 3 ms, and the score had assumed an idle hub and that every timely response has an answer.
The loss monitor was suspected, but it classified every such link correctly. These are the actual misses of 115,000 rows under that load, at 27 ms with three times as many bursts:

| The middle copy's share of the span; the last one's margin | Misses |
| --- | --- |
| The former schedule | 469 |
| 0.8; 1.5 deviations (shipped) | 446 |
| 0.95; 1.5 | 810 |
| 0.8; 3 | 687 |
| 0.7; 1.5 | 419 |
| 0.6; 1.5 | 366 |
| 0.65; 2.5 | 347 |

A burst costs several rows, so each figure varies by about 10%. Under load, two copies that are close together do much worse than the score predicts, and the cause was not found.
A quarter fewer misses would still give only 99.986%, against the 99.996% that the bursts allow.

The last row then ran on 12 microwave towers with the same bursts and a download, for 40 s at 5% escalation and 50 s at 40%. Misses of about 158,000 rows, for seeds 1 to 6:

| Schedule | Misses | Sum | Tower cores |
| --- | --- | --- | --- |
| 0.8; 1.5 (shipped) | 114, 150, 224, 186, 454, 376 | 1,504 | 1.68 to 1.75 |
| 0.65; 2.5 | 121, 105, 208, 230, 147, 350 | 1,161 | 1.67 to 1.76 |

That is 23% fewer, but 3% without seed 5, and two seeds are worse. It was not adopted: the gain is uncertain, and it has not been through the tests or the whole scenario.

**The wait for a batch** is 0.8 ms at a typical tower and 2.6 ms at a busy one, including the tower's model. The 3.5 ms of the [profile](time-profile.md) also contain the time for which an early answer stays unread, which costs no slack.

### Where a tower's CPU goes

In a profile of `mixed_backhaul` during its download, half of the serving process's samples in Python are the link's: sending rows and copies 21%, receiving 19%, and requesting fragments 11%.
No function of it has more than 3% to itself. A tower there gets about one request per tick, so the tick saves nothing, and each request, copy and fragment runs with cold caches.
None of the changes here lowers that, so the target of 8 cores is missed: 15 towers used 1.33 cores, against 1.27 before. Only cheaper steps or a smaller download can.
