# An import that canaries served vanished with the core's disks

Found by a model that tested the core. `publish` had returned and the hubs had the models, but the recovery released the
earlier generation and reported nothing.

**Cause.** The recovery read only the released generation.

**Fix.** It records the import in the state and the release, reads it back and commits it again with a new trial. The
repetition is no new command, so it does not override a rollback on an excluded hub. If no node has the weights,
`commands_lost` names it.

One commit with the import as a canary was rejected: the other towers would keep a number from before the jump for the
whole trial.

**Cost.** The import gets a new number.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_import_on_canaries_is_tried_again_or_reported_as_lost`.
