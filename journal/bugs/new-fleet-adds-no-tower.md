# A new fleet without one hub machine could add no tower

Found by a model that tested pushes. Before the first `publish`, each push that added a tower was refused with "the core is recovering", however often it was repeated.

**Cause.** Such a push [needs a recovered core](added-tower-joins-held-wave.md). A new fleet stops waiting for absent machines only once a command waits, and the push only read the status.

**Fix.** It waits like other commands if the core has no generation.

**Cost.** The refusal by an empty, recovering core comes only after the command's timeout.

**Test.** `test_tower_is_added_to_a_new_fleet_that_lacks_a_hub_machine` in `tests/admin/test_push_checks.py`.
