# The CPU time of busy towers

## Problem

In `escalation_avalanche`, the towers of 0.5.0 took 6.1 cores and those of 0.4.3 took 4.8. The bug fixes after 0.5.0 ("before" below) seemed to add 12 to 18% over HTTP.
The target was the CPU time of 0.4.3, and over HTTP that of 0.5.0. **The first is missed by 4 to 15%,** and the second is met.

## Method

Alternating runs could not resolve this: on the shared EPYC machine, 0.4.3 took 0.33 and then 0.40 core, and "before" 0.52 and then 0.33. So each figure comes from labs that ran at the same time,
with their tower processes on one CPU, in varying order. It is the CPU time of the tower process and its background process over 20 s. Steal time was below 2%, unless stated.

| Load | Towers in the process | Decisions/s of each | Escalated |
| --- | --- | --- | --- |
| Avalanche | 4 | 400, in requests of four rows | 40% |
| Normal | 4 | The same | 5% |
| Peak | 2 | 2,000, in requests of four rows | 40% |
| HTTP | 1, as in `bench tower`, with a client on plain sockets | 2,000 single rows | 6% |

## Where the time goes

A decision of the avalanche took 110 to 170 µs, depending on the host. Of the samples, 73% are in the interpreter, 11% in the kernel and 5% in NumPy. By `cProfile`, a tower makes 63 model calls and 56 exchanges a second:

| Work | Share |
| --- | --- |
| Planning and sending a batch | 26% |
| Reading its response, and delivering the rows | 23% |
| The model, the gate and the first records | 22% |
| Reading clients | 9% |
| Steps, timers and periodic work | The remainder |

No function has 8%. A step runs hundreds of different functions once each, with cold CPU caches: a NumPy call of a microsecond took 10 to 35 µs after other work had evicted them.
So the time follows the number of steps, and the number of calls in each. In Python 3.11, a property, a generator, `min` and `max` cost more than a method call, which the interpreter inlines.

## Changes

| Change | Gain by itself |
| --- | --- |
| The model call: one pass over the chunks, a scan of exponent bytes instead of a BLAS norm, no `max` in the gate, a direct write, and a queue that is emptied at once | Avalanche: 3% |
| The escalation: no properties in the step, comparisons instead of `min` and `max`, two size computations fewer, and no rotation without copies to follow | Avalanche: 5% |
| Polls start after four overlapping requests instead of one. A single coincidence had started about three ticks, mostly empty | Normal: 2 and 3% (the second with 4% steal time). Avalanche: a loss of 1% |
| Small HTTP bodies skip the slicing, the drift detector keeps its deviations, actions without costs are an `argmax`, and an unused standby and an empty read are skipped | Not timed apart |

In the tower's own modules, a request of four rows now makes 62 calls instead of 84, and 187 instead of 264 if they escalate. `tests/tower/decisions/test_step_cost.py` bounds both, and the polls.
The gate, the blend and the actions gave identical bits for 120,000 random rows with ties, masks, NaN and infinity.

| CPU time, each run | Before, against 0.4.3 | After, against 0.4.3 | After, against 0.5.0 |
| --- | --- | --- | --- |
| Avalanche | +21, +18% | **+6, +4, +6%** | -6, -10% |
| Normal | +46%, with three labs and 3% steal time | **+15, +13, +13%**; with a standby hub **+15%** | -10% |
| Peak | +26% | **+9, +15, +10, +8%** | -5% |
| HTTP | | | -4, -4%; with JSON tensors -4% |

**The 12 to 18% over HTTP did not repeat.** "Before" took 2 and 3% more than 0.5.0, and the suspected generators had under 3% of the samples. The benchmark's own client, aiohttp, could not keep its rate
on the two CPUs that the labs shared, so those runs were discarded, and a difference that depends on that client is not excluded.

### At full size

`escalation_avalanche` alternated on a quiet machine of 32 cores, with seed 1. `e3395389` also has the other changes since 0.5.0.

| Each run in order | 0.4.3 | `e3395389` |
| --- | --- | --- |
| Tower cores | 5.49, 5.34, 4.48 | 5.81, 5.17, 5.18 |
| Thousands of low-confidence rows | 646, 674, 719 | 609, 708, 706 |
| On time, % | 99.993, 99.998, 99.999 | 100, 99.979, 99.999 |
| Late decisions | 18, 0, 0 | 0, **204**, 0 |
| Local p99.9, ms | 26.5, 9.6, 9.4 | 8.7, 9.1, 8.8 |
| Steal time, % | 1.47, 0.10, 0.02 | 0.13, 0.05, 0.01 |

The mean is 5% higher, as in the small runs, but the ranges overlap. **The cause of the 204 late decisions is not known,** because the run's history was not kept. With 268 `local_deadline` and 112 `timeout` fallbacks,
they look like one stall of a process. The first run of the new code failed without a violation. Its low count suggests that the avalanche began too late for the expected share, which was not checked.

## What stands in the way

The remainder is work that 0.4.3 does not do.

| Work | Share of the tower | Why it stays |
| --- | --- | --- |
| The [poll every 4 ms](tower-latency.md#a-poll-every-4-ms), at a normal load only | 7%, against a copy that polls every 7 ms | The local p99.9 was 7.1 ms, against 10.7 for 0.4.3 in the same run. That is tolerance for stalls, and it costs 0.004 core per tower |
| The background process compares realized costs and compresses the decision log | 2% more than in 0.4.3 | Trials and the log need them |
| The decision history | 2 to 3% | The log and outcomes by ID need it |
| The input monitor | 2 to 3% | Fewer profiles would detect drift later |

The limit is a [bare loop](tower-latency.md#cpu-with-the-small-model) at about half of the time. The profile is flat, so another large step needs compiled code.

| Not kept | Result |
| --- | --- |
| Eight times the credit for polls, so that an avalanche batches more | 3% more CPU time |
| `np.frombuffer` instead of the array constructor, or an array instead of a scalar in the ReLU | 3 µs each with cold caches, of about 500 for a step |
| A second timer for the idle plan, which each response sets again | Estimated at 0.7%; not built |
