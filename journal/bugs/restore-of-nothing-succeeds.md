# `restore` exited with 0 after restoring nothing

Found by a model that tested the operator's tools. A reinstalled fleet had issued the backup's numbers again.

**Cause.** Generations that contradict the core's were skipped silently.

**Fix.** `restore` fails if none is left, before it repeats any command, and otherwise names each one that it leaves
out. Concurrent restores also have separate pins now.

**Cost.** None.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_restore_of_a_contradicting_backup_fails`.
