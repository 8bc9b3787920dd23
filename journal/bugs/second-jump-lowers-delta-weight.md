# A second jump of numbers gave a recent delta the minimum weight

Suspected by a model that read the code, and reproduced in virtual time. While a second jump was pending, a delta from before the first one was folded with weight 1.

**Cause.** The submitter subtracted only the jump to the core's newest `min_generation`, and ignored the [jumps that the release lists](jump-counts-as-delta-age.md).
After the second jump was committed, it also omitted the generations between the two, so the weight was too high.

**Fix.** It subtracts the listed jumps, and estimates only the newest one if that is not listed.

**Cost.** None. A recovery's jump is never listed, and [needed a further fix](recovery-jump-lowers-delta-weight.md).

**Test.** `tests/hub/deltas/test_weights.py`.
