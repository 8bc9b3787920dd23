# A dead site delayed a rollback by more than 15 s

Found when an unrelated change moved the timing of a test in virtual time: one site is down, the witness reboots, and a rollback must finish within 15 s.
Over 25 seeds, it took up to 18 s.

**Cause.** Several steps each waited for the dead site's timeout: the search for a blob that the witness held, the reading of clocks, and the confirmation,
in both the command and the remaining site.

**Fix.** Each step first uses the node that answers. The same change of timing showed that a leader which had resigned with a full disk still refused a `publish`
for good; it now sends the command to the other site.

**Cost.** A site that cannot confirm a command is asked for 3 s before the other.

**Test.** `test_rollback_succeeds_within_15_s_of_a_restart` in `tests/core/recovery/test_two_nodes.py`, and `test_leader_with_a_full_disk_is_replaced` in `test_recovery.py`.
