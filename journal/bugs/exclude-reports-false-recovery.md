# `exclude` reported a recovery that never ran

Found by a model that recorded clients' requests, on real daemons. The leader restarted just after it had accepted `exclude`. The command printed
"The core has recovered without ..." and exited with 0, but the next command still lacked its quorum.

**Cause.** A leader holds an exclusion only in memory. The command's polls named no hub, and took the new process's "not recovering" for the end of the recovery.

**Fix.** The response has the core's epoch, and only a new one counts as success. Until then, the command repeats an exclusion that the leader has lost.
If the hubs have returned meanwhile, it says that nothing was excluded. Naming the hubs in every poll could have started a second recovery after a finished one.

**Cost.** One appended field. Against a core of 0.5.0, the command repeats the exclusion but cannot check the epoch.

**Test.** `test_command_repeats_an_exclusion_that_its_leader_has_lost` in `tests/core/recovery/test_exclusions.py`.
