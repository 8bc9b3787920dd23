# On a small core budget, a leader that could not write kept the leadership

Found by a model that tested the [fix for small budgets](large-state-on-a-small-core-budget.md) on daemons. At 3 Mbps with a state of 30 kB, the leader's disk
had no free inode. It resigned and acquired the leadership again every 8.5 s, and `rollback` failed although the other site was healthy.

**Cause.** That fix added the time of a swap to a heartbeat's timeout, but a resignation still lasted twice `leader_timeout_s`. From a swap time of 4 s on,
the leader resumed its heartbeat before the other site could take over.

**Fix.** A resignation lasts twice the whole timeout.

**Cost.** If the other site cannot take over, one failed write stops commits for up to 20 s at 3 Mbps instead of 8 s. The default budget adds under 0.2 s.

**Test.** `test_other_site_takes_over_after_a_resignation_on_the_least_budget` in `tests/core/store/test_slow_swaps.py`.
