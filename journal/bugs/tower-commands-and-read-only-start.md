# `--detach` kept its output open, a query ended with its site, and a read-only disk prevented a start

Found by a model testing the tower. `$(cellcascade tower --detach)` never returned, and `decisions` exited with 2 when its only site
restarted. It also read that a tower cannot start with a read-only data disk, although a running one tolerates that.

**Cause.** The detached process inherited the standard output. The query tried each site once. The start always changed the mode of
the data directory.

**Fix.** The detached process writes its standard output to the null device. The query retries for 30 s while no site is reachable, as
other commands do. The mode is changed only if it differs.

**Cost.** Without any core, `decisions` fails after 30 s instead of at once.

**Test.** `test_detached_successor_outlives_the_terminal_of_its_command`, `test_query_continues_after_the_sites_have_been_unreachable`,
`test_node_starts_with_a_read_only_data_directory`.
