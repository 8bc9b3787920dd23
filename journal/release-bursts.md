# Misses around releases

## Problem

`fleet_1000` had 99.2% on time at 10 decisions/s, with its misses in a few bursts. A slice of 290 towers on 10 Xeon CPUs, 6 of them
for towers, showed the same. Its fallbacks were listed by half second beside the log events, and a probe recorded the CPU time of
each job, thread call and garbage collection.

No tower blocked itself. In a `mixed_backhaul` slice, young collections took 0.06 s of the towers' 246 CPU-seconds, and at most 2.7 ms.
Instead, every tower did a little work at the same instant, because hubs ended all long polls at each release:

| Work of all towers at once | Missed escalations of 13,684 |
| --- | --- |
| Verifying a release that names a canary, and prefetching that, twice | 220 |
| Activating it after its trial, twice. Outside the event loop, that takes about 7 ms per tower, of which the replay is 3 | 87 |
| The rest of the run | 1 |

With 48 towers per CPU, that saturates the machine for 1 to 2 s. Towers with their own machines would not stall, but their hub gets the same burst.

## Options

| Change, cumulative | On time | `local_deadline` | Steal time |
| --- | --- | --- | --- |
| None | 97.75% | 4,568 | 0.9% |
| A prefetch starts at a random time within the trial's length, at most 10 s | 99.39% | 1,222 | 0.4% |
| A hub ends a long poll early only for a rollback, or for a target that it does not hold yet | 99.86, 99.23% | 399, 1,841 | 6.7, 0.5% |
| The same at 15 decisions/s | 99.99% | 25 | 0.1% |
| Nor for a rollback that repeats the tower's models | 100, 100, 99.98% | 27, 8, 125 | 1.2, 0.1, 0.1% |
| The same at 15 decisions/s | 99.85% | 753 | 5.0% |
| The same at 20 | 99.99% | 180 | 1.8% |

The run with 99.23% had 100 of its 105 misses at the rollback generation that follows a round of a replaced lineage. That changes no model,
so it now also waits for the poll. The cost is that a promoted canary reaches the last tower after 1.1 to 1.7 s instead of 1.0 to 1.5 s, and once after 2.9 s with 5% steal time.

The last three rows used a broader draft of that rule. The slices had a shortened settling time, and reported `exactly_once` violations.
The whole scenario with its own settling time had none, and 99.85% on time with 8% steal time.

| Rejected without a run | Reason |
| --- | --- |
| Load the canary's runtime during the prefetch | A model that crashes the runtime would reach every tower before its trial ends |
| Delay each activation by several seconds | Only towers that share CPUs gain, and every rollout is slower |
| Move the lab's background processes to an idle cgroup | They would leave their tower's quota. As it is, `SCHED_IDLE` holds only against their own tower |

## Tower CPU

These figures are from 25 towers of `mixed_backhaul` with an 8 MB import, under 16% steal time. The background processes took 4% of the towers' CPU
time, mostly for scoring, training, storing chunks and patching. While all towers downloaded, the total rose from 1.7 to 2.55 cores. That
is the link's work for each fragment on the event loop. Its profile in virtual time is flat, and it was not reduced.

A scheduler trace of that run attributed the towers' waits above 2 ms: 49% to a halted CPU, 31% to the lab's real-time relays and load, 8% to other
towers and 7% to background processes. Ten towers without steal time missed 3 of 26,037 escalations, none at an activation.

## Rollout times

Release 0.2.0 and this code ran side by side in the same lab, on 5 CPUs each.

| Slice | 0.2.0 | This code |
| --- | --- | --- |
| `routine_rollout`, 14 towers, each generation | 7.2, 7.3 s | 7.5, 8.4 s |
| The same with the pacer's change below | 7.5, 7.2, 7.8 s | 7.4, 8.1, 7.6 s |
| `rollout_storm`, 14 towers and 5 MB, from the commit to the last tower | 58.3 s | 58.4 s |
| `operator_rollback`, 16 towers | 0.36 s | 0.26 s |
| `mixed_backhaul`, 10 towers and 8 MB | 74 s | 62 s |

A first pair of `routine_rollout` runs had 7.3 and 9.5 s against 7.7 and 13.1 s, while another fleet started on their CPUs. Patching at idle
priority is slower on a saturated machine, but that pair had 123 late local decisions against 3.

A patch takes 0.23 s of CPU time, so seven towers on one CPU approach the background process's share. The pacer subtracted the tower's load from
that share, and then also lost the time for which the tower preempted it. That time now counts as a pause. The gain is within the noise of these runs.
A rollback to a model in memory now skips five background jobs.

## The test of a busy hub

It had been lengthened to 20 s because it failed at 10. The product had not changed: the test's hub had, from holding each request for 36 to 40 ms to
stopping for 38 ms in every 43. With the original hub, a download has 209,700 bytes/s over 10 s, against the limit of 205,000. Both cases are now tests.
