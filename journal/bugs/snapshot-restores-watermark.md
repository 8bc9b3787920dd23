# A machine's snapshot restored its watermark, and a tower went back

Found by a model testing the standby. One hub machine booted from a snapshot beside a machine that had been down, and their two records bounded a
restored tower at an old generation. A tower with a `watermark_directory` served a rolled-back generation after its own snapshot.

**Cause.** A persistent watermark was trusted, although `init` puts it on the root file system.

**Fix.** A marker in the run directory tells a restart from a boot. After a boot, a hub's record counts as before only once the tower has polled that machine.
Until then it needs the records of both other machines, one of which has the second copy of each activation. A tower treats its watermark as a lower bound only, unless that is
on another file system than `/`, its data and its credentials.

| Option | Result |
| --- | --- |
| Compare change times, as the core does | It detects a file copy, and not a snapshot of a device |
| Ask the hubs, and trust the watermark after a timeout | An isolated tower goes back |
| Trust no tower's watermark after a boot | No tower could start without its hubs, even with NVRAM |

**Cost.** After a regional power loss without the core, a tower needs all three machines of each of its hubs, and their watermarks; two used to suffice. A rebooted tower with a watermark on its
root or data file system needs the core or its hubs. A snapshot of the memory, or one that includes a tower's separate file system, still is not detected.

**Test.** `tests/tower/generations/test_machine_snapshots.py`.
