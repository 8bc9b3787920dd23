# One slow hub machine delayed rollbacks, downloads and deltas

Found by a model that ran 9,000 towers. At hubs with one saturated machine, a rollback took up to 12 s, an import twice as long as elsewhere, and a delta up to 50 s.

**Cause.** Timeouts detect a machine that is silent. One that keeps making progress never times out, and each step waited for it, although two other machines could have served.

**Fix.** Towers [hedge the steps of a rollback](../rollback-latency.md) and [move an overdue chunk](../download-scheduling.md#the-first-chunk-from-a-slow-machine), and a hub
[acknowledges a delta without its slowest machine](../delta-latency.md).

**Cost.** A download is 5% slower on a link that fades half of the time. At a hub with a slow machine, a delta may have only the promised two copies when it is acknowledged.

**Tests.** `tests/tower/generations/test_rollback_latency.py`, `test_machine_source.py` and `tests/hub/deltas/test_slow_routes.py`.
