# The independent check

The lab starts the daemons, injects the faults and judges the result, and it calls production code to do so. Its kills keep
the page cache, its full disk is a file size limit, and its recomputation uses the production gate and fold. A shared wrong
assumption would pass. A model that had written neither the product nor the lab therefore wrote
[tools/audit](../tools/audit/README.md), which imports neither. Models also ran every check on this page; no person reviewed them.
The client protocols and the deployment came from the docs. The stored layouts, the log events, and the arithmetic of the gate,
the compact rows and the fold had to be read from the source.

## The checks of 0.6.0

Before the fixes, three models tested 0.5.0 on real daemons, and found 16 new bugs: two wrong answers, one security hole, and no lost data. One of them checked a record of
554,935 decisions, 1,254 acknowledged deltas, 618 commands and 242 faults with its own checker, which reported all 30 planted violations and no real one.
Every find came from reading the code behind a promise, or from a directed run.

Each group of fixes then went to a model that had not written it. These eight found 42 further bugs, about half of them caused by the fixes, and each fixed its own finds or added an expected failure.
Those second fixes have had no independent test, and the record has not been checked on the fixed code. [The notes on bugs](bugs/README.md) have each case.

`bench tower` over HTTP used 0.307, 0.389 and 0.351 cores, against 0.260, 0.347 and 0.302 with 0.5.0, alternately on a loaded host with up to 1% steal time.
The native loads did not differ. The cause is not profiled; the generators that now slice the decoding of a request are the first suspect.

## The checks of 0.5.0

These use the [random driver](random-audit.md), on one machine whose load average was 60 to 90 on 32 CPUs. Latencies were therefore not checked.
The driver had not run since rollouts, roles, coarse rows and packages were added, and could no longer read a manifest.

### Added promises

| Promise | Check |
| --- | --- |
| A tower answers with a held import only after a command has selected it, and never with a shadow run's | `waves` |
| A confirmed hold or shadow run lasts, with all its waves, through every fault until a command or a rejection ends it. Its towers run the import, and nothing newer is released | `hold` |
| A confirmed `promote` holds like a `publish` | `confirmed_command` |
| A command beyond the operator's role is refused, and changes nothing | `process_failure`, `confirmed_command` |
| The audit log has each confirmed release command, with its operator | `audit_log` |
| A coarse answer is the hub model's on the level that its flags state | `generation_match` |
| An int8 generation answers as its int8 weights do, in both runtimes and from a package. Rounding an import changes no answer | `generation_match`, `publish` |
| HTTP answers are right for JSON and binary tensors, with compression and with chunks | `generation_match`, `one_decision` |

Rows now have 64 features, because narrower ones have no coarse levels. The int8 reference rounds weights and activations itself, and allows 0.003.

### Results

| Run | Commit | Requests | Acknowledged deltas | Result |
| --- | --- | --- | --- | --- |
| Seeds 103 to 105 and 107 to 110: rollouts, int8, 20 towers, a single site, an upgrade | `d347f9ed` to `69ec0415` | 4,893,371 | 8,226 | No violation, apart from 6 deltas without a copy (below) |
| Seed 201: all steps, int8, 1 Mbps links | `cb7d2aa4` | 724,759 | 841 | **17 answers differed from their int8 model's.** 6 deltas without a copy |
| Seed 203: rollouts under faults | `cb7d2aa4` | 717,072 | 893 | No violation |
| Seed 205: imports in int8, one hub | `cb7d2aa4` with the fix | 156,096 | 189 | No violation |
| Seed 204: the upgrade from 0.4.3, then all steps | `f37e8ebe` | 360,915 | 555 | No violation |

Five more runs ended early through faults of the driver: two could not read a manifest, two retired a hub during a hold, and one read a field that an export of 0.4.3 lacks.
Two were stopped when the source changed.

### Findings

| Class | Finding | Outcome |
| --- | --- | --- |
| Wrong answer | On x86-64, a built-in hub model of up to 2 MB runs as convolutions, which the quantizer skips. Published in int8, it was served and checked in float32, up to 0.015 from the int8 answer. The core's rounding of its weights thus changed its answers, and an Arm hub would have served unchecked int8. The lab recomputes with the product's runtime, so it agreed | An int8 model never takes that form. Refusing int8 for such a model would have depended on the publishing machine's CPU |
| Misleading error | During a hold, `fleet retire-hub` waits for a fold that cannot happen, and its error suggested only `--destroyed` | It names the pause and the hold |
| Availability | A push about 10 s after a hub was destroyed still awaited its machines, and was reverted. Its repetition succeeded | Seen once; not changed |

### Mistakes of the check itself

