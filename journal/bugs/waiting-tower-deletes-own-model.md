# A full tower that awaited its lower bound deleted the model that it had run

Found by a model that tested [the fallback](full-tower-misses-rollback.md) on daemons; no release has the bug. A tower ran generation 1, had
prefetched 2, and lost power with a full disk. Generation 3 did not fit. The tower booted while two hub machines were down, restarted
once more, and stayed `not_ready` with a healthy hub.

**Cause.** Without two records, the bound was the tower's target. Every held generation below it was a fallback candidate, and the eviction
kept the newest one instead of the stored activation. The records then gave the bound 1, whose model was gone.

**Fix.** A candidate replaces the stored activation's model on the disk only once the hub's records prove a higher bound.

**Cost.** Until then, an eviction leaves the candidates only in memory. If the tower did run one of them, and restarts again before it has
written that model back, it is `not_ready` until the disk has room, as in 0.4.2.

**Test.** `test_tower_that_awaits_its_records_keeps_the_model_of_its_stored_activation` in `tests/tower/generations/test_full_disk.py`.
