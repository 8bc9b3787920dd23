# The core folded one replaced lineage per period

Found by the simulation: a hub that held deltas of seven replaced lineages needed seven periods, 105 minutes by default, to have them folded.

**Cause.** A generation has one set of weights, so k replaced lineages need k generations, and one more for the served lineage.
Hubs refuse a delta that is more than three generations behind, and at any moment some deltas of the served model are unsent.
So a period could have at most three generations. An earlier version of this entry concluded that no fix exists.

| Option | Result |
| --- | --- |
| Fold all lineages at once | With three lineages, a delta on the served generation is refused as `stale` half a period later |
| Fold two per period | It uses all three generations, so a rollback or an import in that period would make the unsent deltas stale |
| Fold one every few seconds, once the connected towers have caught up | Not tried. Reports show neither a training in progress nor the outbox of a tower that is cut off |
| Count staleness in released generations | Not built. It changes the age of every delta that meets a rejected round or a single replaced lineage |
| Describe the folds as a jump in `Release.jumps` | Not built. Hubs count the manifests inside a jump, because an excluded hub may return generations there |
| **Give a period's folds of replaced lineages one height** | Chosen. A period ages deltas exactly as it did with one such fold |

**Fix.** A fold of a replaced lineage that directly follows another one keeps its height, and names the first in `Manifest.group_start`. Admission, a delta's
weight and the hubs' horizons count such a group once. The committer folds all replaced lineages, then the served one, and a discarded round no longer stops the others.
The lab's checker accepts a group only if its members are folds of different lineages that no tower has run.

**Cost.** An admitted delta can be more than three *numbers* behind, as after a recovery; it is still at most three heights behind. The served round must be the
head, so it waits for the others' folds. To keep that short, they no longer train the hub model, which also saves each hub machine a copy of it.
Hubs of 0.5.0 would count each fold, so the old limit holds until the fleet's format is 3. A pause and the trial of an import still hold all rounds.

In a run of 9,000 towers, one period then folded two replaced lineages and the served one in 23 s. The towers' last delta was acknowledged 42 s after the load's end,
and the last fold committed 32 s later, with a period of 30 s.

**Tests,** in `tests/core/folding/test_lineages.py`: `test_all_replaced_lineages_and_the_served_one_are_folded_in_one_period`,
`test_folds_of_replaced_lineages_do_not_make_a_delta_stale_within_one_period` and `test_discarded_round_of_a_replaced_lineage_does_not_delay_the_other_lineages`.
The simulation no longer waits one more period for each lineage.
