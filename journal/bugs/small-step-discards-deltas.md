# A small step discarded acknowledged deltas

Found by the simulation's seeds 2155, 3685 and 3766: a generation's step was 2^-16, and the checker expects at least 2^-12.

**Cause.** The core shrank the step of a harmful update, down to 2^-40, until the loss rose by at most 0.00001. Any update
meets that limit once the weights no longer change, so the search always succeeded, if necessary by discarding the round.
The receipt still listed its deltas, and the hubs deleted them. For the round of seed 3766:

| Step | Rise of the loss | Weights that change |
| --- | --- | --- |
| 1 | 0.064 | 97% |
| 2^-12 | 0.000015 | 97% |
| 2^-16, which the core chose | 0.0000009 | 68% |
| 2^-20 | 0.00000005 | 29% |
| 2^-28 | 0 | None |

The checker is therefore right. The ordinary steps had the same defect: rounding can lose a very small update at 1/256.

**Fix.** `find_min_step` gives the search a lower bound: 2^-12, or the first larger power of two at which rounding changes the update by at most
half of its norm. A round that is harmful there is committed with its deltas in the weights, and rejected.
A higher tolerance for the rise would also have passed the three seeds, but would release worse models and leave the defect.

**Cost.** Such a round counts toward `release.retained_branches`, and its hub model is not released either. A model whose trainable weights
read features such as bit/s, which takes `--tower-trainable` or an import by an earlier release, now has its rounds rejected; before, they were
released and changed almost nothing. The bound also exposed [diverging training](unscaled-model-rounds-rejected.md). In 390 rounds of converged float32 and int8 models on the radio workload, the old search never went
below 2^-12. Each round encodes and decodes one more patch.

**Test.** `test_update_that_raises_the_loss_is_in_the_weights` in `tests/core/folding/test_candidate.py`.
