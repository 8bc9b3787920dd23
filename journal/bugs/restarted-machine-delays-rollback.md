# A restarted hub machine delayed a rollback by 30 s

Found by a model that tested [the later hashing of tips](restart-hashes-all-tips.md), on real daemons with a throttled disk. With one machine down and another just restarted,
the tower activated a rollback after 30.6 s. Release 0.5.0 took 1.3 s.

**Cause.** The machine now served the release early, so towers waited for it again. But its installer still hashed the other models, and then waited for the lock
that the retention holds while it hashes every tip. It installed nothing until both had ended.

**Fix.** Once the released generation is loaded, the other models are hashed in a task, while new releases are installed. Garbage collection and background downloads skip their turn during the scan.
Counting the machine as lagging would have been simpler, but a hub whose three machines restart would then take no rollback for minutes.

**Cost.** The download of a release that arrives during the hashing delays the load of older generations.

**Test.** `test_rollback_does_not_wait_for_the_hashing_of_other_generations` in `tests/hub/generations/test_restart_order.py`.
