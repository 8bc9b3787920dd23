# `restore` repeated a backup's pause, but not its rollback

Found by a model that tested the operator's tools. The fleet ended paused on the rolled-back model.

**Cause.** The backup's models were released only if its numbers were higher, and a recovery's numbers always are.

**Fix.** The models follow the newest `publish` or `rollback`, by the [common
rule](excluded-hub-commands-undone.md).

**Cost.** None.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_commands_commit_but_fail_without_a_hub_and_a_backup_repeats_them`.
