# Alternating comparisons with earlier commits

`12521a7` ran alternately with each earlier commit, three times each and without warm-up, on a 32-core AMD EPYC virtual machine.
A cell lists every run in order. No run was discarded or repeated.

## Against `baseline` (`b010c17`)

`baseline` has no `bench` command, so both commits ran this file with `cellcascade lab run`, alone on the machine.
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

## Against `f4634a0`

The benchmarks ran side by side, as [performance.md](../docs/performance.md) describes. The host was busy in four of the six runs.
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
