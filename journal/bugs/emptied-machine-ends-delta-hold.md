# A machine with a lost disk ended the hold of deltas, and one was folded twice

Found by the simulation's seed 511 at `eee4290`, and repeated on the daemons of release 0.4.2. Generations 6 and 1000071 contained one delta, and both could be restored.

**Cause.** After a recovery, hubs [hold their old deltas](delta-in-two-generations.md) until two machines of every hub have nothing left to offer.
Two machines store each generation for which their hub has deleted a delta, so any two should include one of them. Here one machine had missed the
generation, the second had an old disk, and the third was down. The core took the first two for the whole hub, and folded another hub's delta again.
The third then returned the first fold, which had the only copy of other deltas. A machine that had yet to scan its disk also counted, with no offers.

**Fix.** An inventory has `may_lack_generations` until the machine has copied the generations of both peers, after each start and each lost or unreadable file.
A generation that a peer cannot read counts as not copied for 10 minutes. After that, the error counts as a corrupt disk.
The core reads its offers, but does not count it among the two.

| Rejected option | Reason |
| --- | --- |
| Always wait for three machines | One dead machine in the fleet would hold the old deltas of all hubs after each recovery |
| Trust a restarted machine whose watermark matches | The watermark covers the verdicts. It is set before the generations are copied, and shows no damaged blob |
| Wait for an unreadable generation for the 6 hours in which its files are kept | Tried: one stale, unreadable manifest held the old deltas in 8 of 556 simulation seeds |
| Wait without a limit for a running peer that lists no generation | A model that tested this fix held deltas indefinitely with an unreadable or full disk. The same 10 minutes now apply |
| Drop the returned fold | It has the only copy of acknowledged deltas |

**Cost.** An optional field. If a machine restarts or loses a file while a peer is down, and the core then recovers, the deltas from before the recovery
wait until that peer returns or is replaced. The core reports `hubs_unread`, and folds new deltas. Both the hub and the core need this release.

**Test.** `tests/core/recovery/test_incomplete_inventory.py`. Where the recovery itself [waits for the third machine](emptied-machine-loses-command.md), the tests run `exclude` first.
