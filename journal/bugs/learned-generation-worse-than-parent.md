# Learned generations were worse than their parents

Found by a model that tested imported models. With correct outcomes, a pipeline whose first matrix read features of up to 2e7 fell
from 93% to 59% accuracy over a few learned generations, all `healthy`.

## Cause

The step search ended at 1/256, and the fold discarded its `is_harmful` result. The trial skipped the loss check because it
assumed that the core had compared the generation with its parent.

## Fix

The step now shrinks, down to 2^-40, until the loss on the validation rows is at most 0.00001 above the parent's; otherwise the
generation is rejected. The hub model's update is dropped by the same rule. The trial skips the loss check only if the round had
32 sample rows.

A step of 0 was rejected: the child would have its parent's tower spec with another ledger, and branch tips are matched by spec.
Significance is no usable criterion for small steps, because the rise and its standard error shrink together. A first range down
to 2^-32 still rejected a model with features of 1e8.

Steps below 2^-12 later proved to [discard the deltas](small-step-discards-deltas.md), so such a round is now rejected.

## Cost

A harmful round needs up to eight more evaluations of the tower model. Its deltas are folded with almost no effect. Drift that
starts during the trial of a round with under 32 sample rows can reject it.

## Test

`test_update_that_raises_the_loss_through_unscaled_features_is_folded_and_rejected` and
`test_loss_of_a_learned_generation_is_checked_unless_the_core_has_compared_it`.
