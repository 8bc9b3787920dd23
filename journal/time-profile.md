# Where the time goes at full size

## The question for many machines

One machine of 32 cores runs about 150 towers at full load, so it cannot show these:

1. With 9,000 towers, 60 hubs, standby hubs and the hubs' quorum, how long does each phase take against its limit, who is last, and what do the machines do meanwhile?
2. Do the 150 towers of a lost hub fail over to other real machines with 99.9% on time while the leading core site is lost too?
3. What gives way first when the escalations, the model or one hub grow beyond the design?

A rehearsal with four hubs on 19 machines checks the method, and answers the third question.

## Method

One run of `scenarios/fleet_9000_incidents.toml` with the daemons of `4f8e87c3`: 9,000 towers, 60 hubs and two core sites on 219 virtual
machines with 8 AMD EPYC cores each. It made 1.35 billion decisions in 380 s, and cost 370 core-hours. `tools/profile_run/sample.py` read each
thread's scheduler counters once a second, `report.py` joined them with the logs, and py-spy sampled the core's stacks at 25 Hz.

**What is not full size.** The fleet has its full node count and request rate, but small models, ten towers in a process, and a period of 30 s
instead of 900. So the core handles 30 times the real rate of deltas and rounds; its reports, polls and metrics have their real rate. The 40 MB row is from
650 towers on 19 machines, with the real period and 6.9% steal time. The 2 GB hub model did not run: it needs GPUs.

**The hosts were noisy.** Steal time was 12.5% on average (the previous full run had 2.7%), 26% on the second core site, and up to 61% on a hub host.
The real network added a median round trip of 3.9 ms, which the relays subtract, and a p99 of 23 ms, which they cannot. So this run shows what
breaks on slow machines. It does not compare the code with an earlier release.

## The table

Times are in seconds unless marked. The tail is from 90% to the last. A mean tower link has a round trip of 16 ms and 2 Mbps; an uplink has 20 ms,
and the link between the sites 30 ms.

| Phase | Limit, and how it is counted | Half | 90% | Last | Up to the 90%, the machines were | The last ones |
| --- | --- | --- | --- | --- | --- | --- |
| A local decision | About 0.1 ms: a socket round trip and a small model. The client's tick adds up to 2 ms | 1.9 ms | p99: 21.8 ms | p99.9: 74 ms | Tower processes: 29% computing, 4% in the kernel (sending), 3% in the run queue, 0.4% on disk, and 64% idle or stolen | Slower machines: the hypervisor stopped a CPU for up to 510 ms |
| An escalation | 18 ms: the round trip, and 0.55 kB at 2 Mbps | 27.7 ms | p99: 54.4 ms | Cut off at 60 ms | Of a mean 27.4 ms: 20.4 on the link, 3.5 waiting in the tower for a batch, 1.9 unread, 1.6 in the hub. Workers: 27% computing, 5% kernel, 10% run queue | Slower machines, and longer links: 66% of the misses are link delay, 27% tower stalls and 4% hub queues |
| **Escalations on time** | 99.996%: loss bursts | | | **96.3%** | | By the tower host's steal time: 99.3 to 99.5% under 6%, 98.2% to 12%, 95.4% to 24%, 85.5% above |
| A delta of 8.6 kB, sealed to acknowledged (113,011) | 0.07: its bytes and two round trips | 0.49 | 1.40 | 18.5 | Waiting for the hub's control process, which was 18% busy and 10% in the run queue | Not traced. The log shows calls that timed out after 3 s |
| A fold, commit to loaded on 180 hub machines; the best of the first three rounds | 0.15: one commit, four uplink round trips, 0.3 MB | 5.5 | 6.1 | 8.2 | **Waiting for the core.** The leader's event loop ran 72% of the time | Slower machines: 25% steal time |
| The same, worst round | 0.15 | 17.9 | 18.3 | 19.3 | The same, at 81%. Two quorum writes timed out. With four hubs: 1.4, 1.5 and 1.5 | 58% steal time |
| Its canary trial | 7.5: a quarter period | | | 14 to 17 | Waiting for the report intervals | |
| Its release to 9,000 towers | 0.1: three round trips and two writes | 0.83 | 1.29 | 2.56 | Waiting for the end of a 1 s poll, which spreads the work on purpose | Slower machines: 23% steal time |
| A hub is lost: 150 towers use their standby | 0.06: one missed deadline | 0.25 | 0.59 | 1.34 | Waiting for enough unanswered rows | Probably less work: a quiet tower notices later |
| The same towers take releases from it | 1: one poll | 3.6 | 4.2 | 4.6 | Waiting for the polls to time out | No tail |
| The leading site is lost: the other leads | The lease | | | 4.7 | Waiting for the lease | |
| **A rollback during both losses,** command to 7,950 towers | 0.15 | **20.0** | **32.9** | **44.9** | **Waiting for the core.** Its only event loop ran 78% of the time, and had the rest stolen. Hubs were 71% idle | Two hubs, whose polls of the core kept timing out |
| A rollback with both sites up, release to 9,000 towers | 0.1 | 0.54 | 1.29 | 3.87 | As for a release | More work: 87 of the last 90 are at the hub with 300 towers |
| 1,050 towers return from a reboot, first start to activation | 0.8: 210 key exchanges at 250 a second | 3.2 | 4.5 | 7.3 | Towers 61% idle, hubs 63%; starting processes and waiting for sessions | Slower machines: 18% steal time |
| **`publish` of 4 MB,** command to commit | 1 | | | **230** | **Waiting for the core:** the command got through only when the load had ended | |
| **An import of 40 MB,** commit to 650 towers | 160 on a tower's link; 320 on the 300 Mbps access link of the hub with 300 towers | 369 | 536 | Over 599: 22 had not finished | **Sending:** the largest hub's access link was 89% full. Smaller hubs then waited for the canary trial, which passed at 361. Hub control 27% busy, the core 12% | More work: all 22 are at the largest hub, on long or lossy links, and 17 on a host with 13% steal time. That hub's link had fallen to 28% |

