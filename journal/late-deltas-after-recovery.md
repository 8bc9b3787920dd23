# After a recovery, late deltas can be folded into older weights

Suspected by a model that read the code, and reproduced in virtual time. It is left as it is.

The recovery's commit makes the newest generation that the core has then the head of each lineage. If that is a pinned generation or the rollback target, and
a hub returns a later one of the same lineage, the head stays. Late deltas of that lineage then start a branch beside the returned generation.

No promise is broken: each delta is in one retained generation of its own lineage. The cost is one more branch for each such lineage.

Moving the head to the returned generation would be worse:

- Its verdict is lost. It may be a rejected round, on which the core never builds.
- The core drops a returned fold that other branches repeat only while nothing is built on it. A late delta would make such a duplicate permanent.

**Test.** `test_late_delta_is_not_folded_into_a_returned_generation_without_a_verdict` in `tests/core/recovery/test_late_deltas.py`.
