# The lower bound of a rebooted tower that has two hubs

**Problem.** A tower without a watermark must prove that it does not go back. Its hub's record did that only while two machines of *every*
other hub reported to the core, because a tower can move by a copied file and the core kept those reports in memory. A tower that had missed a
40 MB import gave no decision for 187 s while an unrelated hub was down. A standby adds a second place where a tower can activate, and in a fleet of two
hubs that absent hub is the standby.

**Options.** They were reasoned; only the last was built.

| Option | Why not |
| --- | --- |
| Keep the reports in memory, and require only the standby's | An absent standby again costs the whole download. Both sites must hear each registration, so a lost site blocks a rollback |
| Bound a guest by the last release that the core sent to its standby | A standby that fails after the release still costs the download, and either site may have sent it |
| Store one entry per guest | 600 entries per lost hub in each commit, and a protocol to delete them |
| Open and close a lease per hub | Closing needs all machines of the standby to agree that no record is in flight |
| **Store one generation per home hub, and one count per moved tower** | Chosen |

Both values only increase, so nothing is ever closed or deleted. A lost hub costs at most one commit per generation. The price is precision: a
sibling's activation through a standby raises the bound of a tower that was off. That matters only if its own standby is down too, and the
tower's confirmed target caps it. The registry needs no quorum of hubs, because the first generation after a recovery bounds all that the recovery can have lost.
Moves outlive that bound, so hubs register them again.

**Wrong guesses.**

- Registering a move as soon as the hub lists it would let a moved tower activate without the core. But a move that is undone then invalidates the tower's
  records for good. It is registered at the first activation instead.
- With two machines of the home hub down, a rollback took over 5 s in two of three seeds. The tower had chosen its standby, but still waited for
  the record calls to the dead machines. A change of the parent now cancels them.
- A home hub without the core returns a record only in a long poll, and at first only the parent got long polls. A tower that started on its
  standby waited 10 s for its return.

**Deleted.** The core's table of reports with its lifetime and completeness rule, and the 31 s after which a moved tower activated without the core's
knowledge. That activation now waits for the core.

**Results.** Single runs on daemons, on a shared machine:

| Case | Before | After |
| --- | --- | --- |
| A tower has missed a 40 MB import, and reboots while the other of two hubs is down | 187 s | 1.6 s from the start of its process |
| A rollback reaches the 16 towers of a hub that has lost all machines | 42 s, at the hub's return | 1.3 s |
| Three of those towers reboot, and have missed a generation | No decision until the hub's return | 2.9 s from the start of the process |

With the registry's writes removed, the simulation finds a tower that goes back within two seeds of its failover fault.
