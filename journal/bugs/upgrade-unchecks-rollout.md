# An upgrade removed checks from a rollout that 0.5.0 had begun

Found by a model testing releases, before 0.6.0. After the upgrade, the first wave outvoted a failing second one. After the next `promote`, no check
read the first wave's towers. And `promote` released a shadow run that failed on the trusted rows.

**Cause.** 0.5.0 stored neither the towers of each wave nor the hash of the trusted rows, and their defaults meant no wave and `--skip-validation`.

**Fix.** A wave without stored towers is resolved from its selector, as 0.5.0 did. An import without the hash has skipped its validation only if its
record's cause says so.

**Cost.** Such a wave still follows a change of labels. A hold that 0.5.0 promoted from a shadow run, or repeated after a recovery, still counts as
published with `--skip-validation`.

**Tests.** `tests/core/release/test_upgraded_rollouts.py`.
