# A lab that can fail, on links like the real ones

## The problem

The lab checked nine promises, and all of them are safety properties or have wide limits. A build that never escalated passed,
because a marked fallback is a correct answer. The targets stood only in the docs, where nothing compared them with a run.
Every scenario also had one kind of tower link, with a 10 ms round trip and independent loss. A retry fits into such a link's
slack, so the lab reported 99.99% for a design that missed 2% at 24 ms.

## Expectations

| Option | Result |
| --- | --- |
| A default minimum on-time share for every run | Rejected without a build. A scenario with a 70 ms link, or an overload, is meant to fall back |
| Limits on the fields of `report.json` | Too coarse. In `reconnection_flood` only a tenth of the towers has a target, and an avalanche lasts a part of the run |
| A figure, towers and an interval | Chosen. Each host adds up its per-second counts once for each distinct tower selection |

A figure without data misses its expectation. Otherwise a fleet that never rolled back would meet any rollback time.
Each on-time target comes with a minimum escalation share, since a gate that escalates nothing misses nothing.

`rollout_seconds` starts at the release to all towers, but towers download during the trial. With canaries on, it can therefore
be near zero for a 40 MB model. `delivery_seconds` starts at the commit.

The first `rollback_count` counted generations of the kind `rollback`. A round for a replaced lineage is also followed by one, so
any healthy import could have failed `max = 0`. It now counts a rollback only if a tower ran what it withdraws.

## Loss in bursts

The usual Gilbert model changes state once per packet. A burst would then last a number of packets, and on a nearly idle link
it would span seconds, which would make spaced copies look useless. The relay uses the same two states in continuous time, and
draws the state at each packet from the time since the previous one. The state belongs to the link and direction, not to the
pair of nodes. Otherwise a copy to another hub machine would escape a burst on the tower's only link.

## What the new scenarios found at once

`mixed_backhaul` ran on six machines, with eight towers in each process.

| Tower link | On time | Steal time | Busiest tower process |
| --- | --- | --- | --- |
| Version 2 | 78.7% | 2 to 6% | Not recorded |
| First build of version 3 | 84.9% | Up to 7% | 0.9 of its CPU |
| A build ten minutes newer, with 20 towers and 55 s of the same events on one machine | 99.7% | 0.1% | About 0.4 |

The first guess was that sync delayed the escalations on long links. The small run refuted that: its 38 ms links missed 2 of
6,700 rows before the avalanche. The large run was short of CPU, and the tunnel between its machines added 2 to 3 ms and
jitter to every round trip. A profile of towers and hubs during the rollout was flat. Reports now state each machine's peak
CPU use, steal time and stalls, so that this is visible without a second run.

The first run also showed six towers staying on an old generation for 518 s. They had become canaries of a 40 MB import
0.1 s after a small patch was released, and skipped the patch.

## Fitting 150 towers on one machine

| Placement on 32 CPUs | Length | Steal time | On time |
| --- | --- | --- | --- |
| 8 towers per process, pinned, with idle polling, on 29 of the CPUs | 420 s | 0 to 25% | 86% by the progress display; stopped before its check |
| 5 per process, not pinned | 55 s, with a 10 MB model | 0.2% | 99.52%, no late fallback |
| The same (chosen) | 420 s | 7.8% | 91.6% |

Pinning left six CPUs for 13 real-time relay and load processes. Their 99th percentile of send lag stayed near 45 ms even after the
steal time had fallen, which matches the kernel's throttling of real-time tasks for 50 ms in each second. In the quiet short run, the
38 ms links had 96% during the avalanche and fibre 99.9%, so waiting for a CPU still costs the long links their slack.

An avalanche of 60 towers at 24 ms and 1% loss misses in four spikes of 100 to 200 rows: the machine's death, its
restart, and each activation, when all towers of the host load a model in the same instant. Hub cgroups were not throttled in any of
them, which refuted the first guess. The cause within the towers was not found.

## What only the large runs found

- With default polls and reports, `reconnection_flood` crashed towers. After an outage the control budget is nearly empty, and a ping
  took the bytes that a call had just checked.
- Three of 10,000 simulation seeds failed, where the first 1,000 had passed.
- A chaos seed missed `rollback_count`, because the site died between a commit and its log line. The checker had not tested the
  convergence of such a rollback either. It now dates it from the hubs' logs.

All three seeds lost every core disk. In two, recovery selected generations by comparing their numbers, which a jump makes
meaningless: it kept a skipped generation, and dropped a stored lineage. It now follows `parent_hash`.

Seed 7950 is not fixed. Recovery searches for manifests only near the reported numbers, so it misses a lineage from before an earlier jump
that a disconnected hub still holds. Asking each hub machine for its whole list fixed that seed, and made others worse for a reason that was not found:

| Search for manifests | Failing seeds of 10,000 | Deltas reported as lost, of about 375,000 |
| --- | --- | --- |
| Near the reported numbers (kept) | 7950 | 15,515 |
| Whole lists, from most machines of every hub (commit `6690f69`) | 1046, 3550, 3708 | 19,917 |
| Whole lists, waiting only if a reported generation is missing | 1046, 2594, 3550, 4136, 4635, 8164 | 18,361 |
