# A rollback that exited with 0 was lost with the core's disks

Found by a model that checked a record of a fleet against the promises. With no hub connected, `rollback` returned, and
the recovered core served the rolled-back model again.

**Cause.** The confirmation waited for a hub only if one was connected. A hub also reported a release that it had failed
to write.

**Fix.** The commands still commit at once, but fail with `committed, not yet stored by a hub` once no hub has been
connected for six poll intervals. A poll states whether its release is durable. `publish` still returns, because the
operator has its files.

**Cost.** A script that pauses a core without hubs gets exit status 2, although the pause applies.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_commands_commit_but_fail_without_a_hub_and_a_backup_repeats_them`,
`test_command_is_not_confirmed_by_hubs_that_cannot_write_its_release`.
