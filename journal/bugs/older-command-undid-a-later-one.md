# An older command undid a later, confirmed one

Found by models that tested the core and the operator's tools, in four ways.

**Cause.** Commands were ordered by their sequences alone.

| Case | Cause | Fix |
| --- | --- | --- |
| `exclude`, a core loss, a regular recovery and a reboot | The drawn epoch has higher sequences than the later regular one | The release records the numbers that each drawn epoch has skipped. Only for a command in such a range does its time decide |
| `pause` in a rebuilt fleet, then `restore` | The backup has higher sequences, and the recovery before a restore ended the protection of the core's commands | That recovery raises them above the backup's. After a reboot in between, the time decides |
| A shadow run after `exclude` | It counted as a command on the models | It is a subject of its own |
| The core boots with an old fleet file, and its only listed hub is empty | Nothing told it of the newer hubs | Their calls with valid certificates stop a recovery that lacks a readable quorum |

**Fix.** See the table. Clocks decide only where no record can:

| Option | Outcome |
| --- | --- |
| Order all commands by a hybrid clock | Not built. With a clock step, an unconfirmed command of one regular epoch would undo a confirmed one of the next |
| Prefer the epochs that the core's disks have lived through | Designed, and dropped. "Drawn epoch, regular epoch, reboot" and "regular epoch, image, drawn epoch, boot from the image" leave the same records, and need opposite answers. It holds only for a core that has not rebooted, which already has that rule |
| **Times only for skipped epochs and backups** | Chosen. A command's time exceeds that of the one it replaces, so no clock step reverses two commands of which one has seen the other |

**Open.** After a reboot, a wrong clock misorders the commands of two such epochs. Pins have no times. A newer hub that is cut off cannot prove a fleet file old.

**Cost.** About 100 bytes in each release. A recovery without a readable quorum waits three poll intervals for unlisted hubs.

**Test.** `tests/core/recovery/test_command_order.py` and `test_outdated_hub_set.py`.
