# An import during a training lost the period's outcomes

Found by a model testing the tower. A tower activated a compatible import while it trained on 4,000 confirmed outcomes. The hub
refused their delta as `replaced`, and `discarded_outcomes_total` stayed at 0.

**Cause.** A new lineage took over only the reservoir. A training in progress went on to seal its delta on the replaced lineage.

**Fix.** A new lineage also abandons a training that has not begun to seal. Its outcomes return to the reservoir, or are counted
and logged, by the reservoir's rules.

**Cost.** They reach a delta one period later. A delta that is already sealed is still refused, with `delta_refused`.

**Test.** `test_new_lineage_takes_or_counts_the_outcomes_in_training`.
