# Reading a large model back blocked rollbacks for 53 minutes (open for one hub)

Known before. A core that has lost its disks reads the released generation back before it commits anything.

**Cause.** It may use only 5% of a hub's uplink, the headroom that the machines leave. It applied that limit to all hubs together,
so 2 GB took 53 minutes at 100 Mbps in a fleet of any size.

**Fix.** It reads from up to eight hubs at once, and keeps the limit for each. By calculation, 2 GB then take 27 minutes from two hubs, and 7 from eight. A rollback
to another model of that size reads that one too.

**Open.** With one hub, the wait stays. Two fixes were considered, and neither is small:

| Fix | Why not |
| --- | --- |
| Commit the rollback before the bytes arrive | A commit stores its models on two core nodes first. Repair, folds, backups and hubs that lack the model all rely on that: a generation in use that the core lacks starts another recovery. A confirmed rollback would also depend on hub disks alone, and a hub keeps a model only while a release or a delta needs it |
| Read faster | The machines own the rest of the budget and may use it at any time, so this breaks `link_budget` unless a new protocol lends it to the core |

**Cost.** Up to 64 chunks of at most 1 MiB wait in the site's memory.

**Test.** `tests/core/recovery/test_slow_read_back.py`. The case of 2 GB and one hub is an expected failure.
