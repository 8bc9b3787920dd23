# After a jump of numbers, hubs took new deltas for old ones

Suspected by a model that tested the core, and reproduced in virtual time.

| How it showed | State |
| --- | --- |
| A tower offered a delta again whose payload no live machine held. The machine answered `expired`, and the tower discarded its copy | Fixed |
| The first generation after the jump ran on canaries. The other towers' deltas were refused as `stale` for the whole trial | Open |

**Cause.** Admission subtracts generation numbers, so the skipped ones count as generations.

**Fix.** For `expired`, the machine leaves out a jump if its manifests link across it by hash. Otherwise it still subtracts: a lower count could
accept a payload while a peer raises the horizon past it.

**Open.** The same count admits the deltas on the released generation, but the lab's checker defines `staleness` by numbers and would report those
admissions. Both must change together. The refused deltas were not acknowledged, and the refusals end with the trial.

**Cost.** None.

**Test.** The two tests with `jump` in their names in `tests/core/recovery/test_reboot.py`. The second is an expected failure.
