# The core evaluated imports and small rounds in its own process

Found by a model that read the code after [a crashed fold](crashed-fold-repeated-in-core.md). No input is known that still crashes ONNX Runtime,
but one would have ended the site, and then the other site.

**Cause.** The child process existed for speed, so only rounds with 1,000 samples used it.

**Fix.** `run_in_child` serves every evaluation: the round with its comparison against the released pair, the two checks of an import, and the
deferred validation. It passes each model as a reference to its blobs. A missing blob and a refusal come back as errors, so they do not count as crashes.
Rows that crash the deferred validation may come from one tower, so they do not roll the import back.

**Cost.** On a busy machine, three runs each of the check that a pair runs:

| Hub model | In a thread | In a child |
| --- | --- | --- |
| 2 kB | 0.01 s | 0.8 to 0.9 s, and 84 MB |
| 2 GB table | 0.6 to 1.0 s | 4.7 to 5.0 s, because the child verifies the blobs again |

A round and an attempt of a deferred validation each start one child, and an import two. Rollbacks start none.

The lab runs a core that shares its machine at idle priority, which magnifies this. In `canary_rollback` on 7 CPUs that were over 90% busy, the first import
under load took 28 s with children and 7 s without, in one run each. Neither run released the healthy import in time; with half of the towers, it passed.
On 21 quiet CPUs it passed at full size. At 13 to 25% steal time, four of six `chaos` seeds released only 2 to 4 generations instead of 5. In the
one that was read, each round took several seconds, and faults kept interrupting it.

**Tests.** `tests/core/folding/test_child_process.py`.
