# What the chaos and soak scenarios found

Every finding below is in something that the simulation replaces: etcd, worker processes, the kernel or the lab itself.

## Defects in the system

| Symptom | Cause | Fix |
| --- | --- | --- |
| Chaos: no generation after a core's disk had been full | A killed etcd member left its Unix socket, so the same daemon could never start another | Delete the sockets before each start |
| Soak: the witness, killed for 5 s at 520 s, never rejoined | Copying the etcd log on 1% of the link budget outlasted the 10 s stall timeout, and each attempt started again. Chaos runs are too short to grow such a log. | 7% of the budget, and a doubling timeout |
| Soak: that witness's disk grew from 185 to 913 MB | Outside the quorum it accepted blobs, but could not learn which to delete | It refuses them |
| Chaos: 174 worker crashes in a run that reported no error | `time.sleep` fails under libfaketime | `select`; the lab now reports worker exits and tracebacks |

## Missed deadlines

With those fixed, the remaining chaos violations were all `deadline`: 1 to 17 rows of 140,000, in about a third of the runs, and 160
once on a machine that other jobs shared.

| Pattern | First guess | Finding |
| --- | --- | --- |
| One tower is 80 ms late just after its throttle ends | Its backlog. **Probably wrong:** in a later case the backlog was answered in 10 ms, and the stall followed. | A quota of 0.01 cores needs a 100 ms period, and the kernel finishes that period after the quota is restored. A spinning probe saw gaps of 32 to 88 ms after the restore. The fault now ends with that period. |
| All towers are late, and so is the load generator, by 35 ms, twice at 5 s into a run | A lazy import. **Wrong:** an import trace showed none. | Both stalls fell inside the lab's copy of a core's disk, which is 125 MB of preallocated etcd log. The copy now skips unwritten space. Before, 4 of 10 runs had a send lag above 25 ms and 3 had violations. After, none of 10 had a violation of this kind. |

Seeds 1 to 10 then ran once. Nine had no violation. In seed 6, two local answers took 21.1 ms while their tower uploaded a
backlog of deltas and downloaded a patch. The history does not show whether the tower's quota or the client's wake-up
used up the 8 ms margin.

## Soak

Over 1,055 generations, descriptors and disk use were flat. Memory grew, more slowly with time. Medians of the first, fifth and
last tenth of the run, in MB: a tower 63, 67, 68; a hub machine 206, 224, 226; the leading core site with its etcd member 222, 282, 288.
The other two core nodes still gained 1 to 2 MB per 100 generations at the end. The guess was etcd's log, which stays in
memory until its first snapshot. **Most of it was the daemon's allocator.** Two runs of the scenario with 3 towers and a
0.15 s heartbeat, which fills etcd's log faster, measured each process. Anonymous memory of the witness in MB:

| Generations | About 250 | 350 | 450 | 550 | 713 |
| --- | --- | --- | --- | --- | --- |
| Daemon, before | 70 | 71 | 75 | 84 | 84 |
| Daemon, with one arena and `malloc_trim` every 10 s | 45 | 45 | 47 | 47 | |
| etcd, first run | 33 | 36 | 38 | 36 | 38 |
| etcd, second run | 41 | 43 | 44 | 46 | |

Between generations 544 and 713, the memory of Python's own objects did not change by one page on either follower, while
glibc's per-thread arenas grew to 30 and 36 MB. Most arenas held 3 to 7 MB, about the size of one blob of labelled rows.
One arena without trimming still left 11 MB free, against 17. The leading site's daemon fell from 160-200 MB to 105-130.

In the first run, all three etcd members were level or falling over the last 170 generations, at 38 to 46 MB. The second run
ended before that point, with the witness's member still gaining about 1.5 MB per 100 generations.

Local p99.9 stepped from 7.5 to 9.7 ms halfway through. The CPU use of the load generator and of the relay rose by a quarter or more at the
same time, as did the tower's, which points to the host and not to a leak.

## Routine rollout

The first runs, with 50 towers on 8 cores, had 1,221 missed deadlines, and 6 towers with a process each had 1,666. Unpaced hashing and
patching of 40 MB exhausted each tower's quota ([background-pacing.md](background-pacing.md)).

The scenario also reported 5 unfolded deltas. Its settling limit was two periods, but the last delta is sealed one period
after the load ends and can miss the next commit. The limit is now 200 s, a little over three periods.

| 150 towers on | Longest rollout | On time | Missed deadlines, of 3.0 million |
| --- | --- | --- | --- |
| 1 machine of 8 cores | 42.4 s | 82.3% | 142,057 |
| 5 machines | 15.6 s | 99.50% | 60 |
| 5 machines, 100 Mbps physical links | 18.7 s | 99.30% | 650 |
| 12 machines | 20.8 s | 99.67% | 21 |

The guess after 5 machines was CPU saturation, since 30 towers patch at once on each. **That was at most part of it.** On 12,
the towers of one machine were slow together: 18 s from download start to activation, against 10 to 12 s elsewhere. Of the six machines
examined, the two slowest had lost about 35% as much time to the hypervisor as they had used. Pacing makes this worse: it pauses for four times
the CPU time of each slice, so slow memory or a slow core counts five times. One generation was also 1 to 2 s slower
everywhere, while two hub machines used 1.3 cores each, probably to merge deltas in the process that serves the chunks.

A typical rollout is 1 s until the hub holds the patch, up to 1 s of polling, about 7 s on the wire, and 2 to 4 s to patch, write
and copy 40 MB. Not yet tried: activating the patched array directly instead of reading it back, not hashing it a second
time when it is stored, and pacing by the quota that is actually free.

## A daemon that starts on a full disk

Seed 4 failed once, because a daemon died while it started. The lab imitates a full disk with a file size limit, and libfaketime
writes a file before Python ignores `SIGXFSZ`, so the signal ended the process. A real full disk sends no signal. `1c6d6de`
corrects the lab, a second reviewing model checked it, and the seed then passed unchanged.
