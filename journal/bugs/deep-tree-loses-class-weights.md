# Learning removes the class weights of a deep tree (open)

Found by a model that tested imported models. `publish` measured no weights for a tree of depth 9 that was trained with 1:10, and
its recall of handoffs fell from 58% to 27% in 13 generations, as in 0.5.0. With 100 rows per leaf it stays.

**Cause.** Pure leaves give logits of 13.8, so the fitted slope is below 0.1, or the fit explains under 3% of the constant's loss.
`measure_class_weights` then takes the model for one that predicts nothing.

**Tried.** A minimum slope of 0.01 found the weights of only two of six trees of depth 7 to 12. Clipping the logits at -4.6 raised the slopes
two- to fourfold, but would distort classes that are rarer than 1%.

**Workaround.** Limit the leaf size, or train without weights and declare `action_costs`.

**Test.** `test_class_weights_of_a_deep_tree_are_measured` in `tests/model/test_served_actions.py`, a strict xfail.
