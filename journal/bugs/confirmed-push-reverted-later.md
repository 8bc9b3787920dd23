# A later push reverted an interrupted push that every node had confirmed

Found by a model that tested the operator's commands. A push was interrupted, and all nodes confirmed it. A tower was then switched off.
The next `renew --push` reverted the fleet to the settings from before the first push.

**Cause.** The [fix for repeated pushes](repeated-push-keeps-bad-settings.md) counted every disconnected node as unconfirmed, because the
core returned only the versions of connected nodes.

**Fix.** The next push asks the sites for each node's last reported version (`settings.reported.v1`), and awaits only the disconnected
nodes that had not confirmed. Sites keep reports in memory. A node without one counts as unconfirmed for an hour after the interrupted push.

**Cost.** One call to each site after an interruption. After that hour, a push lists a node that was cut off as not connected, and reverts nothing.

**Second fix.** After a restart of both sites, a push within the hour still reverted confirmed settings. Sites now store each node's highest
confirmed version (`confirmed-versions`, `settings.stored.v1`). Only a stored confirmation counts; a lower version may be from a restored
file or a site that was down. It costs one write every 2 s while nodes confirm. A confirmation that no site has stored still causes a revert within
the hour, because it cannot be told from a node that the settings cut off.

**Third fix.** A model showed that case without any restart: the tower confirms, and stops before its next report. The two histories cannot be told apart, so the
push no longer guesses. It reverts the interrupted push only if a node reports that it does not run those settings, as one does after its own revert. For a node that is only silent, the
settings stay, and the command names it and exits with 2. The cost: if a hub's settings keep a tower out, the operator has to undo the edit.

**Test.** `test_an_interrupted_push_is_judged_by_the_last_report_of_a_disconnected_node` in tests/admin/test_push_checks.py, and
`test_a_push_keeps_an_interrupted_one_that_a_node_confirmed_before_both_sites_restarted` in tests/settings/test_push.py.
`test_a_push_keeps_an_interrupted_one_whose_confirmation_no_site_has_stored` shows the third case.
