# A chaos run that misses `rollback_count`

Seed 8 of `chaos` once counted one rollback instead of two, although the core had released both. A model that measured the scenarios found it.

It repeated with the same seed on 4 CPUs, at 20 decisions/s and 15 outcomes/s per tower. The faults kept the core from committing the import for 43 s:

| Time, s | Event |
| --- | --- |
| 75 | The operator starts `publish` |
| 117.6 | The import is committed, and released to the hubs for its trial |
| 120.8 | The second `rollback` arrives, and restores generation 5 |
| 122.6 | The rollback is released. Towers run it within 1.5 s |

No tower had run the import, and `rollback_count` counts only rollbacks that withdraw a generation from a tower. The product did the right thing:
there was no violation, and all 270 acknowledged deltas were folded. The scenario assumes that an import reaches a tower within 45 s, which its
faults do not guarantee on a busy machine. That run also had 4 releases instead of 5. The scenario was not changed, and the original record
no longer exists, so the same cause there is likely but not proven.

A first attempt on 3 CPUs at the full load showed nothing about this. The lab runs core nodes at idle priority, and their restarts took over 30 s.

A later run with the default seed missed it for another reason. Towers had run a generation only as the copy that a recovery
committed, and the checker counted no withdrawal of a generation of the kind `rollback`. It now counts one whose content differs
from the restored one.

At release 0.4.2, seed 4 missed it, and the other nine passed. The faults delayed the import by 29 s, and the second rollback came 0.5 s after its release.

**Test.** `test_rollback_count_counts_withdrawals_from_towers` in `tests/lab/checker/test_expectations.py`.
