# Tracing the late decisions

## Problem

The storm, the routine rollout and the flood had 1,332, 191 and 148 late decisions. They correlated with steal time, and the
hypervisor got the blame. That was only a part of it.

## Method

`perf record -k mono` captured `sched_switch`, `sched_waking` and a 1 ms CPU clock with kernel stacks on the lab's CPUs. The
history has each request's times on the same clock. For every answer older than 12 ms, a script divided the wait of the tower's
event loop into running, blocked on the GIL, runnable behind a named task, and runnable on a CPU that was not executing.

Unless stated, a figure is one run of 45 towers on 10 cores of a virtual machine whose other cores were in use. Steal time
changes from minute to minute, so only large differences mean anything.

## Storm

| Variant | On time | Late | `local_deadline` fallbacks | Steal |
| --- | --- | --- | --- | --- |
| 9 processes, no placement | 99.94% | 1 | 1,977 | 0.1% |
| 9 processes on 6 reserved CPUs | 99.54% | 36 | 4,863 | 10% |
| 6 processes, a CPU each | 99.91% | 20 | 812 | 5.5% |
| 5 processes, a CPU each | 99.98% | 0 | 52 | 2.4% |
| The same, with CPUs that never halt | 100% | 0 | 0 | 0.2% |

1. **The load generator preempted the towers.** In the first row, a slow answer spent 8.6 of its 16 ms behind the generator, on
   a machine that was 57% idle. A write to a Unix socket tends to wake the reader on the writer's CPU, and the generator has
   real-time priority.
2. **Steal time was almost all wake-up delay.** In 40 s, each CPU that slept and woke had 11 to 17 delays above 5 ms, of up to
   19 ms. CPUs that spun at the same time had none. An earlier trial of idle loops ([baseline.md](baseline.md))
   showed no gain, in runs that had no violation without them.

`quotas.poll_idle_cpus` has costs. The kernel no longer finds an idle CPU to pull waiting tasks to, and an idle-priority core node
on a crowded CPU once took 15 s to publish instead of 1.4 s. Both findings concern the lab and virtual machines, not the product.

## Routine rollout

All rows have CPUs that never halt. The period is 20 s instead of 60, so towers also train three times as often.

| Variant | On time | Late | Fallbacks | Rollout | Largest share of the wait |
| --- | --- | --- | --- | --- | --- |
| A process for each tower | 99.26% | 86 | 4,917 | 15.5 s | Other towers' threads clearing huge pages |
| The same, without huge pages | 99.24% | 111 | 3,337 | 14.8 s | Saturated CPUs: each wake-up finds a cold cache |
| 7 towers per process; threads reserve slots in a fixed 60% share | 99.34% | 14 | 4,675 | 14.2 s | Huge pages |
| The same, without huge pages | 99.55% | 14 | 2,574 | 12.9 s | Seven runnable threads against one event loop |
| Threads wait for idle time of the process instead | 99.99% | 0 | 55 | 14.9 s | `munmap` of 40 MB ([tower-latency.md](tower-latency.md)) |

NumPy asks for huge pages for large arrays. Clearing one is not preemptible here, and takes milliseconds if the host must first
back it. Towers and hubs now disable them.

A fixed share was the wrong model. Serving, training and downloading already took 40% or more of the CPU, so the sum passed 100%,
and the scheduler then gave the event loop one share in eight. A pause now ends only when the whole process has been idle for long
enough, and threads pause one at a time.

## What small pages cost

At 133 towers on 28 cores, the rollout took 22 s, of which 10 s was patching. Each tower touched 120 MB of new memory: the patched
vector, its file, and a second copy read back for serving.

| Change | Rollout |
| --- | --- |
| Before (with the 20 s delta period) | 22.0 s |
| Copy the base while the patch downloads; serve the patched copy (60 s delta period from here on) | 15.5 s |
| Hash the result once; small pages on hubs and in the lab; four relays instead of two | 11.3 s |

The rows combine changes, and the last also ran on a quieter host. Their own gains, in CPU time for one 40 MB model:

| Step | Before | After |
| --- | --- | --- |
| Copy the base | 37 ms | The same, but during the download |
| Decode the patch: a table for each byte and a 16 x 16 product, instead of a 128 x 128 product | 60 ms | 26 ms |
| Hash it again when saving | 39 ms | 0 |
| Free it and read it back | 73 ms | 0 |

## Flood

These runs have all 1,112 towers and a 45 s outage, on 28 to 32 cores. The last three rows are the full scenario.

