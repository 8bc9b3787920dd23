# Keeping the lab out of its own measurements

Deadlines count from the scheduled send time, and up to 1,000 processes share the CPUs. Any wait for a CPU, in a tower or in
the load generator, becomes a `deadline` violation that a tower with its own machine would not have. All figures are from AMD
EPYC virtual machines whose kernel packs tasks onto few CPUs. A 1 ms sleep on a reserved core there overshoots by 2 ms at p99.
Lists of figures are separate runs.

## Priority of the generator and relays

Demo, 30 towers on 6 cores:

| Variant | Worst send lag | Local p99.9 |
| --- | --- | --- |
| `nice -15`; the daemons' cgroup has the weight of 42 processes | 60, 57, 37 ms | 31, 33, 27 ms |
| `SCHED_RR` | 6.5, 6.3, 6.5 ms | 16, 15, 14 ms |
| No privilege; the daemons have the weight of 6 | 40, 36 ms | 27, 25 ms |
| No privilege; the daemons have the weight of 0.25 | 7.0, 9.1 ms | 14, 15 ms |
| No privilege and no cgroup; the daemons at `nice 15` | 7.1, 6.5 ms | 14, 14 ms |

Niceness has no effect between scheduling groups. The lab uses the second row if it may, and otherwise the fourth or
the fifth. It uses `nice 10` there, to leave the daemons room to lower their own threads.

## The generator's own stalls

| Symptom | Cause and fix | Gain |
| --- | --- | --- |
| A stall at 0.1 s of every run with 120 towers in a process | The kernel blocks a threaded process while it grows the descriptor table. It is now grown before the load. | Worst lag 30 to 8 ms |
| 0.8 cores for 2,400 requests/s | Planning a second of requests costs about a millisecond for each tower. Quiet towers now plan up to 5 s at once. | 0.8 to 0.5 cores |
| Lag p99.9 of 21 and 43 ms at 300,000 rows/s | Garbage collection is now off. | Alone: 12 ms |
| The same | 600 file writes a second competed for the interpreter lock. They are now 128 KiB each. | With no writes, alone: 12 ms. Both fixes: 7 ms |

Against a stub tower, 300,000 rows/s take 2.5 cores at 8 rows a request and 3.1 at 4. At one row a request, six cores were saturated.

## Placement of the daemons

Rootless demo, 7 towers on 2 cores, 30 s:

| Variant | Deadline violations | On time |
| --- | --- | --- |
| All daemons equal | 15, 2, 27 | 96.6, 97.7, 95.5% |
| Core nodes at `SCHED_IDLE` | 0, 1, 5 | 100, 99.5, 99.0% |
| The agent too | 0, 1, 1 | 100, 99.8, 100% |

Core nodes now run at idle priority. Of the agent, only the resource sampler does, since event-triggered faults must be prompt.

`local_deadline` fallbacks, which count the waits above 12 ms, on 8 cores (10 for the peak):

| Variant | Demo at twice the rate | Storm, 5 processes | Peak, 4 processes | 240 processes |
| --- | --- | --- | --- | --- |
| No placement, before idle core nodes | 379, 387 | 227, 165 | | 14, 281 |
| With a 300 µs scheduler slice | 616, 827 | 173, 79 | | |
| Idle core nodes, hub weight 16 | 250, 199, 40 | 36, 230, 53 | 109,216, 80,607, 72,907 | 95, 1, 24 |
| Hub weight 2 | 125, 20, 9 | 164, 32 | | 0, 24, 16 |
| Reserved CPUs, each process pinned to one | 99, 148 | 65, 1 | 241, 259, 366 | 220, 11, 47 |
| Reserved CPUs, shared by all towers | 22, 6 | 1, 0 | 2,451, 4,059, 1,050 | 9, 0, 2 |

- Short slices were a wrong guess. They should have let a waking tower preempt, and doubled the demo's fallbacks.
- The hub weight of 16 was an overcorrection. It followed a saturated run in which a hub, with one tower's weight, missed its peers' polls.
- Pinning wins only in the peak, the one case with a CPU for each process. That is the rule that `quotas.tower_cpu_share` applies.
- The share is 0 by default, because too small a share is far worse than none. With half of the CPUs, the 240 processes had 2,300
  to 2,800 fallbacks; the table shows three quarters.

## The demo on two cores

Over the full demo, idle core nodes were not enough. Four runs of each variant, with cgroups:

