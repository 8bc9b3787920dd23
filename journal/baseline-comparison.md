# Alternating comparisons with earlier commits

Each pair of commits ran alternately, three times each and without warm-up, on a 32-core AMD EPYC virtual machine.
A cell lists every run in order. No run was discarded or repeated.

## Against `baseline` (`b010c17`)

Both commits ran this file with `cellcascade lab run`, alone on the machine.
Steal time was at most 1.7 s per run.

```toml
topology = { towers_per_hub = [24] }
model = { low_confidence_share = 0.4 }
load = { decisions_per_s = 2000, rows_per_request = 4 }
network = { tower = { rate_mbps = 2, round_trip_ms = 10, loss = 0.001 } }
fleet = { learning = { delta_period_s = 6 }, release = { generation_period_s = 6 } }
phases = [{ duration_s = 20 }]
```

| Figure | `baseline` | `12521a7` | Ratio of the medians |
| --- | --- | --- | --- |
| Escalations per hub CPU-second | 20,900; 22,000; 22,500 | 24,600; 26,000; 25,400 | 1.15 |
| Cores of all towers | 3.58, 3.40, 3.29 | 3.26, 3.00, 3.13 | 0.92 |
| Escalations on time | 99.49%, 99.64%, 99.56% | 99.991%, 99.983%, 99.991% | |
| `local_deadline` fallbacks | 321, 145, 77 | 0, 0, 0 | |
| Local p99.9 | 10.0, 8.4, 9.3 ms | 7.0, 6.7, 7.1 ms | 0.75 |
| Escalated p99.9 | 48.1, 47.6, 47.8 ms | 43.7, 44.1, 44.0 ms | 0.92 |
| Violations, all `deadline` | 62, 70, 73 | 0, 0, 0 | |
| Worst send lag of the load generator | 22.8, 23.4, 22.1 ms | 3.6, 3.2, 2.7 ms | |

Each commit ran its own lab. The send lag of `baseline` alone exceeds the 20 ms deadline, so its violations may be the load
generator's and not the product's. At 20,000 escalations a second the hub's batches are small, so its efficiency is far below
that in `bench hub`.

The same comparison for `85d7de6`, with at most 0.4 s of steal time per run:

| Figure | `baseline` | `85d7de6` | Ratio of the medians |
| --- | --- | --- | --- |
| Escalations per hub CPU-second | 22,300; 22,900; 22,600 | 24,600; 25,400; 26,600 | 1.12 |
| Cores of all towers | 3.37, 3.26, 3.29 | 3.35, 3.25, 3.05 | 0.99 |
| Escalations on time | 99.60%, 99.57%, 99.58% | 99.989%, 99.988%, 99.987% | |
| `local_deadline` fallbacks | 300, 75, 147 | 0, 3, 0 | |
| `hub_overloaded` fallbacks | 0, 0, 0 | 5, 1, 8 | |
| Local p99.9 | 9.8, 9.2, 9.6 ms | 6.8, 6.7, 6.6 ms | 0.70 |
| Escalated p99.9 | 47.7, 48.2, 46.8 ms | 44.6, 44.7, 44.1 ms | 0.94 |
| Violations, all `deadline` | 0, 4, 5 | 0, 0, 0 | |
| Worst send lag of the load generator | 13.2, 19.2, 18.2 ms | 3.1, 3.6, 2.9 ms | |

At this load `85d7de6` is no faster than `12521a7`. The towers' CPU gain of 8% did not recur: the ranges overlap.

The same for `07ad29a`, again with at most 0.4 s of steal time:

| Figure | `baseline` | `07ad29a` | Ratio of the medians |
| --- | --- | --- | --- |
| Escalations per hub CPU-second | 22,200; 23,300; 22,500 | 23,400; 26,000; 26,700 | 1.15 |
| Cores of all towers | 3.40, 3.20, 3.30 | 3.48, 3.07, 3.01 | 0.93; the ranges overlap |
| Escalations on time | 99.47%, 99.61%, 99.39% | 99.986%, 99.983%, 99.994% | |
| `local_deadline` fallbacks | 259, 67, 166 | 0, 6, 0 | |
| `hub_overloaded` fallbacks | 0, 0, 0 | 9, 9, 0 | |
| Local p99.9 | 10.1, 9.1, 10.2 ms | 6.8, 6.6, 6.5 ms | 0.65 |
| Escalated p99.9 | 48.2, 47.8, 48.0 ms | 43.9, 43.4, 44.4 ms | 0.91 |
| Violations, all `deadline` | 0, 0, 71 | 0, 0, 0 | |
| Worst send lag of the load generator | 19.2, 16.8, 23.3 ms | 3.1, 2.6, 2.4 ms | |

## `07ad29a` against `e9cf973`

`bench hub` and `bench tower` each ran alone, so the hub had all 8 of its load CPUs instead of the 4 in the next section.

