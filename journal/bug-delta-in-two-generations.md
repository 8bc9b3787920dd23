# A delta was in two retained generations after a core loss

Known before. `restore`, an old disk or an excluded hub brought back a fold whose deltas hubs had submitted again. No
weights contained one twice.

**Cause.** Hubs submitted at once after a recovery, and the core adopted every generation.

**Fix.** Hubs hold their deltas from before a recovery until the core has read the offers of two machines of every hub,
or the hub is removed. The core does not adopt a generation of another branch whose deltas a tip contains, and `restore`
names it. A first version asked only whether it was an ancestor of the tip; a second fold of the same deltas has equal
weights, and looked like one.

A generation that has the only copy of another delta is still adopted, as is one that a pin or the newest command names:
a second retained copy is the smaller harm.

At first the held deltas counted toward `deltas.max_unfolded_per_tower`, so a full backlog stopped learning for as long as
a hub was excluded. A model that tested this fix found it. They now have a limit of their own.

**Cost.** While a hub is excluded, those deltas wait, and a hub can store twice its usual backlog. Hubs of release 0.3 do
not hold them.

**Test.** `tests/core/recovery/test_duplicates.py`. The lab's checker now reports a second restorable fold.
