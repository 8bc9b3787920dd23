# One generation number got two contents

Known before for a commit that no hub had seen. A model that tested the core also showed it while the set of core nodes
changed: two towers served generation 2 with different hashes.

**Cause.** A core without watermarks continued with the next number if all hubs agreed with its disks. Hubs cannot vouch
for commits that they have not seen.

**Fix.** Such a core always skips. If its state is otherwise confirmed, only the next number changes, so no rollback is
committed and trials continue. An empty core that finds a watermark refuses to treat a `publish` as the fleet's first.

The first version could jump a second after the start, and the upgrade test then lost a race in which a tower's stored
delta was refused as stale. That round now waits for three of the towers' longest retry delays.

**Machine images.** An image that includes the watermark equals a reboot. Each checkpoint names the kernel's boot ID. If fewer than a quorum of current checkpoints
are from the running boots, the store's first state is marked, and no generation is committed before the connected hubs have reported. With none, `exclude` skips.
A skip at every such reboot closed the case completely. It was built, and undone: see [bugs/reboot-skip-counts-as-loss.md](reboot-skip-counts-as-loss.md).

**Wrong clocks.** A core whose clock no other confirmed used to skip at random, and a later recovery could then continue below that number. The
simulation's checker excused it. The core now takes the time on which any two machines agree. Without such a time it [waits](random-skip-above-later-recovery.md).
The checker requires every number to be above all that a hub has seen.

**Old directories.** `init` writes its time into the file `unpublished`. A day later, a first `publish` needs the report of one hub, or `exclude`.
The empty file of an earlier release counts by its modification time.

**A generation 1 that no hub holds.** Found by simulation seed 9511. The core lost its disks and watermark before any hub had polled generation 1. All hubs reported
nothing, so the core took the fleet for new, and the next `publish` got number 1 again. Only the operator's directory knew better. A `publish` without the file
`unpublished` now says so in an optional field, and an empty core skips numbers first. Hubs that have not reported count as excluded until they return.
In a new fleet, a first `publish` from a pulled or partial copy of the directory therefore gets a number above a million, and needs a hub's report or `exclude`.
The simulated operator's second `publish` no longer claims to be the first. The test is `test_generation_1_that_no_hub_holds_is_not_issued_again`.

**File backups.** A watermark that was restored without a reboot was listed here as equal to a restart. For copied files that was wrong: a copy has a new change time.
A core node records the change time of each stamp, and discards a stamp that has another one. Its disk then counts as old. Counting it as a lost watermark was not enough: two such nodes recovered without an intact third one, and lost its pins. `chown` or a move to another
file system has the same effect.

**Open.** In each case, two runs have the same inputs, so no rule can separate them.

| Case | Why it stays |
| --- | --- |
| An image is restored, and a hub reports that has not seen the later commits | It equals a plain reboot, which a skip harms. A skip only if a hub is absent would harm each regional power loss |
| The watermark's device is rolled back to a snapshot without a reboot, or together with the memory | It equals a restart of the process. Skipping at each restart would make every upgrade jump, and would still miss the snapshot |
| Two recoveries share no hub, and two clocks in each agree on the same wrong time | Random skips alone would collide with a probability of the commit count divided by 2^25 in *every* recovery, and exhaust 32 bits after about 250. A wider number would change the tower link |
| Two clocks agree on a time whose number is too low | The skip is random, with that probability. If an earlier skip was ahead of the clock, waiting could take years |
| A new machine gets a `publish` from a deployment directory from before the first one, and reaches only empty hubs or, within a day of `init`, none | It equals a new fleet. Closing it requires the hubs before every first `publish`, or a first generation other than 1 |

**Cost.** The numbers jump at each reboot of a core without persistent watermarks. That makes one period's
unacknowledged deltas stale, and holds the ledger's horizon for `deltas.verdict_retention_generations`. After a reboot with them, `rollback` and `publish` wait for one hub
machine or for `exclude`, and for three poll intervals if a machine is absent. After a random skip, the state keeps its distance from the clock, so later skips with a
confirmed clock are small again. If that distance is lost, each takes a 250th of the 32-bit range at first, and never more than a 64th of the rest, which makes collisions likelier
after hundreds of reboots. The checkpoint and the state have new fields with defaults.

**Test.** `tests/core/store/test_watermark_disk.py`, `tests/core/recovery/test_numbering.py` and `test_reboot.py`; in `test_command_survival.py`, `test_number_that_no_hub_has_seen_is_not_issued_again` and
`test_core_with_a_watermark_and_an_empty_disk_accepts_no_first_publish`. Expected failures show the open cases.
