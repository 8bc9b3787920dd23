# Why dense models missed their deadline

## Problem

`dense_models` expects 99.9% on time, which allows 225 misses. On a quiet machine of 32 cores, 0.5.0 had 96.5 to 97.5% and 0.4.3 had 98.3%. Release 0.3 had 99.5 to 99.95%.

That was mostly no regression. The runs of 0.3 had VNNI, and [without it](earlier-figures.md) 0.3 had 98.0%. The quiet machine is a Zen 3 with only AVX2.
Milliseconds for one call there, with the other cores idle:

| Model and runtime | 1 row | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| Tower, LiteRT | 0.34 | 0.89 | 1.87 | 3.49 | 6.99 |
| Hub, LiteRT | 1.23 | 2.28 | 4.55 | 8.53 | 16.4 |
| Hub, ONNX Runtime, as in 0.4.3 | 1.80 | 2.50 | 4.20 | 7.54 | 14.5 |
| Hub, LiteRT, while the other CPUs poll | 1.60 | 2.88 | 5.56 | 10.9 | 21.6 |

During the scenario, a hub's call took 1.65 ms and 0.54 ms per row, and the busiest tower's 0.31 and 0.37 ms. So the four workers that remain in the avalanche are 71% busy, and that tower's model takes
0.8 of its core. The 11% that ONNX Runtime saves in large calls may be the lead of 0.4.3; that was not tested.

## Where the misses were

A temporary hook recorded every model call with its CPU time and run queue delay, and every attempt of each missed batch. This is one run on the quiet machine, with only the first change below: 96.64% on time.

| Seconds | What happens | Misses | On time |
| --- | --- | --- | --- |
| 0 to 120 | Training, patching, loading and activating a generation | 4 | 60,904 |
| 120 to 130 | The avalanche | 289 | 38,129 |
| 130 to 160 | One machine is dead, and the next generation rolls out | 7,265 | 108,820 |
| 160 to 180 | The machine returns | 5 | 9,836 |

The table counts timeouts and refusals. The towers' causes were hub queues (6,587), tower stalls (817), the dead machine (92) and link loss (63). The tower with 2,000 decisions/s had two thirds of the misses.
They were spread evenly over the 30 s, and not tied to a load or a patch. Patching and loading take up to 10% of the workers' CPUs, at their lower priority.

## The floor

A simulation gave the scenario's arrivals to an ideal system with those call costs and 12% of noise: towers that do nothing but call their model, one queue for all four workers, earliest deadline first, no loss and no I/O.
It missed none of 229,000 rows, also at 0.65 ms per row. At 0.8 ms, one of two seeds collapsed. Two lost attempts in a row cost one row per run.

The dead machine holds a third of 3,840 rows/s for about 24 ms, and busy workers accept no backups, so about 30 rows are at risk. **The floor is thus 0 to 30 misses**, and the expectation is the weaker target.

## Changes

"Scaled" is 16 towers with small models and two hub machines of two reserved CPUs, on an EPYC with VNNI that had other work. Hashing in each call emulated the cost without VNNI. Lists give every run, and the versions alternated.
"Virtual" is the avalanche in virtual time, with noise and stalls in the hub's calls.

| Change | Method | On time before | After |
| --- | --- | --- | --- |
| [Each worker has its own CPUs](bugs/workers-share-one-cpu.md) | Scaled | 97.49, 93.88, 96.90% | 99.87, 99.06, 99.999% |
| [A strict rotation over busy workers](bugs/copies-break-rotation.md) | Virtual, 0.6 ms per row | 97.78% | 99.90% |
| A tick's model call counts in the time until it sends | Virtual, 0.63 ms, three seeds | 99.74, 99.89, 99.69% | 99.78, 99.95, 99.76% |
| The last two together | Virtual, the measured costs and the dead machine, three seeds | 98.85, 99.14, 98.49% | 99.85, 99.94, 99.89% |
| The same | Scaled, with other changes of the same day. The host's speed drifted by more than the gain | 91.20, 99.01% | 99.39, 98.42% |

The third change: a tower held rows and copies for its next tick as if that tick sent at its start. With a dense model it sends 3 to 5 ms later. In virtual time the call has only the uncertain rows, so that row's runs doubled its time.

The first change has no measured gain on the quiet machine. Its kernel is older (6.18 against 7.3), and the run of 0.5.0 beside it had 54% steal time.

## Results

A quarter of the scenario on daemons has four dense towers of 340 to 2,000 decisions/s and two workers, with 75 s of avalanche and no dying machine. One run each:

| Hub call and row, ms | Busiest tower's | On time | Late fallbacks |
| --- | --- | --- | --- |
| 2.0, 0.18 (VNNI) | 1.7, 0.10 | 99.996% | 0 |
| 1.3, 0.57 (emulated) | 0.69, 0.24 | 99.84% | 0 |
| 1.8, 0.60 (emulated) | 0.47, 0.36 | 97.26% | 0 |

The whole scenario ran twice with all changes on a machine of 32 cores without VNNI, which was not quiet: 89.8 and 90.0% on time, with 1.8 and 3.9% steal time, and 1,768 and 12,466 late fallbacks.
A hub's row took 0.71 ms there, so the workers were 93% busy and limited the towers' rates. Those runs say nothing about the changes.

All these runs settled for only 1 s, so they do not check the folds.

With VNNI, on 28 CPUs and with 0.01% steal time, one whole run had **99.987%** on time, no late fallback and all 87 deltas folded. Of its 29 misses, 23 were lost packets, so it is at the floor.
No run of 0.5.0 was beside it, so it does not show how much of that is the changes. 45% of its escalations had a reduced precision.

## What stands in the way without VNNI

- **The busiest tower is saturated.** At about 0.35 ms per row it uses 97% of its core, of which the model has 80 points and nothing else more than 5. A slow second then builds a queue, and its rows leave after 20 to 30 ms.
- **Each worker has its own queue.** At 71% utilization that costs 8 to 73 rows in 20 s of virtual time, where one shared queue costs none. The dead machine costs 37 to 52.
- **The host's speed varies more than the margin.** The same call took 0.54 ms per row on one machine of the pool and 0.71 on another.

## What failed

Virtual time, single seeds unless stated, at 0.60 to 0.68 ms per row. Two seeds of one variant differ by up to a factor of three.

| Attempt | Misses without and with it |
| --- | --- |
| No copies at all | 1,160 and 107, nearly all of them lost packets. This pointed at the rotation |
| A lead of one batch, or of half a batch, instead of two | 1,160; 373 and 141, against 117 with none |
| Calls of at most 10 ms | 1,160 and 1,451 |
| Prefer the worker with the fewest unanswered requests | 238 and 285 |
| Prefer the worker with the shortest last hold, at two gains | 238; 278 and 525. The signal is as old as a queue lasts |
| A request is overdue 6 ms later | 395 and 239, 178 and 126, 95 and 78. Not kept, because it also delays each failover |
| Drop the fewest requests from an infeasible plan | 395 and 330 |
| Try earliest deadline first with the mean costs, two seeds | 238 and 135, 99 and 157 |
| Full calls only above 85% utilization, three seeds | 648 and 691, 220 and 279, 807 and 562 |
| On the quiet machine, no idle polling | 96.6 and 94.9% on time |

The first guesses were the loader's interpreter lock and the towers' training. The table of phases excluded both.
