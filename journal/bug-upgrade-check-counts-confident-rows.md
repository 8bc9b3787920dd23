# The upgrade check counted confident rows as missed escalations

A model that checked the promises saw `tools.upgrade.check` miss its 99% in three of five runs ([independent-check.md](independent-check.md)).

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

Test: `tests/upgrade/test_rehearsal_check.py`.