| Figure | `e9cf973` | `07ad29a` |
| --- | --- | --- |
| Hub: steal time of all CPUs, s | 0.2, 0.2, 242 | 0.2, 0.2, 88 |
| Hub, 1 row: rows per CPU-second | 162,600; 129,100; 57,700 | 136,000; 171,000; 66,600 |
| The same for mosec | 15,900; 18,800; 18,800 | 22,000; 14,300; 10,500 |
| Ratio | 10.2, 6.9, 3.1 | 6.2, 12.0, 6.3 |
| Ratio at mosec's rate | 3.5, 3.3, 2.4 | 2.7, 3.9, 2.5 |
| Hub, 4 rows: rows per CPU-second | 303,600; 249,500; 157,200 | 243,000; 316,000; 220,400 |
| The same for mosec | 59,800; 71,800; 46,000 | 74,200; 62,700; 39,400 |
| Ratio | 5.1, 3.5, 3.4 | 3.3, 5.0, 5.6 |
| Ratio at mosec's rate | 2.6, 2.3, 1.8 | 2.2, 2.8, 1.9 |
| Towers: steal time of all CPUs, s | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| Small tower: cores | 0.093, 0.092, 0.115 | 0.101, 0.092, 0.096 |
| Small tower: MB | 66.6, 66.5, 66.9 | 64.8, 65.1, 65.1 |
| Dense tower, pinned: misses | 21, 0, 6 | 0, 0, 0 |
| The same: local p99.9, ms | 8.7, 7.1, 7.4 | 7.0, 7.3, 6.9 |
| The same: cores | 0.58, 0.53, 0.47 | 0.54, 0.51, 0.50 |
| The same: MB | 319, 314, 326 | 313, 323, 318 |

- The hub's hot path is practically equal in both commits, so the six runs show variance and no gain. The ratio at 4 rows
  reached 5 in three of them, with a median of 4.3. The 5.6 is a slow run of mosec, under steal time.
- The only gain is the small tower's 1.5 MB ([tower-latency.md](tower-latency.md#loading-less)). No tower had a violation, and the
  small one had no misses.
- Only `07ad29a` ran `bench merge`, `sync` and `core`. [performance.md](../docs/performance.md) has their figures.

## `85d7de6` against `52b2f73`

The hub (8 CPUs) and both tower placements (7 each) ran at once on disjoint `taskset` sets. Only run 1 of `85d7de6` had
a quiet host, so there is no quiet pair. The third runs, in bold, had similar steal time.

| Figure | `52b2f73` | `85d7de6` |
| --- | --- | --- |
| Steal time of all CPUs, s | 21, 433, **116** | 0.4, 67, **124** |
| Hub, 1 row: rows per CPU-second | 135,100; 66,500; **99,700** | 130,200; 132,700; **113,800** |
| The same for mosec | 14,800; 14,900; **13,600** | 14,400; 11,800; **16,600** |
| Ratio | 9.1, 4.5, **7.4** | 9.1, 11.2, **6.8** |
| Ratio at mosec's rate | 3.7, 3.0, **3.5** | 3.7, 3.0, **3.0** |
| Hub, 4 rows: rows per CPU-second | 274,800; 143,800; **219,800** | 259,500; 222,500; **224,200** |
| The same for mosec | 50,800; 32,600; **46,400** | 71,200; 51,000; **49,500** |
| Ratio | 5.4, 4.4, **4.7** | 3.6, 4.4, **4.5** |
| Ratio at mosec's rate | 2.8, 1.6, **2.8** | 2.5, 2.4, **2.7** |
| Small tower: cores | 0.110, 0.112, **0.112** | 0.103, 0.117, **0.098** |
| Small tower: MB | 66.5, 66.6, **66.8** | 66.4, 66.5, **66.1** |
| Small tower: misses | 0, 324, **4** | 0, 63, **0** |
| Small tower: violations | 0, 49, **0** | 0, 13, **0** |
| Dense tower, pinned: misses | 0.90%, 13.8%, **0.53%** | 0, 0, **0.68%** |
| The same: violations | 630; 1,182; **9** | 0, 0, **16** |
| The same: cores | 0.50, 0.60, **0.60** | 0.53, 0.55, **0.67** |
| The same: MB | 317, 338, **310** | 324, 322, **337** |
| Dense tower, unpinned: misses | 1.4%, 15.0%, **0.65%** | 0.008%, 0.29%, **0.95%** |
| The same: violations | 508, 567, **34** | 0, 0, **29** |
| The same: cores | 0.53, 0.60, **0.61** | 0.55, 0.59, **0.66** |
| The same: MB | 322, 347, **316** | 305, 325, **321** |

- These runs do not resolve a gain for the hub. Both medians of `85d7de6` lie within the range of `52b2f73`, whose first run is the
  best of all six. [hub-datagram-cost.md](hub-datagram-cost.md) measures each change's few percent by finer alternation.
