# A jump of numbers ended a deferred validation

Found by a model that tested the core. A hub model with 34% accuracy stayed `healthy`.

**Cause.** The validation ended after 64 numbers, and only the core's disks listed it.

**Fix.** It ends after 64 commits, and the release lists the last two unvalidated imports.

**Cost.** Hubs store those imports and their baselines until the validation ends.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_deferred_validation_survives_empty_disks`.
