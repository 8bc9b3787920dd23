# What broke between 200 and 9,000 towers

All runs used 8-core virtual machines on shared hosts.

## Rehearsals

| Run | Connected towers on time | Late decisions |
| --- | --- | --- |
| 200 towers on 2 machines, 17 per process | 98.76% | 9,219 of 12.9M |
| 150 towers on 2 machines, after the two changes below | 99.986% | 4 of 9.7M |
| 60 hubs with 4 towers each on 6 machines | 99.986% | 0 of 3.9M |
| 9,000 towers and 60 hubs on 120 machines | 99.82% | 12,033 of 583M |

The second row also has a quarter less load per machine, so it does not isolate either change.

1. A partitioned tower waited 50 ms for every escalation, so each 10 ms hiccup became a late fallback. It now falls back at
   once while no hub machine answers.
2. A probe in each tower process split every stall into CPU time, run-queue time and other threads. The first guess, garbage
   collection, was wrong: 5 collections took over 4 ms, and none over 7 ms. Stalls clustered at activations, where 17 towers
   patched at once. Limiting a process to one or two threads cut late decisions from 5,260 and 336 to 384-491 and 64-80. That
   was not adopted: a rollback's watermark would wait behind a paced patch, and real towers share no process. The scenario
   polls every 5 s instead, which spreads the activations.

## Late decisions follow the hypervisor

| Steal time of the tower's machine | Machines | Without a late decision | Late decisions | On time |
| --- | --- | --- | --- | --- |
| Under 0.5% | 12 | 11 | 6 | 99.96% |
| 0.5 to 2% | 28 | 19 | 77 | 99.94% |
| 2 to 5% | 34 | 14 | 1,026 | 99.89% |
| Over 5% | 46 | 15 | 10,924 | 99.67% |

## The core's cost followed towers after all

Neither rehearsal had both 60 hubs and 9,000 deltas. In the full run, the surviving site used 0.8 to 1.2 cores after a failover,
hub polls timed out, and one rollout took 32 s instead of about 10. Every hub machine offered all of its unfolded IDs every
second: up to 54,000 IDs/s with two periods of backlog. Each timeout then cost a new TLS handshake.

A machine now offers an ID when it is new, and again when the head or site changes, when a batch is due, or after a quarter
period. In a virtual-time test, one delta is offered at most 18 times in 100 s instead of about 300. That cause was inferred from
logs and code, and the full fleet has not been run again. [core-load.md](core-load.md) profiles the same load on one machine.

## A background thread took the whole quota

Single towers had occasional local answers at 21 ms on idle machines. Linux hands quota to a CPU in slices of 5 ms, which is
all of a 50% quota with a 10 ms period. A training thread that wakes on another CPU takes the slice, and the event loop is
throttled although little was used. The table counts answers older than 12 ms in 80,000, one figure per run.

| Variant | `local_deadline` fallbacks |
| --- | --- |
| Before | 31, 33, 4, 23 |
| Background threads under `SCHED_BATCH` (no gain; not adopted) | 9, 49, 18, 24 |
| That, and a slice of 1 ms | 6, 0 |
| That, and a cgroup burst of one period's quota | 1, 0, 0 |

The lab uses the burst, because it must not change a global setting. Deployments use the slice, because the systemd units
cannot set a burst. `chaos.toml` went from 9 clean seeds of 10 to 10 of 10.

## The last tower of a routine rollout was uploading

Of five rollouts in one run, the only fast one (11 s, against 16 to 21 s) was the last, when no tower had a delta to send.
An upload and a download shared the sync budget equally, and with 150 towers some tower is always uploading. Uploads now
yield to downloads.
The slowest rollout fell from 18.7 s to 14.3 s with fast links on five machines, and was 14.5 s at 2 Mbps on one.

## The generator stalled itself at the end of the load

A 40 s avalanche had 30 late decisions, all scheduled in its last 6 ms. Every tower's last slice ends at the same instant, and
the generator recorded them all before it read the last responses. It now records that slice 120 ms later. The next run had
none, and the on-time share went from 99.964% to 99.992%, on a host that was also quieter.

## Agents had to talk to each other

Agents started at a time given on the command line. A short delay lost the slow hosts, and a long one kept every machine
waiting. No host knew which core site led, so a scenario could cut off the standby twice. The first agent now repeats three
announcements to all: started, ready and leader. The barrier also lets each agent measure its round trips, whose median the
relays subtract. Before, the real network's delay came on top of the scenario's.

`poll_idle_cpus` tripled the 99th percentile of the round trip between virtual machines, so a run on several ignores it. The
cause was not traced.

A rehearsal with 600 towers on 18 machines had 98.6% on time at 6.5% steal time, and folded all 5,024 deltas. One machine with 17% steal time had
89.4%, and the other eleven 99.4 to 99.98%. In a second run, idle polling alternated in windows of 10 s during an avalanche, without a clear gain:

| Polled CPUs | On time in each window, % |
| --- | --- |
| None | 98.60, 99.88, 99.91, 99.89 |
| Five of eight | 99.11, 99.70, 99.93, 99.95 |
| All | 99.42, 99.70, 99.77 |

## The full load on 219 machines

`fleet_9000` ran once at `74a9140`: 99.47% on time at 6.5% steal time, no wrong label, and all 74,806 deltas folded.
The 51 machines with 1 to 3% steal time had 99.95%, and the 128 with more had 99.29%.

The surprise was the core. A probe on one machine had shown no lapse of the lease, and `status` in about 1 s. Here a follower alone
took 0.5 to 0.7 core, and the leader 1.0 to 1.3 after each failover. The leader's heartbeat timed out three times without a fault;
it renewed its lease within 2 s each time. Its metrics took up to 7.3 s, and 13 of 24 `status` calls exceeded 10 s. They began with
the first failover, and the command needed 3.4 s even before it.

One probable cause is that a renewal of the summary outlasted both the cache and the client's 3 s per call. Requests now get the
previous summary meanwhile. That has a unit test, but has not run at this size, and it does not unload the event loop.
Reports, folding, the heartbeat and etcd's tunnel share one interpreter. Telemetry needs its own process.

## The second run

After the changes in [core-load.md](core-load.md), `5a21281` ran on the same number of machines, with 2.7% steal time. No lease lapsed
without a fault, and none of 24 `status` calls failed; they took 1.64 s in the median and up to 5.4 s. The on-time share rose to 99.73%, but
that is the quieter hosts' gain: at equal steal time it was no better (99.78% against 99.95% at 1 to 3%, and 99.33% against 99.29% above).
Link delay caused two thirds of the misses. The real network's p99 was 12.5 ms against a subtracted median of 3.0, which alone uses a
distant tower's slack. The two runs did not alternate, so they cannot separate the network from the code.
