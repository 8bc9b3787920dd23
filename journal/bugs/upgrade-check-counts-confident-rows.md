# The upgrade check counted confident rows as missed escalations

A model that checked the promises saw `tools.upgrade.check` miss its 99% in three of five runs ([independent-check.md](../independent-check.md)).

Three runs upgraded from 0.3.0 on a busy host. None lost a generation or a delta, changed an answer or failed a request.

| Run | CPUs | Lowest on-time share of a phase |
| --- | --- | --- |
| 1 | 3 | 81.9%. Before the upgrade, 0.3.0 had 87.8% |
| 2 | 5 | 91.9% |
| 3, with the fix | 5 | 100%, and 212 late confident rows |

In the second run, each of the 1,103 rows with `local_deadline` was confident: the same generation had answered the same row as `local` in another request.
Of 19,286 escalated answers none was late, and one more escalation timed out. A request holds ten rows, of which about one escalates, so one delayed
request counted as nine misses. The delays were 21 to 64 ms, often on several towers at once, while the fleet shared 5 CPUs.

The tool now reports such rows as `late_confident`. A `local_deadline` row that is not known to be confident is still a missed escalation.

The first change gave late confident rows no limit. A model that reviewed it showed that a phase with 900 of 900 late confident rows passed.
Now 99% of each phase's confident rows must be on time too. The third run above was not judged by that limit.

That was still looser than the check of 0.3.0, which counts a late confident row as a missed escalation. The tool now applies both limits.

## Where the late rows come from

Five runs from 0.3.0 on three CPUs of a shared virtual machine all failed. None lost a generation or a delta, or failed a request.

| Observation | Value |
| --- | --- |
| CPU that the 13 daemons, etcd and four clients need | About 2.2 of 3 |
| Requests with a late row, in 5 s intervals | From 0% to 21%, before and after the upgrade alike |
| CPU time that the hypervisor withheld, in a run with no other process on these CPUs | Up to 32%. The lowest share was 39.5%, in the phase before the upgrade |
| Late requests during which a process that only sleeps was also delayed by 5 ms | 77%, against 22% of the other requests |
| Late requests with and without an escalated row | 17.0% and 3.9% |

A call returns its rows together, so an escalation that takes 20 to 60 ms is on time, but makes about nine confident rows late. The limit
therefore requires nearly every call to take under 20 ms. No event of a tower accounted for more than 20 of the 270 or so remaining late requests of a run.
No cause in the product was found. The check needs idle CPUs of its own.

A sixth run had those CPUs to itself, with no withheld time and about 38% idle. All 20,961 escalations were on time, and 0.4% of the requests had late
rows. It still failed: 96.2% before the upgrade, 99.7% during it, 97.3% after it, and 94.2% during the key rotation and the commands that follow it.

A seventh, as quiet, had 97.4%, 99.6%, 100% and 96.2%. Its 54 late requests of the last phase took 19 to 49 ms, and most came in bursts 8 s apart, often on both hubs.
That is the period of generations, when all 13 daemons fold, copy and load one at once on the same CPUs.

Four of the first five runs also reported 2 to 22 changed answers, with differences near 0.001. In the run that was examined in full, each of the 22 involved a compact row, which
a tower sends while its link is busy. Those were [false alarms](upgrade-check-counts-reduced-precision.md).

Test: `tests/upgrade/test_rehearsal_check.py`.

On eight idle CPUs, the check passed with 100% in every phase.
