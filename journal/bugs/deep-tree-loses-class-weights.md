# Learning removed the class weights of a deep tree

Found by a model that tested imported models. `publish` measured no weights for a tree of depth 9 that was trained with 1:10, and
its recall of handoffs fell from 58% to 27% in 13 generations, as in 0.5.0. With 100 rows per leaf it stays.

**Cause.** Pure leaves give logits of 13.8, so the fitted slope is below 0.1, or the fit explains under 3% of the constant's loss.
`measure_class_weights` then took the model for one that predicts nothing.

**Tried.** A minimum slope of 0.01 found the weights of only two of six trees of depth 7 to 12. Clipping the logits at -4.6 raised the slopes
two- to fourfold, but would distort classes that are rarer than 1%.

**Fix.** No class weight changes a pure leaf, so such rows say nothing about the shift. If the fit to all rows fails, it is repeated without them.
That raised the slopes from about 0.06 to between 0.3 and 0.6, so the minimum is halved if a tenth of the rows are saturated. The weights at which training
leaves the biases alone are still computed on all rows, and keep an unweighted tree from showing any.

Of ten trees each, on 4,000 rows with a 10% class, this many showed weights:

| Depth | 1:10 at `publish`, before | 1:10 on the fleet, before | 1:10, now, in both | Unweighted, now |
| --- | --- | --- | --- | --- |
| 5 | 9 | 0 | 10 | 0 |
| 7 | 4 | 0 | 10 | 0 |
| 9 | 0 | 0 | 10 | 0 |
| 12 | 0 | 0 | 4 | 0 |
| 16 | 0 | 0 | 0 | 0 |

**Limit.** From a depth of 12, over 85% of the rows reach pure leaves. The tree then keeps a shift of 2 or less, and its other rows explain too little.

**Test.** `test_class_weights_of_a_deep_tree_are_measured` and the next two tests in `tests/model/test_served_actions.py`. That of ten trees of depth 12 is a strict xfail.
