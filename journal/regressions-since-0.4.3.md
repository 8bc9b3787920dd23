# Four suspected regressions since 0.4.3

## Problem

Single runs on different hosts suggested four regressions. Each was measured again beside 0.4.3. "EPYC" is a 32-core virtual machine without VNNI, on which the versions alternated.
"Xeon" is a shared one, on which both ran at the same time. Lists give every run in order.

| Suspicion | Finding |
| --- | --- |
| Towers use 20% more CPU | Real. About 5 points are recovered at 40% escalations |
| `bench hub` has fallen from 2.1 times mosec to 1.4 | Lower in most runs, and the cause is not found. A request costs a worker the same at a moderate rate |
| `memory_bound_overload` recovers worse | Not confirmed |
| LiteRT is 10 to 20% slower without VNNI | At most 6%, and only from 24 rows |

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
