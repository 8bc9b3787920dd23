# A site with a replaced disk never got the refusals of outliers

Found by a model testing [the stored refusals](outlier-refusal-forgotten.md). The following site recovered with an empty disk, and later took over. A rebuilt hub then acknowledged a delta that it had refused, although the other site's disk had that refusal.

**Cause.** A site sent each refusal to the other one once per process, and nothing told it that the copy was gone.

**Fix.** At its start, a site asks the other one for all of its refusals.

**Cost.** Each start of a site also copies up to 40,000 IDs to it. `recovery_finished` does not wait for that copy.

**Test.** `test_refusal_outlasts_the_process_that_received_it` in `tests/core/folding/test_outlier_refusals.py`.
