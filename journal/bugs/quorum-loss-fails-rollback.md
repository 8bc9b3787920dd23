# A short loss of quorum made `rollback` fail

Suspected by a model that tested the core, and reproduced in virtual time with `leader_timeout_s = 30` and a partition of 15 s:
"the rollback failed 3 times: no quorum responded".

**Cause.** The site still counted as the leader, and each timeout of etcd counted as a [slow failure](failing-rollback-never-returns.md).

**Fix.** A slow failure counts only if a quorum read then succeeds. Without a quorum the leadership expires, so the command still ends.

**Cost.** One read after each slow failure.

**Test.** `test_rollback_outlasts_a_loss_of_quorum_that_is_shorter_than_the_leader_timeout` in `tests/core/release/test_operator_calls.py`.
