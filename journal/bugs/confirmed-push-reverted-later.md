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

**Why that stays.** The expected failure gives the second push the same answers as `test_a_repeated_push_reverts_what_an_interrupted_one_left_unconfirmed[None]`, which must
revert. Storing each confirmation at once would only shorten the window: a node can confirm and stop before its report leaves it. Waiting for a node that is cut off
to revert by itself does not separate the two, because its hub's settings may be the cause. The revert names the node, exits with 2 and keeps the edit in `fleet.toml`.

**Test.** `test_an_interrupted_push_is_judged_by_the_last_report_of_a_disconnected_node` in tests/admin/test_push_checks.py, and
`test_a_push_keeps_an_interrupted_one_that_a_node_confirmed_before_both_sites_restarted` in tests/settings/test_push.py.
`test_a_push_keeps_an_interrupted_one_whose_confirmation_no_site_has_stored` shows the open case, and is expected to fail.
