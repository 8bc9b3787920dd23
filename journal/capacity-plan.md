# Calibrating `cellcascade plan`

## Problem

The first model of hub CPU was 0.8 core plus the escalation rate over 60,000. It predicted 5.6 cores for `fleet_1000`,
which used 2.7, and 51 for `fleet_9000`, which used 74. No run had checked memory or disk.
`tools/compare_plan.py OUTPUT_DIRECTORY` now compares all of them for any lab run.

## CPU of version 0.2

The constant hid two costs. Control calls follow the tower count. Worker wake-ups follow the escalation rate until
`hub_poll_ms` limits them, at about 1,200 a second for three workers; rows then join existing batches almost for free.
Adding the wake-up cost and the row cost predicted 2 cores for `hub_peak`, so the model takes the larger of the two.

The three constants were fitted to these runs, so the table shows the fit and is not an independent test. Cores per hub:

| Run | Towers | Escalations/s | First model | Current | Measured |
| --- | --- | --- | --- | --- | --- |
| `fleet_9000` with 240 towers | 4 | 20 | 0.80 | 0.08 | 0.09 |
| `fleet_1000` | 137 | 64 | 0.80 | 0.38 | 0.38-0.45 |
| `canary_rollback` | 150 | 750 | 0.81 | 0.73 | 1.02 |
| `fleet_9000` | 150 | 3,000 | 0.85 | 1.02 | 1.23 |
| `slow_hub_machine` | 150 | 12,500 | 1.01 | 1.24 | 1.04-1.22 |
| `escalation_avalanche` | 150 | 19,400 | 1.12 | 1.26 | 1.16-1.40 |
| `hub_peak` | 150 | 124,000 | 2.87 | 1.31 | 1.34 |

The model omits transfers, merges and patches, which take a small share of a 15-minute period. It therefore underestimates
runs that do little else: `rollout_storm` (0.88 against 1.78), and the demo with its 4 s period (0.12 against 0.41).

## The whole serving path

Version 0.2 sized workers by the model's rate in 18 ms calls, and towers by the model alone. It printed 5,800 to 10,000 rows/s for a
worker that never exceeded 3,963, and 0.1% of a core for a tower that used 23%.

Running [virtual time](virtual-time.md) inside `plan` was rejected: a search takes minutes for each hub. `admin/serving_path.py` is a formula
instead. A call takes the rows that arrived during the previous one, so at a row load of `u` it lasts `fixed / (1 - u)`. Two calls and 3.1
standard deviations must fit the slack of the longest link. On seven combinations of cost and link, that was within 15% of the limit that
virtual time found.

Daemons reached only 50 to 70% of that limit with a dense 100 MB model. A timing is the fastest of three calls, and on a shared host one
file's cost per row ranged from 172 to 289 µs. Sizing now multiplies the cost by 1.4. Repeated runs of `plan` still differ by as much as their timings.

The CPU constants were fitted to towers at 20 to 2,000 decisions/s on 8, 24 and 36 ms links, and to hubs with 3 to 300 towers.

Each check below ran the highest demand for which `plan` recommends the hub, at 40% escalations with one machine dead, for 24 s.
Cores are predicted / measured at 5% escalations. At 40%, all predictions were within 22%.

| Hub model | Links, ms | On time | At twice the demand | Tower cores | Hub cores |
| --- | --- | --- | --- | --- | --- |
| Recurrent, 300 steps | 5, 18 | 98.4% (1.9% steal time) | 56% | 0.84 / 0.97 | 0.90 / 1.07 |
| Dense 59 MB, int8 | 12, 22, 30 | 99.96% | 99.35% | 0.84 / 0.92 | 2.47 / 1.70 |
| Dense 24 MB, with a dense tower model | 14, 27 | 99.97% (at 74% of the limit) | 96.7% | 1.91 / 1.56 | 2.07 / 1.36 |

The margin of 1.4 does not belong in a mean, so it was removed from the hub's cores. Three new cases:

| Hub model | Links, ms | On time | At twice the demand | Tower cores | Hub cores |
| --- | --- | --- | --- | --- | --- |
| Recurrent, 450 steps | 7, 20 | 99.87%; 99.81% at 4.2% steal time | 87.7% | 0.65 / 0.59 | 0.73 / 0.72 |
| Dense 77 MB, int8 | 4, 16, 26 | 99.94% | 97.1% (4% steal time) | 0.72 / 0.77 | 1.59 / 1.50 |
| Dense 31 MB, with a dense tower model | 10, 31 | 99.92% | 99.76% | 1.62 / 1.21 | 1.14 / 0.94 |

Compute-bound hub models miss 99.9% at the very limit, nearly all as `hub_queue`. The cause was not traced. For 30 towers of `mixed_backhaul`, with
four rows per request and five towers per process, the formula gives 3.9 tower cores against 2.0, and 1.4 hub cores against 1.0.

A dense 40 MB tower that trained and patched peaked at 299 MB with its background process. The bound is 350 MB.

## Request size and repeatable timings

