# After a jump of numbers, hubs took new deltas for old ones

Suspected by a model that tested the core, and reproduced in virtual time.

- A tower offered a delta again whose payload no live machine held. The machine answered `expired`, and the tower discarded its copy.
- The first generation after a reboot of the core ran on canaries. The other towers' deltas were refused as `stale` for the whole trial.

**Cause.** Admission subtracted generation numbers, so the skipped ones counted as generations.

**Fix.** When every hub machine has confirmed the core's state and knows no later generation, the signed release lists the jump. Admission
subtracts the listed numbers (`generation/jumps.py`), and hubs fetch and keep the three manifests before the head across a jump. A machine
whose verdict depends on a release that only a peer has answers "retry later".

Counting a machine's own manifests was rejected. One that has lost its disk cannot tell a jump from generations that it lacks, so it would
refuse what its peers admit.

A jump after a recovery, or after `exclude` without any hub's report, is not listed: it can hide generations that only an absent machine has
seen. Earlier bases are then stale, as before. A recovery releases its first generation to all towers at once, so no trial prolongs that.

Two estimates do cross such a jump, and their rules differ. `count_commits` decides on `expired`, and needs a hash link: a count that is too low
could accept a payload while a peer raises the horizon past it. The submitter's only sets a weight, and must give one without any manifest.

The lab's checker subtracted numbers too. It now judges an admission by the commits that a hub has learned or that a manifest names as its parent, and
reports a refusal that only a confirmed jump explains.

**Cost.** An optional field of at most four pairs in the release. Hub machines of release 0.4 or earlier still vote `stale`; two equal votes decide, as always.

**Test.** `tests/core/recovery/test_jump_staleness.py`, the tests with `jump` in their names in `tests/core/recovery/test_reboot.py` and
`tests/hub/deltas/test_admission.py`, and `tests/lab/checker/test_jumps.py`.
