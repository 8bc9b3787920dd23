# After an upgrade, an old backup paused releases again

Found by a model that tested the core. Release 0.2 had resumed and then recovered.

**Cause.** `restore` compared the backup with `recovered_release`, which the states of release 0.2 lack.

**Fix.** In the [common rule](excluded-hub-commands-undone.md), each command of a release up to 0.3 counts as given
at that release's sequence.

**Cost.** If release 0.3 recovered and the core is upgraded before the `restore`, a command that only the backup has is
not repeated.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_newer_release_without_command_sequences_decides_each_subject`.