The kernel's disk counter is usable only for main threads; for others it exceeded the elapsed time. No link was the limit: in the sampled windows, towers used at most 45% of their
budget outside the avalanche, access links 15%, and uplinks 4%.

The checker found no wrong label, no wrong generation and no budget violation. 2.3 million fallbacks were late. 32,617 of 116,614 deltas were still unfolded
when the run ended, which it counts against `exactly_once`: the core had fallen about 110 s behind, and the rollbacks had left lineages that it folds one per period.
Towers released fewer deltas (73,966) than were folded (83,997).

The lost hub's towers had **99.54%** on time from 1 s after the loss, at 3% steal time, against a target of 99.9%. They had 99.8% outside the outage.

## What follows

**The core is busy, so give it less to do.** Everything that waits for it is 30 to 300 times its limit. One event loop takes the reports of 9,000 towers, summarizes
them, answers polls and writes to the quorum. Even a follower ran 51 to 67% of the time. On a host with 26% steal time the leader had no slack, calls timed out, and each timeout
cost a TLS handshake. 22 of 38 `status` calls failed.

| Share of the leader's event loop while it was saturated | |
| --- | --- |
| Calls from hubs, of which decoding and dispatch take 15 points | 33% |
| Metrics and the fleet summary | 14% |
| TLS handshakes | 8% |
| Merging towers' scores for the quality checks | 6% |
| Writing responses | 4% |
| The quorum's own calls | 2% |

Other threads of that process ran for up to 24% more, partly to rank 9,000 towers for each canary. The quorum costs little itself, but it makes a fold and
each command wait for round trips through that queue.

**Requests are within 1.6 times their limit in the median, and their tail is the machines.** Steal time on the tower's host decides the main figure, and repeating work elsewhere cannot help a
stopped tower. What the code can still gain is slack: a row waits 3.5 ms for its batch on purpose, and distant towers, which have 10 ms to spare, had 89.9%.

**A large import is within about twice its limit, and sending.** Only fewer bytes help most towers. Its tail needs the slow links to get their share first, and the canaries theirs before
the towers that only prefetch.

**Otherwise towers and hubs mostly wait for timers:** the poll interval, the report interval and timeouts. These matter little beside a period of 15 minutes.

## Beyond the design

Four hubs with 650 towers ran on 19 machines, with 2.6% steal time. Every tower's escalation share rose in steps of 20 s, and the hub with 300 towers was then lost at 40%.

