# One generation number got two contents

Known before for a commit that no hub had seen. A model that tested the core also showed it while the set of core nodes
changed: two towers served generation 2 with different hashes.

**Cause.** A core without watermarks continued with the next number if all hubs agreed with its disks. Hubs cannot vouch
for commits that they have not seen.

**Fix.** Such a core always skips. If its state is otherwise confirmed, only the next number changes, so no rollback is
committed and trials continue. An empty core that finds a watermark refuses to treat a `publish` as the fleet's first.

The first version could jump a second after the start, and the upgrade test then lost a race in which a tower's stored
delta was refused as stale. That round now waits for three of the towers' longest retry delays.

Three cases stay open. Two recoveries with wrong clocks that share no node have equal inputs, so only random numbers can
separate them; those collide with a probability of their commit count divided by 2^25, and a wider number would change
the tower link. A machine image that includes the watermark equals a reboot. One hub's report after each boot was
considered and not built: it does not reveal a commit that this hub has not seen, and it would block rollbacks after a
power loss that also cuts the uplinks. A new machine that reaches no hub, with a deployment directory from before the
first `publish`, equals a new fleet. Closing that requires the hubs before every first `publish`, or a first generation
other than 1.

**Cost.** Each reboot of a core without persistent watermarks makes the numbers jump, which makes one period's
unacknowledged deltas stale and holds the ledger's horizon for `deltas.verdict_retention_generations`. Once a skip was
random, each later one is too, and takes about a 250th of the 32-bit range.

**Test.** `tests/core/recovery/test_command_survival.py`: `test_number_that_no_hub_has_seen_is_not_issued_again`,
`test_core_with_a_watermark_and_an_empty_disk_accepts_no_first_publish`, and two expected failures for the open cases.
The simulation now checks unserved commits too.