That factor of two had two causes. Eight towers for which the formula gave 0.77 core used 0.61 with one row per request, 0.49 with four,
and 0.35 when four towers also shared a process, which only the lab does. Bursts changed about 10%. The formula now counts requests, from
`rows_per_request`, and its tower constants were fitted again to 80 measurements. Predicted over measured, for one tower:

| Rows per request | Counting requests | Also fitted again |
| --- | --- | --- |
| 1 | 1.03 to 1.51 | 0.80 to 1.21 |
| 4 | 0.75 to 1.41 | 0.63 to 1.33 |
| 16 | 0.58 to 1.29 | 0.60 to 1.23 |

A shared core stays about 1.4 times slower for seconds at a time. These are 14 timings of 48 rows of the dense 100 MB model:

| Statistic | Milliseconds |
| --- | --- |
| Fastest of three calls (before) | 11.4 to 17.2 |
| Median in 4 s, on one CPU or rotating over six | 11.7 to 17.5; 12.6 to 17.4 |
| Fastest in 4 s, without rotating | 11.1 to 16.1 |
| Fastest in 4 s, rotating over six CPUs (chosen) | 11.4 to 12.6 |

The margin rose from 1.4 to 1.7, which is the old margin times the mean excess of the old timing. The checks above predate both changes.
One more run before them, with the 100 MB model at 20 ms, had 99.83% on time at 1.1% steal time.

The test of the tower constants allows 20%. Its run with 16 rows per request is 28% off, and is tested against the 30% target instead.

## The slack that reaches the hub

The refitted formula ran on an EPYC whose other CPUs were busy, with 8 to 12 CPUs for the lab. A trace of every call showed two errors.
First transmissions arrived with 13.8 ms of slack on a 33 ms link, where the formula assumed 18.3: it now subtracts 4 ms more. Under
load, rows took 1.35 to 1.9 times their timing and the fixed cost 1.05 to 1.55 times, so one margin was too wide for large models and too
narrow for compute-bound ones. The margins are now 2.1 and 1.55. The tick comes from `plan_schedule`, whose constants had been copied.

| Formula | Hub model | On time | At twice the demand | Tower cores | Hub cores |
| --- | --- | --- | --- | --- | --- |
| Before | Dense 145 MB, int8 | 99.97% | 98.4% | 0.89 / 1.30 | 1.22 / 1.34 |
| Before | Recurrent, 600 steps | 99.45%; 99.99% after a slower timing | 77%; 97.2% | 0.44 / 0.52; 0.36 / 0.53 | 0.63 / 0.78; 0.57 / 0.71 |
| Before | Dense 38 MB, dense tower model | 98.95%; 98.4% | 69%; 84% | 1.30 / 2.37; 1.21 / 2.72 | 1.11 / 1.70; 1.09 / 1.44 |
| Less slack | Dense 69 MB, int8 | 99.77% | 75% | 1.04 / 1.46 | 1.52 / 1.93 |
| Less slack | Recurrent, 380 steps | 100% | 77% | 0.64 / 0.88 | 0.59 / 0.86 |
| Less slack | Dense 28 MB, dense tower model | 94.7%, mostly stalls of towers on shared CPUs | 80% | 1.75 / 3.16 | 1.12 / 1.43 |

With both changes, three new cases had 99.97 to 99.996% (docs/deployment.md). The margins may now be too wide for some models: one of
those hubs had 99.89% at twice the demand, and the formula allows the 145 MB model only 59% of a rate that it has held.

Tower CPU was underestimated in all 11 runs, by 15 to 56%. The small model's `bench tower` used 0.19 to 0.20 core on this host against
0.13 to 0.15 before, so a factor of 1.4 is the host's. A deep tower model also cost about 0.8 ms more per call than predicted, presumably
from cold caches on shared CPUs. The constants were not fitted again, because that would only move the error to the earlier hosts.

## Memory and disk

The first bounds omitted the generation that loads before an eviction, the copy of the trainable weights that a patch
needs, ONNX Runtime's private copy in each worker, and, on the core, etcd's log, patches, receipts and spooled batches. The
core's disk figure was therefore no bound with small models: 10 MB against 151 in `fleet_9000`. Its memory had no figure.

Predicted bound / measured peak in MB, one run each:

| Run | Hub memory | Hub disk | Core memory | Core disk |
| --- | --- | --- | --- | --- |
| `fleet_9000` | 205 / 174 | 15 / 4 | 702 / 599 | 324 / 151 |
| `large_hub_model`: 2 GB, frozen and sparsely read | 3,282 / 802 | 2,006 / 2,002 | 2,407 / 1,780 | 2,261 / 2,003 |
| 40 MB tower model, dense 129 MB hub model, 13 generations of which 4 retained | 2,160 / 955 | 1,619 / 1,245 | 1,755 / 1,189 | 1,512 / 873 |

Measured memory counts only mapped pages, whereas the bound keeps every resident generation in the page cache.
The figures for a fully trainable 2 GB model are extrapolated from the last row.
