# Workers kept retrying a rejected canary

Found by a model that tested crashing workers. After a canary was suspended and rejected, `status` showed
`generation_load_failed: generation 2: blob ... is missing or corrupt` until the next installation.

**Cause.** The installation of the rollback passed the canary to the worker pool once more, which reported its error. The canary then
was no longer resident, so the hub deleted its blobs. Only the next installation gave the pool a new list.

**Fix.** After each round of installations, the installer withdraws the failed generations that are not resident.

**Cost.** None.

**Test.** `test_canary_that_fails_after_its_load_is_withdrawn_from_the_workers_after_its_rollback` in
`tests/hub/generations/test_hub_stage.py`.
