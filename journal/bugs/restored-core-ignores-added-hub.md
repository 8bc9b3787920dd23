# A restored core recovered without a hub that was added after its image

A model that tested the operator's procedures read this in the code. It was not reproduced on daemons. That hub may hold the only copy of a
confirmed command.

**Cause.** A recovery awaits the hubs of the core's own settings, and a hub's package named no other hub.

**Fix.** Each hub's package lists all hub IDs. A core that has adopted a newer package with an unknown hub does not recover until it has current settings.

**Cost.** Such a recovery needs a push or a copied fleet file. Packages of earlier releases have no list.

**Test.** `test_a_core_node_learns_from_a_hub_package_that_its_settings_lack_a_hub` in tests/settings/test_push.py, and
`test_a_recovery_waits_while_the_settings_lack_a_hub_of_the_fleet` in tests/core/recovery/test_revocations.py.
