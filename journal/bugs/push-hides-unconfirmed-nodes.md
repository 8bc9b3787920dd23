# A push with nothing to revert reported success for nodes that had refused it

Found by a model that tested the operator's commands, as the gap behind three other faults. Such nodes were listed as "Not connected,
and updated when they return". A push that revoked its own operator could not read any confirmation, and printed "0 nodes run".

**Cause.** Only a revert made the command fail.

**Fix.** The command exits with 2 if an awaited node is still connected and has not confirmed, except with `--force`. A push with a
certificate that the fleet file revokes is refused before it sends anything.

The same model suspected that towers in a move can take their old hub over the recovery time limit. That hub's machines then revert
the settings, and the command reverts the move and prints their reason, so nothing is changed for it.

**Cost.** Operators must renew their own ID, or use other credentials, to push its revocation.

**Test.** `test_a_connected_node_that_does_not_confirm_fails_a_push_with_nothing_to_revert` and
`test_a_push_is_refused_with_a_certificate_that_it_revokes` in tests/admin/test_push_checks.py.
