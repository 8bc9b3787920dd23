# A recovery released a withheld canary to all towers

Found by a model that tested the core. The hub was still downloading the import that had replaced it. Accuracy fell from
79% to 35%.

**Cause.** The fallback took the newest stored generation that was not rolled back.

**Fix.** It takes only one that a release names as released, or from which such a one was learned. `commands_lost` names
the lost import.

**Cost.** None.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_recovery_does_not_release_a_withheld_canary_in_place_of_a_lost_import`.
