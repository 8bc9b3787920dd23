# `restore` dropped the verdicts and scores of the backup

Found by a model that tested the operator's tools. A rolled-back generation looked like the healthy ones.

**Cause.** The records were never copied.

**Fix.** The core takes each record that it lacks, and applies the rollbacks that it knows to it.

**Cost.** None.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_old_backup_repeats_no_command_and_brings_its_verdicts`.
