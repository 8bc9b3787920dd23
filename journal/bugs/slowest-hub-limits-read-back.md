# The slowest hub's budget limited every read-back

Found by a model testing the core. Reading 1.8 MB from two hubs of 100 Mbps suspended commits for 93 s, because a stopped third had 3 Mbps.

**Cause.** One rate, the minimum over the fleet file, paced all hubs.

**Fix.** Each hub has its own rate, and each chunk goes to the hub that would finish it first. With round robin, a slow hub that runs would still set the pace,
because chunks are stored in order. Manifests come from the fastest holder.

**Cost.** None.

**Test.** `test_each_hub_is_read_at_its_own_budget` in `tests/core/recovery/test_slow_read_back.py`.
