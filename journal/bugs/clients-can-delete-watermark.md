# Clients could delete a tower's watermark

Found by a model that followed up leads on hubs and towers. A member of the group `cellcascade` removed the watermark's file.

**Cause.** The unit's umask of 0007, which is for the client socket, applied to the watermark directory too.

**Fix.** The daemon sets that directory to mode 700 at each start. An archive directory that it creates gets the same mode,
because deltas hold clients' rows, and a run directory that it creates is not writable by the group.

**Cost.** Other users can no longer read a new archive directory. On a file system without modes, the mount options decide.

**Test.** `test_the_group_of_the_clients_cannot_change_a_towers_files` in tests/cli/test_daemons.py.
