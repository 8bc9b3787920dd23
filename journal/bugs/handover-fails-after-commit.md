# A reload or restart left no process, socket or port

Found by a model testing the tower. With a read-only run directory, both processes ended. After a restart, a deleted socket file
stayed missing. A new `http_host` closed the port for 10 s. After a restart into a broken install, requests timed out.

**Cause.** The successor bound its handover socket and opened its directories after the commit, and an error ended it. It adopted
a stored listener without testing the path, and bound the new host while the predecessor still listened. systemd kept the stored
sockets across failed starts.

**Fix.** The run directory is tested before the commit, and each later failure is logged and survived, also a predecessor that
cannot exit. The successor binds the socket file if nothing listens there, and retries the port every 2 ms. The unit removes the
stored sockets after a failure; that ran only against a mock. An exception of the decision log, its queries, the drift monitor or
the shadow scorer restarts only that component.

**Cost.** The unit runs a shell and `systemd-notify` after a crash, before it starts the tower again.

**Test.** `test_failures_after_the_commit_leave_the_successor_serving`,
`test_successor_gets_the_disk_from_a_killed_predecessor_that_cannot_exit`,
`test_successor_binds_a_port_as_soon_as_its_predecessor_frees_it`,
`test_tower_unit_closes_the_stored_sockets_only_after_a_failure`.
