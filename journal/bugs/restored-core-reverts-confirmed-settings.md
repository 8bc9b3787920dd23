# A failed push to a restored core reverted the fleet to the core's image

Found by a model that tested the operator's procedures. A tower failed during the push that repairs `settings_outdated`. The revert undid
budgets and moves that every node had confirmed earlier.

**Cause.** A push took the fleet that the core ran for the one that all nodes ran.

**Fix.** The directory keeps the last fleet that it sent or pulled. If the core runs an older one, that fleet is the base of the revert and of the
checks of removed hubs.

**Cost.** `authority/push.v1.json` holds one more copy of the fleet. A directory has none until it first pushes or pulls with this release.

**Test.** `test_a_failed_push_to_a_restored_core_reverts_only_its_own_change` in tests/admin/test_push_checks.py.