- `decision_log` excused missing records after any note, and every `--replay` now prints one. The planted omission was not reported, which showed it. With that fixed, all 62 planted violations are reported.
- One step can restore all towers and all three machines of a hub to earlier images at once. Acknowledged deltas that were not yet folded then exist nowhere, which is a
  [stated limit](../docs/guarantees.md#limits). The check reported them as lost. It now calls a delta `destroyed` if it is in no fold and only restored machines ever stored it; with two of the three restored, it is still lost. A second model read that change.

Not covered: latencies, lost unsynced writes, lossy links, hub overload, schema changes, the scores of a shadow run, and LiteRT's operators other than dense layers and ReLU.

## The checks of 0.3.0 with one schedule

The two schedules [below](#the-checks-of-030) were rebuilt as one of 525 s, so that a repetition takes 13 minutes. It adds full disks, clock
steps, a revocation and an overloaded link. The checks and their limits are unchanged, except that `exactly_once` now tells an expired
delta from a lost one. The injector is new, so the figures do not compare with earlier ones.

### Method

Eleven virtual machines (29 cores; 30 in the last two runs) ran the same topology, periods, clients and links. Their speeds differ, and their
tunnels use their own CPUs. Clock offsets were measured over UDP. Core nodes, hub machines and one tower had persistent watermarks.

| Time, s | Schedule |
| --- | --- |
| 0 to 110 | `b20853d` learns, and is upgraded in the documented order. With a period of 8 s, `pause` can catch the next canary each time, so one may stay open. |
| 110 to 195 | A push, `pin`, `backup`, both rotations, `retire-keys` |
| 196 to 250 | Pauses of 10 to 90 ms, and of 7 s. Kills of child processes. Old, empty and corrupt disks, three clock steps, a full disk. An import with 40% escalations, with and without validation. |
| 250 to 296 | That import is forced, and each hub loses a machine. `backup`, a full core disk, 6,000 more decisions/s on one tower, four partitions, `rollback`. |
| 300 to 324 | Power loss of the hubs and the core; one hub machine and the witness stay down |
| 332 to 380 | An import. 7 s later, power loss of everything and the loss of all core disks and watermarks; nine other nodes have a bad disk. `restore` of both backups, `rollback --to 1`. |
| 386 to 428 | An import that only one hub receives. The core is wiped, and that hub is cut off, excluded and reconnected. |
| 442 to 476 | `pause`, `rollback`, all core disks restored from 250 s, `resume`, a revocation |

Not covered, besides the list of 0.2.0: re-homing and a reverted push. No link ran out of budget: compact rows kept the overloaded one at 0.82.

### Results

| | `5a1bac8`, first draft of the schedule | `d000629` | `d853932` | `5ea2383` |
| --- | --- | --- | --- | --- |
| Decisions, all recomputed | 1,988,580 | 2,065,942 | 2,059,253 | 2,063,425 |
| Wrong, repeated or missing decisions; crashes | 0 | 0 | 0 | 0 |
| First answers after 60 ms | 0 | 0 | 0 | **4** |
| False labels: Python; HTTP | 0; 0 | 0; 0 | 0; **1** | 0; 0 |
| Deltas acknowledged, all folded | 2,455 | 2,419 | 2,384 | 2,411 |
| Lost; in any weights twice | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Folded again, into other weights, after `exclude` | 0 | **26** | **8** | 0 |
| Expired with their branch | 0 | 0 | **138** | **140** |
| On time before the upgrade; at the end | 99.25%; 100% | 99.91%; 100% | 99.61%; 100% | 99.38%; 99.52% |
| On time while hubs and towers; the core; the keys change | 99.87%; 100%; 100% | 99.95%; 100%; 100% | 99.52%; 100%; 99.98% | 99.11%; 100%; 99.97% |
| On time in the avalanche with a machine loss | 99.99% | 99.97% | **97.02%** | 99.95% |
| Highest steal time of a tower machine in 5 s | 2% | 8% | 35% | 24% |
| Highest budget ratio | 0.55 | 0.81 | 0.82 | 0.82 |
| Slowest rollback | 2.1 s | 1.6 s | 2.4 s | 2.7 s |
| Checks failed, of 20 | 1 | 2 | 3 | 2 |

`check_mutations.py` reported all 42 violations that it inserted into each record.

| Failed check | Cause |
| --- | --- |
| `exactly_once`, `d000629` and `d853932` | The two documented limits. Both runs left 11 unserved branches, and 8 are retained. In `d000629`, the others were still among the retained generations. |
| `exactly_once`, `5ea2383` | The documented limit on unserved branches. All 140 deltas were in one generation. |
| `deadline`, `5ea2383` | Four HTTP fallbacks of one instant arrived after 60.5 ms. They overlap a recorded CPU stall of 8.9 ms. |
| `on_time_share`, `d853932` | 448 of the 451 misses were on the machine with 39 ms links, which had 32 to 34% steal time then. Every second with a stall had 8 to 110 misses. The stalls ended during the avalanche, and the next 7 s had 3. |
| `true_label`, `d853932` | One HTTP answer was marked `local` and arrived after 23.6 ms, without a recorded stall. That label is set before delivery. |
| `bad_generation`, `d000629` | A learned canary that an import withheld had run on 4 of 27 towers, where the check allows 3. Other trials had up to 7 voters. `find_wider_rank_limit` admits every tower ranked before the next busy one, and those vote too. |
| `bad_generation`, `5a1bac8` | A mistake of the schedule: it forced an import 2 s into the weak canary's trial, which was therefore withheld instead of rejected. |

No check covers verdicts after the core returns from old disks. At `d000629`, a withheld generation was then listed as `in_trial` until
the end, and two restorable generations that had been `replaced` had no verdict. At `5ea2383`, the generation whose trial was open on the
old disks was `replaced` after the recovery, and none ended as `in_trial`. Generations that the old disks predate still have no verdict.

`5ea2383` chooses a canary set whose next two towers are busy, but **its sets did not become smaller**. Of 18 trials, 5 had four or five voters,
against 6 of 21 at `d853932`. Up to four towers joined within 0.7 s. `bad_generation` passed because those five generations were released.
The probable cause is that the busier half is computed again at each step, and 25 of these towers have the same mean rate.

Its 72 misses during the upgrade of hubs and towers were the most of these runs. All came in its first 23 s, with at most 3% steal time
and no stall. The cause is unknown; the old version missed 26 rows in one second just before. No log event shows whether a round
had enough samples to be folded in a child process.

The first draft also reconnected the other hub 1 s before the core was wiped, so that hub received the import and nothing was folded again.
A power loss separated one line of its traffic record from the newline; the line was split afterwards, and recorders now write both at once.

### A fifth run, at `a56f73c`

The injector and the models were rebuilt from this page, so the run took 563 s and its figures compare only roughly. Of 2,276,504 decisions, none was wrong,
repeated or missing, and no daemon crashed. All 2,660 acknowledged deltas were folded once, and none was lost or expired. On time were 99.98% before the upgrade,
99.87%, 100% and 99.99% while hubs and towers, the core and the keys changed, 99.99% in the avalanche, and 100% at the end. The highest budget ratio
was 0.66, and the slowest rollback took 1.8 s. All 42 mutations were reported. **Two of 20 checks failed**, both on documented limits:

- `true_label`: four HTTP answers marked `local` took 21 to 26 ms. Each overlaps a recorded CPU stall, at up to 41% steal time.
- `deadline`: nine rows of one request took 62 to 63 ms. Their machine stalled for 39 ms, and the recorder sent them 52 ms late.

A review of the two preceding commits found that **`4a3b0b2` also reverts the scheduler change of `af83a98`**, which put quiet towers first. That change's test
fails at `a56f73c`, and `78f9530` restores the previous `scheduler.py`. The schedule overloads no hub, so the record cannot show this. It fills no round either, and no log
counts refused fragments. The backlog limit was therefore compared in virtual time, on ten links with three seeds. With hub stalls of 60 or 200 ms, it raised the
on-time share on nine links and left the tenth at 100%. It slowed no download by more than 3.3%, and no link exceeded 0.96 of its budget.

## The checks of 0.3.0

The promises and their evidence are those of [0.2.0](#the-checks-of-020), with a stricter `exactly_once`. The earlier check accepted a
delta if a manifest of the final chain or a log event named its generation, although nobody might hold those weights. It now
counts each delta along the recomputed weights. Exactly one generation must fold it, no weights may contain it twice, and the
core must export weights with it at the end. No fault is exempt, so the check also fails on two documented limits.

### Method

Eleven virtual machines (42 cores) ran the topology, periods and three clients of 0.2.0, with an MTU of 1,500 bytes. Their speeds
differ, and their tunnels use their own CPUs. Tower machines had up to 14% steal time over a run. Tower links lost 1% in each direction.
Two busy towers had a round trip of 30 ms, 13 towers 39 ms, and 12 towers 12 ms with 2% more uplink loss, duplication and reordering.

| Time, s | Upgrade schedule |
| --- | --- |
| 0 to 140 | `b20853d` learns, and is upgraded in the documented order, except that a canary stayed open |
| 140 to 225 | A push, `backup`, both rotations, `retire-keys` |
| 225 to 320 | Power loss of everything: six disks return from before the upgrade, two empty and two corrupt. An import, the loss of all core disks and watermarks, `restore`, `rollback --to 1`. |

| Time, s | Fault schedule |
| --- | --- |
| 40 to 90 | Pauses of 10 to 90 ms, and of 7 s. Kills of background processes and a worker. Old, empty and corrupt disks. |
| 90 to 140 | An import with 40% escalations: validated, on canaries, and forced while each hub loses a machine. `backup`, `rollback`. |
| 140 to 220 | Four partitions, two of them one-way. Power loss of the hubs and the core, while one hub machine and the witness stay down. |
| 225 to 275 | An import. 7 s later, power loss of everything and the loss of all core disks and watermarks; eight other nodes have a bad disk. `restore`. |
| 275 to 340 | An import that only one hub receives. That hub is cut off, the core is wiped, and the hub is excluded. |
| 340 to 400 | The hub returns. `pause`, `rollback`, all core disks restored from 40 s, `resume`. |

Not covered, besides the list of 0.2.0: full disks, clock steps, revocation, re-homing, a reverted push, and a link above 0.64 of its budget.

### Results

| | Upgrade, `da4667a` | Faults, `8b5ff96` | Faults, `d170346` |
| --- | --- | --- | --- |
| Decisions, all recomputed | 1,268,721 | 1,677,175 | 1,685,543 |
| Wrong, repeated or missing decisions; crashes | 0 | 0 | 0 |
| Deltas acknowledged, all folded | 1,523 | 1,922 | 1,928 |
| In any weights twice | 0 | 0 | 0 |
| Folded again, into other weights, after a core loss | **25** | **14** | **28** |
| In no generation that the core exports at the end | 0 | **492** | **467** |
| False labels: Python; HTTP | 0; **72** | 0; **47** | 0; **25** |
| First answers after 60 ms; of those, near a recorded CPU stall | **546**; 541 | **37**; 33 | **46**; 35 |
| On time at the start; at the end | 99.05% (0.2.0); 99.46% | 99.59%; 99.44% | 99.91%; **94.98%** |
| On time while hubs and towers; the core; the keys change | **92.1%**; **98.5%**; 99.06% | | |
| On time in the avalanche with a machine loss | | 99.91% | 99.36% |
| Highest budget ratio | 0.40 | 0.64 | 0.64 |
| Slowest rollback | 1.8 s | 2.4 s | 2.1 s |

**The last run failed `exactly_once`, `true_label`, `deadline` and `on_time_share`.** Fifteen checks passed, and `revocation` had
nothing to judge. `check_mutations.py` reported all 42 violations that it inserted into the second record.

Of the last interval's 392 misses, 390 were on the busy towers' machine, and they follow its stalls of over 8 ms. Every 2 s with
more than ten stalls had 23 to 66 misses, and those without a stall had none. The upgrade's two intervals also contain long stalls, up to
102 ms, but that record was not analysed further.

`tools.upgrade.check` ran five times from `b20853d`, without a lost delta, changed answer or failed request. Two runs passed. The others had a
phase at 93.3%, 98.1% and 98.5%; the first shared its CPUs with model training. Every miss had the reason `local_deadline`, which
that tool also counts for confident rows. Its limit was not changed.

### Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| If a worker held its first request for over 127 ms, the tower's delay estimate became NaN, and it sent no timed copies until a restart | Found by reading. In virtual time, 96.5% on time instead of 100%. | Fixed, with a test |
| After a core loss, the newest branches expired first, because hubs return them newest first | The 492 above | Fixed in `d170346`. The last run expired the oldest. |
| Acknowledged deltas expire with their branch, beyond `release.retained_branches` | The 467 above. The schedule leaves 11 unserved branches, and the limit is 8. | Open, and documented |
| A delta is folded again if the core lost its generation before a reachable hub stored it | Above. After an `exclude`, both generations can be restorable. | Documented |
| The upgrade's first step never ended if `pause` caught a canary | `status` awaited `resume` | The step is rewritten |

Random faults in virtual time gave no crash, missing or repeated decision, wrong exact hub answer or budget overrun in 349 seeds. Another 51 ended
early, because the script exceeded the client's frame limit.

These rewritten tests were easier than those of `b20853d`:

| Test | What had changed | With the old parameters | Outcome |
| --- | --- | --- | --- |
| Goodput in an overload | 3,350 rows/s instead of 3,600 | 3,599 | Restored |
| Fair share on a long link; immediate fallback on a slow one | A light tower; 9 ms instead of 6 | Passed | Restored |
| Answers on a faulty link | Fallbacks, compact rows and the pinned generation were unchecked | | Restored, but compact rows within 0.05 instead of 0.00001 |
| Download from a busy hub | 20 s instead of 10 | 196,608 bytes/s; the limit is 205,000 | Open |
| Variable hub delay | 31 ms instead of 36, and backups are not counted | 99.4% on time instead of all. 1.72 computations per row; the limit is 1.05. | Open |
| A worker with a quarter of its CPU | Only the I/O-bound case, with 50% instead of 70% | 57%. Model-bound: 57% under a quota, 71% on a slow CPU. | Open |

## The checks of 0.2.0

### Promises and evidence

| Check | Promise | Evidence |
| --- | --- | --- |
| `one_decision` | One final decision per request; a fallback has a reason; protocol 2 gets a provisional record | Client records. A stopped tower is exempt until at most 5 s after its start. |
| `true_label` | `local` arrives in 20 ms, `escalated` in 60 ms | The clocks of protocol 1, HTTP and Python clients. No fault is exempt. |
| `deadline` | Some answer arrives in 60 ms | The same, and raw protocol 2. Only a pause is exempt. |
| `generation_match` | The tag names the generation that computed the decision | Every record is recomputed in float64 from the archive, with the scorer, the blend and the compact encoding |
| `delta_durability` | An acknowledged delta is synced on two machines | Files hashed on the hubs' disks; power loss |
| `exactly_once` | It is folded once, also across imports, rollbacks and the loss of the core | Receipts of the final chain; a second implementation of the fold; the weights descend from the import of the delta's base |
| `staleness` | Stale deltas are refused, and verdicts are final | The raw delta's base against the head that the admitting machine logged |
| `monotonic_generation`, `convergence` | A tower's generation only rises, and reaches the head | The tags that all its clients received |
| `content_hash` | No number is reused, even after a restore of the whole core | Both sites' archives, listings, exports, and all nodes' logs |
| `link_budget` | Budgets hold in every 10 s, and traffic follows the tree | Packets captured on each sender |
| `rollback_time`, `on_time_share` | A rollback takes 5 s; 99% of escalations are on time in marked intervals | Client records. These limits are the audit's own, and looser than the lab's targets. |
| `bad_generation` | It is refused or rolled back, with a reason | Listings, and the towers whose clients saw it |
| `two_of_three` | Two nodes commit or acknowledge within 15 s of their start | Logs |
| `restore` | A backup's generations return | Exports against the archive |
| `settings`, `revocation`, `key_rotation` | Pushes reach every node; revoked and retired credentials are refused | Logs, client records, signatures |
| `process_failure` | No daemon exits, and commands end as documented | Exit statuses |

Not covered: outages of days, more than 27 towers, models above 40 KB, served ONNX, int8 or GPU models, schema changes,
`AsyncTowerClient`, IPv6, systemd and its quotas, rate-limited or fading links, the priority of escalations over sync, and an
overloaded hub. Only two tower links were measured singly.

### Method

Ten virtual machines (AMD EPYC, two cores each) ran two sites, the witness, one hub on three machines, a second hub on one,
27 towers and the operator. Their speeds differ, and their network tunnels use their own CPUs. Settings were the defaults, except
for a delta period of 5 s, a generation period of 8 s and the model sizes under `[capacity]`. The MTU was 1,500 bytes. Machines without
towers lost 0.5% of what they sent, so the LAN and the core's links were lossy too.

| Towers on one machine | Decisions/s of each | Round trip | Loss toward the hub |
| --- | --- | --- | --- |
| 2, with HTTP and Python clients as well | 2,000 (600 to 1,200 in the upgrade) and 400 | 30 ms | 1% |
| 14 | 50 | 39 ms | 1% |
| 11, beside the witness | 50 | 12 ms | 3%, with 1% duplication and 2% reordering |

| Time, s | Fault schedule |
| --- | --- |
| 41 to 57 | Repeated pauses of 10 to 90 ms, of the busy towers and then of their Python clients |
| 58 to 100 | For each role: a pause, and kills with an old, an empty and a corrupt disk |
| 108 to 162 | Four partitions, one of them one-way; two full disks; two clock steps |
| 172 to 260 | Wrong labels and 40% escalations, each with and without validation; a hub model that takes 70 ms |
| 260 to 300 | `pause`, a forced import with 40% escalations, a hub machine killed, `rollback`, `resume`, another import |
| 315 to 400 | One hub machine and one site are down. Others restart, and later lose power. |
| 412; 425 | `backup`; power loss of everything, after which nine nodes have a bad disk |
| 456 to 525 | Only the second hub follows the core. It is cut off, and all core disks are wiped. `exclude`, `restore`, `rollback --to`. |
| 544 to 578 | `pause`, `rollback`, all core disks restored from a copy made at 35 s, `resume`. Only the last run has the pause. |

| Time, s | Upgrade schedule |
| --- | --- |
| 0 to 140 | `914ac29` learns, and is upgraded in the order of [upgrade.md](../docs/upgrade.md) |
| 148 to 250 | Two pushes, with a tower down during the first; `backup`; a push with wrong hub ports, which must revert |
| 250 to 395 | Revocation, re-homing, both rotations, `retire-keys` |
| 415 to 485 | Power loss of everything. Three disks return from before the upgrade, and two empty. `restore`, a rollback to generation 1, and calls with retired certificates. |

### Results

Each column is one run. The last two have the final source, except that `20603c3` lacks one fix of the tower's link scheduler.

| | Faults, `84f12a2` | Upgrade, `da232bc` | Faults, `2f59183` | Upgrade, `20603c3` | Faults, `4d5fad8` |
| --- | --- | --- | --- | --- | --- |
| Decisions, all recomputed | 2,341,553 | 1,349,370 | 2,337,494 | 1,350,484 | 2,347,317 |
| Wrong answers; reused numbers | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| False labels: Python; protocol 1; HTTP | 0; 89; 80 | 0; 4; 0 | 0; 6; 2 | 0; 38; 0 | 0; 2; 2 |
| False labels before a tower's upgrade | | 476 | | 435 | |
| First answers after 60 ms | 458 | 94 | 182 | 124 | 135 |
| Unanswered, because a start took over 5 s | 3,895 | 19 | 421 | 0 | 0 |
| Highest steal time of a tower machine in 20 s | 23% | 11% | 10% | 12% | 13% |
| Deltas acknowledged | 2,531 | 2,105 | 2,609 | 2,230 | 2,742 |
| Lost without an exclusion | **25** | 0 | 0 | 0 | 0 |
| Lost by `exclude`, and reported exactly | 82 | | 0 | | 48 |
| On time in the avalanche with a machine loss | **76.5%** | | 99.88% | | 99.32% |
| On time before; during the upgrade of hubs and towers | | 96.4%; 93.2% | | 98.2%; 97.3% | |
| Slowest return of two nodes | 12.0 s | | 8.5 s | | 14.0 s |
| Slowest rollback | 2.4 s | 1.7 s | 1.6 s | 2.1 s | 1.6 s |
| `restore` | **Failed** | Passed | Passed | Passed | Passed |

**The last run failed four checks, and passed the other sixteen.**

| Check | Violation |
| --- | --- |
| `true_label` | Four `local` answers arrived after 20 ms. A protocol 1 or HTTP label is set before delivery. |
| `deadline` | 135 first answers arrived after 60 ms; 131 of them on the machine with 14 towers and the highest steal time. |
| `on_time_share` | 98.7% in an interval without faults. All 42 misses were on that machine, whose 39 ms links had 93.7%. The record cannot separate the machine from the product. |
| `bad_generation` | A learned canary that was never released ran on 5 of 27 towers, where the docs allowed 3. Another trial reached 6. `find_wider_rank_limit` raises the limit to the next busy tower, which also admits every tower ranked before it. |

In each fault run, validation refused two bad imports. Of the three that skipped it, two reached one tower and the slow hub model none.
The highest budget ratio was 0.75. `check_mutations.py` reported all 42 violations that it inserted into the last record.

The upgrade also failed `on_time_share` while versions were mixed, and at `da232bc` in two later intervals (98.8% and 98.5%).
At `20603c3`, the later intervals had 99.9%, 99.8% and 99.1%. That run upgraded with a canary still in its trial, against the
documented order, and no check found harm from it. In the run before it, the pushed `clip_norm` and `max_outcome_rows` appeared in the
receipts and the raw deltas.

### Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A rollback and then the loss of all core disks lost the pending deltas, although hubs held their weights | The 25 above | Fixed in `1baf6d8`. With a single site on one machine, 8 of 8 were lost before, and 7 of 7 folded afterwards. |
| `restore` never finished while the fleet was learning | Each commit invalidated its replication | Fixed; 12 s at `2f59183` |
| A core on old disks told the operator that a generation did not exist | `export`, before the recovery | Fixed |
| A leader with an empty disk fetched all 32 generations before it could commit | 19 s with 40 KB models | Fixed; commits resumed 9 s after the power returned, instead of 24 s |
| A tower took stalls of its own CPU for a full link | 6,178 `LINK_BUDGET` fallbacks in 24 s, at 0.62 of the budget | Fixed, and tested in virtual time. The later runs had less steal time on that machine, so they do not confirm it. |
| A retired operator certificate gets "Connection reset by peer" after 30 s, without the cause | | Open |
| `status` counts a revoked tower as disconnected, and warns about it | | Open |

Comparing the tests with those of `914ac29` found two more. In both, a rewritten fault test had become easier, and failed with its old parameters.

| Test | What had changed | With the old parameters | Outcome |
| --- | --- | --- | --- |
| A worker with a quarter of its CPU | It asserted only that some rate limit existed | Goodput was 1 to 2.5% of the capacity | Fixed; the test asserts 70% |
| Every hub machine is slow | Delays of 2 to 40 ms instead of 55 and 150 ms | 1.9 requests per row; the limit was 1.3 | Fixed; the test is back |

Removed tests of the worker and of the HTTP listener were replaced, and `fleet_9000` got its longer faults back.

### Mistakes of the check itself

- At `2f59183`, `delta_durability` first reported nine deltas whose second copy appeared 153 to 166 ms after the acknowledgement.
  The tower's log also preceded the first copy's, which suggested the clocks. A UDP exchange with one machine then measured
  191 ms between the two machines' wall clocks, above the tolerance of 150 ms. With the measured offsets in `clock.json`,
  the unchanged check passed. The last three columns use them.
- A first upgrade run, at `84f12a2`, lost power before it reached the rotation, because a push takes 15 s. Its 978,943 answers were right
  and its 1,434 deltas folded. Starting a recorder at real-time priority made about 500 answers late, so recorders now get
  that priority after their imports.
- The first fault run started its load while 14 towers were still starting on two cores. Later runs space the starts, and begin the
  load at 13 s instead of 6 s.
- Neither later fault run tested the fix of the first finding: in one, a round committed before the core was lost, and in the other,
  the rollback stayed in its lineage. Only the run on one machine confirms it.
- One traffic recorder was killed during its last line, which was removed from the last record.

## The checks of 0.1.0

### Promises and evidence

| Promise | Evidence |
| --- | --- |
| One decision per request: `local` in 20 ms, otherwise in 60 ms; a fallback has a reason | The client's clock, from the scheduled time. Only a stopped tower is exempt, and a paused one must still answer everything. |
| The tag names the generation that computed the decision, on the hub too | Every decision is recomputed in float64 from `cellcascade export`, with its gate |
| An acknowledged delta is synced on two machines | Files hashed on the hubs' disks before the tower's logged acknowledgement; real power loss |
| Each acknowledged delta is folded once | Receipts, and the difference between consecutive exports against a second implementation of the fold |
| A delta is superseded only if its tower model was replaced | Lineages computed from the exports, against each receipt. Added for `2700925`; earlier runs accepted any superseded delta. |
| Stale deltas are refused and never folded; verdicts are final | The raw delta's base against the head that the admitting machine logged |
| The active generation only rises, across restarts too | The tags that each client received |
| One content hash per number; a rollback repeats its source | Both sites' archives, the manifest chain, repeated `generations` listings, all nodes' logs, exports |
| Connected sites converge; any old, empty, corrupt or full disk recovers without an operator | Each client's last decision, and each hub machine's log |
| No link exceeds its budget in 10 s; traffic follows the tree | Packets captured on each sender |
| A rollback reaches connected towers in 5 s | The commit against each client's first decision with it |
| An unreleased canary runs on at most 5% of the towers | Client tags |
| Revoking and re-homing need no restart, and a revoked tower gets no hub answer | Client records |
| Failover is automatic; no daemon exits; operator commands succeed | Exit statuses; commit times |

Not covered: outages of days, more than 22 towers, the HTTP API, ONNX imports, ONNX Runtime on a tower, 8-bit layers, a hub
rate limit that stays active, a single-site core and CPU quotas. Neither the priority of escalations over sync nor fairness in an overload is
judged. Twenty towers shared an address, so only two tower links were measured singly. Before
`0be4d60`, the network's MTU was 60,000 bytes, so TCP links carried fewer headers than they would at 1,500.

### Method

Ten virtual machines (AMD EPYC, 24 cores in all) ran two core sites, the witness, one hub on three machines, a second hub on
one, 22 towers on two, and the operator. Two towers got 2,000 decisions/s and the others 50, in Poisson bursts. Deltas were
sealed every 3 s, and the generation period was 4 s.

| Schedule | Faults |
| --- | --- |
| Mixed, 400 s | For each role: kill, pause, empty, old, corrupt and full disk, and a clock step. Five partitions, two of them one-way. Loss, duplication and reordering during the rollout of a 1.1 MB model that escalates 70%. Re-homing, revocation, four rollbacks and a weak canary. Power loss of a whole hub, of the whole core, and of everything. |
| Combined, 290 s | Seven power losses of everything. Each time, one machine of each hub, one core site and seven towers return with an old, empty or corrupt disk, and twenty towers without a watermark. |
| Overload, 140 s | Twenty towers get 500 decisions/s instead of 50, with larger access and core budgets. Two imports of a hub model alone, while deltas are pending. Then a 14 MB hub model with 70% escalations, while a real-time process takes about 75% of each CPU of one hub for 32 s. Three kills and a pause. |

A power loss cannot be timed to a millisecond. The daemon is therefore stopped with SIGSTOP at `commit_started`,
`generation_committed` or a delta's write, and loses its unsynced writes seconds later.

### Can the checks fail?

`check_mutations.py` inserts 25 violations into a real record, one at a time. All 25 were reported.

A control run replaced `os.fsync` with a no-op on the hub machines and cut the power once. It lost 25 of 132 acknowledged
deltas, which `exactly_once` reported. The hashes of the copies still matched: only the power loss tests durability.

### Results

| | Mixed, `58f7fd8` | Combined, `97d7662` | Mixed, `e73b650` | Mixed, `84a85b9` | Mixed, `2700925` | Combined, `2700925` | Overload, `2700925` | Mixed, `757569b` | Overload, `757569b` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Decisions, all recomputed | 1,914,392 | 1,237,642 | 1,913,804 | 1,912,898 | 1,914,010 | 1,251,712 | 1,839,403 | 1,918,208 | 1,841,339 |
| Late decisions | 14 | 0 | 0 | 0 | 2 | 1 | 1 | 28 | 28 |
| Violations of the other checks | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Generations | 57 | 30 | 53 | 61 | 56 | 34 | 14 | 60 | 14 |
| Deltas acknowledged, each in one receipt | 1,927 | 1,351 | 1,971 | 2,019 | 2,010 | 1,401 | 651 | 2,019 | 649 |
| Of those, superseded | 159 | 0 | 189 | 185 | 153 | 0 | 321 | 197 | 314 |
| Deltas refused as stale | 239 | 0 | 248 | 247 | 236 | 0 | 0 | 238 | 0 |
| Highest budget ratio | 0.873 | 0.243 | 0.870 | 0.883 | 0.886 | 0.243 | 0.823 | 0.869 | 0.821 |
| Slowest rollback | 2.5 s | | 2.2 s | 2.0 s | 2.1 s | | 1.2 s | 1.6 s | 1.2 s |

The 14 late decisions fell within 1.2 s, on two towers of one machine that were training or loading the 1.1 MB model. Local
answers took up to 25 ms and fallbacks up to 65 ms. The recorder was over 8 ms late in that interval despite its real-time
priority, which suggests the machine. That is not proven: `record_stalls.py` was added afterwards, and `e73b650` had neither
a stall on that machine nor a late decision. At `84a85b9`, the machine with twenty towers stalled five times, for up to 22 ms,
and no decision was late.

Each schedule was run once at `2700925`, and each failed the `deadline` check. All four late decisions were local answers on
the machine with twenty towers.

| Schedule | Latency | Evidence |
| --- | --- | --- |
| Mixed | 20.5 ms, two rows of one frame | A recorded CPU stall of 9.5 ms ended just before the answer arrived |
| Combined | 22.1 ms | No recorded stall. The recorder sent nothing to any tower for 19 ms after this request, so the answer may have been waiting for it. It writes its files synchronously. |
| Overload | 24.9 ms | No recorded stall. The request was sent 6.9 ms late, and other tower processes returned deadline fallbacks at that time. The cause is unknown. |

The mixed and overload schedules were run once more at `757569b`, on new virtual machines. Both failed the `deadline` check,
with more late decisions than before, and passed the other twelve checks. One run per commit cannot separate the effect of the
machines from that of the change.

| Schedule | Late decisions | Evidence |
| --- | --- | --- |
| Mixed | 27 local answers, up to 24.2 ms | Requests within 3 ms, on both towers of one machine. They overlap a recorded CPU stall of 9.3 ms. |
| Mixed | 1 local answer, 20.1 ms | No recorded stall. The request was sent 4.0 ms late, and the machine's other tower took up to 18 ms at that time. |
| Overload | 17 local answers, up to 28.4 ms | Requests within 4 ms, on four towers of one machine. They overlap a recorded CPU stall of 14.8 ms. |
| Overload | 11 `TIMEOUT` fallbacks, 60.1 to 61.7 ms | Four occasions while the hub was slow, on the machine with twenty towers. No recorded stall, and the recorder was under 2 ms late. That machine's 55,686 expired escalations took 51.1 ms at the median and 57.3 ms at p99.9, so the 10 ms of `escalated_margin_ms` is nearly used up with twenty towers on four cores. |

### Findings

No check reported these. They came from reading the timelines.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Sync starved escalations of access credit | A tower was held at 680 escalations/s for 20 s, where its link carries 1,215, with the access link about a third full. Towers that sync once per lease never released their credit. The ledger alone reproduces it on 6 of 8 seeds. | Fixed in `7be9876`. All 8 seeds now reach the full rate within 5 s. At `84a85b9`, that tower reached 1,208 escalations/s. |
| A canary could be a revoked tower | An import that escalated 70% ran nowhere, and would have gone to all towers at its timeout | Fixed. At `e73b650`, it was rolled back within 5 s. |
| An import refused the whole fleet's deltas while it was only a canary | 84 `replaced` refusals in 12 s, for an import that was then rolled back | Fixed. `e73b650` had none during the canary. |
| An acknowledged delta's update is not applied if its model is replaced first | The superseded deltas above, after an import and after a rollback across it | An exception to the promise: the parameter layouts differ |
| An interrupted upload is judged for staleness again | One `stale` refusal after its payload was sent | Harmless |
| A hub with slow CPUs was reported as a full link | At `2700925`, twenty towers returned 117,242 `LINK_BUDGET` fallbacks in 31 s while they averaged 0.26 of their 2 Mbps. Their back-off after timeouts was reported as no credit. | Fixed in `6302517`: the back-off reports `TIMEOUT`. At `757569b`, those towers returned no `LINK_BUDGET`. See [below](#fallback-reasons-with-a-slow-hub). |
| The hub's rate limit does not engage when its CPUs are slow | A row that the limit sheds gets `HUB_OVERLOADED` at once. At `2700925`, none came within 10 ms. At `757569b`, 2,451 did, against 113,570 `TIMEOUT` fallbacks. All but 27 of the 2,451 came in the 3 s after a second of the three machines stopped. | Fixed in `0984212`, and confirmed in the lab with a CPU quota ([hub-overload.md](hub-overload.md#third-design-a-measured-cost-model)). Service was normal within 2 s of the fault's end in both runs. |
| The lab's checker passed seven invalid histories | See [checker.md](checker.md) | Fixed; all seven now fail |

A tower that restarts with its disk and watermark answers `not_ready` for up to about 0.15 s, and escalates again after 0.3 to 0.9 s.

#### Fallback reasons with a slow hub

These are the twenty towers with 500 decisions/s, during 31 s of the overload schedule's CPU fault.

| | `2700925` | `757569b` |
| --- | --- | --- |
| Hub answers | 52,759 | 118,578 |
| `LINK_BUDGET` | 117,242 | 0 |
| `TIMEOUT` | 53,662 | 89,130 |
| `HUB_OVERLOADED` | 857 | 14,928 |
| Mbps per tower, of a budget of 2 | 0.26 | 0.44 |

The fix changes only the reported reason, so it does not explain the additional hub answers. The runs used different virtual
machines, and the hub was probably less overloaded in the second.

The two towers with 2,000 decisions/s escalate more than the 1,215 rows/s that a link carries. The one on the slow hub went from
36,629 `LINK_BUDGET` fallbacks to 460. In the 0.5 s before each of the 460, it sent at least 1,200 rows/s, as estimated from
the client's latencies. The one on the healthy hub still reports its full link: 6,776 fallbacks before the fix, and 6,835 after.

### The check of `0be4d60`

The fault injector had been lost, so both schedules were rebuilt from the description above, and each was run once. They are
not the same as before:

- Ten machines had 26 cores. Twenty towers shared eight cores instead of four, and all records went to memory instead of disk.
  Both changes favour the `deadline` check. No tower machine was less than 40% idle in any 2 s.
- The MTU was 1,500 bytes. Tower links had a 10 ms round trip and 0.1% loss.
- The mixed schedule took 355 s, with three rollbacks. After its power loss of everything, one core site, one machine of each
  hub and five towers returned with an old, empty or corrupt disk.
- The overload schedule took 150 s, with one import of a hub model alone, and a rollback during the avalanche while a hub machine
  was down. The real-time process took 7.5 ms of every 10 ms.

| | Mixed | Overload |
| --- | --- | --- |
| Decisions, all recomputed | 1,692,803 | 1,998,364 |
| Late decisions | 1 | 3 |
| Violations of the other checks | 0 | 0 |
| Generations | 60 | 12 |
| Deltas acknowledged, each in one receipt | 1,856 | 727 |
| Of those, superseded | 87 | 452 |
| Deltas refused as stale | 150 | 0 |
| Highest budget ratio | 0.888 | 0.827 |
| Slowest rollback | 1.7 s | 2.0 s |

Both runs failed the `deadline` check. All 25 mutations of the mixed record were reported. Two stall recorders had written to one
line of that record, which was split afterwards; `record_stalls.py` now writes each line with one call.

| Schedule | Late decisions | Evidence |
| --- | --- | --- |
| Mixed | 1 local answer, 25.8 ms | The recorder sent it 10.6 ms late despite its real-time priority. No stall was recorded then, but that machine had one exactly 120 s before and after. |
| Overload | 3 `TIMEOUT` fallbacks of one frame, 60.1 ms | They overlap three recorded CPU stalls of 8.2 to 10.4 ms. |

The twenty towers escalated about 7,000 rows/s during the avalanche:

| Hub | On time | Lowest and highest tower |
| --- | --- | --- |
| Healthy | 99.96% | |
| A quarter of each CPU for 31 s; one machine down for 6 s of those | 15.6% | 14% and 17% |
| 1 to 2 s after the CPU fault | 100% | |
| One machine paused | 99.92% | |
| The 3 s after one machine was killed | 99.79% | |

With all three slow machines up, these towers got 1,190 answers/s, where a quarter of their healthy rate is 1,770. The earlier
runs were 30% and 53% on time, on other machines and with another injector and hub model. This check therefore cannot exclude a
regression. [hub-overload.md](hub-overload.md#a-hub-with-a-quarter-of-its-cpu) has a probable cause, and compares both designs.

### The check of `07ad29a`

The mixed schedule was run once. **It failed the `deadline` check with 25 late decisions, and passed the other twelve checks.**
The overload and combined schedules were not run.

Ten machines had 23 cores: eight for twenty towers, four for the two busy towers, three for the second hub, two for the operator,
and one for each other machine. Such machines differ in speed, and their network tunnels use their own CPUs. The process and disk
faults, the MTU and the links' delay and loss were those of `0be4d60`. The network faults and power losses were rebuilt again:

| Time, s | Fault |
| --- | --- |
| 94 to 101 | All packets from one machine of the first hub are lost |
| 104 to 114 | The first hub is partitioned from the core |
| 122 to 144 | Twenty towers are partitioned from all other machines |
| 146 to 154 | One core site is partitioned from all other machines |
| 191 to 217 | Tower links lose 3%, duplicate 3% and reorder 5% of their packets, during the rollout of the 1.1 MB model |
| 238; 258; 284 | Power loss of the first hub; of the core; of every machine but the operator's |
| 265 to 271 | All packets from the hubs to the two busy towers are lost |

| | Mixed |
| --- | --- |
| Decisions, all recomputed | 1,688,141 |
| Late decisions | 25 |
| Violations of the other checks | 0 |
| Generations | 60 |
| Deltas acknowledged, each in one receipt | 1,842 |
| Deltas superseded | 82 |
| Deltas refused as stale | 159 |
| Highest budget ratio | 0.913 |
| Slowest rollback | 1.7 s |

All 25 mutations of the record were reported. The slowest hub answer took 50.0 ms, and the slowest fallback 56.1 ms.

All late decisions were local answers to four frames that were issued within 4 ms, at 196.15 s, to the two busy towers. Both towers
were downloading the 1.1 MB model. Their recorder then sent and read nothing for 17 ms, despite its real-time priority, and sent its
next request 15 ms late. That machine had its highest steal time of the run in those 2 s, 5.7%, and was 70% idle. This suggests the
hypervisor, but `record_stalls.py` reported nothing then. It reports only single stalls of over 8 ms, so it would miss a series of shorter ones.

| Late decisions | Evidence |
| --- | --- |
| 14 rows of three frames, up to 20.7 ms | They were the recorder's first read after the 17 ms. The record does not show when the tower wrote them. |
| 11 rows of one frame, 23.5 ms | They were read after a second gap of 5 ms. A later batch followed them in the stream, with a request issued 7.2 ms after them that was still marked `local`, which a tower does for only 12 ms. That implies that the tower wrote them within 19.2 ms. |

They count as late, because the check uses only the client's clock. The tower's decision code is the same as at `0be4d60`.