| Variant | Late | Largest share of the wait |
| --- | --- | --- |
| 66 towers per process, a CPU each | 3,401 and 2,478 | The CPU that takes all disk interrupts; full garbage collections of 60 ms; up to 36 threads per process |
| 8 per process on shared CPUs that halt | 25 | Not traced |
| 5 per process on shared CPUs, without the interrupt CPU | 20 | Not traced |
| 53 per process, without the interrupt CPU; components frozen out of garbage collection | 6 | Not traced; all in the first 4 s after the return |
| That, with four threads per process | 3 | Not traced; all before the return |
| That, full length | 3 | Not traced; all on partitioned towers, which waited 50 ms for each escalation |
| A 30 ms timeout while heartbeats are unanswered | 49 | 48 in one stall of a load process; 1 on a partitioned tower |
| Two spare CPUs to which pinned towers may move | 3 | Reverted: with two CPUs fewer for the rest, connected towers fell to 99.83%, and `hub_peak` to 91% |

## Overload

A row that times out has only 10 ms left, so the late rows of the overload were mostly timeouts. Giving up as soon as a
rate-limiting worker was overdue raised timeouts from 2,800 to 3,900-6,100, and late decisions went from 2 and 0 to 6 and 0. It was
reverted (7e72050).

## A second host

These runs have 27 to 300 towers on 10 cores of a newer virtual machine, whose other cores were in use. The trace has only the
CPU clock and context switches, and a monitor recorded the kernel's count of migrated pages.

| Cause | Evidence | Change |
| --- | --- | --- |
| Full garbage collections in the flood | Each process of 53 towers stopped once, after about 180 s, for 27 to 35 ms. It had 30,000 live objects, mostly of coroutines, so a later `gc.freeze` would not help. | The threshold grows with the number of towers. This postpones the pause to the interval of a single tower, which is beyond the scenario's end. It does not shorten it; a single tower's share is 0.6 ms. |
| A saturated load process | It used half a CPU, mostly to wake towers on other CPUs. When the host slowed down, it ran for 27 ms without a pause and read responses late. | 7,000 requests/s for each process instead of 12,000 |
| Late reads while the load catches up | It sent 32 overdue requests between two reads. | A read at least every 0.3 ms. With load processes slowed tenfold for 30 ms each second, late decisions went from 77 and 41 to 30 and 34. |
| Idle loops with a normal weight | `SCHED_IDLE` orders threads only within a cgroup or session. A core node took 28 s to publish in two runs. | The loops have an idle cgroup. Three pairs of runs did not reproduce the delay and showed no clear difference. |
| Memory that the machine has never used | All towers that were patching stopped for 7 to 8 ms in `deferred_grow_zone`. | None |

All four changes concern the lab. Reading the code for blocking calls found one defect of the product: daemons wrote their log
from the event loop, so a reader that stopped would have suspended every decision. No trace showed it.

The full-size scenarios then had no late decision on this host. It is faster and had less steal time than the first, and the earlier
commit did not run on it alone at full size, so the part of these changes in that result is unknown.

## A virtual CPU that stops every second

At `07ad29a`, the escalated p99.9 of `hub_peak` was 33 to 41 ms, where the same decision code had given 28 to 32. One tower process at a
time stalled, at multiples of about 1.05 s. The first guess was a periodic task of the towers.

A fourth run sampled every CPU each millisecond. In each of 19 inspected stalls of 20 ms or more, one tower's CPU produced no sample for 10 to
25 ms, and most gaps ended in user mode. The timer interrupt was not delivered, so the host had stopped that virtual CPU. The run had only 3 s of
steal time. A stop of 17 ms each second, on one of 17 tower processes, delays 0.1% of the rows before any backlog, which is all that p99.9 allows.

## Unexplained

- A single process sometimes stops for 95 to 107 ms. That equals the `SCHED_RR` time slice, so the first guess was a load process
  queued behind a relay. It then also happened to a tower process on its own CPU, which points to the host. No trace caught one.
  One such stall caused the 56 late decisions of the full storm, and another caused 48 in the flood.
- Once, every Python process blocked several times for 8 to 15 ms, including the idle loops, which make no blocking call. The kernel
  had compacted 140,000 pages in those minutes, so the guess was that it was moving the interpreter's shared pages. A forced
  compaction of 743,000 pages during a flood then caused no stall, so compaction stays enabled.
- On the second host, all processes slow down for 15 to 30 ms at intervals of exactly 120 s.
- In the overload's trace, towers lost 10 to 25 ms at a time to another program of the host, or to a CPU that did not execute
  although it reported no steal time.
