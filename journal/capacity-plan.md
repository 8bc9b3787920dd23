# Calibrating `cellcascade plan`

## Problem

The first model of hub CPU was 0.8 core plus the escalation rate over 60,000. It predicted 5.6 cores for `fleet_1000`,
which used 2.7, and 51 for `fleet_9000`, which used 74. No run had checked memory or disk.
`tools/compare_plan.py OUTPUT_DIRECTORY` now compares all of them for any lab run.

## CPU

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
