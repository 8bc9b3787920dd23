# Figures of earlier commits

The pages of results once listed runs of many commits side by side, and a reader could not tell which of them described the product.
[Results](../docs/results.md) and [performance](../docs/performance.md) now give one figure for each case. This file keeps their text of `d347f9ed`, wherever a
figure was replaced or dropped. "This release" and "this version" mean development commits of 0.5.0. Bold marks a missed target, and "late" counts fallbacks after 60 ms.

## Method

Unless a row names a release, its runs predate the fixes of release 0.4.0. They use default settings, apart from shorter periods and what their files state. Their daemons are those of commit `5a21281`.
A dagger (†) marks `78f9530`, which adds [the limit on a download's backlog](../docs/links.md), and a double dagger (‡) marks `a56f73c`, which has that limit but no priority for quiet towers.
The machines are shared virtual machines with AMD EPYC CPUs, cgroup v1 quotas and virtual links, on which several towers share a process.

**The figures follow the machine.** Towers, hubs, relays and clients compete for its CPUs, and the hypervisor takes some of their time
(*steal time*), which is stated if above 1%. A link of 40 ms leaves about 10 ms for every such delay together.

## Mixed backhaul

In `mixed_backhaul`, 150 towers make 600 decisions/s on average and up to 2,000, with 64 features. Half are on fibre, 40% on microwave with
15 to 30 ms and loss in bursts, and 10% at 38 ms. While a 40 MB model rolls out, some links fade to 0.6 Mbps, escalations rise from
5% to 40%, and a hub machine dies. The targets are 99.97% on time, 99.99% in [virtual time](../docs/virtual-time.md), and 8 cores for the towers.

| On 32 cores | On time | Late | Tower cores |
| --- | --- | --- | --- |
| Three runs | **99.940, 99.925, 99.951%** | **308, 8, 152** | **11.7 to 12.1** |
| The previous escalation path, alternating with those; the third had 2.4% steal time | 99.558, 99.620, 99.480% | 5,125, 1,238, 1,667 | 12.8 to 13.3 |
| † With 0.7, 1.3 and 1.5% steal time | **99.871, 99.845, 99.954%** | **3,147, 4,441, 18** | **9.7 to 11.6** |
| ‡ With 0.8, 3.2 and 3.8% steal time | **99.959, 99.924, 99.854%** | **10, 1,778, 1,746** | **11.0 to 12.1** |
| Virtual time, at `d853932` | **99.984%** | | |
| Virtual time, with the later last copy of this release | **99.981%** | | |

In the first three runs, fibre has 99.993% or more. Microwave has 99.91 to 99.93%, mostly because a loss burst covers every copy. The distant towers have
99.6 to 99.8%, from stalls and link delay. In the marked runs below 99.9%, tower stalls cause most misses.
The previous path is commit `6b9f635` (`lab-baseline`) with a later correction of the load generator.

The whole scenario has not run on daemons with this release. In virtual time, loss bursts cause 92% of its misses, and two thirds of all misses fall in the 50 s with 40% escalation and a dead machine.
Fifteen towers for 90 s on daemons, with 3.5% steal time, had 99.947% on 1.33 cores, and commit `da5a41b` beside them had 99.963% on 1.27.

## Round trip and loss

The plot is one run of `link_grid` at 5% escalation on 32 cores, with **1** late. Each point has about 7,600 escalations.
The first five rows are from that run. All links have 2 Mbps, except in `policed_link` and `random_links`.

| Case | On time | Target |
| --- | --- | --- |
| 20 to 30 ms, 1% loss | 100% | 99.99% |
| 20 to 30 ms, 3% loss | 99.991% | 99.9% |
| 24 ms, 1% loss in bursts of 5 ms | **99.80%** | 99.9% |
| 40 ms, 1% loss | 100% | 99.9% |
| 45 ms, 0.1% loss | 99.987% | 99.5% |
| `unequal_paths` ‡ | 100% | 99.9% |
| `policed_link` ‡ | 99.64% | 97% |
| `mtu_black_hole` ‡ | 100% | 99% |
| `random_links --seed 90210` † | 99.984% | 99.9% |

## Full and fading links

These runs are of this release, on 8 cores. "Before" is commit `da5a41b` in virtual time, and a range covers three or four seeds.

| Case | Before | Virtual time | Daemons | Target | Cost |
| --- | --- | --- | --- | --- | --- |
| `wide_rows`, in its avalanche | 80.4% | 99.92 to 100% | 99.996 and 99.95% | 99.9% | 6% of the run's escalations have another action than the exact row |
| The same with 32 features and 64 classes | | | 99.93% | 99.9% | 3% have another action |
| The same with 256 features and 64 classes | | | **99.897%** | 99.9% | 16% have another action |
| `fades_during_download` | 99.57% | 99.86 and 99.89% | 99.84%, with 3.2% steal time | 99.8% | The download is 2% slower |
| The same, in the 10 s after the drop to 0.7 Mbps | 98.3% | 99.3 and 99.6% | 99.12% | 99% | |
| `hub_loss_in_avalanche` with 650 towers: the 300 guests, from 1 s after the loss | | 99.97% | Not run | 99.9% | The home towers have 99.99% |

An earlier run of `fades_during_download` with 5.8% steal time had **99.796%**, and **98.9%** in that fade.

## Storm, avalanche and flood

| Scenario | Cores | On time | Late | Other figures |
| --- | --- | --- | --- | --- |
| `escalation_avalanche` | 32 | 99.998% | 0 | |
| `avalanche_on_lossy_links`, this release | 32 | **97.09**, 99.999, 99.997% | | Towers use **7.2 to 7.6** cores (target 5.5), against 9.4 to 11.9 in alternating runs of `da5a41b`, which had 99.990 to 99.994%. The first run had 6.9% steal time |
| `hub_peak`, this version | 32 | **99.71**, 99.97, 99.996% | **2,627**, 0, 0 | **75,300** to 89,900 rows per hub CPU-second (target 80,000), 13.0 to 15.2 tower cores, and a local p99.9 of **13 to 30 ms**. The first had 1.1% steal time |
| 0.4.3, alternating with those | 32 | **99.76**, 99.98, 99.97% | **4, 7**, 0 | 73,100 to 75,800 rows per hub CPU-second, 11.1 to 12.2 tower cores, and a local p99.9 of 9.8 to 13.7 ms |
| `hub_peak` on a faster machine | 32 | 100, 100, 99.9996% | | **79,000 to 83,000** rows per hub CPU-second, and a local p99.9 of 9.8 to 9.9 ms (target 10). A run † had 99.991%, **12** late and **14.1 ms** |
| The previous escalation path, alternating with those | 32 | 53.6, 96.06, 98.61% | | 34,000, 70,000 and 78,000 rows per hub CPU-second. The first had 10% steal time |
| `busy_towers_while_learning` | 32 | **99.92, 99.942, 99.946%**; ‡ 99.962% | **3** in the third | The target is 99.95% in each group and phase. A run † in which the virtual machine was suspended had **99.27%** and **26,322** late |
| `full_size_learning`, 150 towers | 32 | **99.71%** | **29** | The machine was 96% busy (target 99.95) |
| `dense_models`, with VNNI | 32 | † **99.64, 99.46%**; ‡ 99.951% | 0, **290**; 0 | The target is 99.95%. Most misses are hub queues while a generation rolls out with one machine dead |
| `dense_models` †, without VNNI | 32 | **97.99%** | **331** | The target is 99% |
| `slow_hub_machine` | 32 | 99.988% | 0 | |
| `operator_rollback` | 32 | 99.999% | 0 | Every tower within **1.13 s** (target 1) |
| `canary_rollback` | 32 | 100% | 0 | The weak generation stays on the canaries |
| `routine_rollout` | 7 x 8 | **99.69%** | 0 | Last tower within **13.9 s** (target 9) |
| `rollout_storm` | 7 x 8 | 99.963% | 0 | Last tower **465 s** after the commit, including its trial (target 415). 1.9% steal time |
| `rollout_storm_dense`, release 0.5; its fine-tune | 32 | 99.978%; 99.986% | **26; 13** | Last tower 130 s; 111 s after the commit, including its trial (targets 160; 130). The host stalled for up to 160 ms |
| `reconnection_flood`, the towers that stayed | 11 x 8 | **99.86%** | **299** in all | All 9,280 deltas folded. 1.0% steal time |
| `hub_restart`; `real_traces` | 8 | 100% | 0 | |
| `degraded_link` ‡; `degraded_link_overload` ‡ | 8 | 99.82%; 99.54% | 0 | The target is 99% |
| `large_hub_model` | 8 | 100% | 0 | Ten generations of a 2 GB lookup table |
| `full_size_transfer` ‡ | 8 | 100% | 0 | 2 GB to a hub and 40 MB to 150 towers within 390 s of the commit (target 1,800). 11% steal time |
| `busy_workers`; `stalling_workers` | Virtual | 99.999%; 99.997% | | The target is 99.99% |

## Overload

The target is a goodput of 90% of the hub's peak, and normal service within 1 s. The first three rows compare the goodput with the model's own rate, which is stricter.

| Scenario | Result |
| --- | --- |
| `avalanche_overload` at 6.8 times the capacity, on 32 cores | Goodput **80%**, against 52% in 0.4.3, with **1** late. The worst tower gets 78% of its fair share. Afterwards **90%** are on time, because the normal load exceeds that machine's goodput |
| The same at 3.2 times, with `--set model.hub_recurrent_step_count=150` | **79%**, and service is normal after 1.0 s |
| `memory_bound_overload` | **74%**, against 70% in 0.4.3, with **10** late. Afterwards **95.5%** are on time, against 99.7% |
| A worker is cut to 0.25 core, three runs | **46 to 57%** of a quarter of the model's rate, and at least 99.9% on time from 1 s after its CPU returns |
| `overload_on_unequal_links`, 22 s on a Xeon | Light towers at 32 ms have **95.2%** on time (target 99), against 92.9% in 0.4.3 |
| `hub_io_overload` with 0.25, 0.15 and 0.08 core, 15 s on a Xeon | 100%, **90%** and **17%** on time. Goodput falls faster than a very small quota, of which the control process takes 0.03 core |
| `crowded_hub`, 20 s on 32 cores, two runs | 100 and 99.4% on time from 2 to 3 s after the hub's start, and 100% later. **68** and 0 late. A third run with up to 35% steal time **did not recover** within 10 s |
| `crowded_hub_incidents` on 32 cores | 100% on time in each incident, and a rollback in 1.4 s. With up to 7.5% steal time, **99.94%** during a rollback of **2.4 s** |

These runs are of this version. The fixed cost of calls, I/O and the control process limit the first three to [77 to 85%](hub-load-control.md#floors).

## Learning and faults

| Scenario, on 8 cores | On time | Other figures |
| --- | --- | --- |
| `demo` ‡; `core_failover` ‡ | 100% | |
| `soak` | 100% of connected | |
| `chaos` at release 0.4.3 on 9 cores, seeds 1 to 10 | 99.77 to 99.99% of connected | 60 faults in 150 s per seed, and up to 1.6% steal time. **7** were late in seed 10, by up to 13 ms. Seed 3 **missed** its expectation of two rollbacks that discard a served generation. In seed 4, the lab's libfaketime failed to start one hub machine under a full-disk fault |
| `core_restore` ‡ | 99.49% | |
| `trial_under_faults` ‡ | 97.1% | The healthy import passes its trial. **28** late, in a run with a host stall of 100 ms |

| Other check | Result |
| --- | --- |
| `miss_causes` and `tools/check_miss_causes.py`, four seeds | `status` names the injected cause for 95.7 to 100% of the misses (target 90) |
| `cellcascade lab simulate` at `c0c30ef`, 3,771 seeds, of which 42 last two days | **One** missed its time limit, because the core folds [one replaced lineage per period](../docs/known-issues.md) |
| `tools/audit/` ‡ on real machines, with lossy links, power loss, a restore and key rotation | No wrong answer in 2,276,504 decisions. During stalls of the machines, **9** were late, and **4** labels were wrong for HTTP clients without [the final-label rule](../docs/client.md#the-final-label) |
| The 2,660 deltas of that run | Each was folded once |
| [`tools/audit/run.py`](../tools/audit/README.md), 19 runs of random commands and faults on one machine | No wrong answer in 16,142,270 requests, and each of 17,314 acknowledged deltas was folded once |
| [The upgrade from 0.4.3](../docs/upgrade.md#rehearse-it), three hubs on 8 CPUs, two runs | 100% on time while nodes restart, and no lost delta or changed answer. A tower's restart takes up to 1.6 s. The key rotation had 99.9%, and **98.5%** in the run with 7.6% steal time |

## Scale

`fleet_9000` ran on 219 machines of 8 cores, whose network had a median round trip of 3.0 ms and a p99 of 12.5 ms. The median is subtracted from the links.
It had **24,614** late responses in 823 million decisions, and folded all 74,744 deltas. The target is 99.9% for connected towers.

| Steal time of the towers' machine | Machines | On time |
| --- | --- | --- |
| All, with a mean of 2.7% | 180 | **99.73%** |
| Under 1% | 93 | **99.899%** |
| 1 to 3% | 42 | **99.78%** |
| Above 3% | 45 | **99.33%** |

Fibre had 99.93%, microwave 99.76% and the distant towers 98.59%. Link delay caused 67% of the misses, tower stalls 13%, loss 12% and hub queues 8%.
Leadership changed only when a site was cut off. `status` took a median of **1.64 s** and at most **5.4 s** (target 1.5).
[Performance](../docs/performance.md) has the figures with simulated hubs.

`fleet_9000_incidents` adds the loss of a hub and of the leading site, a rollback and an import. It ran once at `4f8e87c3`, on the same number of machines with 12.5% steal time,
and had **96.3%** on time. The lost hub's towers had **99.54%**. The core's load has been reduced since.
At `4338b2d4`, a tenth of the requests on 83 machines with 12.7% steal time gave **93.7%**. The rollback reached half of the towers in 2.3 s and the last in **20 s**, a fold was final after **3 to 27 s**,
and the leader's event loop ran 45 to 82% of the time. Both runs ended with unfolded deltas.
[The journal](time-profile.md) has each phase beside its limit, and `tools/profile_run/` measures them.

`fleet_1000` on 32 cores has 99.946% on time and **34** late at 10 decisions/s per tower, which is the highest measured load with 99.9%.
At 20, it has **99.88%** and **182** late, with 1.2% steal time.

## Hub benchmark

```sh
pip install ".[peers]" && cellcascade bench hub --json
```

Each system serves the same 32-256-256-8 MLP in ONNX Runtime to 300 towers, each of which sends at most one request per 4 ms. The
figure is on-time rows per CPU-second of all server processes, at the best rate within a 40 ms limit. mosec runs without TLS.

| Rows per request | cellcascade | mosec | Ratio in two runs (target 2) | Release 0.4.3, one run |
| --- | --- | --- | --- | --- |
| 1 | 27,600 | 17,700 | **1.56, 1.50** | 2.22 |
| 4 | 83,000 | 58,900 | **1.41, 1.26** | 2.01 |

The rates are from the first run, in which gRPC reached 5,300 at one row. The cause of the fall since 0.4.3 is not known.

That hub answers all of 240,000 rows/s on time, which is the benchmark's highest rate, and 99.4 to 99.7% of 120,000 while a generation loads. A lightly loaded hub is less
efficient, because its calls are small. With one row per request, the socket takes 41% of a worker's time, encryption 19%, and the model 6%.
The benchmark's towers ignore the hub's advice to send fewer datagrams. One worker on a Xeon answers 35,000 to 40,000 datagrams/s on time when it is offered 40,000,
and 43,000 or more when it is offered 55,000 to 120,000.

| `--model` | Measured | Target | Roofline |
| --- | --- | --- | --- |
| `dense-cpu`: 100 MB in int8 | In two runs on a busy Xeon with AMX: **4,100 to 4,400** rows per CPU-second, which is **1.5 to 1.7** times mosec with ONNX Runtime. **88%** of 10,500 rows/s are on time while a generation loads. On an EPYC without VNNI and with 9% steal time: **800 to 1,000**, which is **0.7 to 0.9** times mosec | 7,000; twice mosec | 11,600 with VNNI; the model alone reaches 5,400 to 8,200 |
| `dense-gpu`: 2 GB in float16 | **Not measured. CUDA has never run** | 120,000 rows/s; twice mosec | 780,000 on an H200, computed |

With 18 towers on 2 Mbps links and three workers of one core, the dense CPU model had these on-time shares in ONNX Runtime. The target is 99.9% at
70% of the model's own rate in calls of 32 rows. On the long link, a row arrives with 21 to 24 ms of slack and waits for up to two calls of 8 to 10 ms.

| Link | Share of the model's rate | On time |
| --- | --- | --- |
| 8 ms | 70, 83, 78% | 99.996, 99.91, 100% |
| 24 ms, 1% loss | 48% | 99.80% |
| 24 ms, 1% loss | 70% | **92.5%** |
| 24 ms, 1% loss | 75 to 88% | **83.6 to 90.4%** |

While workers with their own CPUs loaded and freed a model of 480 MB, none of 186,415 escalations missed. On shared CPUs, one run had **60** misses.

The GPU runtime is tested only on PyTorch's CPU device. There, a learned generation of the 2 GB model reaches three hub machines as a
71 MB patch in about 240 s.

## Tower benchmark

`cellcascade bench tower --json` sends 2,000 separate requests a second to a tower that also escalates, trains and syncs,
under a quota of one core. A miss is a `local_deadline` fallback, and counts as 60 ms.

| Model | CPU, cores | Memory | Local p99.9 (target 20 ms) |
| --- | --- | --- | --- |
| Small MLP, three runs (targets 0.2 core and 7 ms) | 0.17 to 0.19 | 129 MB | **7.1 to 7.6 ms** |
| Dense 40 MB in int8, with all layers training, two runs (targets 0.4 core and 10 ms) | **0.51 to 0.52** | 485 to 519 MB | **10.6 to 11.0 ms** |

The dense model ran in [LiteRT](../docs/int8-runtimes.md) on a busy Xeon with AMX, without a miss. Beside it, ONNX Runtime took 0.77 core and had 15.0 ms. With 10% steal time, they took 0.57 and 0.81 core, and **missed 0.27 and 0.38%**. Each call reads 10 MB of weights, which alone
takes 0.15 to 0.3 core there. On an EPYC without VNNI and with 9% steal time, both runtimes saturated the core: LiteRT **missed 5 to 7%** of the rows, and ONNX Runtime **2.5 to 2.7%**.
Wake-ups dominate the small model's CPU time.

Through HTTP, the small model takes **0.32 to 0.34** core with learning in three runs (`http_cpu_cores`; target 0.3). Without learning, one core answers 10,000 single-row requests a second, with 0.5% late rows,
and one sequential connection gets 2,100.

`python -m tools.measure_tower_peer [--dense]` compares a tower with mosec on the same model and CPU, at 2,000 single-row requests a second and without learning. mosec collects a batch for 6 ms and only
returns logits, while the tower also validates, escalates and logs. The target, half of mosec's CPU time, is **missed**. Each range covers three alternating runs on a shared Xeon virtual machine with 2% steal time.

| Server | Small MLP, cores | Dense 40 MB in int8, cores | Its median latency |
| --- | --- | --- | --- |
| Tower, native socket | 0.13 to 0.17 | 0.42 to 0.52 | |
| Tower, HTTP | 0.28 to 0.31 | 0.56 to 0.65 | 6.3 to 6.7 ms |
| mosec, with NumPy or ONNX Runtime | 0.23 to 0.25 | 0.58 to 0.62 | 15 to 18 ms |
| mosec, with the tower's LiteRT runtime | | 0.45 to 0.47 | 10 to 11 ms |

## Quality before the gate on costs

`cellcascade bench quality --traces DIR --json` uses three folds by recording day. These are the means of the seeds 101 to 108. The defaults were chosen on
other seeds but the same days, so the figures are optimistic. The traces are from D. Raca, D. Leahy, C. J. Sreenan and J. J. Quinlan,
["Beyond Throughput, The Next Generation: A 5G Dataset with Channel and Context Metrics"](https://github.com/uccmisl/5Gdataset), ACM MMSys 2020.

| Model | Log loss | PR-AUC: handoff, interference | Handoff recall and precision, with 5:1 costs |
| --- | --- | --- | --- |
| Target | 0.242 | 0.33, 0.72 | 55%, 29% |
| Cascade, which escalates 5.4% | 0.2389 | 0.345, 0.724 | 59%, 30% |
| Tower alone | 0.2392 | 0.340, 0.723 | 59%, 30% |
| Hub alone | 0.2311 | 0.353, 0.746 | 61%, 31% |
| LightGBM | 0.2357 | 0.363, 0.740 | 59%, 32% |
| A3 rule | | | 20%, 11% |

In a separate run, the [fallback model](../docs/overload.md) had a log loss of 0.2463 against the tower model's 0.2400, a PR-AUC of 0.312 and 0.703, and a recall and
precision of 57% and 29%. With 5:1 costs, it chose the tower model's handoff action for 96% of the rows. Its actions cost 0.203 per row, against 0.192 for the
tower model and 0.282 for never handing off.

On these traces, escalation gains little, because the tower model reads every feature. On the simulator, where it reads half,
escalation gains 0.008. These figures predate the gate on costs, whose [own figures](../docs/results.md) are from other seeds.

| Learning, mean of the seeds | Change | Release 0.4.3 | Limit |
| --- | --- | --- | --- |
| 30 generations without drift: log loss of the tower and hub model | +0.0022, **+0.0049** | +0.0019, **+0.0046** | 0.003 |
| Escalation against the tower alone, in the worst generation | +0.0003 | +0.0005 | 0.002 |
| 10% of the towers flip their labels: log loss of the cascade | -0.0004 | +0.0006 | 0.005 |
| 10% scale their features by 1,000; one of eight sends raw dBm | +0.0012; +0.0003 | +0.0013; +0.0011 | 0.005 |
| Hub accuracy after wrong labels, a rollback and corrected labels | -0.0003 | -0.0003 | 0.02 |

The first pairs score the same as those of release 0.4.3. In each of the eight learning cases, the cascade's mean log loss over the generations is between 0.0001 below
and 0.0005 above that release's. After the 30 generations without drift, it is 0.0013 above on these seeds, and 0.00004 on the seeds 201 to 212, with standard errors of 0.0005 and 0.0002.

## Merge and core

| Command | Work | Time | Peak memory |
| --- | --- | --- | --- |
| `cellcascade bench merge` | 150 deltas of 10 million parameters | 2.1 to 2.3 s; memory traffic alone needs 0.3 s | 163 MB |
| `cellcascade bench core` | From the last of 60 such batches to the commit on etcd, on 8 cores | 6.3 to 7.0 s (target 8) | 681 MB |
| `cellcascade bench core --hubs 120` | The same for 120 | 6.5 to 8.2 s | 828 MB |
| `cellcascade bench core --hubs 200` | The same for 200; one run on an Intel Xeon VM | 13.6 s (target 15) | 988 MB |

`tools/measure_core_failover.py --skip-outage` runs a site on one CPU of a shared Intel Xeon VM, with simulated hubs and with monitoring every 10 s.

| Figure | 60 hubs, 9,000 towers, 30 s periods, half of the CPU (`--competitor-count 1`) | 200 hubs, 60,000 towers (`--hub-count 200 --towers-per-hub 300 --period-s 900 --start-s 110`) |
| --- | --- | --- |
| Cores between rounds (target 0.5) | | **0.51** |
| Peak memory (target 2 GB) | 0.8 GB | 1.2 to 1.6 GB |
| `status` (target 1.5 s) | 0.7 to **1.8 s** | 1.0 to **1.9 s** |
| A fold, from its commit until it is final (target 2 s) | **3.0 s**, and **6.1 s** during a `publish` | |
| `rollback`, from the command to the last hub (target 1 s) | **2.8 s** | **1.04 s**, and **3.1 s** with starved hubs |
| `publish` of 4 MB, to its commit | 12 to 24 s | 5.5 to 6.3 s |

## Loss of a hub's site, at `2e6301e9`

These are three runs of each, alternating with release 0.4.3, on 8 to 10 AMD EPYC cores with under 0.05% steal time. No run violated a promise.

| Figure | With standbys | 0.4.3 |
| --- | --- | --- |
| On time for the affected towers, from 1 s after the loss | 99.996 to 100% | 9.3 to 9.9% |
| On time for the other hubs' towers | 100% | 100% |
| On time for the whole run | 99.93% | 31.6 to 32.1% |
| Rollback, until the last tower runs it | 0.5 to 1.6 s | 41 to 43 s |
| CPU of all 28 towers | 1.14 to 1.25 cores | 0.76 to 0.80 |

The CPU figure includes the escalations that 0.4.3 gives up on. On a machine with 1.6 to 14%
steal time, or on three saturated cores, 11 runs missed an expectation.
