# `exclude` undid the commands that only that hub had stored

Found by a model that tested the operator's tools. The returning hub's confirmed rollback and pause disappeared without
a problem in `status`.

**Cause.** A recovery's release has a higher sequence than all older ones, so it overwrote the hub's copy. Nothing
recorded when a command was given.

**Fix.** Each release has the sequence of the newest command on each subject, and one function merges old disks, hubs
and backups by it. The state lists the excluded hubs. They get no release until two of their machines have reported,
since one machine would pass it to the others before those could report. A newer command then starts a recovery, which
waits for no other hub.

A comparison with the release from which the core had continued, as `restore` made it, cannot order commands across two
recoveries.

At first a hub that left again during its return kept the core suspended, because its reports never aged. Only the
reports of connected machines count now.

**Cost.** Commands wait while the core reads that hub's models back. A release grows by about 70 bytes. Applying such a command makes the number jump again.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_commands_that_only_an_excluded_hub_stored_apply_at_its_return`.
