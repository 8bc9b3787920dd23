# On a slow core-to-core link, `rollback` failed and committed afterwards

Found by a model that tested the core, with a budget of 8 Mbps and 4 MB of recent rows.

**Cause.** The copy of the rollback's samples outlasted each call. Every retry started another copy over the same link, and
the client gave up after 30 s.

**Fix.** The leader runs one rollback at a time, and answers a retry with the fact that one is in progress. That answer
renews the client's deadline, for up to 30 minutes.

**Cost.** None.

**Test.** `test_slow_rollback_is_replicated_once_and_outlasts_the_timeout` in `tests/core/release/test_operator_calls.py`.
