# Four suspected regressions since 0.4.3

## Problem

Single runs on different hosts suggested four regressions. Each was measured again beside 0.4.3. "EPYC" is a 32-core virtual machine without VNNI, on which the versions alternated.
"Xeon" is a shared one, on which both ran at the same time. Lists give every run in order.

| Suspicion | Finding |
| --- | --- |
| Towers use 20% more CPU | Real. About 5 points are recovered at 40% escalations, and [more later](busy-tower-cost.md) |
| `bench hub` has fallen from 2.1 times mosec to 1.4 | [Not confirmed on a quiet machine](#on-a-quiet-machine). 0.4.3 itself gives 1.2 to 2.4 on a noisy host |
| `memory_bound_overload` recovers worse | Not confirmed |
| LiteRT is 10 to 20% slower without VNNI | At most 6%, and only from 24 rows |

[idle-towers.md](idle-towers.md) has a fifth, which was found later.

## Towers

| Tower cores | 0.4.3 | Before the change |
| --- | --- | --- |
| `hub_peak` with 18 towers, Xeon, 0.8 to 2.8% steal time | 1.56, 1.72, 1.65 | 1.88, 1.75, 1.91 |
| Its local p99.9, ms | 22.6, 25.0, 18.1 | 17.4, 47.6, 15.5 |
| `memory_bound_overload`, EPYC | 8.7, 8.5, 8.7 | 10.8, 11.2, 10.8 |
| Its local p99.9, ms | 9.4, 9.1, 9.2 | 8.6, 49.2 (1.3% steal time), 8.3 |

The tail is no worse in the quiet runs. Nine towers of `hub_peak` share a process that is over 90% busy here, so the added CPU time leaves them less room for a stall of the host.
Half of `memory_bound_overload` has 5% escalations, where the [poll every 4 ms](tower-latency.md#a-poll-every-4-ms) adds its cost.

The first guess was more steps or datagrams. Call counts disproved it: 961 against 979 steps, and 1,004 against 1,010 datagrams. The background process takes 1.5%, and the input monitor 1.3%.
The largest part was the decision history, with 6% of the samples. It read the clock, looked up a block and appended to five columns for each escalated row.

| Change | Gain, with two towers of each version on one CPU at the same time |
| --- | --- |
| Final records enter the history by batch. Also no comprehension in the blend, no temporary tuples for a row, and rounding to float32 only near the threshold | 286 to 272 ms/s, and 274 to 258 with the order reversed |

These four were not timed apart. The history fell to 3% of the samples, and the blend from 1.9 to 0.75 µs. In one further pair, 0.4.3 took 215 ms/s against 250, so **10 to 16% remain**.
That remainder is flat: the choice between two hubs has 2.5%, the action counters and the log's copy of both models' answers about as much, and nothing else has 1%.

At full size, three alternating pairs of `hub_peak` gave no CPU figures, because a timeout of 100 s ended five runs while they settled. Their progress lines had 100.00, 88.7 and 99.04% on time for 0.4.3,
and 99.17, 99.17 and 100.00% with the change. The second run of 0.4.3 had 9% steal time, and the host was noisy during the others too.

## The hub

The steps of `bench hub` ran at fixed rates on the EPYC, in two series of three pairs, without mosec. Thousands of rows per CPU-second:

| Requests/s and rows | 0.4.3 | New |
| --- | --- | --- |
| 30,000 of 1 | 31.6, 30.2, 28.2 | 33.5, 23.8, 25.4 |
| 30,000 of 4 | 95, 88, 102 | 106, 95, 85 |
| 60,000 of 1 | 39.3, 37.1, 35.6; 37.5, 26.5, 37.8 | 36.1, 31.9, 32.6; 28.1, 26.5, 27.9 |
| 60,000 of 4 | 109, 101, 120; 121, 98, 122 | 117, 81, 94; 93, 91, 86 |

The medians at 60,000 are 19% lower. In the last row, the new code also missed 0.9 to 4.2% of the requests in three runs, and 0.4.3 none.
The nearly idle control processes were slower by a similar factor in each slow run of either version, which points at the host. But the new code had most of the slow runs.

One worker of each version then shared a Xeon CPU at the same time, so that the host affects both alike:

| Load of each | Worker's CPU time, new against 0.4.3 | On time: 0.4.3; new |
| --- | --- | --- |
| 6,000 to 7,000 requests/s, six steps | +0 to +1%, and +25% in the first step | 99.6% or more for both |
| 10,000 to 12,000, which nearly saturates the CPU | -3 to -21% | 90 to 99%; **62 to 98%** |

The control processes take 2 to 12% more. So a request costs the same, but a worker that competes for its CPU near saturation answers fewer. The benchmark reports its most efficient passing step,
so a lower passing rate lowers the ratio. The suspect was the [shedding of a backlog](hub-load-control.md#design). Without the buffer's limit, or without any discarding, the share was no better, but the steps of
those two runs were not simultaneous. Next would be the overloaded worker's full calls, which refuse the earliest deadlines. The test needs a CPU for each load process; these two shared one.

### A second attempt, and a change that was reverted

All real runs here are from the Xeon, with other work on the same CPUs. Both versions alternated step by step on 8 CPUs, at 40,000 requests/s of 4 rows and with 99.6% or more on time.
The new code gave 108, 106, 102 and 96 thousand rows per CPU-second, and 0.4.3 gave 107, 103, 100 and 95. At 60,000, they had 72 to 93% and 81 to 94% on time.

**The benchmark's search turns stalls into a lower ratio.** It never returns above a rate that has failed once, and efficiency grows with the rate. The six whole runs below ran in simultaneous pairs,
with steps of 2 s and 4 to 5% steal time. The unchanged new code was not among them.

| Version | Ratio to mosec, 1 row | 4 rows | Best passing step at 1 row, thousands of requests/s | Its thousands of rows per CPU-second |
| --- | --- | --- | --- | --- |
| 0.4.3 | 2.33, 2.44, 1.23 | 1.79, 2.16, 1.37 | 40, 60, 15 | 28, 32, 17 |
| New, with the change below | 1.84, 3.12, 0.95 | 1.33, 2.00, 1.04 | 22, 24, 12 | 22, 24, 13 |

The 3.12 comes from a low step of mosec. 0.4.3 passed a higher rate in every pair, so a real difference in the losses after a stall remains possible.

**On a simulated clock, the new code does shed too much after a stall.** One worker with a capacity of 8,000 datagrams/s read a real socket, with 40 ms of slack and random stalls. The table has the share on time
over four seeds, and in the last column the share of the capacity.

| Load; mean stall, and mean time between stalls | 70%; 20, 300 ms | 60%; 4, 8 ms | 85%; 10, 100 ms | 300%; none |
| --- | --- | --- | --- | --- |
| 0.4.3 | 98.1 | 96.0 | 96.7 | 3 |
| New | 97.5 | 94.8 | 96.1 | 97.4 |
| Without the overloaded worker's full calls | 97.5 | 94.8 | 96.6 | 97.4 |
| Without the buffer's limit | 97.6 | 96.8 | 97.4 | 87.2 |
| Without any discarding | 98.7 | 97.5 | 97.5 | 3 |
| Reads of a whole call, as in 0.4.3 | 97.9 | 95.9 | 96.7 | 86.9 |
| A alone: discard after 1.4 longest calls, instead of one | 98.9 | 96.8 | 95.3 | 96.5 |
| B alone: the discarded batch doubles, instead of growing fourfold | 98.1 | 95.8 | 96.1 | 97.8 |
| C alone: limit the buffer only after two reads with discards | 97.6 | 96.8 | 97.4 | 97.1 |
| D alone: the limit is the larger of the last two reads, since a stall shortens one | 97.5 | 96.3 | 96.9 | 97.3 |
| All four, with A only until the buffer is limited (`be53ddda`) | 98.9 | 97.6 | 98.0 | 96.4 |

The new code lost 1.5 to 2.1% to discards and up to 2.7% to the buffer's limit in the first three cases, and at most 0.6% to refusals.

**Real workers did not confirm that gain, so the change was reverted.** One worker of each version shared a CPU at the same time, each with 9,000 requests/s of 4 rows from a load process on its own CPU.

| On time | Six simultaneous runs of three workers on one CPU | Mean of 24 alternating steps of `bench hub`, about 5% steal time | One worker at 100,000 requests/s |
| --- | --- | --- | --- |
| 0.4.3 | 17, 14, 22, 31, 23, 20% | 66% | |
| New | 69, 68, 74, 90, 93, 89% | 71% | 54, 58, 57% |
| With the change | 68, 56, 66, 85, 67, 78% | 65% | 54, 53, 56% |

A probable cause, which was not measured: a worker with a third of a CPU cannot answer a datagram that has already waited for 28 ms. Just beyond saturation, the new code is thus far better than 0.4.3.
The ratio needs a quiet host, or a search that repeats a failed step.

### On a quiet machine

**The hub is not 19% slower.** 0.4.3 and `b91656bf` alternated three times on a quiet machine of 32 cores. Each run had steps of 2.5 s at fixed rates, and then a short search for mosec's best rate,
with four steps of 1.5 s for each request size. Thousands of rows per CPU-second, in the order of the runs:

| Version | Steal time | 60,000 requests/s of 1 row | Of 4 rows | 30,000 of 1; of 4 | mosec: 1; 4 rows |
| --- | --- | --- | --- | --- | --- |
| 0.4.3 | 0.5% | 27.2, 28.7 | 89, 90 | 23.6; 81 | 13.1; 51 |
| New | 0.7% | 29.0, 31.2 | 91, 94 | 23.1; 77 | 14.3; 50 |
| 0.4.3 | 0.2% | 29.2, 28.4 | 89, 98 | 22.1; 81 | 12.4; 53 |
| New | 0.02% | 35.3, 41.7 | 116, 107 | 30.1; 98 | 17.3; 63 |
| 0.4.3 | 0.02% | 40.8, 38.4 | 119, 99 | 28.6; 91 | 13.6; 57 |
| New | 0.01% | 32.6, 37.1 | 110, 120 | 30.0; 101 | 17.3; 61 |

Both versions, and mosec, gained 20 to 35% when the host became idle after the third run. That is more than the suspected difference. At 60,000 requests/s, the new code is 5% better at one row and 1% at four in the first three runs,
and 7% worse and 4% better in the last three. It answered every request on time, and 0.4.3 missed 0.3% in one step. The hub was not changed.

## Recovery after an overload

| `memory_bound_overload`, EPYC | 0.4.3 | New |
| --- | --- | --- |
| On time from 1 s after the overload | 97.0, 99.96, 93.1% | 98.9, 87.3, 99.85% |
| Goodput during it, rows/s | 12,900; 14,000; 13,000 | 12,000; 13,500; 14,900 |
| Steal time | 0.3, 0.1, 0.3% | 0.2, 1.3, 0.05% |

The normal load of 10,500 rows/s is 70 to 90% of this machine's goodput, where the scenario assumes a capacity of 35,000. The misses continue for the whole phase, so they come from that load and not from a slow recovery.

## LiteRT without VNNI

The 40 MB model on the EPYC, in milliseconds. Each figure is the median of three runs, which differ by at most 8%.

| Rows | 1 | 4 | 8 | 12 | 24 | 48 | 96 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ONNX Runtime in 0.4.3 | 0.59 | 1.05 | 1.87 | 2.63 | 4.96 | 9.53 | 18.9 |
| LiteRT | 0.29 | 0.84 | 1.68 | 2.53 | 5.06 | 10.07 | 20.1 |

A tower's usual call has up to 14 rows, so the [choice of the runtime](litert.md) stays.