| Escalation share | Escalations/s | On time | Main causes of the misses |
| --- | --- | --- | --- |
| 5% | 15,000 | 99.89% | Link delay |
| 20% | 50,000 | 99.79% | Link delay |
| 40% | 105,000 | 99.26% | Link delay, tower stalls |
| 70% | 173,000 | 98.96% | Link delay, hub queues |
| 40%, and a hub is lost | 105,000 | 97.64% | Link capacity |

Nothing collapsed. The hard case is the last row: in the first four seconds the guests had 64, 80, 81 and 88% on time, although no access link was a third full.
They got access credit too slowly.

In the rehearsal, one of three hub hosts had 48% steal time, so every hub had one slow machine. The canaries then needed 52 to 136 s for 4 MB, against a limit of 16 s, while
the access links were half empty. Towers spread their chunk requests evenly over the machines, which probably lets the slowest one set the pace. Three of 150
guests also took a rollback only after up to 11.4 s.

## After the core's redesign

The question for many machines: with [less work in the core](core-scale.md), do folds, a rollback and `publish` still wait for it at 9,000 real towers? Simulated hubs had predicted far
too little load before. The core's load follows the number of nodes and not the requests, so a tenth of the request rate on 83 machines answers that.

It ran once at `4338b2d4`, with 25 towers in a process, and cost about 130 core-hours. Steal time was 12.7% on average, and up to 41% on a hub host. The leading sites had only 1.5 and 6.8%,
against 26% before, so **part of the gain is the faster machine**. The shares of the leader's event loop are the fairer comparison.

| Phase, in seconds | Before: half, 90%, last | After | The last ones |
| --- | --- | --- | --- |
| A fold, commit to final | 5 to 18 | 3.3 to 3.7; 4.6 to 10 on the second site; 27 once, after it had lost its etcd quorum for a moment | |
| A rollback during both losses, command to commit | Most of the next row | 0.9 | |
| The same, command to towers | 20.0, 32.9, 44.9 | 2.3, 12.4, 20.5 | Mostly towers of three hubs, on hosts with 15% steal time; every hub machine had it after 6 s |
| `publish` of 4 MB, command to commit | 230 | 9.6 | |
| `status` | 22 of 38 failed | None failed; median 1.3, longest 4.7 | |
| The leader's event loop, during the first rounds | 72 to 81% | 45 to 68% | |
| The same on the second site | 78%, and the rest stolen | 65 to 82% | |
| Deltas unfolded at the end | 32,617 of 116,614 | 5,611 of 100,424 | |

**Answer:** commands no longer wait for the core, but it has little slack, and a fold still takes over 20 times its limit. The leader's loop remains the first thing to relieve.
The unfolded deltas are probably those of the lineages that the rollback and the import replaced; the run ended before they could be folded, so this run does not show that none is lost.
64 towers, most of one hub, had not received the import when the run ended, and its canaries needed 142 s for 4 MB. That is the slow download of the rehearsal again.

Only 93.7% of the escalations were on time, and 98.3% at the lost hub. Every tower host had over 3% steal time, and two thirds of the misses were link delay. Each process and relay
also served 2.5 times as many towers. So this run says nothing about the main figure, in either direction.

## With release 0.6

The question for many machines: do 9,000 real towers that lose a hub and the leading site get every acknowledged delta folded exactly once, and a rollback in time? No run has shown it,
and simulated hubs predict too little of the core's load. `fleet_9000_incidents_light` is the smallest run that answers it: 83 machines, at a tenth of the request rate. It runs once
before the changes for speed and once after them.

### Before the changes for speed

The daemons were those of `b91656bf`, and the run cost about 145 core-hours. Steal time was 2.1% on average, under 1% on both sites, and 30% on the worst tower host.
The limits are those of the first table. Half the load's time ran a model of 4 MB, whose deltas have 150 kB.

