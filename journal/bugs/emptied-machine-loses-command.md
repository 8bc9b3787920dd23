# A hub machine with a lost disk ended a recovery, and a confirmed command was lost

Found by a model that read the recovery, and reproduced in virtual time. Two machines of a hub had stored a `pause`, and the third had missed it.
One of the two lost its disk, the other was down, and the core lost its disks. The core continued without the pause.
When the absent machine returned, its peers gave it the newer release, which overwrote the only copy.

**Cause.** The recovery counted any two reports as the whole hub, like the [hold of deltas](emptied-machine-ends-delta-hold.md) before its fix.
So did the readmission of an excluded hub.

**Fix.** A poll has `release_freshness`. It is `CURRENT` once the machine has read the core or both peers since its start. Before that, it is `UNKNOWN`,
or `OUTDATED` if the disk had no release. A recovery waits for two `CURRENT` machines, all three machines, two without any release, or `exclude`.

| Rejected option | Reason |
| --- | --- |
| Always wait for three machines | One dead machine in the fleet would block each recovery |
| Refuse `UNKNOWN` also if the core has only lost its watermarks | After a power loss of the fleet, one dead hub machine would block all commits until `exclude` |
| Refuse `UNKNOWN` at a readmission | An excluded hub gets no release, so it would stay excluded after a reboot while one machine is dead |

**Open.** In those two cases an old disk still counts, and so does an emptied machine that has copied one peer's release and restarted.
Without watermarks, old disks on the core and on that machine have the same bytes as after a power loss before the command, from which the fleet must continue.
A persistent watermark on the core closes the first case.

A model that tested this fix lost a rollback by running `exclude` while those two machines ran, as in release 0.4.2. The core then takes them for the hub.
Keeping the hub excluded would leave a fleet with one hub without any release. Not tried: the returning machine could report its stored release to the core
before it adopts its peers', and the core could repeat a command on that one report.

**Cost.** An optional field. If a hub machine restarts while a peer is down, and the core loses state before it has answered that machine, the recovery
waits for the peer, a replacement or `exclude`. Both the hub and the core need this release.
An excluded hub that returns with one emptied and one dead machine gets no release, rollbacks included, until the third starts or is replaced. `hubs_unread` says so.

**Test.** `tests/core/recovery/test_emptied_hub_machine.py`.
