# Two documented procedures left the fleet stuck

Found by a model that tested the operator's commands. A new deployment on the same machines published with status 0, but towers
stayed `not_ready`. Behind a firewall built from the table of ports, a core could not recover.

With emptied data directories, the old deployment's stored settings still retired the name of the new authority.

**Cause.** Nodes kept the old deployment's watermarks and data, and no page said to empty them. The table omitted the core's calls
to hub machines.

**Fix.** A deployment is identified by its first signing key, which is never dropped. Daemons mark their data and watermark
directories with it, check their stored settings against it, and exit with the name of a directory that differs. The procedure is
written out, and the table lists core nodes.

**Cost.** A directory that only earlier releases have used has no marker, and is taken as the node's own. Firewalls built from the
old table must admit core nodes to TCP 7400.

**Test.** `test_a_node_refuses_the_directories_of_another_deployment` in tests/cli/test_daemons.py, and
`test_settings_of_another_deployment_stop_the_start` in tests/settings/test_trust.py.
