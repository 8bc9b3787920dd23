# A second fault in a long transfer got almost no retry

Found by reading, by a model that tested the operator's tools.

**Cause.** An operator's call set its deadline at the first failure, and kept it while a backup ran for minutes.

**Fix.** After an attempt that outlasted the timeout, the client waits for a leader again and starts a new deadline, up to
eight times.

**Cost.** None.

**Test.** `test_long_operation_outlasts_a_second_fault` in `tests/core/release/test_operator_calls.py`.
