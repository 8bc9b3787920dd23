# An idle core did not notice the loss of its quorum

Found by a model testing the core. With two of three hubs down and nothing to commit, `status` lacked `no_hub_quorum`, and `exclude` was refused.

**Cause.** The leader kept a current machine's last answer until the next write.

**Fix.** It also calls each machine whose reports have stopped. A periodic call to all machines would load an idle core of 200 hubs for nothing.

**Cost.** One call per poll interval to each machine that reports only to the follower. The loss shows after five report intervals and one failed call.

**Test.** `test_idle_core_reports_a_lost_quorum_and_accepts_an_exclusion` in `tests/core/quorum/test_hub_sets.py`.
