# A recovery's jump gave a delta the minimum weight after a later jump

Suspected by a model that read the code, and reproduced in virtual time. A hub held a delta across a recovery and a further jump of numbers. It was one
generation old, and was folded with weight 1.

**Cause.** No release lists a recovery's jump. The submitter [estimated only the newest jump](second-jump-lowers-delta-weight.md), and counted the numbers of an earlier one as generations.

**Fix.** It remembers the last 32 values of the core's `min_generation`, and estimates the jump to each.

**Open.** A machine that was restarted after the second jump, or cut off between the two, has not seen the first value, and still gives weight 1. The estimate
also omits the generations before a jump whose manifests the machine lacks, so it can give too high a weight, though never more than that of a fresh delta.
In each case the delta is folded once, and the receipt has the weight that was used.

An exact age needs a durable list of all jumps. The release's list cannot take them, because admission [must not subtract a recovery's jump](jump-counts-as-delta-age.md).
A second list would have to survive the loss of the core's disks, and was not tried.

**Cost.** None.

**Test.** `test_jump_of_a_recovery_counts_as_one_generation_after_a_later_jump` in `tests/core/recovery/test_late_deltas.py`. Its case with restarted machines failed until [manifests stated their height](../generation-graph.md).
