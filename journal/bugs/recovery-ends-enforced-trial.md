# After a core loss, a failed trial no longer rolled an import back

Found by a model that tested the core. A weak import stayed released as `unhealthy`.

**Cause.** Only the core's disks had the trial's baseline.

**Fix.** The release has it, hubs store its weights, and the trial continues on the recovery's generation.

**Cost.** The end of a `fleet` trial is a new release.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_enforced_trial_survives_empty_disks`.
