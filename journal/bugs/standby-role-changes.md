# Bugs where a tower's two hubs meet

**How they were found.** Fleets of two and three hubs ran in network namespaces under recorded load, with random site faults, restored tower
images and operator commands. Each escalated answer was recomputed from the exported generation. The virtual-time tests had missed these bugs,
because they did not combine a failover with a move, or escalations with real polls and reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a move to the standby, 85 rows got the probabilities of other rows | Sessions survive the move, each hub's sender counted message IDs from 1, and workers cache answers by ID | One counter per tower |
| A guest lost 1,348 of about 1,600 escalations while its standby knew of its move and it did not | The hub granted no credit to what it took for a home tower, so the guest had 3 kB/s | A hub with enough budget grants every tower its link rate |
| The push of a move off a lost hub was reverted | A report to the lost hub waited about 20 s for that hub's control reserve. Only frames in flight could time out | That wait times out too |
| At 0.16 Mbps and 40% escalations, a silent hub stopped the reports and releases of the other | Its polls and heartbeats took the control share | It yields while the other hub's calls wait. In virtual time, 22 calls instead of 4 pass, and 29 without a fault |
| A healthy import was rejected, and a faulty one stayed in its trial | Towers of a lost hub now vote, also if their standby answers none of their rows | Those towers abstain, unless all use a standby |
| A rebuilt hub dropped an old delta after one machine had restarted | The hold on its horizon was only in memory | The verdict table stores it |
| On a fully leased access link, a guest got no credit from a standby that knew of its move | The hub deducted the guaranteed rate of a home tower, which the guest did not use | A guest's heartbeat names its role, and the credit includes that rate |
| A healthy import was rejected when two of three canary candidates lost their hub | Abstaining guests filled the canary's size limit. A limit of 4 would only have moved the failure to three guests | The limit bounds towers that vote or may have crashed, so up to 8 abstaining ones do not count |
| After a reverted move off a lost hub, the tower repeated its trial forever | The trial awaited the lost home hub | A revert, which lowers `rehome_count`, also passes through the standby |

**Wrong guesses.**

- The first wrong answers looked like compact rows, which also differ from the exact result. Only the `REDUCED_PRECISION` flag told them apart.
- The first test of the cached answers passed without the fix: at 20 rows a second, no repeated ID hit a cached answer.
- Holding back only the silent hub's polls helped towers with a lost standby, and disconnected one with a lost home hub. Its heartbeats
  were limited only while its own calls waited for budget, which they no longer did.
- Writing the verdict table as soon as the hold began changed the timing of the first submissions. The next write is early enough.