| Phase | Limit | Half | 90% | Last | Up to the 90%, the machines were | The last ones |
| --- | --- | --- | --- | --- | --- | --- |
| A local decision | 0.1 ms | 1.7 ms | p99: 14 ms | p99.9: 37 ms | Tower processes: 22 to 31% computing, 3% in the kernel, 2 to 8% in the run queue, under 1% on disk | More work: 25 towers share a process, and apply a patch together |
| An escalation | 18 ms | 24.3 ms | p99: 52 ms | Cut off at 60 ms | Of the mean: 20.7 ms on the link, 1.5 in the tower, 1.2 unread, 1.1 in the hub | 58% of the misses are tower stalls, and 36% link delay |
| **Escalations on time** | 99.996% | | | **98.98%** | | By steal time: 99.7 to 99.9% under 1%, 99.1% to 3%, 96.2% above. 99.6% before the import, 98.2% after it |
| A delta of 9 kB, sealed to acknowledged (71,388) | 0.07 | 0.32 | 2.2 | 38 | Waiting for the hub's control process: 18% computing, 7 to 18% in the run queue | More work: three hubs of 260 to 300 towers share three hosts |
| The same with 150 kB (39,228) | 0.65 | 1.7 | 3.9 | 52 | The same | The same: a machine takes 16 uploads at a time |
| **A fold, commit to final** (14) | 0.15 | **5.6** | **11** | **20** | **Waiting for the core,** whose loop ran 70 to 83% of the time | More work: 1.8 to 3.4 s with the small model and no fault. Four quorum writes timed out |
| Its release to 9,000 towers | 0.1 | 0.9 | 1.4 | 3.7 | Waiting for the end of a poll | The three crowded hubs |
| A hub is lost: 125 towers use their standby | 0.06 | 0.66 | 1.1 | 1.5 | Waiting for unanswered rows, of which a tower now has two a second | Less work |
| The leading site is lost: the other leads | The lease | | | 4.6 | Waiting for the lease | |
| **A rollback during both losses,** command to 7,925 towers | 0.15 | **2.3** | **3.1** | **12.8** | 1.1 s in the core, whose loop ran 78%; then waiting for polls. Hubs were 69% idle | The crowded hubs. Their towers moved to a standby, which already had the rollback |
| 1,075 towers return from a reboot | 0.8 | 5.0 | 7.2 | 8.9 | Starting processes, and waiting for sessions; 68% idle | Slower machines: 5% steal time |
| `publish` of 4 MB, command to commit | 1 | | | 14 | Waiting for the core | |
| That import, commit to 9,000 towers | 16 | 55 | 71 | 165 | Waiting: 8 s for the hubs' trial, and 45 s for the canaries | Slower machines: 23% steal time |
| `status`, with 0.8 s for the program's start | 0.9 | 2.2 | | 5.9 | Waiting for the core | |

**Answer:** all 113,333 acknowledged deltas were folded exactly once, and the checker recomputed each generation from them. The last fold was final 63 s after the load's end, which is just over two
periods. There was no wrong label, generation or budget. 42,554 of 133 million decisions were late fallbacks. The lost hub's towers had 99.76% on time from 1 s after the loss.

### After them

The second run, at `c566b1cb`, had four times the steal time, and left two questions that only another run can answer. Was its import slower because of the machines or of the changes? And does the rollback
reach the last tower in 5 s, now that towers wait longer for a home hub that has the core?

