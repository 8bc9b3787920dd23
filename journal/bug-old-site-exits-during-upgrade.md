# A site of 0.3.0 exits when an upgraded site commits

Found by a model that tested the operator's tools. With one site upgraded and leading, its next commit ended the site of
0.3.0, again at each start. Nothing was lost, and upgrading that site repaired it.

**Cause.** The core's state is version 4, and 0.3.0 accepts only versions 1 to 3.

**Fix.** None: this is the cost of the new state fields. Writing version 3 until both sites are upgraded was rejected,
because an old leader would drop those fields, and with them confirmed commands and pending trials. The upgrade order
says to upgrade the second site directly after the first.

**Cost.** Between the two upgrades, the core may have no standby site.

**Test.** None: it needs an installed 0.3.0.
