# An old core disk brought back old verdicts, and later generations had none

Found by a model that tested the core. A rolled-back generation was `healthy` again, and `rollback` released it. The
missing verdicts were known before.

**Cause.** The recovery kept the old disk's records, and never applied the rollbacks in the hubs' manifests.

**Fix.** Each manifest gets a record, and the recovery's rollback [traces its
ancestry](undone-rollback-skips-generation.md) like any other. The release carries the verdicts of the released
generation and its rollback target. Generations before a gap in the manifests become `unverified`, and are no default
target.

**Cost.** A change of those verdicts is a new release.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_old_disk_revives_no_rolled_back_generation_and_each_generation_has_a_verdict`.
