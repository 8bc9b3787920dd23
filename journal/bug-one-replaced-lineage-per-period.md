# The core folds one replaced lineage per period

Found by the simulation: a hub that held deltas of seven replaced lineages needed seven periods, 105 minutes by default, to have them folded.

This is unchanged. The deltas stay on two hub machines meanwhile, and their weights are not served. Each fold takes a generation number, and hubs
refuse a delta that is more than three numbers behind. These options were considered, by reasoning only:

| Option | Why not |
| --- | --- |
| Fold all lineages at once | Every delta that a tower is training or uploading at that moment becomes stale |
| Fold one every few seconds, once the connected towers have caught up | Reports show neither a training in progress nor the outbox of a tower that is cut off. A hub without contact also bounds the head by the elapsed periods |
| Count staleness in released generations | It changes the promise and the admission rule of hubs of earlier releases |

The first two lose deltas of the served model in order to hasten those of a replaced one.

**Test.** `test_deltas_of_three_replaced_lineages_are_folded` in `tests/core/folding/test_lineages.py` passes for three periods, and is an expected failure for one.