- The median ratio at 4 rows fell from 4.7 to 4.4, because mosec was faster. Its best step had 55,000 requests/s on the quiet host,
  and at most 37,000 in the other runs. It also uses the new convolution graph; that effect was not measured alone.
- The dense tower's lower medians cannot be attributed to the shorter poll, because `52b2f73` had more steal time. In the third
  pair, `85d7de6` had more misses and took about 10% more CPU.
- `bench tower` counts violations without naming the promise, and they were not traced. The run on a quiet host had none.
- The code of `bench merge`, `sync` and `core` is equal in both commits, so only `85d7de6` ran them, after the hub and the towers.
  The core's commits (6.5 to 9.6 s) are faster than those below, but had less steal time and fewer concurrent benchmarks.

## `12521a7` against `f4634a0`

All benchmarks ran at the same time, on disjoint CPU sets. The host was busy in four of the six runs.
The comparable pair on a quiet host, in bold, is run 1 of `f4634a0` and run 2 of `12521a7`.

| Figure | `f4634a0` | `12521a7` |
| --- | --- | --- |
| Steal time of all CPUs, s | **0.5**, 195, 200 | 519, **0.6**, 311 |
| Hub, 1 row: rows per CPU-second | **63,300**; 55,600; 53,000 | 69,900; **100,100**; 85,300 |
| The same for mosec | **15,200**; 7,400; 11,900 | 10,500; **16,600**; 12,500 |
| Ratio | **4.2**, 7.6, 4.5 | 6.7, **6.0**, 6.8 |
| Ratio at mosec's rate | **2.9**, 1.7, 3.3 | 2.9, **2.8**, 3.1 |
| Hub, 4 rows: rows per CPU-second | **172,700**; 143,700; 158,400 | 187,300; **217,800**; 204,000 |
| The same for mosec | **48,500**; 36,400; 39,500 | 41,800; **54,400**; 43,800 |
| Ratio | **3.6**, 3.9, 4.0 | 4.5, **4.0**, 4.7 |
| Ratio at mosec's rate | **2.6**, 1.8, 2.7 | 2.2, **2.5**, 2.7 |
| Small tower: cores | **0.135**, 0.177, 0.158 | 0.136, **0.114**, 0.140 |
| Small tower: MB | **65.9**, 66.3, 66.2 | 66.6, **66.4**, 66.4 |
| Small tower: misses | **0**; 2,014; 47 | 21, **0**, 2 |
| Small tower: violations | **0**, 85, 0 | 0, **0**, 0 |
| Dense tower of `bench tower`: misses | **2.6%**, 6.4%, 20.4% | 18.7%, **0.033%**, 1.5% |
| The same: violations | **0**, 0, 7 | 5,201; **0**; 0 |
| The same: MB | **350**, 354, 355 | 317, **319**, 339 |
| Dense tower, unpinned for 120 s: misses | **4.2%**, 17.0%, 22.2% | 22.8%, **0.030%**, 2.1% |
| The same: violations | **0**; 1,064; 66 | 7,618; **0**; 2 |
| The same: MB | **376**, 358, 396 | 354, **306**, 343 |
| Core, 60 hubs: slowest commit, s | **8.5**, 10.7, 9.4 | 14.4, **7.5**, 8.7 |
| Core, 60 hubs: MB | **805**, 829, 828 | 693, **689**, 690 |
| Core, 120 hubs: slowest commit, s | **10.4**, 13.1, 12.4 | 12.5, **8.4**, 9.0 |
| Core, 120 hubs: MB | **1,011**; 839; 1,003 | 817, **819**, 819 |
| Merge, s | **2.09**, 2.82, 2.94 | 2.26, **2.01**, 2.71 |
| Flower, s | **4.73**, 4.39, 4.49 | 8.04, **6.84**, 8.95 |
| Ratio | **2.3**, 1.6, 1.5 | 3.6, **3.4**, 3.3 |

`bench sync` gave the same figures in all six runs.

- The hub's medians rose by 53% and 29%. Most of that is response coalescing, which a real fleet rarely triggers. Part is a
  correction of the benchmark, which opened 450 sessions at `f4634a0` ([hub-datagram-cost.md](hub-datagram-cost.md)). At mosec's
  rate the ratio did not improve. The 7.6 is a slow run of mosec.
- `bench tower` also differs: at `f4634a0` its towers are unpinned and the dense run lasts 90 s. The unpinned runs of 120 s have
  equal settings, and show that the dense tower's gain on a quiet host does not come from pinning.
- The small tower takes 66 MB at both commits, against 58.5 to 60.7 MB in earlier runs on 8-core machines. That was not traced.
- The third round was the slowest in all six core measurements of `12521a7`, by 1.4 s or more. That was not traced.
- The higher merge ratio is no gain. Our time is equal in the quiet pair, and the same version of Flower was slower in each run
  of `12521a7`. The cause is unknown.