So a third run followed, at `729836eb`. Each cost about 150 core-hours. All changes ran together here; their own entries have the gain of each:
[the core's loop](core-event-loop.md), [finalization](fold-finalization.md), [rounds](round-cost.md), [rollbacks](rollback-latency.md), [deltas](delta-latency.md),
[idle towers](idle-towers.md) and [busy ones](busy-tower-cost.md).

Times are half, 90% and last. The last two columns describe the third run.

| Phase | Limit | Before: 2.1% steal time | Second run: 8.5% | Third run: 1.7% | Up to the 90%, the machines were | The last ones |
| --- | --- | --- | --- | --- | --- | --- |
| A local decision: median, p99 and p99.9, ms | 0.1 | 1.7, 14, 37 | 1.9, 26, 74 | 1.7, 13, 34 | Tower processes: 20 to 32% computing, 3% in the kernel, 1 to 13% in the run queue, under 1% on disk | More work: a process's 25 towers activate together |
| An escalation: median and p99, ms | 18 | 24.3, 52 | 27.0, 55 | 23.8, 52 | Of the mean: 20.6 on the link, 1.4 in the tower, 1.1 unread, 1.0 in the hub | 60% of the misses are tower stalls, and 34% link delay |
| **Escalations on time** | 99.996% | 98.98% | 95.78% | **99.23%** | | By steal time: 99.9% under 0.3%, 99.5% to 3%, 97.2% above |
| The lost hub's towers, from 1 s after the loss | | 99.76% | 97.95% | 99.81% | | |
| Late fallbacks in 133 million decisions | 0 | 42,554 | 258,425 | 30,902 | | |
| A delta of 9 kB, sealed to acknowledged | 0.07 | 0.32, 2.2, 38 | 0.46, 3.4, 68 | 0.27, 1.7, 22 | Waiting for the hub's control process: 12 to 18% computing, 1 to 16% in the run queue | Not traced |
| The same with 150 kB | 0.65 | 1.7, 3.9, 52 | 1.9, 4.5, 30 | 1.5, 2.7, 10 | The same | Not traced |
| **A fold, from the start of its commit until it is final** | 0.15 | 5.6, 11, 20 | 2.4, 5.1, 7.1 | **2.3, 2.9, 4.6** | **Waiting for the core,** whose loop ran 82 to 87% of the time. Hubs were 70% idle | Waiting for others: a rollback's commit came between |
| Its release to 9,000 towers, in the first round | 0.1 | 0.9, 1.4, 3.7 | 1.1, 1.6, 3.0 | 0.7, 1.2, 1.9 | Waiting for the end of a poll | Slower machines: 4% steal time |
| The leading site is lost: the other leads | The lease | 4.6 | 4.2 | **7.2** | Waiting for the lease | A fault: etcd had no quorum for at least 2 s. Probably its leader was on the lost site |
| **A rollback during both losses,** command to 7,925 towers | 0.15 | 2.3, 3.1, 12.8 | 2.3, 3.0, 9.2 | **1.9, 2.2, 3.4** | 1.0 s until the commit, 0.5 s to the hubs, 0.4 s to the towers. The core's loop ran 66% | Slower machines: 4% steal time |
| 1,075 towers return from a reboot | 0.8 | 5.0, 7.2, 8.9 | 6.5, 11, 18 | 6.0, 8.0, 8.8 | Starting processes, and waiting for sessions; 70% idle | Slower machines: 4% steal time |
| `publish` of 4 MB, command to commit | 1 | 14 | 9 | 12 | Waiting for the core | |
| That import, commit to 9,000 towers | 16 | 55, 71, 165 | 68, 124, 225 | 54, 72, 118 | Waiting: 8 s for the hubs' trial, and 45 s for the canaries | Slower machines: 19% steal time |
| `status`: median and longest | 0.9 | 2.2, 5.9 | 3.1, 4.6 | **3.4, 8.0** | | The longest waited for the new leader |
| Deltas acknowledged, and folded once | | All 113,333 | All 109,908 | **All 113,625** | | |
| The last fold, after the load's end | 30: the last delta's period | 63 | 76 | **60.3** | Waiting for the period, and for a trial without traffic | |

**Answer:** no run lost or repeated a delta, or gave a wrong label or generation. The import was slower in the second run because of its machines. The rollback's tail is gone.
`status` was a second slower throughout. It runs on the first site's host, where the same imports of a fold's process took twice as many samples as in the first run, so that host was probably slower.
In a small fleet on one machine, it was not slower. The second run also had errors, because rebooted towers on a host with 34% steal time needed over 10 s to respond.

### What stands in the way

| Target | Third run | The obstacle, and its measurement |
| --- | --- | --- |
| No unfolded delta two periods after the load's end | 2.01 periods | Towers seal their last delta a period after the load, and the last was acknowledged after 29 s. Its round is due up to a period later, and takes 9 s to fold and finalize |
| A rollback at 90% of the towers in 2 s | 2.2 s; the last tower meets its 5 s | The command needs 0.35 s to reach the leader past the dead site, and 0.63 s there. Counted from the release, 90% have it after 1.2 s |
| A fold is final in 1 s | 2.3 s | The leader's one loop sends each hub the patches, the ledger and the receipt, beside 9,000 towers' reports. It runs over 80% of that time. Virtual time, without CPU costs, needs 0.35 s. The next step is a second process for transfers |
| 99.95% on time | 99.23% | Machines: it is 99.9% on the quietest hosts. And the lab: 25 towers share a process, which stalls for 15 to 43 ms when they all activate a model of 4 MB. Before that import, it was 99.7% |
| An import within twice its limit | 4.5 times at 90% | The canaries' download and trial take 45 s. On hosts with steal time, the link's rate estimate collapses: [30 ms of jitter](download-scheduling.md) slow 4 MB from 21 s to 64 to 96 s |
