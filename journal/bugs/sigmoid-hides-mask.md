# A sigmoid, a reshape or an ensemble hid a mask

Found by a model that tested imported models. With a masked logit before a final `Sigmoid`, 43% of the shed rows of a barred cell
got `move`. Behind a `Reshape` or the mean of two softmaxes, action costs chose a masked neighbour in 6% of the decisions.

**Cause.** The import recognized only a `Softmax` that was the last node, and gave any other 0 the probability 0.000001.

**Fix.** It reads the input of a final softmax or sigmoid through reshapes. It keeps the zeros of a mixture of softmaxes, and of a
masked `p` in `[1 - p, p]`. Following every product was rejected: the votes of nearest neighbours would become masks.

**Cost.** A class counts as masked if all softmaxes of a mixture underflow, at gaps of about 100. A mask before a sigmoid inside
`[1 - p, p]`, or in one column of a softmax, is still unknown.

**Test.** `test_masked_class_is_never_the_action` and `test_mask_of_a_binary_model_prevents_a_fallback_model` in
`tests/model/test_served_actions.py`.
