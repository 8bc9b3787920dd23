# A delta was in two retained generations after a core loss

Known before. `restore`, an old disk or an excluded hub brought back a fold whose deltas hubs had submitted again. No
weights contained one twice.

**Cause.** Hubs submitted at once after a recovery, and the core adopted every generation.

**Fix.** Hubs hold their deltas from before a recovery until the core has read the offers of two machines of every hub,
or the hub is removed. The core does not adopt a generation of another branch whose deltas a tip contains, and `restore`
names it. A first version asked only whether it was an ancestor of the tip; a second fold of the same deltas has equal
weights, and looked like one.

`restore` must keep a pinned generation. If the recovered release pins one that hubs had not downloaded, they therefore
hold those deltas until `restore` or `unpin`.

The simulation's seed 50 showed the reverse order: the core adopted a fold from an old disk, and an excluded hub later returned a second fold with more deltas.
After each adoption, the core now drops an unused branch if other tips contain every delta of its receipts.
A model that tested this showed that it also dropped a restored backup's generations, whose descent the hubs' 32 manifests no longer showed. Only a tip
whose ancestry is known beyond that branch now counts.
Seed 5905 showed a branch whose last fold was repeated, while its first had the only copy of other deltas. The core now drops just the repeated
folds at the end of a branch, and the retained generation before them becomes the tip.

**Open.** A second fold cannot be undone: its generation has other deltas too, hubs have deleted the raw ones, and a fold is
rounded and clipped, so one delta cannot be subtracted. It can only be prevented, and in these cases the core has no sign of a need to wait:

| The generation from a backup or an old disk | Leaving it out would |
| --- | --- |
| Has the only copy of another delta, for example of a hub that was since removed | Lose an acknowledged delta |
| Was released on an old disk from which the core continued, while the hub with the second fold was excluded | Withdraw the served weights, and lose the deltas folded into them since |
| Is named by a `pin` or `rollback` that no hub has stored | Ignore the operator's newest command |

Holding all deltas after each recovery until some `restore` would cover the backups, but would never fold them in a fleet without a backup. So the core
keeps both generations. No weights contain the delta twice.

No rule of the core can avoid this. Until the backup or the old disk returns, the fleet is in the same state as one that has neither. That fleet must fold
the deltas again, or they are in no generation. Once both folds exist, the core can only delete one or replace it. A replacement without the
duplicate needs the raw form of the other deltas, and the core only ever receives each hub's sum. It would also be a new generation with other
weights, which is not what a `pin`, a `rollback` or the towers' served generation names.

At first the held deltas counted toward `deltas.max_unfolded_per_tower`, so a full backlog stopped learning for as long as
a hub was excluded. A model that tested this fix found it. They now have a limit of their own.

The simulation reaches the second case in about one of 3,000 seeds, such as 4352 and 6155 at `bd7d07e`.

**Cost.** While a hub is excluded or such a pinned generation is lost, those deltas wait, and a hub can store twice its usual backlog. Hubs of release 0.3 do
not hold them.

**Test.** `tests/core/recovery/test_duplicates.py`. Four expected failures there show the open cases. The lab's checker reports
every second restorable fold, those included (`tests/lab/checker/test_contributions.py`).

**Later.** The core now [leaves such a generation out](refolded-generation-adopted.md), even if it has the only copy of another delta.
