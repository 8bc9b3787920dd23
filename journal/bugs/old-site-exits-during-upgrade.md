# A site of 0.3.0 exits when an upgraded site commits

Found by a model that tested the operator's tools. With one site upgraded and leading, its next commit ended the site of
0.3.0, again at each start. Nothing was lost, and upgrading that site repaired it.

**Cause.** The core's state is version 4, and 0.3.0 accepts only versions 1 to 3.

**Fix.** None: this is the cost of the new state fields. Writing version 3 until both sites are upgraded was rejected,
because an old leader would drop those fields, and with them confirmed commands and pending trials. The upgrade order
says to upgrade the second site directly after the first.

A second review found no safe fix either. 0.3.0 is released, and any site of it that can read the state can also lead and rewrite it:

| Option | Why not |
| --- | --- |
| Version 3 while the new fields are empty | Every commit adds the release's `recovery` record, which orders commands after a core loss. An old leader drops it |
| The upgraded site does not lead | The core then has no leader when the old site fails, and a failed site cannot be told from an old one |
| The upgraded site keeps the old one from leading | The old site runs, but is no standby. A takeover after the upgraded site's failure cannot be prevented |

**Cost.** Between the two upgrades, the core may have no standby site.

**Test.** tests/upgrade/test_mixed_core.py, an expected failure.
