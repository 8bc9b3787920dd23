# The core folds one replaced lineage per period

Found by the simulation: a hub that held deltas of seven replaced lineages needed seven periods, 105 minutes by default, to have them folded.

This is unchanged. The deltas stay on two hub machines meanwhile, and their weights are not served.

**Why no fix exists.** A generation has one set of weights, so k replaced lineages need k generations, and one more for the served lineage.
Hubs refuse a delta that is more than three generations behind. A tower trains for a period on the generation that it serves, so at any
moment some deltas of the served model are unsent, and the core cannot know which. A period can therefore have at most three generations,
whatever the number of waiting lineages.

| Option | Result |
| --- | --- |
| Fold all lineages at once | Tried in virtual time with three lineages. It passes the expected failure, and a delta on the served generation is refused as `stale` half a period later |
| Fold two per period | Tried. It still fails the expected failure, and uses all three generations, so a rollback or an import in that period would make the unsent deltas stale |
| Fold one every few seconds, once the connected towers have caught up | Not tried. Reports show neither a training in progress nor the outbox of a tower that is cut off. A hub without contact also bounds the head by the elapsed periods |
| Count staleness in released generations | Not tried. It changes the promise and the admission rule of hubs of earlier releases |

The first three lose deltas of the served model in order to hasten those of a replaced one.

**Test.** `test_deltas_of_three_replaced_lineages_are_folded` in `tests/core/folding/test_lineages.py` passes for three periods, and is an expected failure for one.
`test_folds_of_replaced_lineages_do_not_make_a_delta_stale_within_one_period` fails with the first option.