| Variant | Deadline violations | Lowest on-time share | Duration |
| --- | --- | --- | --- |
| 4 s periods | 2, 6, 8, 9 | 98.9% | 80 to 87 s |
| 6 s periods, 2 s polls | 3, 0, 0, 1 | 99.6% | 90 to 94 s |
| Those, and a quota of 0.25 cores for each hub machine | 0, 1, 2, 2 | 98.8% | 90 to 96 s |
| Those periods, and one CPU reserved for towers | 0, 0, 0, 0 | 99.5% | 102 to 113 s |

`cellcascade demo` uses the last row below 8 cores. It learns more slowly, probably because the core gets less CPU time: accuracy ended at 0.70
to 0.76, against about 0.80 without the reservation. Two further runs without root had no violation and ended at 0.77 and 0.79.

## Sizing `fleet_1000`

With 30 processes on a core, every wake-up finds cold caches. Measured with 240 towers on 8 cores:

| Workload | On time | Deadline violations | Cause |
| --- | --- | --- | --- |
| 40 requests/s, 1 MB import | 87.1% | 5,945 | The processes use 7.7 of 8 cores. |
| 10 requests/s, 1 MB import | 45.0% | 29,176 | All towers download at once and saturate the machine. This one also had about 10% steal. |
| 10 requests/s, small import | 97.7% | 1,043 | All towers activate within the 1 s poll interval. |
| The same, with a 5 s poll interval | 100% | 0 | |

The scenario is the last row. It tests the number of processes, sessions and deltas. It does not test throughput or a large
transfer, which `hub_peak` and `rollout_storm` do with fewer processes.

At full size on 32 cores, that workload first gave 99.61% and 350 deadline violations. With idle core nodes, a hub weight of 2
and 20 CPUs reserved for towers, two seeds gave 100% and 99.998% and no violation. The first run also had about 9% steal against
0 to 5% in the second, so the placement does not get all of the credit.

## Quotas on cgroup v2

The development kernel has cgroup v1, so the v2 code had run only against mock files. It then ran on Debian's Linux 6.1 and
systemd 252 under QEMU's software emulation: one busy process, each quota for 2 s, then the clean-up process. Emulation says
nothing about latency, and no whole scenario ran there.

| Caller | Result |
| --- | --- |
| Root or a user, below a writable group that delegates `cpu` | Quotas of 0.25, 0.02, 0.5, none, 2 and 0.1 cores, set in that order, gave 0.24-0.25, 0.015-0.025, 0.50, 1.0, 1.0 and 0.10. The process was killed and its groups were removed. |
| Root, before any unit has asked systemd for `cpu`; a user outside a delegated group; a container's root group | No quotas, with the reason. It named no remedy, and now does. |
| A container's root group after `echo +cpu > cgroup.subtree_control` | **Bug.** The group has processes, so it becomes `domain threaded` and its children are invalid. `mkdir` succeeds, and idle polling then raised `EOPNOTSUPP`. Such a group is now skipped. |
| The generated tower unit | Starts and stops cleanly. `cpu.max` is `10000 10000`, and the kernel throttled 363 of 1,877 periods. |

The lab could enable `cpu` at the root itself, or move a container's processes into a leaf. Both changes would outlive the run and
affect other processes, so `docs/lab.md` gives the commands instead. Each was run in the same guest.

## Ticks instead of wake-ups

Relays and load processes have real-time priority and woke for every packet, so each wake-up preempted a tower. They now
run on a 1 ms tick. A load process records only the bytes and the time of each read and poll, and labels the rows later in
batches, with the client's own rule. One run each, of 30 towers of `mixed_backhaul` on 7 cores:

| | Relay cores | Load cores | Tower process cores | On time | Steal time |
| --- | --- | --- | --- | --- | --- |
| Before | 0.36 | 0.53 | 0.30 to 0.48 | 97.2% | 2.6% |
| Ticks, batched labels, towers spread by rate, separate poll phases | 0.23 | 0.22 | 0.26 to 0.34 | 99.90% | 0.04% |

The steal time differs, so the on-time shares overstate the gain. On 32 cores, a prototype with only the ticks took the whole
scenario from 98.1-98.7% to 99.5%. Rounding delays up and reading on a tick add about 2 ms to a measured escalation.

The batches were a mistake at first. With 45% escalations, one tower's batch blocked the process for over 3 ms, and
`hub_io_overload` had 15,060 late fallbacks in 30 s. Planning and recording now yield after every 64 rows: 218 in 15 s.
